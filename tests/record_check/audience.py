"""Households that use one screen at a time, and viewers who sit through the whole evening."""

import random
import time
from collections.abc import Callable
from pathlib import Path

from clients import Box, Page, Remote, Unanswered, play_hls, play_rtsp
from harness import Cluster
from record import FPS, Record, Sitting
from viewing import token

SCREENS = 3
LAST_TARGET = 200 * FPS  # so that nobody reaches the end
BETWEEN_SITTINGS_S = 2.5  # two screens' acts within 2 s may go either way
REMOTES = {"box": Box, "page": Page}
PLAYERS = {"hls": play_hls, "rtsp": play_rtsp}


def film_of(folder: Path, sitting: Sitting) -> Path:
    ending = "h264" if sitting.kind == "page" else "ts"
    return folder / f"{sitting.subscriber}-{sitting.began:.3f}.{ending}"


class Audience:
    def __init__(self, cluster: Cluster, record: Record, folder: Path, until: float) -> None:
        self.cluster, self.record, self.folder, self.until = cluster, record, folder, until

    def sit(self, sitting: Sitting, secret: str, watch: Callable[[Remote], str]) -> None:
        self.record.sittings.append(sitting)
        film = film_of(self.folder, sitting)
        remote = None
        try:
            if sitting.kind in PLAYERS:
                PLAYERS[sitting.kind](self.cluster, secret, sitting, film, self.until)
                sitting.ending = "power cut"
            else:
                remote = REMOTES[sitting.kind](self.cluster, secret, sitting, film)
                await_session(remote)
                sitting.ending = watch(remote)
        except Unanswered as failure:
            sitting.ending = str(failure)
        if remote:
            remote.switch_off()
        sitting.ended = time.time()

    def stay(self, kind: str, subscriber: int, title: str) -> None:
        def watch(remote: Remote) -> str:
            time.sleep(max(0, self.until - time.time()))
            return "power cut"

        self.sit(Sitting(kind, subscriber, 0, title, 0), token(self.cluster, subscriber), watch)

    def knock(self, subscriber: int, title: str) -> None:
        """Newcomers, who leave as soon as they have their answer."""
        while time.time() < self.until:
            subscriber += 1
            self.sit(Sitting("box", subscriber, 0, title, 0), token(self.cluster, subscriber),
                     lambda remote: "power cut")
            time.sleep(2)

    def live(self, subscriber: int, title: str, draw: random.Random) -> None:
        secrets = [token(self.cluster, subscriber, "--screens", SCREENS, "--screen", screen)
                   for screen in range(SCREENS)]
        time.sleep(draw.uniform(0, 5))
        while time.time() < self.until:
            screen = draw.randrange(SCREENS)
            sitting = Sitting("page" if screen == 0 else "box", subscriber, screen, title, None)
            self.sit(sitting, secrets[screen], lambda remote: browse(remote, draw))
            time.sleep(BETWEEN_SITTINGS_S)


def await_session(remote: Remote) -> None:
    """Until the last that was heard of the connection is an admission."""
    give_up = time.monotonic() + 30
    while not (news := remote.sitting.told("admitted", "lost", "refused")) or (
            news[-1]["event"] == "lost"):
        if time.monotonic() > give_up:
            raise Unanswered("no admission in 30 s")
        time.sleep(0.02)
    if news[-1]["event"] == "refused":
        raise Unanswered(news[-1]["text"])


def act(remote: Remote, line: str, *answers: str) -> bool:
    """False if the connection was lost first."""
    await_session(remote)
    return remote.press(line, *answers)["event"] != "lost"


def jump_and_save(remote: Remote, target: int) -> None:
    while True:
        since = len(remote.sitting.events)
        if not act(remote, f"jump {target}", "playing"):
            continue
        while (answer := remote.awaits(since, "saved"))["event"] == "saved":
            if target <= answer["frame"] <= target + 30 * FPS:
                return
            since = remote.sitting.events.index(answer, since) + 1


def browse(remote: Remote, draw: random.Random) -> str:
    """It ends in normal play from a jump that was saved, so that the place has narrow bounds."""
    for _ in range(draw.randrange(4)):
        time.sleep(draw.uniform(0.7, 2))
        bookmarks = remote.sitting.told("admitted")[0]["bookmarks"]
        choice = draw.randrange(4)
        if choice == 0:
            act(remote, "bookmark", "bookmarked", "not_saved")
        elif choice == 1 and bookmarks:
            act(remote, f"unbookmark {draw.choice(bookmarks)}", "bookmark_removed", "not_saved")
        elif choice == 2 and act(remote, "pause", "paused"):
            time.sleep(draw.uniform(0, 1))
            act(remote, "play", "playing")
        else:
            act(remote, f"jump {draw.randrange(LAST_TARGET)}", "playing")
    time.sleep(1)
    jump_and_save(remote, draw.randrange(LAST_TARGET))
    time.sleep(draw.uniform(0.5, 3))
    if remote.sitting.kind == "box" and draw.random() < 0.25:
        return "power cut"
    await_session(remote)
    remote.quit()
    return "quit"

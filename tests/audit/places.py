"""Households move one film from screen to screen, through outages and erasures of the store.

Every screen stands paused between acts, and a household's acts are seconds apart, so their order
is plain. A screen that is frozen is as one whose line is cut: its saves wait, and come late.
"""

import json
import math
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from film_checks import make_film
from harness import wait_until
from machines import MEMBERS, Machines
from viewing import FPS, token

from .diary import Sitting
from .households import TITLE, Clock, Screen
from .live import FIRST_SUBSCRIBER
from .record import Finding, Record
from .transcript import SLACK_S

LENGTH_S = 400

APART_S = 2.2  # two screens' acts within 2 s may go either way
SCREENS = 3  # and one more that only resumes
ANSWERS = {"place": "saved", "bookmark": "bookmarked", "unbookmark": "bookmark_removed"}


@dataclass
class Act:
    kind: str
    sitting: Sitting
    t: float
    frames: range  # that the picture passed, or the bookmark's
    doubtful_from: float = math.inf  # its box is told nothing sure from then on

    def acknowledged(self, counts: Callable[[float], bool]) -> bool:
        return any(told["frame"] in self.frames and self.t <= told["t"] < self.doubtful_from
                   and counts(told["t"]) for told in self.sitting.told(ANSWERS[self.kind]))


@dataclass
class Home:
    cluster: Machines
    clock: Clock
    draw: random.Random
    subscriber: int
    sittings: list[Sitting] = field(default_factory=list)
    screens: list[Screen] = field(default_factory=list)
    frozen: list[Screen] = field(default_factory=list)
    acts: list[Act] = field(default_factory=list)
    # What was acknowledged in these spans of time has been taken, for each kind of act.
    taken: dict[str, list[tuple[float, float]]] = field(
        default_factory=lambda: {kind: [] for kind in ANSWERS})
    findings: list[Finding] = field(default_factory=list)

    def awake(self) -> list[Screen]:
        return [screen for screen in self.screens if screen.is_on() and screen not in self.frozen]

    def act(self, store_is_up: bool) -> None:
        # In an outage a screen has yet to hear that it is displaced, and its play does not count.
        newest = {screen.sitting.screen: screen for screen in self.screens}
        awake = [screen for screen in self.awake() if screen in newest.values()]
        weights = {"on": 2, "jump": 3, "bookmark": 2, "unbookmark": 2} if awake else {"on": 1}
        [deed] = self.draw.choices(list(weights), list(weights.values()))
        marks = [act.frames.start for act in self.acts if act.kind == "bookmark"]
        if deed == "on":
            screen = self.switch_on(self.draw.randrange(SCREENS), "--start", self.fresh_frame())
        else:
            screen = self.draw.choice(awake)
        began = self.clock()
        if deed == "jump":
            frame = self.fresh_frame()
            screen.press(f"jump {frame}", until="playing")
            self.pause(screen, began, frame)
        elif deed == "bookmark" and store_is_up:
            screen.press("bookmark", until="bookmarked")
            for told in screen.sitting.told("bookmarked")[-1:]:
                if told["t"] >= began:
                    self.note(deed, screen, began, told["frame"], told["frame"])
        elif deed == "unbookmark" and marks:
            screen.press(f"unbookmark {marks[-1]}", until=ANSWERS[deed] if store_is_up else None)
            self.note(deed, screen, began, marks[-1], marks[-1])
        if deed in ("on", "jump") and self.draw.random() < (0.2 if store_is_up else 0.7):
            screen.process.send_signal(signal.SIGSTOP)
            self.frozen.append(screen)
        time.sleep(APART_S)

    def stir(self) -> None:
        """What is no act: lines come back, and paused screens are switched off."""
        if self.frozen and self.draw.random() < 0.5:
            self.frozen.pop(0).process.send_signal(signal.SIGCONT)
            time.sleep(1)
        if len(awake := self.awake()) > 1:
            awake[0].press("quit", until="its exit")

    def fresh_frame(self) -> int:
        return 200 * (1 + len(self.acts)) % (LENGTH_S * FPS - 1000)

    def switch_on(self, number: int, *flags: object) -> Screen:
        secret = token(self.cluster, self.subscriber, "--screen", number, "--screens", SCREENS + 1)
        sitting = Sitting(number, self.clock())
        self.sittings.append(sitting)
        screen = Screen(self.cluster, secret, self.draw.randrange(2), sitting, self.clock, *flags)
        self.screens.append(screen)
        for admission in sitting.told("admitted"):
            time.sleep(0.5)
            self.pause(screen, sitting.opened, admission["frame"])
        return screen

    def pause(self, screen: Screen, began: float, first: int) -> None:
        screen.press("pause", until="paused")
        last = max([first, *(told["frame"] for told in screen.sitting.told("paused")[-1:])])
        self.note("place", screen, began, first, last)

    def note(self, kind: str, screen: Screen, began: float, first: int, last: int) -> None:
        self.acts.append(Act(kind, screen.sitting, began, range(first, last + 1)))

    def possible(self, acts: list[Act], t: float) -> tuple[list[Act], bool]:
        """The last of them that the store had acknowledged by `t` and those after it, and whether
        there is one. With none, any of them may have been stored, or none."""
        kept = [at for at, act in enumerate(acts) if act.acknowledged(
            lambda told: told < t and not any(a <= told <= b for a, b in self.taken[act.kind]))]
        return acts[max(kept, default=0):], bool(kept)

    def resume(self) -> None:
        acts = list(self.acts)
        screen = self.switch_on(SCREENS)
        screen.press("quit", until="its exit")
        t = screen.sitting.opened
        complaints = [] if screen.sitting.told("admitted") else ["a resume was refused"]
        for given in screen.sitting.told("admitted"):
            places, sure = self.possible([act for act in acts if act.kind == "place"], t)
            if not any(given["frame"] in act.frames for act in places) and (sure or given["frame"]):
                complaints.append(f"resumed at {given['frame']}, "
                                  f"and not in {[act.frames for act in places]}")
            edits = [act for act in acts if act.kind != "place"]
            for mark in {act.frames.start for act in edits} | set(given["bookmarks"]):
                last, sure = self.possible([act for act in edits if mark in act.frames], t)
                states = {act.kind == "bookmark" for act in last} | (set() if sure else {False})
                if (mark in given["bookmarks"]) not in states:
                    complaints.append(f"the bookmarks {given['bookmarks']} are wrong about {mark}")
        self.findings += [Finding("durability", t, f"household {self.subscriber}", complaint)
                          for complaint in complaints]
        time.sleep(APART_S)


@dataclass
class Places:
    seed: int = 1
    count: int = 8
    nights: tuple[str, ...] = ("outage", "restore", "outage", "expiry", "forget", "outage")

    def __str__(self) -> str:
        return f"places-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        with Machines(out) as self.cluster, ThreadPoolExecutor(self.count) as self.pool:
            film = out / "master.mp4"
            make_film(film, "-an", picture=f"s=64x64:r={FPS}:d={LENGTH_S}")
            self.cluster.kvod("ingest", film, "--name", TITLE)
            origin = time.monotonic()
            self.clock = lambda: time.monotonic() - origin
            self.homes = [Home(self.cluster, self.clock, random.Random(f"{self.seed} {n}"),
                               FIRST_SUBSCRIBER + n) for n in range(self.count)]
            for night in self.nights:
                self.all(Home.act, True)
                getattr(self, night)()
                self.all(Home.act, True)
                for _ in range(2):
                    self.all(Home.stir)
                self.all(Home.resume)
            self.cluster.switch_off(*self.cluster.running)
        (out / "acts.json").write_text(json.dumps(
            {home.subscriber: list(map(repr, home.acts)) for home in self.homes}))
        sessions = [sitting.to_session(home.subscriber, TITLE, LENGTH_S)
                    for home in self.homes for sitting in home.sittings]
        return (Record(sessions, [], {}, [], SLACK_S),
                [finding for home in self.homes for finding in home.findings])

    def all(self, deed: Callable[..., None], *arguments: object) -> None:
        list(self.pool.map(lambda home: deed(home, *arguments), self.homes))

    def take(self, since: float, *kinds: str) -> None:
        for home in self.homes:
            for kind in kinds:
                home.taken[kind].append((since, self.clock()))
            # A frozen box may yet read an answer from before.
            frozen = [screen.sitting for screen in home.frozen]
            for act in home.acts:
                if act.kind in kinds and any(act.sitting is sitting for sitting in frozen):
                    act.doubtful_from = min(act.doubtful_from, since)

    def outage(self) -> None:
        self.cluster.switch_off(*MEMBERS)
        for _ in range(2):
            self.all(Home.act, False)
        self.cluster.switch_on(*MEMBERS)
        self.cluster.wait_until_healthy()

    def restore(self) -> None:
        backed_up = self.clock()
        self.cluster.kvod("backup", self.cluster.folder / "backup")
        self.all(Home.act, True)
        self.cluster.empty_the_store()
        self.cluster.kvod("restore", self.cluster.folder / "backup")
        self.take(backed_up, *ANSWERS)
        self.cluster.wait_until_healthy()

    def expiry(self) -> None:
        settings = self.cluster.file.read_text()
        self.restart_members(f"{settings}\n[keep]\npositions_days = 0.00002\n")
        for home in self.homes:
            wait_until(lambda: all(
                place["frame"] is None for place in
                self.cluster.json("subscriber", "show", home.subscriber)["positions"]))
        self.restart_members(settings)
        self.take(-math.inf, "place")

    def restart_members(self, settings: str) -> None:
        self.cluster.switch_off(*MEMBERS)
        self.cluster.file.write_text(settings)
        self.cluster.switch_on(*MEMBERS)
        wait_until(lambda: all(self.cluster.status(member)["healthy"] for member in MEMBERS))

    def forget(self) -> None:
        """Nothing from before may come back, so it is struck from the diary."""
        for home in self.homes:
            self.cluster.kvod("subscriber", "forget", home.subscriber)
            home.acts.clear()
            for screen in home.awake():
                screen.awaits("its exit", since=0)

"""Households switch screens on and off, and are blocked and forgotten, while nodes fail.

Each household does one thing at a time, so that its diary says what the store must hold.
"""

import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from film_checks import make_film
from harness import ROOT, Cluster
from viewing import FPS, token

from .household_rules import Diary, Sitting, check_diary
from .live import FIRST_SUBSCRIBER
from .record import Finding, Record
from .transcript import SLACK_S
from .vandal import Blow, Vandal, check_recovery

TITLE = "long"
LENGTH_S = 400  # nobody reaches the end
SCREENS = 4
PATIENCE_S = 30
# A box that fails together with its node has a record "within three minutes".
RECORDS_S = 200

Clock = Callable[[], float]


class Screen:
    """A `kvod watch` that is switched on, and writes all that it says into a sitting."""

    def __init__(self, cluster: Cluster, secret: str, node: int, sitting: Sitting,
                 clock: Clock, *flags: object) -> None:
        self.sitting, self.clock = sitting, clock
        self.process = cluster.spawn(
            "watch", TITLE, "--token", secret, "--node", node, "--json", "--output", os.devnull,
            "--loss", 0.01, *flags, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()
        self.awaits("admitted", since=0)

    def listen(self) -> None:
        for line in self.process.stderr or ():
            text = line.decode()
            notice = json.loads(text) if text.startswith("{") else {"event": "error", "text": text}
            self.sitting.notices.append({**notice, "t": self.clock()})
        self.sitting.gone = self.clock()

    def is_on(self) -> bool:
        return self.listener.is_alive() and not self.sitting.told("closed")

    def awaits(self, event: str, since: int) -> None:
        give_up = self.clock() + PATIENCE_S
        while self.listener.is_alive() and self.clock() < give_up and not any(
                notice["event"] == event for notice in self.sitting.notices[since:]):
            time.sleep(0.02)

    def press(self, line: str, until: str | None) -> None:
        since = len(self.sitting.notices)
        self.sitting.presses.append((self.clock(), line))
        assert self.process.stdin
        try:
            self.process.stdin.write(f"{line}\n".encode())
        except BrokenPipeError:
            return
        if until:
            self.awaits(until, since)

    def unplug(self) -> None:
        self.sitting.unplugged = self.clock()
        self.process.kill()
        self.listener.join()


@dataclass
class Household:
    cluster: Cluster
    clock: Clock
    draw: random.Random
    diary: Diary
    screens: list[Screen] = field(default_factory=list)

    def live(self, bedtime: threading.Event) -> Diary:
        while not bedtime.wait(self.draw.uniform(0, 3)):
            self.act()
        for screen in filter(Screen.is_on, self.screens):
            screen.press("quit", until="its exit")
        return self.diary

    def act(self) -> None:
        playing = [screen for screen in self.screens if screen.is_on()]
        weights = {"on": 5, "order": 1}
        weights |= {"quit": 2, "unplug": 1, "bookmark": 4, "unbookmark": 2} if playing else {}
        [deed] = self.draw.choices(list(weights), list(weights.values()))
        if deed == "on":
            self.switch_on(self.draw.randrange(SCREENS))
        elif deed == "order":
            self.order(self.draw.choice(["block", "forget"]))
        elif deed == "unplug":
            self.draw.choice(playing).unplug()
        elif deed == "quit":
            self.draw.choice(playing).press("quit", until="its exit")
        elif deed == "bookmark":
            self.draw.choice(playing).press("bookmark", until="bookmarked")
        elif marks := [n["frame"] for s in self.diary.sittings for n in s.told("bookmarked")]:
            line = f"unbookmark {self.draw.choice(marks[-3:])}"
            self.draw.choice(playing).press(line, until="bookmark_removed")

    def switch_on(self, number: int) -> None:
        secret = token(self.cluster, self.diary.subscriber, "--screen", number,
                       "--screens", self.diary.limit)
        self.diary.sittings.append(Sitting(number, self.clock()))
        self.screens.append(Screen(self.cluster, secret, self.draw.randrange(3),
                                   self.diary.sittings[-1], self.clock))

    def order(self, verb: str) -> None:
        """Repeats it until it succeeds, as an operator would."""
        began = self.clock()
        while self.cluster.kvod("subscriber", verb, self.diary.subscriber, expect=None).returncode:
            time.sleep(1)
        self.diary.orders.append((verb, began, self.clock()))
        if verb == "block":
            time.sleep(self.draw.uniform(3, 8))
            self.switch_on(0)
            self.order("unblock")
            time.sleep(3)


BLOWS: list[Blow] = [
    (5, {"access:0": "kill"}),
    (6, {"access:1": "pause"}),
    (3, {"store:0": "wipe"}),
    (4, {"server:0": "kill"}),
    (5, {"store:1": "pause"}),
    (2, {"access:2": "wipe"}),
    (3, {"store:2": "rollback"}),
    (14, {"access:0": "pause"}),
    (6, {"store:0": "kill", "store:1": "kill", "store:2": "kill"}),
    (1, {"access:1": "kill"}),
]


@dataclass
class Households:
    seed: int = 1
    count: int = 18
    calm_s: float = 7

    def __str__(self) -> str:
        return f"households-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        with Cluster(out, "--access-nodes", 3, "--bitrate-kbps", 300) as cluster:
            self.ingest(cluster)
            origin = time.monotonic()
            vandal = Vandal(cluster, lambda: time.monotonic() - origin)
            diaries = self.watch(cluster, vandal)
            findings = check_recovery(cluster)
            self.read_back(cluster, diaries)
        (out / "diaries.json").write_text(json.dumps(
            {"diaries": list(map(asdict, diaries)), "faults": list(map(asdict, vandal.faults))}))
        sessions = [sitting.to_session(diary.subscriber, TITLE, LENGTH_S)
                    for diary in diaries for sitting in diary.sittings]
        findings += [found for diary in diaries for found in check_diary(diary, vandal.faults)]
        return Record(sessions, vandal.faults, {}, [], SLACK_S), findings

    def ingest(self, cluster: Cluster, *flags: str) -> None:
        film = cluster.folder / f"master-{len(flags)}.mp4"
        make_film(film, "-an", "-metadata", f"title={film.name}",
                  picture=f"s=64x64:r={FPS}:d={LENGTH_S}")
        cluster.kvod("ingest", film, "--name", TITLE, *flags)

    def watch(self, cluster: Cluster, vandal: Vandal) -> list[Diary]:
        crowd = cluster.spawn(
            "crowd", ROOT / "scenarios" / "demo.toml", "--out", cluster.folder / "crowd",
            f"--set=duration_s={LENGTH_S}", "--set=audience.0.viewers=100",
            stdout=subprocess.DEVNULL)
        households = [Household(cluster, vandal.clock, random.Random(f"{self.seed} {n}"),
                                Diary(FIRST_SUBSCRIBER + n, limit=1 + n % 3))
                      for n in range(self.count)]
        bedtime = threading.Event()
        with ThreadPoolExecutor(self.count) as pool:
            lives = [pool.submit(household.live, bedtime) for household in households]
            try:
                # Places and bookmarks must carry over to a corrected master.
                self.ingest(cluster, "--replace")
                for blow in random.Random(self.seed).sample(BLOWS, len(BLOWS)):
                    vandal.strike(blow)
                    time.sleep(self.calm_s)
            finally:
                bedtime.set()
            crowd.kill()
            return [life.result() for life in lives]

    def read_back(self, cluster: Cluster, diaries: list[Diary]) -> None:
        give_up = time.monotonic() + RECORDS_S
        while True:
            time.sleep(8)
            lines = cluster.kvod("records").stdout.splitlines()
            records: list[dict[str, Any]] = list(map(json.loads, lines))
            for diary in diaries:
                diary.records = [r for r in records if int(r["subscriber"]) == diary.subscriber]
                diary.shown = cluster.json("subscriber", "show", diary.subscriber)
            complete = all(len(diary.records) >= len(diary.remembered()) for diary in diaries)
            if complete or time.monotonic() > give_up:
                return

"""Households switch screens on and off, and are blocked and forgotten, while nodes fail or
are cut from the store, the store is restored, and the billing key changes.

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
from datetime import datetime
from pathlib import Path
from typing import Any

from film_checks import ffmpeg, stock_film
from harness import ROOT, Cluster
from viewing import FPS

from .diary import Diary, Sitting
from .household_data import check_data, check_records
from .household_faults import Billing, Caretaker, Site
from .household_rules import check_rights
from .live import FIRST_SUBSCRIBER
from .record import Fault, Finding, Record
from .transcript import SLACK_S
from .vandal import check_recovery

TITLE = "long"
LENGTH_S = 1000  # nobody reaches the end
SCREENS = 4
PATIENCE_S = 30
# A box that fails together with its node has a record "within three minutes".
RECORDS_S = 200
# Those that are never forgotten have every record checked. The quiet ones sit through whole faults.
HABITS: list[dict[str, Any]] = [
    *18 * [{}], *3 * [{"orders": ("block",)}], *6 * [{"orders": ("block",), "rest_s": 30}]]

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
    billing: Billing
    clock: Clock
    draw: random.Random
    diary: Diary
    rest_s: float = 3  # at most, between two deeds
    orders: tuple[str, ...] = ("block", "forget")
    screens: list[Screen] = field(default_factory=list)

    def live(self, bedtime: threading.Event) -> Diary:
        while not bedtime.wait(self.draw.uniform(0, self.rest_s)):
            self.act()
        for screen in filter(Screen.is_on, self.screens):
            screen.press("quit", until="its exit")
        return self.diary

    def act(self) -> None:
        playing = [screen for screen in self.screens if screen.is_on()]
        weights = {"on": 5, "order": 1}
        weights |= {"quit": 2, "unplug": 1, "bookmark": 4, "unbookmark": 2} if playing else {}
        weights |= {"renew": 3} if playing and "new" in self.billing.keys else {}
        [deed] = self.draw.choices(list(weights), list(weights.values()))
        if deed == "on":
            self.switch_on(self.draw.randrange(SCREENS))
        elif deed == "order":
            self.order(self.draw.choice(self.orders))
        elif deed == "renew":
            self.renew(self.draw.choice(playing))
        elif deed == "unplug":
            self.draw.choice(playing).unplug()
        elif deed == "quit":
            self.draw.choice(playing).press("quit", until="its exit")
        elif deed == "bookmark":
            self.draw.choice(playing).press("bookmark", until="bookmarked")
        elif marks := [n["frame"] for s in self.diary.sittings for n in s.told("bookmarked")]:
            line = f"unbookmark {self.draw.choice(marks[-3:])}"
            self.draw.choice(playing).press(line, until="bookmark_removed")

    def token(self, sitting: Sitting, key: str, t: float) -> str:
        sitting.tokens.append((t, key))
        return self.billing.token(key, self.diary.subscriber, sitting.screen, self.diary.limit)

    def switch_on(self, number: int) -> None:
        """Some boxes never get the new token. Some open at a frame, which needs no store."""
        stale = self.draw.random() < (0.1 if self.billing.old_is_withdrawn else 0.5)
        key = "old" if stale or "new" not in self.billing.keys else "new"
        start = self.draw.randrange(60 * FPS) if self.draw.random() < 0.25 else None
        sitting = Sitting(number, self.clock(), start=start)
        self.diary.sittings.append(sitting)
        self.screens.append(Screen(
            self.cluster, self.token(sitting, key, sitting.opened), self.draw.randrange(3),
            sitting, self.clock, *(() if start is None else ("--start", start))))

    def renew(self, screen: Screen) -> None:
        dead = self.billing.old_is_withdrawn and self.draw.random() < 0.3
        secret = self.token(screen.sitting, "old" if dead else "new", self.clock())
        screen.press(f"token {secret}", until="token_rejected" if dead else None)

    def order(self, verb: str) -> None:
        """Repeats it until it succeeds, as an operator would."""
        began = self.clock()
        while self.cluster.kvod("subscriber", verb, self.diary.subscriber, expect=None).returncode:
            time.sleep(1)
        self.diary.orders.append((verb, began, self.clock()))
        if verb == "block":
            for _ in range(self.draw.choice([1, 1, 5])):
                time.sleep(self.draw.uniform(3, 8))
                self.switch_on(0)
            self.order("unblock")
            time.sleep(3)


@dataclass
class Households:
    seed: int = 1
    calm_s: float = 7

    def __str__(self) -> str:
        return f"households-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        with Site(out, "--access-nodes", 3, "--bitrate-kbps", 300) as cluster:
            self.ingest(cluster)
            origin, date = time.monotonic(), time.time()
            caretaker = Caretaker(cluster, lambda: time.monotonic() - origin, self.seed)
            diaries, faults = self.watch(cluster, caretaker), caretaker.faults
            findings = check_recovery(cluster)
            self.read_back(cluster, diaries, faults, date)
        (out / "diaries.json").write_text(json.dumps(
            {"diaries": list(map(asdict, diaries)), "faults": list(map(asdict, faults))}))
        sessions = [sitting.to_session(diary.subscriber, TITLE, LENGTH_S)
                    for diary in diaries for sitting in diary.sittings]
        findings += [found for diary in diaries for check in (check_rights, check_data)
                     for found in check(diary, faults)]
        return Record(sessions, faults, {}, [], SLACK_S), findings

    def ingest(self, cluster: Cluster, *flags: str) -> None:
        film = cluster.folder / f"master-{len(flags)}.mp4"
        stock = stock_film("-f", "lavfi", "-i", f"color=s=64x64:r={FPS}:d={LENGTH_S}")
        ffmpeg("-i", stock, "-c", "copy", "-metadata", f"title={film.name}", film)
        cluster.kvod("ingest", film, "--name", TITLE, *flags)

    def watch(self, cluster: Cluster, caretaker: Caretaker) -> list[Diary]:
        crowd = cluster.spawn(
            "crowd", ROOT / "scenarios" / "demo.toml", "--out", cluster.folder / "crowd",
            f"--set=duration_s={LENGTH_S}", "--set=audience.0.viewers=100",
            stdout=subprocess.DEVNULL)
        households = [
            Household(cluster, caretaker.billing, caretaker.clock,
                      random.Random(f"{self.seed} {n}"),
                      Diary(FIRST_SUBSCRIBER + n, limit=1 + n % 3), **habits)
            for n, habits in enumerate(HABITS)]
        bedtime = threading.Event()
        with ThreadPoolExecutor(len(households)) as pool:
            lives = [pool.submit(household.live, bedtime) for household in households]
            try:
                # Places and bookmarks must carry over to a corrected master.
                self.ingest(cluster, "--replace")
                for trouble in caretaker.troubles():
                    trouble()
                    time.sleep(self.calm_s)
            finally:
                bedtime.set()
            crowd.kill()
            return [life.result() for life in lives]

    def read_back(self, cluster: Cluster, diaries: list[Diary], faults: list[Fault],
                  date: float) -> None:
        give_up = time.monotonic() + RECORDS_S
        while True:
            time.sleep(8)
            lines = cluster.kvod("records").stdout.splitlines()
            records: list[dict[str, Any]] = list(map(json.loads, lines))
            for record in records:
                record["t"] = datetime.fromisoformat(record["began"]).timestamp() - date
            for diary in diaries:
                diary.records = [r for r in records if int(r["subscriber"]) == diary.subscriber]
                diary.shown = cluster.json("subscriber", "show", diary.subscriber)
            complete = not any("has no record" in found.what
                               for diary in diaries for found in check_records(diary, faults))
            if complete or time.monotonic() > give_up:
                return

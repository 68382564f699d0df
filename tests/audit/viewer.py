"""A restless person with a real box: `kvod watch`, known only by its pipes."""

import json
import os
import random
import select
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import Cluster
from viewing import FPS, FRAMES

Notice = dict[str, Any]
EFFECTS = {"play": "playing", "jump": "playing", "skip": "playing", "pause": "paused",
           "scan": "scanning", "bookmark": "bookmarked"}
PATIENCE_S = 40
LOSS, DELAY_MS = 0.01, 8  # of its line, each way


@dataclass
class Tape:
    """All that went into one process and came out of it, with the times."""

    subscriber: int
    asked: int | None
    film: Path
    opened: float
    presses: list[tuple[float, str]] = field(default_factory=list)
    notices: list[Notice] = field(default_factory=list)
    arrivals: list[tuple[float, int]] = field(default_factory=list)  # bytes of film so far
    switched_off: float = 0
    killed: bool = False
    exit_code: int = 0


class Box:
    def __init__(self, cluster: Cluster, title: str, tape: Tape,
                 clock: Callable[[], float]) -> None:
        self.tape, self.clock = tape, clock
        start = [] if tape.asked is None else ["--start", tape.asked]
        self.process = cluster.spawn(
            "watch", title, "--subscriber", tape.subscriber, "--json", "--output", "-", *start,
            "--loss", LOSS, "--delay-ms", DELAY_MS,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        assert self.process.stdin and self.process.stdout and self.process.stderr
        self.remote = self.process.stdin.fileno()
        self.pipes = {self.process.stderr.fileno(): self.read_notices,
                      self.process.stdout.fileno(): self.read_film}
        self.film = tape.film.open("wb")
        self.unfinished_line = b""

    def read_notices(self, data: bytes) -> None:
        *lines, self.unfinished_line = (self.unfinished_line + data).split(b"\n")
        for line in map(bytes.decode, lines):
            notice = json.loads(line) if line.startswith("{") else {"event": "error", "text": line}
            self.tape.notices.append({"t": self.clock(), **notice})

    def read_film(self, data: bytes) -> None:
        self.film.write(data)
        self.tape.arrivals.append((self.clock(), self.film.tell()))

    def listen(self, seconds: float, until: str = "") -> None:
        since, give_up = len(self.tape.notices), self.clock() + seconds
        while self.pipes and (left := give_up - self.clock()) > 0:
            if any(notice["event"] == until for notice in self.tape.notices[since:]):
                return
            for pipe in select.select(list(self.pipes), [], [], left)[0]:
                if data := os.read(pipe, 1 << 20):
                    self.pipes[pipe](data)
                else:
                    del self.pipes[pipe]

    def send(self, line: str) -> None:
        try:
            os.write(self.remote, f"{line}\n".encode())
        except BrokenPipeError:
            pass  # it has exited, and its tape says why

    def press(self, line: str, patience_s: float = PATIENCE_S) -> None:
        self.tape.presses.append((self.clock(), line))
        self.send(line)
        self.listen(patience_s, until=EFFECTS[line.split()[0]])

    def state(self) -> str:
        states = {"playing", "paused", "scanning"}
        events = (notice["event"] for notice in reversed(self.tape.notices))
        return str(next((event for event in events if event in states), "playing"))

    def switch_off(self, kill: bool) -> None:
        if not kill:
            self.send("quit")
            self.listen(PATIENCE_S)
        self.tape.killed = bool(self.pipes)
        self.tape.switched_off = self.clock()
        if self.tape.killed:
            self.process.kill()
        self.listen(PATIENCE_S)
        self.tape.exit_code = self.process.wait()
        self.film.close()
        self.process.communicate()  # closes its pipes


def fidget(box: Box, draw: random.Random) -> None:
    match draw.choice(["pause", "scan", "skip", "jump", "bookmark", "bookmark"]):
        case "pause":
            box.press("pause")
        case "scan":
            box.press(f"scan {draw.choice([2, 3, 8, 32]) * draw.choice([-1, 1])}")
        case "skip":
            box.press(f"skip {draw.randint(-20, 20)}")
        case "jump":
            box.press(f"jump {draw.randrange(FRAMES)}")
        case "bookmark":
            box.press("bookmark")
    if box.state() != "playing":
        box.listen(draw.uniform(0, 2))
    if box.state() != "playing":
        box.press("play")


def evening(cluster: Cluster, title: str, subscriber: int, seed: int, clock: Callable[[], float],
            until: float) -> list[Tape]:
    """Watches, switches off or pulls the plug, and resumes, over and over."""
    draw = random.Random(f"{seed} {subscriber}")
    # Some sit still for long enough to merge, and to be bystanders to the rest.
    calm_s = 25 if subscriber % 3 == 0 else 3
    tapes: list[Tape] = []
    while clock() < until:
        asked = None if tapes else draw.randrange(10 * FPS)
        tapes.append(Tape(subscriber, asked, cluster.folder / f"{subscriber}-{len(tapes)}.ts",
                          clock()))
        box = Box(cluster, title, tapes[-1], clock)
        box.listen(PATIENCE_S, until="admitted")
        for _ in range(draw.randint(1, 6)):
            box.listen(min(draw.uniform(0, calm_s), until - clock()))
            if box.pipes and clock() < until:
                fidget(box, draw)
        kill = draw.random() < 0.6
        if kill and draw.random() < 0.3:
            box.press("bookmark", patience_s=draw.uniform(0, 0.05))
        box.switch_off(kill)
    return tapes

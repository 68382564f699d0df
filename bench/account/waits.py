"""Each wait and mishap in a box host's history, whose lines docs/scenarios.md describes."""

import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple


class Wait(NamedTuple):
    kind: str  # start, control or save; or move, stall, gap or refused
    t: float  # when it was asked for, or happened
    ms: int
    node: int  # the viewer's access node
    left: int = -1  # the one that it moved from


class Viewer:
    def __init__(self) -> None:
        self.node = -1
        self.commands: dict[int, tuple[float, str]] = {}
        self.saves: dict[int, tuple[float, str]] = {}
        self.opened_at = 0.0
        self.awaits_picture: tuple[str, float, float] | None = None  # kind, asked, granted

    def wait(self, kind: str, asked: float, done: float) -> Wait:
        return Wait(kind, round(asked, 3), round(1000 * (done - asked)), self.node)

    def end_wait_for_picture(self, t: float) -> Iterator[Wait]:
        if self.awaits_picture and t >= self.awaits_picture[2]:
            kind, asked, _ = self.awaits_picture
            self.awaits_picture = None
            yield self.wait(kind, asked, t)

    def settle_commands(self, t: float, effective: int | None) -> Iterator[Wait]:
        yield from self.end_wait_for_picture(t)
        for number in [each for each in self.commands if effective is None or each <= effective]:
            asked, kind = self.commands.pop(number)
            if kind != "pause" and number == effective:
                self.awaits_picture = "control", asked, t
            elif kind != "pause":
                yield self.wait("control", asked, t)

    def settle_saves(self, t: float, stored: int | None) -> Iterator[Wait]:
        """A stored position stands for the earlier ones too."""
        is_position = self.saves.get(stored or 0, (0, ""))[1] == "position"
        for number, (asked, kind) in list(self.saves.items()):
            if stored in (None, number) or (is_position and kind == "position"
                                            and number < (stored or 0)):
                del self.saves[number]
                yield self.wait("save", asked, t)

    def take(self, line: dict[str, Any]) -> Iterator[Wait]:
        t = line["t"]
        match line["event"]:
            case "open":
                self.opened_at = t
            case "admitted":
                self.node = int(line["node"].partition(":")[2])
                self.awaits_picture = "start", self.opened_at, t
            case "refused":
                yield self.wait("refused", self.opened_at, t)
            case "frames":
                yield from self.end_wait_for_picture(t)
            case "command":
                self.commands[line["id"]] = t, line["kind"]
            case "effect":
                yield from self.settle_commands(t, line["id"])
            case "save":
                self.saves[line["id"]] = t, line["kind"]
            case "saved":
                yield from self.settle_saves(t, line["id"])
            case "moved":
                left, self.node = self.node, int(line["node"].partition(":")[2])
                yield self.wait("move", t, t)._replace(left=left)
            case "stall" | "gap":
                yield self.wait(line["event"], t, t + line.get("ms", 0) / 1000)
            case "close":
                yield from self.settle_commands(t, None)
                yield from self.settle_saves(t, None)


def waits_in(history: Path) -> Iterator[Wait]:
    viewers = defaultdict[int, Viewer](Viewer)
    with history.open() as file:
        for line in map(json.loads, file):
            if line["viewer"] is not None:
                yield from viewers[line["viewer"]].take(line)

"""What a household did, and what its boxes and the operator's commands told it."""

import math
from dataclasses import dataclass, field
from typing import Any

from viewing import FPS

from .record import Command, Film, Finding, Save, Session, Stretch
from .viewer import Notice

REASONS = {"displaced": "displaced", "blocked": "blocked", "no longer valid": "not_allowed",
           "": "quit"}


@dataclass
class Sitting:
    """One process, from the moment that it was started."""

    screen: int
    opened: float
    notices: list[Notice] = field(default_factory=list)
    presses: list[tuple[float, str]] = field(default_factory=list)
    unplugged: float = math.inf
    gone: float = math.inf
    start: int | None = None  # the frame that it asked for, unless it resumed
    tokens: list[tuple[float, str]] = field(default_factory=list)  # when, and under which key

    def told(self, *events: str) -> list[Notice]:
        return [notice for notice in self.notices if notice["event"] in events]

    @property
    def began(self) -> float:
        return min((notice["t"] for notice in self.told("admitted")), default=math.inf)

    @property
    def ended(self) -> float:
        return min(self.unplugged, self.gone, *(notice["t"] for notice in self.told("closed")))

    @property
    def alone_from(self) -> float:
        """What it played after an outage or a displacement may count only for its own screen."""
        return min((notice["t"] for notice in self.notices
                    if notice.get("automatic") or "displaced" in notice.get("text", "")),
                   default=math.inf)

    @property
    def reason(self) -> str:
        return next((reason for notice in self.told("closed") for word, reason in REASONS.items()
                     if word in notice["text"]), "lost")

    def to_session(self, subscriber: int, title: str, length_s: int) -> Session:
        """Enough of one to be counted."""
        return Session(
            subscriber, Film(title, length_s * FPS, FPS, 12), self.opened, None,
            refused=not self.told("admitted"),
            nodes=[(notice["t"], notice["text"]) for notice in self.told("admitted", "moved")],
            stretches=[Stretch(Command(notice["t"], "open", notice["frame"]), notice["t"])
                       for notice in self.told("admitted")],
            saves=[Save(self.opened, notice["event"], notice["frame"], notice["t"], notice["t"])
                   for notice in self.told("saved", "bookmarked", "bookmark_removed")])


@dataclass
class Diary:
    subscriber: int
    limit: int
    sittings: list[Sitting] = field(default_factory=list)  # in the order of their openings
    orders: list[tuple[str, float, float]] = field(default_factory=list)  # verb, began, done
    records: list[dict[str, Any]] = field(default_factory=list)
    shown: dict[str, Any] = field(default_factory=dict)

    def admitted(self) -> list[Sitting]:
        return [sitting for sitting in self.sittings if sitting.told("admitted")]

    def forgotten_by(self, t: float) -> float:
        return max((done for verb, _, done in self.orders if verb == "forget" and done <= t),
                   default=-math.inf)

    def remembered(self) -> list[Sitting]:
        return [s for s in self.admitted() if s.opened >= self.forgotten_by(math.inf)]

    def stops(self) -> list[tuple[float, float, float]]:
        """For each block or erasure: when it was ordered, when that was done, when it was over."""
        later = [done for _, _, done in self.orders[1:]] + [math.inf]
        return [(began, done, undone if verb == "block" else done)
                for (verb, began, done), undone in zip(self.orders, later) if verb != "unblock"]

    def finding(self, promise: str, t: float, what: str, timed: bool = False) -> Finding:
        return Finding(promise, t, f"household {self.subscriber}", what, timed)

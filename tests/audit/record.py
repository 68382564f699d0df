"""What viewers asked for and what they got, whether from a history or from real boxes."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field


@dataclass
class Command:
    t: float
    kind: str  # open, play, pause, scan or seek
    frame: int
    speed: int = 1
    heard_by: float = 0  # the box read it between `t` and this
    skip: int | None = None  # frames, if it is known to be a skip
    effect: float | None = None


@dataclass
class Shown:
    """Frames presented from `t` to `t_last`."""

    t: float
    t_last: float
    first: int
    last: int
    count: int
    intact: bool = True


@dataclass
class Gap:
    t: float
    first: int
    count: int

    @property
    def last(self) -> int:
        return self.first + self.count - 1


@dataclass
class Stall:
    t: float
    frame: int
    seconds: float


@dataclass
class Stretch:
    """All that happened to the picture while one command governed it."""

    command: Command
    start: float
    end: float = math.inf
    items: list[Shown | Gap | Stall] = field(default_factory=list)
    interrupted: float | None = None

    @property
    def plays(self) -> bool:
        return self.command.kind in ("open", "play", "seek")

    @property
    def scans(self) -> bool:
        return self.command.kind == "scan"

    @property
    def shown(self) -> list[Shown]:
        return [item for item in self.items if isinstance(item, Shown)]

    @property
    def accounted(self) -> list[Shown | Gap]:
        return [item for item in self.items if not isinstance(item, Stall)]

    @property
    def over(self) -> float:
        """No frame is due after this."""
        return self.end if self.interrupted is None else self.interrupted


@dataclass
class Save:
    t: float
    kind: str  # position or bookmark
    frame: int | None  # a real box names the frame only in its acknowledgement
    heard_by: float
    answered: float = math.inf
    on_trust: bool = False  # the record of its pictures may be cut short

    @property
    def acknowledged(self) -> bool:
        return self.answered < math.inf


@dataclass
class Film:
    name: str
    frames: int
    fps: float
    key_every: int
    id: int | None = None


@dataclass
class Session:
    viewer: int
    film: Film
    opened: float
    asked: int | None  # None: resume from the store
    loss: float = 0
    refused: bool = False
    bookmarks: list[int] = field(default_factory=list)
    nodes: list[tuple[float, str]] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    stretches: list[Stretch] = field(default_factory=list)  # none unless it was admitted
    saves: list[Save] = field(default_factory=list)
    closed: float = math.inf
    reason: str = ""
    round_trip: float = 0

    def nodes_between(self, start: float, end: float) -> set[str]:
        earlier = [node for t, node in self.nodes if t <= start]
        return {*earlier[-1:], *(node for t, node in self.nodes if start < t <= end)}

    def places(self, start: float, end: float, before: Stretch | None = None) -> set[int]:
        """Every frame at which the viewer stood at some time from `start` to `end`."""
        places: set[int] = set()
        on_screen: set[int] = set()  # a picture stays through pauses, stalls and gaps
        for stretch in self.stretches:
            if stretch.start > end or stretch is before:
                break
            if stretch.end >= start and (not stretch.shown or stretch.shown[0].t >= start):
                places.add(stretch.command.frame)
            for item in stretch.accounted:
                lasts = (item.count - 1) / self.film.fps
                began = item.t if isinstance(item, Shown) else item.t - lasts
                low, high = ((t - began) * self.film.fps for t in (start, end))
                if high < 0:
                    break
                if low < item.count:
                    passed = range(item.first, item.last + 1)
                    places.update(passed[max(0, math.floor(low)):math.floor(high) + 1])
                if low >= 0 and isinstance(item, Shown):
                    on_screen = {min(item.last, item.first + math.floor(low))}
                elif low >= item.count and stretch.end >= start:
                    on_screen.add(item.last)
        return places | on_screen


@dataclass
class Fault:
    start: float
    end: float
    kind: str
    node: str

    @property
    def last_struck(self) -> float:
        """A failure strikes once. A shortage of CPU goes on striking while it lasts."""
        return self.end if self.kind == "starve" else self.start


@dataclass
class Usage:
    t: float
    node: str  # or "box:N"
    streams: float
    buffer_s: float
    titles: list[int] | None = None  # that a server sent any of, if it is known
    room: float | None = None  # the streams that a control could book, if it is known
    memory_s: float | None = None  # of a box that does not have the usual


@dataclass
class Record:
    sessions: list[Session]  # each viewer's in order
    faults: list[Fault]
    holders: dict[str, list[str]]  # the servers of each film
    access_nodes: list[str]
    slack: float  # how far off its times may be
    usage: list[Usage] = field(default_factory=list)
    budgets: dict[str, float] = field(default_factory=dict)  # a scenario's [cluster]

    def stretches(self) -> Iterator[tuple[Session, Stretch]]:
        return ((session, stretch) for session in self.sessions for stretch in session.stretches)


@dataclass
class Finding:
    promise: str
    t: float
    who: Session | str
    what: str
    timed: bool = False  # a starved machine could cause it; none could cause a wrong answer

    def __str__(self) -> str:
        who = self.who if isinstance(self.who, str) else f"viewer {self.who.viewer}"
        return f"{self.promise}: at {self.t:.3f} s, {who}: {self.what}"


Findings = Iterator[Finding]

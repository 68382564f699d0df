"""Holds a household's diary to docs/subscribers.md: screens, blocks, bookmarks and records."""

import math
from dataclasses import dataclass, field
from typing import Any

from viewing import FPS

from .record import Command, Fault, Film, Finding, Findings, Save, Session, Stretch
from .viewer import Notice

SOON_S = 5  # the manual says "about 2 s"
LINGER_S = 4 + SOON_S  # a screen that loses power still counts for 4 s
STORE_RECOVERY_S = 15
REASONS = {"displaced": "displaced", "blocked": "blocked", "": "quit"}


@dataclass
class Sitting:
    """One process, from the moment that it was started."""

    screen: int
    opened: float
    notices: list[Notice] = field(default_factory=list)
    presses: list[tuple[float, str]] = field(default_factory=list)
    unplugged: float = math.inf
    gone: float = math.inf

    def told(self, *events: str) -> list[Notice]:
        return [notice for notice in self.notices if notice["event"] in events]

    @property
    def began(self) -> float:
        return min((notice["t"] for notice in self.told("admitted")), default=math.inf)

    @property
    def ended(self) -> float:
        return min(self.unplugged, self.gone, *(notice["t"] for notice in self.told("closed")))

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


def store_is_out(faults: list[Fault], start: float, end: float) -> bool:
    members = [fault for fault in faults if fault.node.startswith("store")]
    return any(one is not other and one.start == other.start
               and one.start <= end and start <= one.end + STORE_RECOVERY_S
               for one in members for other in members)


def check_limit(diary: Diary, faults: list[Fault]) -> Findings:
    for newest in diary.admitted():
        t = newest.began + SOON_S
        on = [s.screen for s in diary.admitted() if s.began <= newest.began and t < s.ended]
        if (len(on) > diary.limit or len(set(on)) < len(on)) and not store_is_out(
                faults, newest.began, t):
            yield diary.finding("screens", t, f"screens {on} played, of {diary.limit}", True)


def check_stopped(diary: Diary) -> Findings:
    """Only newer sessions displace one, and only a block or an erasure stops one as blocked."""
    for sitting in diary.admitted():
        newer = [s for s in diary.sittings if sitting.opened < s.opened < sitting.ended]
        crowded = any(
            last.screen == sitting.screen or diary.limit <= len({
                s.screen for s in newer if s.opened <= last.opened < counts_until(s)})
            for last in newer)
        ordered = any(began < sitting.ended and sitting.opened < over + SOON_S
                      for began, _, over in diary.stops())
        if not {"displaced": crowded, "blocked": ordered}.get(sitting.reason, True):
            what = f"screen {sitting.screen} was {sitting.reason} for no cause"
            yield diary.finding("screens", sitting.ended, what)
        if sitting.reason == "lost" and sitting.unplugged == math.inf:
            yield diary.finding("exit", sitting.ended, f"a box went with {sitting.notices[-1]}")


def counts_until(sitting: Sitting) -> float:
    return sitting.ended + (LINGER_S if sitting.reason == "lost" else 1)


def check_blocks(diary: Diary, faults: list[Fault]) -> Findings:
    for _, done, over in diary.stops():
        for sitting in diary.admitted():
            due = max(done, sitting.began) + SOON_S
            if sitting.began < over - 1 and due < sitting.ended and not store_is_out(
                    faults, done, due):
                yield diary.finding("block", due, f"screen {sitting.screen} played on", True)
    for sitting in diary.sittings:
        ordered = any(began < sitting.opened < over + SOON_S for began, _, over in diary.stops())
        if not (sitting.told("admitted") or ordered
                or store_is_out(faults, sitting.opened, sitting.ended)):
            yield diary.finding("refusal", sitting.opened, f"not let in: {sitting.notices}", True)


def check_bookmarks(diary: Diary) -> Findings:
    """An acknowledged change settles a bookmark. One with no answer leaves it in doubt."""
    readings = [(s.opened, s.told("admitted")[0]["bookmarks"]) for s in diary.admitted()]
    readings += [(math.inf, [mark["frame"] if isinstance(mark, dict) else mark
                             for position in diary.shown["positions"]
                             for mark in position["bookmarks"]])]
    for t, read in readings:
        sittings = [s for s in diary.admitted() if diary.forgotten_by(t) <= s.opened < t]
        answers = sorted((n for s in sittings for n in s.told("bookmarked", "bookmark_removed")
                          if n["t"] < t), key=lambda notice: notice["t"])
        is_set = {notice["frame"]: notice["event"] == "bookmarked" for notice in answers}
        presses = [line for s in sittings for at, line in s.presses if at < t and "book" in line]
        kept = {frame for frame in is_set if is_set[frame]}
        if len(kept.symmetric_difference(read)) > len(presses) - len(answers):
            yield diary.finding("durability", t, f"has the bookmarks {read}, not {sorted(kept)}")


def check_positions(diary: Diary) -> Findings:
    """A resume finds the place of the last acknowledged save, if no box could have saved since."""
    for sitting in diary.admitted():
        given = sitting.told("admitted")[0]["frame"]
        earlier = [s for s in diary.admitted()
                   if diary.forgotten_by(sitting.opened) <= s.opened < sitting.opened]
        allowed = {0} if not any(s.told("saved") for s in earlier) else set()
        for one in earlier:
            if any(n["t"] < sitting.opened and max(n["t"] - SOON_S, other.began) > one.gone
                   for other in earlier for n in other.told("saved")):
                continue
            saves = [n for n in one.told("admitted", "saved") if n["t"] < sitting.opened]
            latest = one.told("admitted")[0]["frame"] + FPS * (
                min(one.ended, sitting.began) - one.opened)
            allowed.update(range(saves[-1]["frame"], math.ceil(latest) + 1))
        if given not in allowed:
            yield diary.finding("durability", sitting.began, f"resumed at {given}")


def check_records(diary: Diary) -> Findings:
    sittings = diary.remembered()
    told = [(sitting.screen, sitting.reason) for sitting in sittings]
    recorded = [(record["screen"], record["reason"]) for record in diary.records]
    if [screen for screen, _ in told] != [screen for screen, _ in recorded]:
        yield diary.finding("records", 0, f"has {recorded}, but the boxes told of {told}")
        return
    for sitting, record in zip(sittings, diary.records):
        gaps = sum(notice["count"] for notice in sitting.told("gap"))
        if sitting.reason == "lost":
            exact = record["watched_s"] <= sitting.ended - sitting.opened
        else:
            frames = sitting.told("closed")[0]["frame"] - sitting.told("admitted")[0]["frame"]
            exact = (abs(record["watched_s"] * FPS + gaps - frames) < 2
                     and (record["reason"], record["stalls"], record["gap_frames"])
                     == (sitting.reason, len(sitting.told("stall")), gaps))
        if not exact:
            yield diary.finding("records", sitting.ended, f"{record} is not what the box told")


def check_diary(diary: Diary, faults: list[Fault]) -> list[Finding]:
    return [*check_limit(diary, faults), *check_stopped(diary), *check_blocks(diary, faults),
            *check_bookmarks(diary), *check_positions(diary), *check_records(diary)]

"""Holds a household's diary to what the store must keep: bookmarks, places and records."""

import math
from typing import Any

from viewing import FPS

from .diary import Diary, Sitting
from .household_rules import LINGER_S, SOON_S
from .record import Fault, Findings

CLOCK_S = 0.5


def undone(faults: list[Fault], t: float, by: float = math.inf, delay_s: float = 0) -> bool:
    """Whether a restore before `by` may have taken back what was stored `delay_s` after `t`."""
    return any(f.node == "backup" and f.start - delay_s <= t <= f.end + 1 and f.end < by
               for f in faults)


def check_bookmarks(diary: Diary, faults: list[Fault]) -> Findings:
    """An acknowledged change settles a bookmark. One with no answer leaves it in doubt."""
    readings = [(s.opened, s.began, s.told("admitted")[0]["bookmarks"])
                for s in diary.admitted() if s.start is None]
    readings += [(math.inf, math.inf, [mark["frame"] if isinstance(mark, dict) else mark
                                       for position in diary.shown["positions"]
                                       for mark in position["bookmarks"]])]
    for t, answered, read in readings:
        sittings = [s for s in diary.admitted() if diary.forgotten_by(t) <= s.opened < t]
        answers = sorted((n for s in sittings for n in s.told("bookmarked", "bookmark_removed")
                          if n["t"] < t), key=lambda notice: notice["t"])
        last = {notice["frame"]: notice for notice in answers}
        presses = [line for s in sittings for at, line in s.presses if at < t and "book" in line]
        kept = {frame for frame in last if last[frame]["event"] == "bookmarked"}
        restored = {frame for frame in last if undone(faults, last[frame]["t"], answered)}
        if len(kept.symmetric_difference(read) - restored) > len(presses) - len(answers):
            yield diary.finding("durability", t, f"has the bookmarks {read}, not {sorted(kept)}")


def check_positions(diary: Diary, faults: list[Fault]) -> Findings:
    """A resume finds the place of the last acknowledged save, if no box could have saved since."""
    for sitting in diary.admitted():
        given = sitting.told("admitted")[0]["frame"]
        if given not in ({sitting.start} if sitting.start is not None
                         else places_for(sitting, diary, faults)):
            yield diary.finding("durability", sitting.began, f"resumed at {given}")


def places_for(resume: Sitting, diary: Diary, faults: list[Fault]) -> set[int]:
    earlier = [s for s in diary.admitted()
               if diary.forgotten_by(resume.opened) <= s.opened < resume.opened]
    saves = [[n for n in s.told("saved")
              if n["t"] < resume.opened and not undone(faults, n["t"], resume.began)]
             for s in earlier]
    allowed = set() if any(saves) else {0}
    for one, own in zip(earlier, saves):
        if any(max(n["t"] - SOON_S, other.began) > one.gone
               for other, others in zip(earlier, saves) for n in others):
            continue
        first = one.told("admitted")[0]["frame"]
        latest = first + FPS * (min(one.ended, resume.began) - one.opened)
        allowed.update(range(own[-1]["frame"] if own else first, math.ceil(latest) + 1))
    return allowed


def is_exact(record: dict[str, Any], sitting: Sitting) -> bool:
    if sitting.reason == "lost":
        # Until it is missed, it can still be stopped.
        return (record["reason"] not in ("quit", "end")
                and record["watched_s"] <= sitting.ended - sitting.opened)
    gaps = sum(notice["count"] for notice in sitting.told("gap"))
    frames = sitting.told("closed")[0]["frame"] - sitting.told("admitted")[0]["frame"]
    return (abs(record["watched_s"] * FPS + gaps - frames) < 2
            and (record["reason"], record["stalls"], record["gap_frames"])
            == (sitting.reason, len(sitting.told("stall")), gaps))


def check_records(diary: Diary, faults: list[Fault]) -> Findings:
    """Each session has one, unless it ended between a backup and the loss of the store."""
    records = list(diary.records)
    for sitting in diary.remembered():
        own = next((r for r in records if r["screen"] == sitting.screen
                    and sitting.opened - CLOCK_S < r["t"] < sitting.began + CLOCK_S), None)
        if own:
            records.remove(own)
        if undone(faults, sitting.ended, delay_s=LINGER_S if sitting.reason == "lost" else 1):
            continue
        if not own:
            what = f"screen {sitting.screen}, {sitting.reason}, has no record"
            yield diary.finding("records", sitting.ended, what)
        elif not is_exact(own, sitting):
            yield diary.finding("records", sitting.ended, f"{own} is not what the box told")
    for record in records:
        yield diary.finding("records", record["t"], f"{record} is of no session, or an erased one")


def check_data(diary: Diary, faults: list[Fault]) -> Findings:
    for check in check_bookmarks, check_positions, check_records:
        yield from check(diary, faults)

"""Holds a household's diary to what the store must keep: bookmarks, places and records."""

import math
from typing import Any

from viewing import FPS

from .diary import Diary, Sitting
from .household_rules import LINGER_S, SOON_S
from .record import Fault, Findings
from .viewer import Notice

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
    """A box that reboots finds its own place, and any other the one that was reached last."""
    for sitting in diary.admitted():
        given = sitting.told("admitted")[0]["frame"]
        if given not in ({sitting.start} if sitting.start is not None
                         else places_for(sitting, diary, faults)):
            yield diary.finding("durability", sitting.began, f"resumed at {given}")


def places_for(resume: Sitting, diary: Diary, faults: list[Fault]) -> set[int]:
    def counted(sitting: Sitting) -> list[Notice]:
        until = resume.opened
        if sitting.screen != resume.screen:
            until = min(until, sitting.alone_from)
        return [n for n in sitting.told("saved")
                if n["t"] < until and not undone(faults, n["t"], resume.began)]

    earlier = [s for s in diary.admitted()
               if diary.forgotten_by(resume.opened) <= s.opened < resume.opened]
    own = [s for s in earlier if s.screen == resume.screen]
    opened_anew = reached_last(resume, earlier, list(map(counted, earlier)))
    if not any(map(counted, earlier)):
        opened_anew.add(0)
    if not own:
        return opened_anew
    rebooted = reached_last(resume, own, list(map(counted, own)))
    closes, saves = own[-1].told("closed"), counted(own[-1])
    if saves and not closes:
        return rebooted
    if saves and saves[-1]["t"] >= closes[0]["t"] and saves[-1]["frame"] == closes[0]["frame"]:
        return opened_anew
    # The store may or may not have heard the screen's last session, or its close.
    return opened_anew | rebooted


def reached_last(resume: Sitting, earlier: list[Sitting], saves: list[list[Notice]]) -> set[int]:
    """The place of the last acknowledged save, or any that a box could have saved since."""
    allowed: set[int] = set()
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

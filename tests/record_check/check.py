"""Judges a record against the promises. It knows nothing but the record."""

import copy
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import datetime
from itertools import groupby

from record import FPS, Record, Sitting

RENTED = "rented"  # the film whose licence ends
GROUP = 12  # a decoder starts at the key frame before its target
LONGEST_GAP_S = 5
NEWS_TAKES_S = 2

# A check yields one verdict for each thing that it has judged: None, or what is wrong.
Verdicts = Iterator[str | None]


def unless(holds: bool, sitting: Sitting, complaint: str) -> str | None:
    return None if holds else f"{sitting}: {complaint}"


def households(record: Record) -> Iterator[list[Sitting]]:
    resumes = sorted((one for one in record.sittings if one.start is None and one.told("admitted")),
                     key=lambda one: (one.subscriber, one.began))
    return (list(own) for _, own in groupby(resumes, lambda one: one.subscriber))


def frames_are_in_order(record: Record) -> Verdicts:
    """Each run of pictures begins where the viewer was sent, or is explained by a named gap."""
    for sitting in record.sittings:
        starts = iter([event["frame"] for event in sitting.told("admitted", "playing")])
        gaps = [range(gap["frame"] - GROUP, gap["frame"] + gap["count"] + GROUP + 1)
                for gap in sitting.told("gap")]
        for first, _ in sitting.runs:
            is_explained = any(first in gap for gap in gaps) or any(
                first in (start, start - start % GROUP) for start in starts)
            yield unless(is_explained, sitting, f"pictures from {first}, of {sitting.runs}")
            if not is_explained:
                break


def a_jump_goes_to_its_target(record: Record) -> Verdicts:
    for sitting in record.sittings:
        news = [event for event in sitting.told("pressed", "playing", "lost")
                if not event.get("automatic")]
        for press, answer in zip(news, news[1:]):
            if press.get("line", "").startswith("jump") and answer["event"] == "playing":
                yield unless(press["line"] == f"jump {answer['frame']}", sitting,
                             f"{press['line']} went to {answer['frame']}")


def play_resumes_in_time(record: Record) -> Verdicts:
    for sitting in record.sittings:
        longest = max((gap["count"] for gap in sitting.told("gap")), default=0)
        yield unless(longest <= LONGEST_GAP_S * FPS and not sitting.told("interrupted"), sitting,
                     f"interrupted, or a gap of {longest} frames")


def those_who_stay_get_their_film(record: Record) -> Verdicts:
    """The gateway's players lose only the time for which it is away."""
    away_s = sum(fault["ended"] - fault["began"] + LONGEST_GAP_S for fault in record.faults
                 if fault["node"].startswith("gateway"))
    for sitting in record.sittings:
        if sitting.start == 0 and sitting.ended - sitting.began > 60:
            owed_s = sitting.ended - sitting.began - 3 * LONGEST_GAP_S
            owed_s -= 0 if sitting.kind == "box" else away_s
            got_s = (sitting.runs or [[0, 0]])[-1][1] / FPS
            yield unless(got_s >= owed_s, sitting, f"got to {got_s} s, not {owed_s:.0f} s")


def is_late(record: Record, sitting: Sitting) -> bool:
    return sitting.title == RENTED and sitting.began > record.licence_ended - NEWS_TAKES_S


def nobody_is_refused_or_stopped(record: Record) -> Verdicts:
    for sitting in record.sittings:
        if not is_late(record, sitting):
            stopped = sitting.ending != "quit" and sitting.told("closed", "refused")
            yield unless(sitting.ending in ("quit", "power cut") and not stopped, sitting,
                         f"{sitting.ending} {stopped}")


def no_newcomer_gets_in_after_the_licence(record: Record) -> Verdicts:
    for sitting in record.sittings:
        if sitting.title == RENTED and sitting.began > record.licence_ended + NEWS_TAKES_S:
            yield unless(not sitting.told("admitted") and "licence" in sitting.ending, sitting,
                         f"after the licence: {sitting.ending}")


def places_left_by(sitting: Sitting) -> range:
    """From its last acknowledged place to the furthest that it can have played."""
    if sitting.ending not in ("quit", "power cut"):
        return range(1 << 31)  # which is another check's finding
    jump = [key for key in sitting.told("pressed") if key["line"].startswith("jump")][-1]
    target = int(jump["line"].split()[1])
    places = range(target, target + round((sitting.ended - jump["at"] + 1) * FPS))
    saves = [save for save in sitting.told("saved")
             if save["at"] > jump["at"] and save["frame"] in places]
    # Play after a lost connection counts only for its own screen.
    outages = [event["at"] for event in sitting.told("lost", "interrupted")
               if event["at"] > jump["at"]]
    surest = [save for save in saves if not outages or save["at"] < outages[0]] or saves[:1]
    return range(surest[-1]["frame"] if surest else target, places.stop)


def has_surely_closed(sitting: Sitting) -> bool:
    last = [event["event"] for event in sitting.told("closed", "saved", "not_saved", "lost")][-2:]
    return sitting.ending == "quit" and last == ["closed", "saved"]


def a_resume_is_at_the_acknowledged_place(record: Record) -> Verdicts:
    """That is the household's last, or the screen's own if its last session never closed."""
    for sittings in households(record):
        for count, sitting in enumerate(sittings):
            allowed = [places_left_by(sittings[count - 1]) if count else range(1)]
            own = [one for one in sittings[:count] if one.screen == sitting.screen]
            if own and own[-1].ending == "power cut":
                allowed = [places_left_by(own[-1])]
            elif own and not has_surely_closed(own[-1]):
                allowed.append(places_left_by(own[-1]))
            frame = sitting.told("admitted")[0]["frame"]
            yield unless(any(frame in places for places in allowed), sitting,
                         f"resumed at {frame}, not in {allowed}")


def a_resume_has_the_acknowledged_bookmarks(record: Record) -> Verdicts:
    for sittings in households(record):
        known: set[int] = set()
        unanswered = 0  # each such edit may or may not have been stored
        for sitting in sittings:
            recalled = set(sitting.told("admitted")[0]["bookmarks"])
            yield unless(len(recalled ^ known) <= unanswered, sitting,
                         f"bookmarks {sorted(recalled)}, not {sorted(known)}")
            known = recalled
            answers = sitting.told("bookmarked", "bookmark_removed")
            for answer in answers:
                (known.add if answer["event"] == "bookmarked" else known.discard)(answer["frame"])
            unanswered = sum("bookmark" in key["line"] for key in sitting.told("pressed"))
            unanswered -= len(answers)


def a_closed_session_has_its_one_record(record: Record) -> Verdicts:
    for sitting in record.sittings:
        if sitting.kind != "box" or not has_surely_closed(sitting):
            continue
        found = [one for one in record.viewing_records if one["subscriber"] == sitting.subscriber
                 and sitting.began - 1 < datetime.fromisoformat(one["began"]).timestamp()
                 < sitting.ended]
        decoded = sum(last - first + 1 for first, last in sitting.runs)
        slack = GROUP * len(sitting.runs)
        yield unless(len(found) == 1 and found[0]["reason"] == "quit"
                     and abs(found[0]["watched_s"] * FPS - decoded) <= slack, sitting,
                     f"{decoded} pictures, and the records {found}")


def skip_a_picture(record: Record) -> None:
    runs = max((one.runs for one in record.sittings if one.runs and not one.told("gap")),
               key=lambda runs: runs[-1][1] - runs[-1][0])
    runs.append([runs[-1][1] + 2, runs[-1][1] + 3])


def lose_a_place(record: Record) -> None:
    for sittings in households(record):
        sittings[-1].told("admitted")[0]["frame"] = places_left_by(sittings[-2]).start - 1


def lose_the_bookmarks(record: Record) -> None:
    for sittings in households(record):
        sittings[-1].told("admitted")[0]["bookmarks"] = []


def admit_a_latecomer(record: Record) -> None:
    last = max((one for one in record.sittings if one.title == RENTED), key=lambda one: one.began)
    last.note("admitted", frame=0)


def throw_a_viewer_out(record: Record) -> None:
    record.sittings[0].ending = "Stopped"


def miss_a_target(record: Record) -> None:
    for sitting in record.sittings:
        for event in sitting.told("playing"):
            event["frame"] += 1


# Each check, with a way to spoil a record that it must notice.
CHECKS: dict[Callable[[Record], Verdicts], Callable[[Record], object]] = {
    frames_are_in_order: skip_a_picture,
    a_jump_goes_to_its_target: miss_a_target,
    play_resumes_in_time: lambda record: record.sittings[0].note("gap", frame=0, count=6 * FPS),
    those_who_stay_get_their_film: lambda record: record.sittings[0].runs.clear(),
    nobody_is_refused_or_stopped: throw_a_viewer_out,
    no_newcomer_gets_in_after_the_licence: admit_a_latecomer,
    a_resume_is_at_the_acknowledged_place: lose_a_place,
    a_resume_has_the_acknowledged_bookmarks: lose_the_bookmarks,
    a_closed_session_has_its_one_record: lambda record: record.viewing_records.clear(),
}


def judge(record: Record) -> tuple[Counter[str], list[str]]:
    """Returns how often each check was made, and all that is wrong."""
    made: Counter[str] = Counter()
    findings: list[str] = []
    for check, spoil in CHECKS.items():
        verdicts = list(check(record))
        made[check.__name__] = len(verdicts)
        wrong = [f"{check.__name__}: {verdict}" for verdict in verdicts if verdict]
        spoilt = copy.deepcopy(record)
        spoil(spoilt)
        findings += wrong
        if not any(check(spoilt)):
            findings.append(f"{check.__name__}: it passes a record that was spoilt on purpose")
    return made, findings

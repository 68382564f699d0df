"""Holds a household's diary to docs/subscribers.md and docs/access.md: who may play."""

import math

from .diary import Diary, Sitting
from .record import Fault, Findings

SOON_S = 5  # the manual says "about 2 s"
LINGER_S = 4 + SOON_S  # a screen that loses power is missed after 4 s
CATCH_UP_S = 10  # after the store's return
ELECTION_S = 5  # from the start of its members to its return
BOX_PATIENCE_S = 15
UNREAD = 5  # frames that a reader of /dev/null can lag by


def outages(faults: list[Fault]) -> list[tuple[float, float]]:
    """From when no access node was in touch with the store, until all must have caught up."""
    members = [fault for fault in faults if fault.node.startswith("store:")]
    down = [(one.start, one.end + ELECTION_S) for one in members
            if sum(other.start == one.start for other in members) > 1]
    down += [(fault.start, fault.end) for fault in faults if fault.node == "store"]
    return [(start, end + CATCH_UP_S) for start, end in sorted(down)]


def store_is_out(faults: list[Fault], start: float, end: float) -> bool:
    return any(began <= end and start <= over for began, over in outages(faults))


def known_by(faults: list[Fault], t: float) -> float:
    """When every box must feel what the store was told at `t`. Only an outage puts that off."""
    due = t + SOON_S
    for start, end in outages(faults):
        if start <= due:
            due = max(due, end)
    return due


def withdrawal(faults: list[Fault]) -> tuple[float, float]:
    """The second round of restarts, in which the old billing key stops working."""
    return next(((f.start, f.end) for f in faults if f.node == "key"), (math.inf, math.inf))


def check_limit(diary: Diary, faults: list[Fault]) -> Findings:
    for newest in diary.admitted():
        t = known_by(faults, newest.began)
        on = [s.screen for s in diary.admitted() if s.began <= newest.began and t < s.ended]
        if len(on) > diary.limit or len(set(on)) < len(on):
            yield diary.finding("screens", t, f"screens {on} played, of {diary.limit}", True)


def seems_stopped(diary: Diary, faults: list[Fault], sitting: Sitting) -> bool:
    """Whether a block or an erasure was in force, as far as its nodes could know."""
    return any(began < sitting.ended
               and sitting.opened < (over + SOON_S if over == done else known_by(faults, over))
               for began, done, over in diary.stops())


def check_stopped(diary: Diary, faults: list[Fault]) -> Findings:
    """Only newer sessions that play at once displace one, and only an order blocks one."""
    for sitting in diary.admitted():
        newer = [s for s in diary.admitted() if sitting.opened < s.opened < sitting.ended]
        crowded = any(
            last.screen == sitting.screen or diary.limit <= len({
                s.screen for s in newer if s.opened <= last.opened < s.ended + 1})
            for last in newer)
        causes = {"displaced": crowded, "blocked": seems_stopped(diary, faults, sitting),
                  "not_allowed": may_lack_a_key(faults, sitting)}
        if not causes.get(sitting.reason, True):
            what = f"screen {sitting.screen} was {sitting.reason} for no cause"
            yield diary.finding("screens", sitting.ended, what)
        if sitting.reason == "lost" and sitting.unplugged == math.inf:
            yield diary.finding("exit", sitting.ended, f"a box went with {sitting.notices[-1]}")


def check_blocks(diary: Diary, faults: list[Fault]) -> Findings:
    """Once the nodes have heard of an order, no later fault excuses anything."""
    for _, done, over in diary.stops():
        heard = known_by(faults, done)
        if done < over < heard and store_is_out(faults, done, done + SOON_S):
            continue  # it was undone before any node could know
        for sitting in diary.admitted():
            due = max(heard, sitting.began + SOON_S)
            if sitting.began < over - 1 and due < sitting.ended:
                yield diary.finding("block", due, f"screen {sitting.screen} played on", True)
            elif heard < sitting.opened and sitting.began < over:
                yield diary.finding("block", sitting.began, f"screen {sitting.screen} was let in")


def check_refusals(diary: Diary, faults: list[Fault]) -> Findings:
    """Only a resume needs the store."""
    for sitting in (s for s in diary.sittings if not s.told("admitted")):
        waited = sitting.start is None and store_is_out(faults, sitting.opened, sitting.ended)
        if not any("cannot watch" in notice["text"] for notice in sitting.notices):
            yield diary.finding("refusal", sitting.opened, f"not told why: {sitting.notices}", True)
        elif not (waited or seems_stopped(diary, faults, sitting)
                  or may_lack_a_key(faults, sitting)):
            yield diary.finding("refusal", sitting.opened, f"not let in: {sitting.notices}", True)


def may_lack_a_key(faults: list[Fault], sitting: Sitting) -> bool:
    """Whether it had no token of the new key in good time, and the old key was being withdrawn."""
    start, _ = withdrawal(faults)
    return start < sitting.ended and not any(
        key == "new" and (t == sitting.opened or t + SOON_S < sitting.ended)
        for t, key in sitting.tokens)


def saved_its_last_place(sitting: Sitting) -> bool:
    """The close names the last frame that was written, and its save the last that was read."""
    [closed] = sitting.told("closed")
    return any(notice["frame"] == closed["frame"]
               or notice["t"] >= closed["t"] and 0 < closed["frame"] - notice["frame"] <= UNREAD
               for notice in sitting.told("admitted", "saved"))


def check_keys(diary: Diary, faults: list[Fault]) -> Findings:
    _, withdrawn = withdrawal(faults)
    for sitting in diary.admitted():
        renewed = min((t for t, key in sitting.tokens if key == "new"), default=math.inf)
        stale = renewed > sitting.opened
        if stale and withdrawn < sitting.opened:
            yield diary.finding("key", sitting.began, "a withdrawn key opened the film")
        elif stale and withdrawn + SOON_S < min(sitting.ended, renewed):
            yield diary.finding("key", withdrawn, "a withdrawn key played on", True)
        erased = any(verb == "forget" and sitting.opened < done and began < sitting.ended
                     for verb, began, done in diary.orders)
        if sitting.reason == "not_allowed" and not erased and not saved_its_last_place(sitting):
            yield diary.finding("key", sitting.ended, "was ended with its place not saved")
        dead = [t for t, key in sitting.tokens[1:] if key == "old"]
        rejections = len(sitting.told("token_rejected"))
        if rejections > len(dead):
            yield diary.finding("key", renewed, "a good token was rejected")
        if rejections < sum(t + BOX_PATIENCE_S + SOON_S < sitting.ended for t in dead):
            yield diary.finding("key", dead[-1], "a withdrawn token was not rejected", True)


def check_rights(diary: Diary, faults: list[Fault]) -> Findings:
    for check in check_limit, check_stopped, check_blocks, check_refusals, check_keys:
        yield from check(diary, faults)

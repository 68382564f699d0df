"""Each rule for a household passes a diary that keeps it, and fails one that does not."""

import math
import re

import pytest

from audit.diary import Diary, Sitting
from audit.household_data import check_data
from audit.household_rules import check_rights
from audit.record import Fault
from viewing import FPS

WORDS = {"quit": "Stopped", "displaced": "Stopped: displaced", "blocked": "Stopped: blocked",
         "not_allowed": "Stopped: the token is no longer valid"}

ONE_CUT = [Fault(10, 30, "cut", "access:0"), Fault(10, 30, "cut", "access:1")]
ALL_CUT = [Fault(10, 30, "cut", "store")]
RESTORE = [Fault(10, 20, "restore", "backup"), Fault(20, 30, "wipe", "store")]
NEW_KEY = [Fault(10, 30, "withdraw", "key")]


def notice(t, event, frame=0, **more):
    return {"t": t, "event": event, "frame": frame, "text": "", **more}


def sat(opened, ended, reason="quit", *more, screen=0, frame=0, start=None, bookmarks=(),
        tokens=("old",), saves=True):
    """It plays from `frame`, is told `more`, and saves at its end."""
    last = frame + FPS * (ended - opened)
    notices = [notice(opened, "admitted", frame, bookmarks=list(bookmarks)), *more,
               notice(ended, "closed", last, text=WORDS[reason]),
               *([notice(ended, "saved", last)] if saves else [])]
    presses = [(n["t"], "bookmark") for n in more if n["event"] == "bookmarked"]
    return Sitting(screen, opened, notices, presses, math.inf, ended, start,
                   [(opened, tokens[0]), *tokens[1:]])


def refused(opened, start=None, key="old", text="kvod: cannot watch"):
    return Sitting(0, opened, [notice(opened + 1, "error", text=text)], gone=opened + 1,
                   start=start, tokens=[(opened, key)])


def block(done, undone):
    return [("block", done - 1, done), ("unblock", undone - 1, undone)]


def record_of(sitting, **changes):
    return {"screen": sitting.screen, "t": sitting.opened, "reason": sitting.reason, "stalls": 0,
            "watched_s": sitting.ended - sitting.opened, "gap_frames": 0} | changes


def assert_complaint(complaint, findings):
    found = list(map(str, findings))
    assert any(re.search(complaint, one) for one in found) if complaint else not found, found


@pytest.mark.parametrize("complaint, faults, orders, sittings", [
    ("", ONE_CUT, block(15, 60), [sat(0, 17, "blocked"), refused(25, start=0)]),
    ("played on", ONE_CUT, block(15, 60), [sat(0, 21, "blocked")]),
    ("was let in", ONE_CUT, block(15, 60), [sat(25, 26, "blocked")]),
    ("played on", ONE_CUT, [("forget", 14, 15)], [sat(0, 21, "blocked")]),
    ("", ALL_CUT, block(15, 60), [sat(0, 39, "blocked")]),
    ("played on", ALL_CUT, block(15, 60), [sat(0, 41, "blocked")]),
    ("was let in", ALL_CUT, block(2, 60), [sat(20, 21, "blocked")]),
    ("was let in", RESTORE, block(12, 60), [sat(50, 51, "blocked")]),
    ("not let in", RESTORE, block(2, 12), [refused(50)]),
    ("screens .* played", ONE_CUT, [], [sat(0, 21, "displaced"), sat(15, 50, screen=1)]),
    ("", ALL_CUT, [], [sat(0, 39, "displaced"), sat(15, 50, screen=1)]),
    ("screens .* played", ALL_CUT, [], [sat(0, 41, "displaced"), sat(15, 50, screen=1)]),
    ("displaced for no cause", ALL_CUT, [], [sat(0, 35, "displaced"), refused(15)]),
    ("not let in", ONE_CUT, [], [refused(15)]),
    ("", ALL_CUT, [], [refused(15)]),
    ("not let in", ALL_CUT, [], [refused(15, start=0)]),
    ("not told why", ALL_CUT, [], [refused(15, text="")]),
    ("", NEW_KEY, [], [sat(0, 20, "not_allowed"), refused(40)]),
    ("", NEW_KEY, [], [sat(0, 60, tokens=["old", (2, "new")])]),
    ("for no cause", NEW_KEY, [], [sat(0, 20, "not_allowed", tokens=["old", (2, "new")])]),
    ("for no cause", NEW_KEY, [], [sat(0, 9, "not_allowed")]),
    ("not let in", NEW_KEY, [], [refused(5)]),
    ("not let in", NEW_KEY, [], [refused(20, key="new")]),
    ("", NEW_KEY, [], [sat(40, 60, tokens=["new"])]),
    ("key played on", NEW_KEY, [], [sat(0, 36)]),
    ("key opened", NEW_KEY, [], [sat(31, 32)]),
    ("place not saved", NEW_KEY, [], [sat(0, 20, "not_allowed", saves=False)]),
    ("good token", NEW_KEY, [], [
        sat(0, 9, "quit", notice(3, "token_rejected"), tokens=["old", (2, "new")])]),
    ("not rejected", NEW_KEY, [], [sat(0, 70, tokens=["new", (40, "old")])]),
    ("", NEW_KEY, [], [
        sat(0, 70, "quit", notice(43, "token_rejected"), tokens=["new", (40, "old")])]),
])
def test_who_may_play(complaint, faults, orders, sittings):
    assert_complaint(complaint, check_rights(Diary(1, 1, sittings, orders), faults))


BEFORE = sat(0, 4, "quit", notice(2, "bookmarked", 50))
BETWEEN = sat(12, 16, "quit", notice(14, "bookmarked", 150), frame=100, bookmarks=[50])
THROUGH = sat(12, 25, frame=100, bookmarks=[50])
FORGET = [("forget", 11, 12)]


@pytest.mark.parametrize("complaint, orders, sittings, records", [
    ("", [], [BEFORE, BETWEEN, sat(50, 51, frame=100, bookmarks=[50])], [record_of(BEFORE)]),
    ("has no record", [], [BEFORE, sat(50, 51, frame=100, bookmarks=[50])], []),
    ("resumed at 0", [], [BEFORE, sat(50, 51, bookmarks=[50])], [record_of(BEFORE)]),
    ("has the bookmarks", [], [BEFORE, sat(50, 51, frame=100)], [record_of(BEFORE)]),
    ("has no record", [], [BEFORE, THROUGH, sat(50, 51, frame=425, bookmarks=[50])],
     [record_of(BEFORE)]),
    ("not what the box told", [], [BEFORE, THROUGH, sat(50, 51, frame=425, bookmarks=[50])],
     [record_of(BEFORE), record_of(THROUGH, reason="lost")]),
    ("resumed at 100", [], [BEFORE, sat(12, 40, frame=100, bookmarks=[50]),
                            sat(50, 51, frame=100, bookmarks=[50])], []),
    ("of no session", [], [BEFORE, sat(50, 51, frame=100, bookmarks=[50])],
     2 * [record_of(BEFORE)]),
    ("", FORGET, [BEFORE, sat(50, 51)], []),
    ("an erased one", FORGET, [BEFORE, sat(50, 51)], [record_of(BEFORE)]),
    ("resumed at 100", FORGET, [BEFORE, sat(50, 51, frame=100)], []),
    ("has the bookmarks", FORGET, [BEFORE, sat(50, 51, bookmarks=[50])], []),
    ("resumed at 0", [], [sat(50, 51, start=7)], []),
])
def test_a_restore_takes_back_only_what_came_after_the_backup(complaint, orders, sittings, records):
    last = sittings[-1]
    shown = {"positions": [{"bookmarks": last.told("admitted")[0]["bookmarks"]}]}
    diary = Diary(1, 1, sittings, orders, [*records, record_of(last)], shown)
    assert_complaint(complaint, check_data(diary, RESTORE))

"""Each of the audit's checks passes a clean history, and fails it once a fault is planted."""

import copy
import re

import pytest

from audit import history, promises, shifts, staged

SCENARIO = {
    "duration_s": 90, "audience": [{"viewers": 2}], "fault": [],
    "cluster": {"access_nodes": 2, "server_streams": 10, "access_streams": 10,
                "synch_buffer_s": 50, "box_buffer_s": 8},
}
HOLDERS = {"film": [0, 1, 2]}
REPORT = {"frames_presented": 2104, "gap_frames": 0, "stalls": 0, "sessions_refused": 0}


def line(t, event, viewer=0, **fields):
    return {"t": t, "viewer": viewer, "event": event, **fields}


def opening(t, frame, viewer=0):
    return line(t, "open", viewer, title="film", frame=frame, film_frames=9000, key_every=12,
                rate_num=25, rate_den=1, line_loss=0.01)


def frames(t, first, count, viewer=0):
    return line(t, "frames", viewer, first=first, last=first + count - 1, count=count,
                t_last=t + (count - 1) / 25, intact=True)


def command(t, number, kind, frame, speed=1):
    return line(t, "command", id=number, kind=kind, frame=frame, speed=speed)


def fault(t, target, event="fault"):
    return line(t, event, None, kind="kill", target=target)


def starving(start, end, node="access:0"):
    return {f"{event} {node}": fault(t, node, event) | {"kind": "starve"}
            for t, event in ((start, "fault"), (end, "healed"))}


CLEAN = {
    "open": opening(0, 0),
    "admitted": line(0, "admitted", frame=0, bookmarks=[], node="access:0"),
    "early": frames(0, 0, 250),
    "late": frames(10, 250, 250),
    "old save": line(4, "save", id=1, kind="position", frame=100),
    "bookmark": line(6, "save", id=2, kind="bookmark", frame=150),
    "save": line(8, "save", id=3, kind="position", frame=200),
    **{f"saved {n}": line(9, "saved", id=n) for n in (1, 2, 3)},
    "pause": command(20, 1, "pause", 500),
    "paused": line(20, "effect", id=1),
    "scan": command(21, 2, "scan", 504, speed=4),
    "scanning": line(21, "effect", id=2),
    **{f"picture {n}": frames(21 + 0.96 * n, 504 + 96 * n, 1) for n in range(4)},
    "play": command(24, 3, "play", 792),
    "playing": line(24, "effect", id=3),
    "after scan": frames(24, 792, 750),
    "seek": command(53, 4, "seek", 3000),
    "sought": line(54, "effect", id=4),
    "after seek": frames(54, 3000, 50),
    "reboot": line(56, "close", reason="reboot"),
    "reopen": opening(56, None),
    "resumed": line(56, "admitted", frame=200, bookmarks=[150], node="access:0"),
    "after resume": frames(56, 200, 50),
    "quit": line(58, "close", reason="quit"),
    "neighbor": opening(40, 0, viewer=1),
    "neighbor in": line(40, "admitted", 1, frame=0, bookmarks=[], node="access:0"),
    "neighbor's frames": frames(40, 0, 750, viewer=1),
    "neighbor out": line(70, "close", 1, reason="quit"),
    "server": line(5, "usage", None, node="server:0", streams=10, buffer_s=0),
    "access": line(5, "usage", None, node="access:0", streams=10, buffer_s=50),
    "box": line(58, "box_usage", buffer_s=8),
}


def record_with(changes):
    """Each change amends the line of that name, adds one, or with None removes it."""
    lines = copy.deepcopy(CLEAN)
    for name, change in changes.items():
        lines[name] = change and lines.get(name, {}) | change
    return history.to_record(filter(None, lines.values()), SCENARIO, HOLDERS)


def stall(seconds):
    """At 10 s. The run after it still ends at the pause."""
    count = 250 - round(25 * seconds)
    return {"stall": line(10, "stall", frame=250, ms=1000 * seconds),
            "late": frames(10 + seconds, 250, count), "pause": {"frame": 250 + count}}


def server_failure(sending):
    return {"open": {"title_id": 1}, "fault": fault(9, "server:2"),
            "sent": line(8, "usage", None, node="server:2", streams=1, buffer_s=0,
                         titles=[sending])}


GAP = {"gap": line(10, "gap", first=250, count=150), "late": frames(16, 400, 100)}
NO_RESUME = {"resumed": None, "after resume": None, "quit": None}

PLANTED = [
    ("order: .* 251 followed 249", {"late": frames(10.04, 251, 249)}),
    ("order: .* 249 followed 249", {"late": frames(10, 249, 250)}),
    ("order: .* 249 frames ran", {"late": {"count": 249}}),
    ("order: .* 3000 began with 3001", {"after seek": frames(54, 3001, 50)}),
    ("order: .* asked to open at 7", {"open": {"frame": 7}}),
    ("order: .* pause at 501", {"pause": {"frame": 501}}),
    ("order: .* during a pause", {"stray": frames(20.5, 500, 1)}),
    ("order: .* a scan began at 516", {"scan": {"frame": 516}}),
    ("order: .* no key frame", {"picture 1": frames(21.96, 601, 1)}),
    ("order: .* 588 followed 600", {"picture 2": frames(22.92, 588, 1)}),
    ("order: .* play at 804", {"play": {"frame": 804}, "after scan": frames(24, 804, 750)}),
    ("order: .* outside the film", {"open": {"film_frames": 3010}}),
    ("order: .* the film ended", {"quit": {"reason": "end"}}),
    ("content", {"late": {"intact": False}}),
    ("silence: .* neither a frame nor a gap", {"late": None}),
    ("silence: .* neither a frame nor a gap", {"quit": None}),
    ("silence: .* overdue", GAP | {"gap": line(12.1, "gap", first=250, count=150)}),
    ("silence: .* stalls of 2.20", stall(2.2)),
    ("silence: .* scan said nothing", {"picture 1": None, "picture 2": None}),
    ("silence: .* after the admission", {"neighbor's frames": frames(46, 0, 600, viewer=1)}),
    ("silence: .* interrupted", {"interrupted": line(19.99, "interrupted")}),
    ("pace: .* off its clock", {"late": {"t_last": 19.9}}),
    ("pace: .* off its clock", {"late": frames(10.03, 250, 250)}),
    ("pace: .* after the next command", {"after scan": frames(24, 792, 760)}),
    ("pace: .* before it was due", {"after seek": line(54, "gap", first=3000, count=25),
                                    "gap": line(54.1, "gap", first=3025, count=25)}),
    ("pace: .* off its speed", {"scan": {"speed": 2}}),
    ("pace: .* off its speed", {"scan": {"speed": 16}}),
    ("isolation: .* stall", stall(0.2)),
    ("isolation: .* gap", GAP),
    ("isolation", stall(0.2) | {"fault": fault(4.9, "access:0")}),
    *(("isolation", stall(0.2) | {"fault": fault(9, bystander)})
      for bystander in ("access:1", "server:3", "store:0")),
    ("isolation", stall(0.2) | starving(1, 4.9)),
    ("isolation: .* stall of 0.400", {"held": line(54, "stall", frame=3000, ms=400),
                                      "after seek": frames(54.4, 3000, 40)}),
    ("isolation: .* gap of 25", {"lost": line(54, "gap", first=3000, count=25),
                                 "after seek": frames(55, 3025, 25)}),
    ("isolation", stall(0.2) | server_failure(sending=2)),
    ("isolation: .* interrupted", {"interrupted": line(19, "interrupted")}),
    ("resume", GAP | starving(1, 9)),
    ("resume", GAP | {"fault": fault(9, "access:0")}),
    ("resume", GAP | {"fault": fault(9, "server:2")}),
    ("refusal: .* pause was not at once", {"paused": {"t": 20.1}}),
    ("refusal: .* waited 29", {"seek": {"t": 25}}),
    ("refusal: .* waited 31", {"seek": {"t": 25}, "sought": None, "after seek": None}),
    ("refusal: .* viewer 1 got in", {"seek": {"t": 34.1}}),
    ("refusal: .* dropped command", {"again": line(55, "effect", id=3)}),
    ("refusal: .* was refused", NO_RESUME | {"refused": line(56, "refused")}),
    ("refusal: .* not let in", NO_RESUME),
    ("durability: .* resumed at 100", {"resumed": {"frame": 100}}),
    ("durability: .* resumed at 201", {"resumed": {"frame": 201}}),
    ("durability: .* lost the bookmarks", {"resumed": {"bookmarks": []}}),
    ("durability: .* never saved", {"resumed": {"bookmarks": [150, 151]}}),
    ("durability: .* where the viewer was not", {"old save": {"frame": 90}}),
    ("durability: .* store:0 and store:1", {n: fault(3, f"store:{n}") for n in range(2)}),
    ("budget: .* server_streams", {"server": {"streams": 10.1}}),
    ("budget: .* access_streams", {"access": {"streams": 10.1}}),
    ("budget: .* synch_buffer_s", {"access": {"buffer_s": 50.1}}),
    ("budget: .* box_buffer_s", {"box": {"buffer_s": 8.1}}),
]


@pytest.mark.parametrize("complaint, changes", PLANTED)
def test_finds_a_planted_fault(complaint, changes):
    findings = list(map(str, promises.check(record_with(changes))))
    assert any(re.match(complaint, finding) for finding in findings), findings


@pytest.mark.parametrize("changes", [
    {},
    stall(0.08) | {"fault": fault(9, "access:0")},
    stall(0.08) | server_failure(sending=1),
    {"held": line(54, "stall", frame=3000, ms=200), "after seek": frames(54.2, 3000, 45)},
    GAP | starving(1, 11.5),
    GAP | {"open": {"line_loss": 0.2}},
    GAP | {f"fault {n}": fault(3, f"server:{n}") for n in range(3)},
    {"saved 3": None, "resumed": {"frame": 100}, "after resume": frames(56, 100, 50)},
])
def test_passes_what_the_promises_allow(changes):
    assert list(map(str, promises.check(record_with(changes)))) == []


REFUSED = {"newcomer": opening(30, 0, viewer=2), "turned away": line(30, "refused", 2)}


@pytest.mark.parametrize("changes, kept", [
    (REFUSED, False),
    (REFUSED | starving(10, 19), False),
    (REFUSED | starving(10, 21), True),
    (starving(25, 35) | starving(25, 35, "access:1"), False),
    (starving(25, 35) | starving(25, 35, "access:1") | REFUSED, True),
])
def test_nodes_with_room_refuse_newcomers_when_starved_and_only_then(changes, kept):
    assert kept == (not list(shifts.check_busy(record_with(changes))))


@pytest.mark.parametrize("report, scenario, honest", [
    ({}, {}, True),
    *(({key: count + 1}, {}, False) for key, count in REPORT.items()),
    ({}, {"audience": [{"viewers": 3}]}, False),
    ({}, {"fault": [{}]}, False),
])
def test_recounts_the_report(report, scenario, honest):
    findings = staged.check_report(record_with({}), REPORT | report, SCENARIO | scenario)
    assert honest == (not list(findings))

"""The promises, held to a second checker. `make audit` does the same at length."""

import copy
import filecmp

import pytest

from audit import live, promises
from audit.pictures import decode, pictures_on
from audit.record import Record, Shown
from audit.staged import SCENARIOS, Staging
from audit.transcript import SLACK_S, to_session
from audit.viewer import Tape
from viewing import FPS, TITLE


@pytest.mark.parametrize("file", SCENARIOS, ids=lambda file: file.stem)
def test_simulated_viewers_get_what_they_were_promised(file, tmp_path):
    _, findings = Staging("simulate", file).play(tmp_path)
    assert list(map(str, findings)) == []


def test_a_seed_replays_exactly(tmp_path):
    for out in "ab":
        Staging("simulate", SCENARIOS[0], variant=1).play(tmp_path / out)
    histories = [tmp_path / out / "history" / "all.jsonl" for out in "ab"]
    assert filecmp.cmp(*histories, shallow=False)


@pytest.fixture(scope="module")
def evening(tmp_path_factory):
    out = tmp_path_factory.mktemp("evening")
    return out, *live.SHORT.play(out)


def test_real_boxes_get_no_wrong_answer_while_nodes_fail_in_pairs(evening):
    """Deadlines are left to the simulations, since a busy machine misses them by itself."""
    _, record, findings = evening
    assert [str(finding) for finding in findings if not finding.timed] == []
    assert any(session.stretches and session.asked is None for session in record.sessions)
    assert any(save.acknowledged for session in record.sessions for save in session.saves)
    assert sum(len(stretch.shown) for _, stretch in record.stretches()) > 10 * FPS


@pytest.mark.parametrize("damage", ["none", "stream", "asset"])
def test_finds_a_picture_that_is_not_the_assets(evening, tmp_path, damage):
    stream = bytearray((evening[0] / "asset.ts").read_bytes()[:188 * 1000])
    tape = Tape(0, 0, tmp_path / "seen.ts", 0, arrivals=[(0, len(stream))], killed=True)
    tape.film.write_bytes(stream)
    pictures_on(tape, [])  # trims the half-written picture
    asset = decode(tape.film)
    if damage == "stream":
        stream[188 * 20 + 50:188 * 20 + 150] = bytes(range(100))
    if damage == "asset":
        asset[5] = (5, asset[6][1])
    tape.film.write_bytes(stream)
    assert all(picture.intact for picture in pictures_on(tape, asset)) == (damage == "none")


# A box plays from 100, skips 2 s, saves a bookmark and is switched off. Then it resumes.
PRESSES = [(1.0, "skip 2"), (1.2, "bookmark")]
NOTICES = [
    {"t": 0.0, "event": "admitted", "frame": 100, "bookmarks": [], "text": "node 0"},
    {"t": 1.0, "event": "playing", "frame": 175},
    {"t": 1.3, "event": "bookmarked", "frame": 180},
    {"t": 2.0, "event": "closed", "frame": 199, "text": "Stopped"},
    {"t": 2.1, "event": "saved", "frame": 199},
]
FRAMES = [*range(100, 125), *range(175, 200)]
RESUME = {"t": 3.0, "event": "admitted", "frame": 199, "bookmarks": [180], "text": "node 0"}


def broken_on_tape(presses=PRESSES, notices=NOTICES, frames=FRAMES, **resume):
    pictures = [Shown(n / FPS, n / FPS, frame, frame, 1) for n, frame in enumerate(frames)]
    first = Tape(0, 100, None, 0, presses, copy.deepcopy(notices), switched_off=2.2)
    second = Tape(0, None, None, 2.9, [], [RESUME | resume], switched_off=3.1)
    sessions = [to_session(first, live.FILM, pictures), to_session(second, live.FILM, [])]
    record = Record(sessions, [], {TITLE: ["server:0"]}, ["access:0"], SLACK_S)
    return {finding.promise for finding in promises.check(record)}


@pytest.mark.parametrize("planted, broken", [
    ({}, set()),
    ({"frames": FRAMES[:10] + FRAMES[11:]}, {"order"}),
    ({"frames": FRAMES[:10] + FRAMES[9:]}, {"order"}),
    ({"frames": FRAMES[:25] + FRAMES[26:]}, {"order"}),
    ({"frames": FRAMES[:8] + [109, 108] + FRAMES[10:]}, {"order"}),
    ({"presses": [(1.0, "jump 174"), PRESSES[1]]}, {"order"}),
    ({"presses": [(1.0, "skip 5"), PRESSES[1]]}, {"order"}),
    ({"presses": [*PRESSES, (1.4, "pause")]}, {"refusal"}),
    ({"frame": 198}, {"durability"}),
    ({"bookmarks": []}, {"durability"}),
    ({"bookmarks": [180, 181]}, {"durability"}),
])
def test_finds_a_fault_planted_on_a_real_boxs_tape(planted, broken):
    assert broken_on_tape(**planted) == broken

"""`kvod check` on a real history: it passes as written, and fails with any one line spoiled."""

import json
import random
import shutil

import pytest

from harness import kvod

SCENARIO = """
duration_s = 60
cluster = { servers = 4, access_nodes = 2, synch_buffer_s = 200, box_buffer_s = 8 }
catalog = { titles = 4, length_s = 50, bitrate_kbps = 100 }
fault = [{ at_s = 30, for_s = 5, kind = "kill", target = "access:0" }]

[[audience]]
viewers = 20
arrive_s = [0, 5]
start = "spread"
replace = true
save_every_s = 3
controls_per_hour = 400
controls = [
  { kind = "pause", for_s = 2 },
  { kind = "scan", speed = -8, for_s = 2 },
  { kind = "skip", by_s = [-20, 5] },
  { kind = "bookmark" },
  { kind = "reboot" },
]
"""

# A history needs only these; the rest helps.
REQUIRED_FIELDS = {
    "open": ["title", "frame"],
    "admitted": ["frame", "bookmarks", "node"],
    "refused": ["reason"],
    "command": ["id", "kind", "frame", "speed"],
    "effect": ["id"],
    "frames": ["first", "last", "count", "t_last", "intact"],
    "gap": ["first", "count", "reason"],
    "stall": ["frame", "ms"],
    "interrupted": [],
    "save": ["id", "frame", "kind"],
    "saved": ["id"],
    "moved": ["node"],
    "close": ["reason"],
    "fault": ["kind", "target"],
    "healed": ["kind", "target"],
    "usage": ["node", "streams", "buffer_s"],
}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    (folder / "small.toml").write_text(SCENARIO)
    kvod("simulate", folder / "small.toml", "--out", folder)
    return folder


@pytest.fixture(scope="module")
def lines(run):
    files = sorted((run / "history").glob("*.jsonl"))
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def check(lines, folder, run, bare, expect):
    (folder / "history").mkdir(exist_ok=True)
    if bare:
        lines = [
            {key: line[key] for key in ["t", "viewer", "event", *REQUIRED_FIELDS[line["event"]]]}
            for line in lines
            if line["event"] in REQUIRED_FIELDS
        ]
    else:
        shutil.copy(run / "facts.json", folder)
    (folder / "history" / "all.jsonl").write_text("".join(json.dumps(x) + "\n" for x in lines))
    return kvod("check", folder, expect=expect).stdout


def is_play(line):
    return line["event"] == "frames" and 60 < line["count"] == line["last"] - line["first"] + 1


def shifted(line, by, *keys):
    return {**line, **{key: line[key] + by for key in keys}}


# The promise that must break, the lines to choose from, and what one of them becomes.
SPOILERS = {
    "run lost": ("silence", is_play, lambda x: []),
    "run twice": ("order", is_play, lambda x: [x, x]),
    "splice early": ("order", is_play, lambda x: [shifted(x, -1, "first", "last")]),
    "frame dropped": ("order", is_play, lambda x: [shifted(x, -1, "count")]),
    "wrong bytes": ("content", is_play, lambda x: [{**x, "intact": False}]),
    "fast play": ("pace", is_play, lambda x: [shifted(x, -0.05, "t_last")]),
    "scan picture": (
        "order",
        lambda x: x["event"] == "frames" and x["count"] == 1,
        lambda x: [shifted(x, 1, "first", "last")],
    ),
    "wrong target": (
        "order",
        lambda x: x["event"] == "command" and x["kind"] == "seek",
        lambda x: [shifted(x, 1, "frame")],
    ),
    "slow pause": (
        "refusal",
        lambda x: x["event"] == "command" and x["kind"] == "pause",
        lambda x: [shifted(x, -0.1, "t")],
    ),
    "lost bookmarks": (
        "durability",
        lambda x: x["event"] == "admitted" and x["bookmarks"],
        lambda x: [{**x, "bookmarks": []}],
    ),
}


@pytest.mark.parametrize("bare", [False, True])
def test_the_history_as_written_passes(lines, run, tmp_path, bare):
    assert "Promises kept: order" in check(lines, tmp_path, run, bare, expect=0)


@pytest.mark.parametrize("bare", [False, True])
@pytest.mark.parametrize("name", SPOILERS)
def test_one_spoiled_line_is_caught(lines, run, tmp_path, name, bare):
    promise, suits, spoil = SPOILERS[name]
    places = [index for index, line in enumerate(lines) if suits(line) and line["t"] < 58]
    for index in random.Random(name).sample(places, 3):
        spoiled = lines[:index] + spoil(lines[index]) + lines[index + 1:]
        said = check(spoiled, tmp_path, run, bare, expect=1).splitlines()
        viewer = f"viewer {lines[index]['viewer']}, frame "
        assert any(x.startswith(promise) and viewer in x for x in said), (lines[index], said)


def test_a_node_over_its_budget_is_caught(lines, run, tmp_path):
    over = {"t": 9, "viewer": None, "event": "usage", "node": "server:1", "streams": 751}
    assert "server:1 had 751.00 streams" in check([*lines, over], tmp_path, run, False, expect=1)


def test_an_empty_or_missing_history_is_no_pass(run, tmp_path):
    assert "no history folder" in kvod("check", tmp_path, expect=2).stderr
    assert "NOT PROVEN" in check([], tmp_path, run, True, expect=1)


def test_a_file_that_is_there_twice_and_facts_that_say_nothing_are_no_pass(run, tmp_path):
    shutil.copytree(run / "history", tmp_path / "history")
    (tmp_path / "facts.json").write_text("{}")
    assert 'has no "cluster"' in kvod("check", tmp_path, expect=2).stderr
    (tmp_path / "facts.json").unlink()
    shutil.copy(next((run / "history").iterdir()), tmp_path / "history" / "copy.jsonl")
    assert "is in both" in kvod("check", tmp_path, expect=2).stderr


def test_targets_are_compared_with_the_report(run, tmp_path):
    targets = tmp_path / "targets.toml"
    targets.write_text("[small]\nviewers_mean = { min = 15 }")
    assert "Targets met" in kvod("targets", run, targets).stdout
    targets.write_text("[small]\nviewers_mean = { min = 21 }")
    assert "MISSED viewers_mean" in kvod("targets", run, targets, expect=1).stdout


def test_a_mistaken_setting_exits_2_and_names_the_key(run, tmp_path):
    flags = ["--out", tmp_path, "--set", "audience.0.veiwers=3"]
    assert "audience.0.veiwers" in kvod("plan", run / "small.toml", *flags, expect=2).stderr

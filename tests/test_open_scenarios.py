"""Scenarios and evenings of the swarm, each of which shows a bug that is still there."""

import pytest

from harness import ROOT, kvod, report, settings

HARD = ROOT / "tests" / "scenarios" / "hard"
OPEN = ROOT / "tests" / "scenarios" / "open"


def broken(folder, name, *changes):
    kvod("simulate", OPEN / f"{name}.toml", "--out", folder, *settings(*changes), expect=None)
    return sum(report(folder)["violations"].values())


@pytest.mark.xfail(raises=AssertionError, reason="a full hub keeps its room for a failure")
def test_no_control_waits_20_seconds_in_a_storm_on_a_full_hub(tmp_path):
    kvod("simulate", HARD / "storm-then-failure.toml", "--out", tmp_path, expect=None)
    assert report(tmp_path)["control_ms"]["max"] < 20_000


@pytest.mark.xfail(raises=AssertionError, reason="a box that has just started has no lead")
def test_nobody_sees_a_node_die_as_boxes_start(tmp_path):
    for seed in range(1, 5):
        kvod("simulate", OPEN / "node-dies-as-boxes-start.toml", "--out", tmp_path,
             *settings(f"seed={seed}"), expect=None)
        assert report(tmp_path)["stalls"] == 0


@pytest.mark.xfail(raises=AssertionError, reason="a box jumps on a node whose link is narrow")
def test_an_evening_with_a_half_failed_node_keeps_its_promises(tmp_path):
    done = kvod("simulate", "--swarm", 1, "--first-seed", 850991, "--out", tmp_path, expect=None)
    assert "isolation:" not in done.stdout


@pytest.mark.xfail(raises=AssertionError, reason="the link's trials can fail by chance")
def test_a_lone_node_serves_everybody_soon_after_its_link_heals(tmp_path):
    for seed in range(1, 13):
        assert broken(tmp_path, "lone-node-heals-late", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="each box of a crowd is sent its first film alone")
def test_an_evening_with_a_rush_on_a_lone_node_keeps_its_promises(tmp_path):
    kvod("simulate", "--swarm", 1, "--first-seed", 830198, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="one server is filled while others have room")
def test_an_evening_with_a_lone_node_that_was_cut_off_keeps_its_promises(tmp_path):
    done = kvod("simulate", "--swarm", 1, "--first-seed", 810116, "--out", tmp_path, expect=None)
    assert "isolation:" not in done.stdout


@pytest.mark.xfail(raises=AssertionError, reason="a box that flees is taken at its word")
def test_boxes_that_lie_leave_the_servers_room_for_a_failure(tmp_path):
    kvod("simulate", "--swarm", 1, "--first-seed", 830010, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="film is dropped before its repair is asked for")
def test_a_cold_start_with_tiny_buffers_keeps_its_promises(tmp_path):
    kvod("simulate", "--swarm", 1, "--first-seed", 840030, "--out", tmp_path)

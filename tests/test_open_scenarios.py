"""The scenarios in tests/scenarios/open, each of which shows a bug that is still there."""

import pytest

from harness import ROOT, kvod, report, settings

OPEN = ROOT / "tests" / "scenarios" / "open"


def broken(folder, name, *changes):
    kvod("simulate", OPEN / f"{name}.toml", "--out", folder, *settings(*changes), expect=None)
    return sum(report(folder)["violations"].values())


@pytest.mark.xfail(raises=AssertionError, reason="full servers have no room to rebuild leads")
def test_nobody_stalls_5_seconds_after_a_node_dies_in_a_storm_on_full_servers(tmp_path):
    for seed in range(1, 11):
        assert broken(tmp_path, "node-dies-in-a-storm-on-full-servers", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="a full hub keeps its room for a failure")
def test_no_control_waits_20_seconds_in_a_storm_on_a_full_hub(tmp_path):
    kvod("simulate", OPEN.parent / "hard" / "storm-then-failure.toml", "--out", tmp_path,
         expect=None)
    assert report(tmp_path)["control_ms"]["max"] < 20_000


@pytest.mark.xfail(raises=AssertionError, reason="a box that has just started has no lead")
def test_nobody_sees_a_node_die_as_boxes_start(tmp_path):
    for seed in range(1, 5):
        kvod("simulate", OPEN / "node-dies-as-boxes-start.toml", "--out", tmp_path,
             *settings(f"seed={seed}"), expect=None)
        assert report(tmp_path)["stalls"] == 0


@pytest.mark.xfail(raises=AssertionError, reason="the link's trials can fail by chance")
def test_a_lone_node_serves_everybody_soon_after_its_link_heals(tmp_path):
    for seed in range(1, 13):
        assert broken(tmp_path, "lone-node-heals-late", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="a lone node's boxes all come back at once")
@pytest.mark.parametrize("seed", [820281, 810164])
def test_an_evening_with_a_rush_on_a_lone_node_keeps_its_promises(tmp_path, seed):
    done = kvod("simulate", "--swarm", 1, "--first-seed", seed, "--out", tmp_path, expect=None)
    assert "isolation:" not in done.stdout and "resume:" not in done.stdout


@pytest.mark.xfail(raises=AssertionError, reason="their causes have not been traced")
@pytest.mark.parametrize("seed", [830010])
def test_a_full_evening_with_one_failure_at_a_time_keeps_its_promises(tmp_path, seed):
    kvod("simulate", "--swarm", 1, "--first-seed", seed, "--out", tmp_path)

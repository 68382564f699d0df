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


@pytest.mark.xfail(raises=AssertionError, reason="a box starts on a node whose link is narrow")
@pytest.mark.parametrize("evening", [850991, 870102])
def test_an_evening_with_a_half_failed_node_keeps_its_promises(tmp_path, evening):
    done = kvod("simulate", "--swarm", 1, "--first-seed", evening, "--out", tmp_path, expect=None)
    assert "isolation:" not in done.stdout


@pytest.mark.xfail(raises=AssertionError, reason="the link's trials can fail by chance")
def test_a_lone_node_serves_everybody_soon_after_its_link_heals(tmp_path):
    for seed in range(1, 13):
        assert broken(tmp_path, "lone-node-heals-late", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="each box of a crowd is sent its first film alone")
def test_an_evening_with_a_rush_on_a_lone_node_keeps_its_promises(tmp_path):
    kvod("simulate", "--swarm", 1, "--first-seed", 830198, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="its boxes need more streams than it has")
def test_a_full_lone_node_serves_a_scattered_crowd_soon_after_it_returns(tmp_path):
    for seed in range(1, 5):
        assert broken(tmp_path, "lone-node-returns-to-a-scattered-crowd", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="they wait in turn for the other servers' starts")
def test_boxes_that_reboot_just_after_a_server_fails_resume_in_time(tmp_path):
    kvod("simulate", "--swarm", 1, "--first-seed", 830150, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="a node counts its feeds, and not its streams")
def test_a_small_synch_buffer_refuses_nobody_while_it_has_a_second_for_each_stream(tmp_path):
    for seed in range(1, 7):
        assert broken(tmp_path, "small-buffers-refuse-early", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="servers keep much room for an access node")
def test_servers_that_can_send_a_night_of_small_boxes_refuse_nobody(tmp_path):
    kvod("plan", OPEN / "small-boxes-are-refused.toml", "--out", tmp_path, "--no-baselines",
         expect=None)
    assert report(tmp_path)["sessions_refused"] == 0


@pytest.mark.xfail(raises=AssertionError, reason="a box that flees is taken at its word")
def test_boxes_that_lie_leave_the_servers_room_for_a_failure(tmp_path):
    for seed in range(830010, 830014):
        assert broken(tmp_path, "liars-fill-small-servers", f"seed={seed}") == 0


@pytest.mark.xfail(raises=AssertionError, reason="film is dropped before its repair is asked for")
@pytest.mark.parametrize("evening", [840030, 860003])
def test_a_cold_start_with_tiny_buffers_keeps_its_promises(tmp_path, evening):
    kvod("simulate", "--swarm", 1, "--first-seed", evening, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="a full node has no spare for repair")
def test_an_evening_with_full_nodes_and_lossy_lines_has_no_stall(tmp_path):
    kvod("simulate", "--swarm", 1, "--first-seed", 880027, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="small servers are full, or nearly")
@pytest.mark.parametrize("evening", [870082, 880009, 880077])
def test_an_evening_on_small_servers_keeps_its_deadlines(tmp_path, evening):
    kvod("simulate", "--swarm", 1, "--first-seed", evening, "--out", tmp_path)


@pytest.mark.xfail(raises=AssertionError, reason="the causes have not been traced")
@pytest.mark.parametrize("evening", [890009, 890132, 890280])
def test_an_evening_with_a_narrowed_link_keeps_its_promises(tmp_path, evening):
    kvod("simulate", "--swarm", 1, "--first-seed", evening, "--out", tmp_path)

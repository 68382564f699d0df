"""Scenarios and evenings of the swarm, each of which shows a bug that is still there.

A seed with no mark once showed its bug, and must go on passing. That alone proves no cure, so a
marked case that fails only on some seeds passes only if all of `SEEDS` do.
"""

import re

import pytest

from harness import ROOT, kvod, report, settings

HARD = ROOT / "tests" / "scenarios" / "hard"
OLD_BUGS = ROOT / "tests" / "scenarios" / "old-bugs"
OPEN = ROOT / "tests" / "scenarios" / "open"
SEEDS = range(1, 33)


def open_bug(reason):
    """Simulations replay exactly, so one that has come to pass no longer shows its bug."""
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


def breaks(folder, promises, *arguments):
    """Whether one of `promises` was broken. A crash, or any other broken promise, is a new bug."""
    done = kvod("simulate", *arguments, "--out", folder, expect=None)
    verdict = "".join(re.findall(r"Promises BROKEN: (.*)", done.stdout))
    broken = set(re.findall(r"(\w+) \(", verdict))
    if done.returncode != bool(broken) or broken - promises:
        pytest.fail(done.stdout + done.stderr)
    return bool(broken)


def evening(folder, seed, promises):
    assert not breaks(folder, promises, "--swarm", 1, "--first-seed", seed)


def failures(folder, file, seeds, promises):
    return [seed for seed in seeds if breaks(folder, promises, file, *settings(f"seed={seed}"))]


def scenario(folder, name, seeds, promises, at_worst=None, home=OPEN):
    """Asserts that every seed keeps `promises`. If over `at_worst` do not, that is a new bug."""
    failed = failures(folder, home / f"{name}.toml", seeds, promises)
    if at_worst is not None and len(failed) > at_worst:
        pytest.fail(f"seeds {failed} broke their promises")
    assert not failed


def on_every_seed(folder, name, pinned, promises, home=OPEN):
    """Tries `SEEDS` too, so that a change which turns the pinned seeds by chance moves no mark."""
    for seeds in (pinned, *([seed] for seed in SEEDS if seed not in pinned)):
        scenario(folder, name, seeds, promises, home=home)


# How many of SEEDS break these promises. A count may only fall. Cases that fail on all have none.
MOST_FAILURES = {
    "open/box-is-admitted-as-film-is-lost": (3, {"isolation"}),
    "open/box-starts-on-a-narrow-node": (1, {"isolation"}),
    "open/boxes-reboot-after-a-server-fails": (1, {"resume"}),
    "open/liars-fill-small-servers": (4, {"isolation", "resume", "silence"}),
    "open/lone-node-returns-to-a-scattered-crowd": (23, {"isolation"}),
    "open/two-nodes-fill-a-street": (24, {"budget"}),
}


@pytest.mark.parametrize("name", MOST_FAILURES)
def test_an_open_bug_shows_no_more_often_than_it_did(tmp_path, name):
    most, promises = MOST_FAILURES[name]
    assert len(failures(tmp_path, OPEN.parent / f"{name}.toml", SEEDS, promises)) <= most


@open_bug("a full hub keeps its room for a failure")
@pytest.mark.parametrize("seed", [1, 2])
def test_no_control_waits_20_seconds_in_a_storm_on_a_full_hub(tmp_path, seed):
    kvod("simulate", HARD / "storm-then-failure.toml", "--out", tmp_path,
         *settings(f"seed={seed}"), expect=None)
    assert report(tmp_path)["control_ms"]["max"] < 20_000


@open_bug("a box that has just started has no lead")
def test_nobody_sees_a_node_die_as_boxes_start(tmp_path):
    for seed in range(1, 5):
        kvod("simulate", OPEN / "node-dies-as-boxes-start.toml", "--out", tmp_path,
             *settings(f"seed={seed}"), expect=None)
        assert report(tmp_path)["stalls"] == 0


@pytest.mark.parametrize("seed", [850991, 870102])
def test_an_evening_with_a_half_failed_node_keeps_its_promises(tmp_path, seed):
    evening(tmp_path, seed, {"isolation"})


@open_bug("a box that starts there has no lead")
def test_a_box_that_starts_on_a_narrow_node_does_not_stall(tmp_path):
    scenario(tmp_path, "box-starts-on-a-narrow-node", range(1, 4), {"isolation"}, at_worst=2)
    on_every_seed(tmp_path, "box-starts-on-a-narrow-node", [], {"isolation"})


def test_a_lone_node_serves_everybody_soon_after_its_link_heals(tmp_path):
    scenario(tmp_path, "lone-node-heals-late", [1, 3, *range(5, 16)], {"isolation", "resume"})


def test_a_lone_node_serves_everybody_soon_after_its_link_heals_on_every_seed(tmp_path):
    on_every_seed(tmp_path, "lone-node-heals-late", [2, 4], {"isolation", "resume"})


@open_bug("each box of a crowd is sent its first film alone")
def test_an_evening_with_a_rush_on_a_lone_node_keeps_its_promises(tmp_path):
    evening(tmp_path, 830198, {"isolation"})


@open_bug("its boxes need more streams than it has")
def test_a_full_lone_node_serves_a_scattered_crowd_soon_after_it_returns(tmp_path):
    scenario(tmp_path, "lone-node-returns-to-a-scattered-crowd", range(1, 5),
             {"isolation", "resume"})


def test_the_last_box_resumes_in_time_when_a_full_lone_node_returns(tmp_path):
    scenario(tmp_path, "lone-node-came-back-in-two-slow-waves", [820282], {"isolation"},
             home=OLD_BUGS)


def test_the_last_box_resumes_in_time_when_a_full_lone_node_returns_on_every_seed(tmp_path):
    on_every_seed(tmp_path, "lone-node-came-back-in-two-slow-waves", [12], {"isolation"},
                  home=OLD_BUGS)


@open_bug("its boxes need more streams than it has")
def test_the_last_box_resumes_in_time_when_a_full_lone_node_returns_on_a_further_seed(tmp_path):
    scenario(tmp_path, "lone-node-came-back-in-two-slow-waves", [118], {"isolation"},
             home=OLD_BUGS)


@pytest.mark.parametrize("seed", [830150, 830151])
def test_boxes_that_reboot_just_after_a_server_fails_resume_in_time(tmp_path, seed):
    evening(tmp_path, seed, {"resume"})


@open_bug("small servers are full, or nearly")
def test_small_servers_resume_rebooted_boxes_in_time_on_every_seed(tmp_path):
    on_every_seed(tmp_path, "boxes-reboot-after-a-server-fails", range(1, 12), {"resume"})


def test_a_small_synch_buffer_refuses_nobody_while_it_has_a_second_for_each_stream(tmp_path):
    scenario(tmp_path, "small-buffers-refuse-early", range(1, 7), {"refusal"})


@open_bug("servers keep much room for an access node")
def test_servers_that_can_send_a_night_of_small_boxes_refuse_nobody(tmp_path):
    kvod("plan", OPEN / "small-boxes-are-refused.toml", "--out", tmp_path, "--no-baselines",
         expect=None)
    assert report(tmp_path)["sessions_refused"] == 0


def test_controls_do_not_wait_beside_a_lossy_server_while_another_has_room(tmp_path):
    scenario(tmp_path, "room-kept-twice-beside-a-lossy-server", [870053], {"refusal"})


def test_boxes_that_lie_leave_the_servers_room_for_a_failure(tmp_path):
    scenario(tmp_path, "liars-fill-small-servers", range(830010, 830014),
             {"isolation", "resume", "silence"})


@open_bug("the cause has not been traced")
def test_boxes_that_lie_leave_the_servers_room_for_a_failure_on_every_seed(tmp_path):
    on_every_seed(tmp_path, "liars-fill-small-servers", [1], {"isolation", "resume", "silence"})


@open_bug("film is dropped before its repair is asked for")
def test_a_cold_start_with_tiny_buffers_keeps_its_promises(tmp_path):
    evening(tmp_path, 840030, {"isolation"})


@open_bug("film that comes no faster than it plays stays late")
def test_a_cold_start_on_full_servers_keeps_its_promises(tmp_path):
    scenario(tmp_path, "cold-start-on-full-servers", [1200085], {"isolation"})


def test_viewers_of_a_small_lone_server_have_no_gap_soon_after_it_is_wiped(tmp_path):
    scenario(tmp_path, "wiped-lone-server", range(1, 41), set())


@open_bug("its node takes film for held that never came")
def test_a_viewer_of_a_small_lone_server_is_not_left_on_film_that_never_came(tmp_path):
    scenario(tmp_path, "wiped-lone-server", [1006], {"isolation"})


def test_tapping_skip_on_a_slow_line_loses_no_film(tmp_path):
    for line in 2.1, 2.7, 3.2:
        for seed in range(1, 4):
            kvod("simulate", OPEN / "tapping-skip-on-a-slow-line.toml", "--out", tmp_path,
                 *settings(f"seed={seed}", f"network.plant.line_streams={line}"))
    scenario(tmp_path, "tapping-skip-on-a-slow-line", [1], {"isolation"})


def test_a_small_title_on_a_slow_line_has_no_gap_after_skips(tmp_path):
    for kbps in 130, 160, 260:
        for seed in range(1, 4):
            breaks(tmp_path, {"isolation", "refusal"}, OPEN / "small-title-on-a-slow-line.toml",
                   *settings(f"seed={seed}", f"catalog.bitrate_kbps={kbps}"))
            assert report(tmp_path)["gap_frames"] == 0
            assert report(tmp_path)["line_overruns"] == 0


@open_bug("skips stall a small title on a line that barely carries it")
def test_a_small_title_on_a_slow_line_does_not_stall_at_skips(tmp_path):
    on_every_seed(tmp_path, "small-title-on-a-slow-line", [1], {"isolation", "refusal"})


@open_bug("two nodes send to a box that tries a peer")
def test_boxes_that_try_a_peer_keep_a_full_service_group_within_its_budget(tmp_path):
    for seed in range(1, 17):
        breaks(tmp_path, {"budget", "isolation"}, OPEN / "two-nodes-fill-a-street.toml",
               *settings(f"seed={seed}"))
        assert report(tmp_path)["violations"]["budget"] == 0


def test_a_box_whose_first_film_was_lost_does_not_wait_like_a_control(tmp_path):
    for seed in range(1, 17):
        done = kvod("simulate", OPEN / "box-is-admitted-as-film-is-lost.toml", "--out", tmp_path,
                    *settings(f"seed={seed}"), expect=None)
        assert "Promises" in done.stdout and "stayed interrupted" not in done.stdout, seed
    scenario(tmp_path, "box-is-admitted-as-film-is-lost", [15], {"isolation"})


@open_bug("full servers are slow to start many boxes at once")
def test_a_box_whose_first_film_was_lost_has_a_picture_soon_after_the_fault(tmp_path):
    on_every_seed(tmp_path, "box-is-admitted-as-film-is-lost", [], {"isolation"})


@pytest.mark.parametrize("seed", [
    880027, pytest.param(870015, marks=open_bug("repair has only its lease"))])
def test_an_evening_with_full_nodes_and_lossy_lines_has_no_stall(tmp_path, seed):
    evening(tmp_path, seed, {"isolation"})


@pytest.mark.parametrize(("seed", "promises"), [
    (870082, {"isolation", "resume"}), (880009, {"refusal"}), (880077, {"refusal"})])
def test_an_evening_on_small_servers_keeps_its_deadlines(tmp_path, seed, promises):
    evening(tmp_path, seed, promises)


def test_boxes_resume_in_time_when_one_of_two_small_servers_fails(tmp_path):
    scenario(tmp_path, "one-of-two-small-servers-fails", range(1, 9), {"isolation", "resume"})
    on_every_seed(tmp_path, "one-of-two-small-servers-fails", [], {"isolation", "resume"})


@pytest.mark.parametrize("seed", [890009, 890280, 940193])
def test_an_evening_with_a_narrowed_link_keeps_its_promises(tmp_path, seed):
    evening(tmp_path, seed, {"isolation"})


def test_an_evening_with_a_narrowed_link_keeps_its_promises_on_every_seed(tmp_path):
    scenario(tmp_path, "narrowed-link", [890132], {"isolation"})
    on_every_seed(tmp_path, "narrowed-link", [], {"isolation", "refusal"})


@open_bug("the causes have not been traced")
@pytest.mark.parametrize(("seed", "promise"), [(103, "isolation"), (113, "refusal")])
def test_a_narrowed_link_keeps_its_promises_on_further_seeds(tmp_path, seed, promise):
    scenario(tmp_path, "narrowed-link", [seed], {promise})


@open_bug("its synch buffer holds only a second for each stream")
def test_a_full_lone_node_has_no_gap_soon_after_a_short_cut_from_its_servers(tmp_path):
    on_every_seed(tmp_path, "full-lone-node-is-cut-from-its-servers", [], {"isolation"})


@open_bug("a full service group has room for few starts at a time")
def test_no_jump_waits_20_seconds_in_a_full_service_group(tmp_path):
    for seed in SEEDS:
        breaks(tmp_path, set(), OPEN / "jumps-in-a-full-service-group.toml",
               *settings(f"seed={seed}"))
        assert report(tmp_path)["control_ms"]["max"] < 20_000

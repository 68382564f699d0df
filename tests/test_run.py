"""`kvod run`: scenarios on real processes."""

import collections
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import KVOD, ROOT, SMALL, evening, history, kvod, report, settings, wait_until


def scenario_with(folder, *faults):
    file = folder / "scenario.toml"
    tables = (
        "[[fault]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fault.items())
        for fault in faults
    )
    file.write_text("\n".join([SMALL.read_text(), *tables]))
    return file


def start_run(out, *flags):
    """Returns the process once its cluster is up, and the run's start on the calendar."""
    command = [KVOD, "run", SMALL, "--out", out, *flags]
    run = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    for line in run.stdout:
        if start := re.search(r"starts at (\d+)", line):
            return run, int(start[1])
    pytest.fail("the run never started")


def captured_run(out, *flags):
    """Returns the packets that servers sent in the measured period, as the kernel saw them."""
    run, start = start_run(out, *flags)
    enter = ["nsenter", f"--target={run.pid}", "--user", "--net", "--preserve-credentials"]
    with open(out / "capture", "w") as file:
        command = [*enter, sys.executable, ROOT / "tests" / "capture.py"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=file):
            said = run.communicate()[0]
    assert run.returncode == 0, said
    packets = map(json.loads, (out / "capture").read_text().splitlines())
    return [packet for packet in packets if 6 <= packet["unix_s"] - start < 14]


def test_viewers_play_on_when_a_server_and_then_an_access_node_are_killed(tmp_path):
    scenario = scenario_with(
        tmp_path,
        dict(at_s=6, for_s=6, kind="kill", target="server:busiest"),
        dict(at_s=16, for_s=6, kind="kill", target="access:busiest"),
    )
    kvod("run", scenario, "--out", tmp_path, *settings("duration_s=28"))

    server, access = history(tmp_path, "fault")
    for fault in server, access:
        usage = [line for line in history(tmp_path, "usage") if line["node"] == fault["target"]]
        sent = {round(line["t"] - fault["t"]): line["streams"] for line in usage}
        assert sent[-2] > 1 and 3 not in sent and 11 in sent
    assert len([line for line in history(tmp_path, "moved") if line["t"] > access["t"]]) >= 10
    assert set(report(tmp_path)["violations"].values()) == {0}
    assert all(cores > 0 for cores in report(tmp_path)["cpu_cores"].values())
    kvod("check", tmp_path)


def test_nodes_whose_film_goes_by_several_threads_break_no_promise(tmp_path):
    scenario = scenario_with(tmp_path, dict(at_s=7, for_s=4, kind="kill", target="access:busiest"))
    kvod("run", scenario, "--out", tmp_path, *settings("cluster.lanes=2"))
    assert set(report(tmp_path)["violations"].values()) == {0}
    assert len(history(tmp_path, "moved")) >= 10
    usage = [line for line in history(tmp_path, "usage") if line["node"].startswith("access")]
    assert {line["cores"] for line in usage} == {len(os.sched_getaffinity(0))}
    busiest = sum(line.get("busiest_thread", 0) for line in usage)
    assert 0 < busiest < sum(line["cpu_cores"] for line in usage)


def test_cuts_and_lost_disks_bite_and_break_no_promise(tmp_path):
    scenario = scenario_with(
        tmp_path,
        dict(at_s=6, for_s=5, kind="cut", target="access:0", one_way=True, **{"from": "boxes"}),
        dict(at_s=13, for_s=5, kind="cut", target="store:leader"),
        dict(at_s=20, for_s=5, kind="cut", target="access:1", **{"from": "servers"}),
        dict(at_s=27, for_s=2, kind="rollback", target="store:leader"),
        dict(at_s=34, for_s=2, kind="wipe", target="server:0"),
        dict(at_s=42, for_s=3, kind="pause", target="access:2"),
    )
    kvod("run", scenario, "--out", tmp_path, *settings("duration_s=48"))

    faults = history(tmp_path, "fault")
    for fault in faults[0], faults[2], faults[5]:
        moves = [line for line in history(tmp_path, "moved") if 0 < line["t"] - fault["t"] < 4]
        assert len([move for move in moves if f"access:{move['node']}" != fault["target"]]) >= 8
    assert faults[1]["target"] != faults[3]["target"], "the leader that was cut off was replaced"


def test_grey_faults_bite_and_boxes_stay_in_their_hub(tmp_path):
    """Whether the promises survive them is for the simulations to say."""
    scenario = scenario_with(
        tmp_path,
        dict(at_s=6, for_s=5, kind="cut", target="access:0", flap_s=[1.5, 0.1]),
        dict(at_s=6, for_s=5, kind="lossy", target="store:0", loss=0.5),
        dict(at_s=12, for_s=7, kind="slow-disk", target="server:busiest", read_ms=60000),
    )
    changes = settings("duration_s=20", "cluster.hub_size=2")
    kvod("run", scenario, "--out", tmp_path, *changes, expect=None)

    moves = history(tmp_path, "moved")
    assert len([move for move in moves if 6 < move["t"] < 11 and move["node"] == "access:1"]) >= 8
    alone = {line["viewer"]: line["node"] == "access:2" for line in history(tmp_path, "admitted")}
    assert all(alone[move["viewer"]] == (move["node"] == "access:2") for move in moves)
    slow = history(tmp_path, "fault")[2]["target"]
    sent = {line["t"]: line for line in history(tmp_path, "usage") if line["node"] == slow}
    assert sent[11]["titles"] and sent[18]["streams"] < sent[11]["streams"] / 4


def test_plan_simulate_and_run_agree_on_the_streams(tmp_path):
    """A full synch buffer makes one run's streams chaotic, so test_plan.py compares many."""
    changes = settings(*evening(viewers=800, buffer_s_each=8))
    modes = "plan", "simulate", "run"
    for mode in modes:
        kvod(mode, SMALL, "--out", tmp_path / mode, *changes)
    plan, simulate, run = (report(tmp_path / mode) for mode in modes)
    assert plan["server_streams_mean"] < 0.75 * plan["viewers_mean"], "too little is shared"
    for other in (simulate, run):
        for key in ("server_streams_mean", "plant_streams_mean"):
            assert plan[key] == pytest.approx(other[key], rel=0.05), (other["mode"], key)


def test_plan_and_run_agree_when_the_buffer_is_full(tmp_path):
    """Which merges fit is chaotic, and moves the servers' streams by 5% on one seed in twelve."""
    changes = settings(*evening(viewers=800, buffer_s_each=2))
    for mode in "plan", "run":
        kvod(mode, SMALL, "--out", tmp_path / mode, *changes)
    plan, run = report(tmp_path / "plan"), report(tmp_path / "run")
    assert 0.95 * 1600 < run["synch_buffer_peak_s"] <= 1600
    assert plan["plant_streams_mean"] == pytest.approx(run["plant_streams_mean"], rel=0.05)
    assert plan["server_streams_mean"] == pytest.approx(run["server_streams_mean"], rel=0.1)


def test_boxes_that_check_only_headers_play_as_the_rest_and_the_report_counts_them(tmp_path):
    kvod("run", SMALL, "--out", tmp_path, "--verify", "0.25")
    verifies = {line["viewer"]: line.get("verifies", True) for line in history(tmp_path, "open")}
    frames = collections.Counter()
    for line in history(tmp_path, "frames"):
        frames[verifies[line["viewer"]]] += line["count"]
    assert frames[False] > 2 * frames[True] > 0
    share = frames[True] / frames.total()
    assert report(tmp_path)["verified_share"] == pytest.approx(share, abs=0.05)


@pytest.mark.parametrize("share", ["1.5", "-0.1", "nan"])
def test_a_share_to_verify_is_from_0_to_1(tmp_path, share):
    said = kvod("run", SMALL, "--out", tmp_path, f"--verify={share}", expect=2).stderr
    assert "--verify: the share must be from 0 to 1" in said


def test_the_kernel_saw_the_server_streams_that_the_report_gives(tmp_path):
    packets = captured_run(tmp_path)
    streams = sum(packet["payload"] for packet in packets) / 8 / (200_000 / 8)
    assert streams > 10
    assert report(tmp_path)["server_streams_mean"] == pytest.approx(streams, rel=0.02)


def test_a_shared_packet_leaves_its_server_once(tmp_path):
    together = settings(
        'audience.0.start="together"',
        "audience.0.titles.ranks=[1, 1]",
        "audience.0.controls_per_hour=0",
        "network.core.loss=0",
    )
    packets = captured_run(tmp_path, *together)
    assert len({line["node"] for line in history(tmp_path, "admitted")}) == 3
    assert len(packets) > 100 and all(packet["multicast"] for packet in packets)
    assert set(collections.Counter(packet["name"] for packet in packets).values()) == {1}


def test_a_real_film_is_ingested_and_takes_the_top_rank(tmp_path):
    film = tmp_path / "a film.mp4"
    source = ["-f", "lavfi", "-i", "testsrc=size=160x90:rate=25", "-t", "60"]
    subprocess.run(["ffmpeg", "-v", "error", *source, film], check=True)
    kvod("run", SMALL, "--out", tmp_path, *settings(f'catalog.files=["{film}"]'))
    titles = collections.Counter(line["title"] for line in history(tmp_path, "open"))
    assert titles.most_common(1)[0][0] == "real-1"


def test_roles_have_their_own_cores_and_ctrl_c_leaves_no_process_behind(tmp_path):
    run, _ = start_run(tmp_path, "--cores=boxes=1", *settings("duration_s=600"))
    children = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
    assert len(children) == 11
    assert "viewers" in run.stdout.readline()
    *rest, last = sorted(os.sched_getaffinity(0))
    for child in children:
        role = Path(f"/proc/{child}/cmdline").read_text().split("\0")[1]
        assert sorted(os.sched_getaffinity(int(child))) == ([last] if role == "boxes" else rest)
    run.send_signal(signal.SIGINT)
    run.communicate(timeout=60)
    assert run.returncode == 1
    wait_until(lambda: not any(os.path.exists(f"/proc/{child}") for child in children))
    assert not (tmp_path / "report.json").exists()


def test_an_unknown_key_is_named(tmp_path):
    refusal = kvod("run", SMALL, "--out", tmp_path, *settings("cluster.sevrers=3"), expect=2)
    assert "cluster.sevrers" in refusal.stderr

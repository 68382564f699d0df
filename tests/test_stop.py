"""Every process stands still at once, as on a machine that is frozen, and play goes on."""

import contextlib
import os
import re
import signal
import subprocess
import time

from harness import KVOD, history
from short_of_time import descendants

SCENARIO = """
duration_s = 62
cluster = { servers = 4, access_nodes = 3, server_streams = 1000, access_streams = 1500 }
catalog = { titles = 300, length_s = 6000, bitrate_kbps = 60 }

[[audience]]
name = "evening"
viewers = 600
arrive_s = [0, 8]
start = { at_s = 1000 }
controls_per_hour = 0
controls = []
"""
STOPS = ((12, 1), (34, 5))  # when, and for how long
RECOVERY_S = 15
WATCHED_S = 5


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(process), number)


def run_with_stops(scenario, out):
    with subprocess.Popen([KVOD, "run", scenario, "--out", out], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as run:
        start = next(int(found[1]) for line in run.stdout
                     if (found := re.search(r"starts at (\d+)", line)))
        for at, length in STOPS:
            time.sleep(max(0, start + at - time.time()))
            processes = list(descendants(run.pid))
            try:
                signal_all(processes, signal.SIGSTOP)
                time.sleep(length)
            finally:
                signal_all(processes, signal.SIGCONT)
        run.communicate()


def test_play_goes_on_after_every_process_has_stood_still(tmp_path):
    scenario = tmp_path / "stop.toml"
    scenario.write_text(SCENARIO)
    run_with_stops(scenario, tmp_path)

    admitted = history(tmp_path, "admitted")
    frames = history(tmp_path, "frames")
    harm = history(tmp_path, "gap", "interrupted")
    saves = history(tmp_path, "saved")
    assert len({line["viewer"] for line in admitted}) == len(admitted) == 600
    for at, length in STOPS:
        well = at + length + RECOVERY_S
        viewers = {line["viewer"] for line in admitted if line["t"] < at}
        assert [line for line in harm if well <= line["t"] < well + WATCHED_S] == []
        assert viewers <= {line["viewer"] for line in frames
                           if line["t"] < well + WATCHED_S and line["t_last"] > well}
        assert viewers <= {line["viewer"] for line in saves
                           if at + length < line["t"] < well + WATCHED_S}
    # No node is better off than another, so there is nowhere to go.
    assert len(history(tmp_path, "moved")) < len(admitted) / 10

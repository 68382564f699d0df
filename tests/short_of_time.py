"""Five real access nodes share one core, under a growing audience, a storm and the pause of one.

    KVOD=build/kvod python3 tests/short_of_time.py SEED OUT

It needs four cores, and gives the nodes the last. It fails if play collapses: if a fiftieth of all
frames are gaps, or any are in the last 15 s.
"""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import KVOD, history, report

SCENARIO = """
duration_s = 80
fault = [{ at_s = 45, for_s = 3, kind = "pause", target = "access:0" }]
cluster = { servers = 4, access_nodes = 5, synch_buffer_s = 1500, server_streams = 1500 }
catalog = { titles = 300 }

[[audience]]
name = "evening"
viewers = 900
arrive_s = [0, 40]
start = "spread"

[[event]]
at_s = 40
over_s = 15
audience = "evening"
viewers = 900
control = { kind = "skip", by_s = [-600, -60] }
"""


def descendants(pid):
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            yield child
            yield from descendants(child)


def confine_access_nodes(root, core):
    with contextlib.suppress(OSError):  # a process has just ended
        for pid in descendants(root):
            if b"access" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), {core})


def main(seed, out):
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    out.mkdir(parents=True, exist_ok=True)
    (out / "scenario.toml").write_text(f"seed = {seed}{SCENARIO}")
    run = subprocess.Popen([KVOD, "run", out / "scenario.toml", "--out", out, "--box-hosts", "3"])
    while run.poll() is None:
        confine_access_nodes(run.pid, core)
        time.sleep(0.5)
    figures = report(out)
    late = sum(gap["count"] for gap in history(out, "gap") if gap["t"] > 65)
    collapsed = late > 0 or figures["gap_frames"] > figures["frames_presented"] / 50
    print("COLLAPSED:" if collapsed else "No collapse:", figures["gap_frames"],
          "frames in gaps beside", figures["frames_presented"],
          "shown, and", figures["stalls"], "stalls")
    return int(collapsed)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), Path(sys.argv[2])))

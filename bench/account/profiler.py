"""A profile of a whole machine by `perf`, which tells sending from computing."""

import itertools
import re
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

from .sampler import OTHERS

HERTZ = 97  # a prime, so that it keeps step with no timer
# The first of these that is in the kernel's part of a stack names the sample.
ACTIVITIES = {
    "sending": re.compile("sendm?msg|sendto|sock_write|splice"),
    "receiving": re.compile("recvm?msg|recvfrom|sock_read|net_rx_action"),
    "disk": re.compile("fsync|fdatasync|ext4_|xfs_|blk_"),
    "waking": re.compile("epoll|futex|nanosleep|schedule|eventfd|timerfd|try_to_wake_up"),
    "kernel": re.compile("."),
}


def record(file: Path, seconds: int) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["perf", "record", "--quiet", "--all-cpus", "-g", "--no-buildid",
                             "--event=cpu-clock:I", f"--freq={HERTZ}", "--clockid=CLOCK_REALTIME",
                             f"--output={file}", "--", "sleep", str(seconds)])


def activity_of(stack: list[list[str]]) -> str:
    in_kernel = " ".join(frame[-1] for frame in stack if frame[0].startswith("ffff"))
    return next((name for name, pattern in ACTIVITIES.items() if pattern.search(in_kernel)),
                "computing")


def summarize(file: Path, kinds: dict[str, str]) -> list[list[Any]]:
    """Rows of Unix second, kind of thread, activity, innermost function, and count of samples."""
    samples = Counter[tuple[int, str, str, str]]()
    command = ["perf", "script", f"--input={file}", "--fields=tid,time,ip,sym", "--no-inline"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as script:
        assert script.stdout
        for is_blank, lines in itertools.groupby(script.stdout, str.isspace):
            if is_blank:
                continue
            (thread, unix_s), *stack = (line.strip().split(maxsplit=1) for line in lines)
            kind = kinds.get(thread, OTHERS)
            function = stack[0][-1][:100] if stack and kind != OTHERS else ""
            samples[int(unix_s.partition(".")[0]), kind, activity_of(stack), function] += 1
    if script.returncode != 0:
        raise SystemExit(f"perf could not read {file}")
    return [[*key, count] for key, count in samples.items()]

"""What one machine and its threads did in each second, as /proc tells it. See proc(5)."""

import contextlib
import os
import random
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from .site import sleep_until

OTHERS = "others"  # the kind of every thread that is not kvod's or etcd's
WALKED_BYTES = 2 ** 28
PROC = Path("/proc")


def is_disk(name: str) -> bool:
    return Path("/sys/block", name, "device").exists()


def machine_totals(link: str) -> Counter[str]:
    """Since the machine started. Times are in milliseconds."""
    ticks = map(int, (PROC / "stat").read_text().split()[1:9])
    names = "user", "user", "kernel", "idle", "iowait", "kernel", "kernel", "stolen"
    totals = Counter[str]()
    for name, count in zip(names, ticks):
        totals[name] += count * 1000 // os.sysconf("SC_CLK_TCK")
    counts = [*map(int, (PROC / "net/dev").read_text().split(f"{link}:")[1].split()[:16])]
    totals.update(bytes_in=counts[0], packets_in=counts[1], bytes_out=counts[8],
                  packets_out=counts[9], packets_dropped=counts[3] + counts[11])
    for disk in map(str.split, (PROC / "diskstats").read_text().splitlines()):
        if is_disk(disk[2]):
            totals["disk_busy"] += int(disk[12])
    return totals


def time_a_walk(memory: bytes) -> int:
    """The microseconds of 2,000 reads that miss the caches, each of which awaits the last."""
    began, place = time.thread_time_ns(), random.randrange(len(memory))
    for _ in range(2000):
        place = (place * 5 + memory[place]) % len(memory)
    return (time.thread_time_ns() - began) // 1000


def time_a_loop() -> int:
    """The microseconds of a fixed sum, which stays in the caches."""
    began = time.thread_time_ns()
    sum(number * number for number in range(10_000))
    return (time.thread_time_ns() - began) // 1000


def kind_of(thread: Path, process: Path) -> str | None:
    """Such as "main", "lane" or "etcd". A thread of the kernel has none."""
    program = Path((process / "cmdline").read_text().partition("\0")[0]).name
    if program == "kvod":
        suffix = (thread / "comm").read_text().strip().partition("-")[2]
        return "main" if thread.name == process.name else suffix or "rest"
    return {"": None, "etcd": "etcd"}.get(program, OTHERS)


class Sampler:
    def __init__(self, address: str) -> None:
        listing = ["ip", "-oneline", "address", "show", "to", address]
        self.link = subprocess.check_output(listing, text=True).split()[1]
        self.kinds: dict[str, str] = {}  # by thread id, of all that were ever seen
        self.seconds: dict[int, dict[str, Any]] = {}  # by Unix time
        self.threads: list[Path] = []

    def find_threads(self) -> None:
        self.threads = []
        for process in PROC.glob("[0-9]*"):
            with contextlib.suppress(OSError):  # it has ended meanwhile
                for thread in (process / "task").iterdir():
                    kind = kind_of(thread, process)
                    if kind is None:
                        break
                    self.kinds[thread.name] = kind
                    self.threads.append(thread)

    def read_threads(self, file: str) -> dict[str, str]:
        texts = {}
        for thread in self.threads:
            with contextlib.suppress(OSError):
                texts[thread.name] = (thread / file).read_text()
        return texts

    def threads_since(self, before: dict[str, str], now: dict[str, str]) -> dict[str, list[int]]:
        """By kind, the milliseconds that the busiest thread ran, and waited for a core."""
        busiest = defaultdict[str, list[int]](lambda: [0, 0])
        for thread in before.keys() & now.keys():
            pairs = zip(now[thread].split()[:2], before[thread].split())
            times = [round((int(new) - int(old)) / 1e6) for new, old in pairs]
            busiest[self.kinds[thread]] = max(busiest[self.kinds[thread]], times, key=sum)
        return busiest

    def sample(self, first: int, until: int) -> None:
        memory = b"\1" * WALKED_BYTES
        sleep_until(first - 1)
        self.find_threads()
        sleep_until(first)
        totals, clocks = machine_totals(self.link), self.read_threads("schedstat")
        for second in range(first, until):
            # At a random moment, since the daemons have work that recurs with the second.
            sleep_until(second + random.uniform(0, 0.9))
            asleep_in = Counter(place for thread, place in self.read_threads("wchan").items()
                                if self.kinds[thread] == "main" and place != "0")
            speeds = {"loop_us": time_a_loop(), "walk_us": time_a_walk(memory)}
            if second % 5 == 0:
                self.find_threads()
            sleep_until(second + 1)
            new_totals, new_clocks = machine_totals(self.link), self.read_threads("schedstat")
            self.seconds[second] = {"machine": new_totals - totals, **speeds,
                                    "threads": self.threads_since(clocks, new_clocks),
                                    "asleep_in": asleep_in}
            totals, clocks = new_totals, new_clocks

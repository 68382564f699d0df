"""Breaks the nodes of a `kvod up`, from outside."""

import math
import os
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster

from .record import Fault, Finding

# Seconds, and what is done to which nodes for that long.
Blow = tuple[float, dict[str, str]]
DYING_S = 0.5
STOPPED_S, SNATCH_S = 0.09, 0.003


def check_recovery(cluster: Cluster) -> list[Finding]:
    """Once every fault is over and the viewers have gone, `kvod status` must pass again."""
    try:
        cluster.wait_until_healthy()
    except AssertionError:
        nodes = cluster.json("status", expect=None)["nodes"]
        return [Finding("recovery", math.inf, node["node"], f"unhealthy: {node.get('troubles')}")
                for node in nodes if not node["healthy"]] or [
                    Finding("recovery", math.inf, "the cluster", "unhealthy for a minute")]
    return []


class Vandal:
    def __init__(self, cluster: Cluster, clock: Callable[[], float]) -> None:
        self.cluster, self.clock = cluster, clock
        self.faults: list[Fault] = []
        self.copy_disks()

    def copy_disks(self) -> None:
        """For a later rollback."""
        for node in self.cluster.nodes:
            if node.startswith("store"):
                shutil.rmtree(self.old_disk(node), ignore_errors=True)
                self.cluster.signal(node, signal.SIGSTOP)
                shutil.copytree(self.disk(node), self.old_disk(node))
                self.cluster.signal(node, signal.SIGCONT)

    def disk(self, node: str) -> Path:
        return Path(self.cluster.nodes[node]["folder"])

    def old_disk(self, node: str) -> Path:
        return self.disk(node).with_suffix(".old")

    def strike(self, blow: Blow) -> None:
        seconds, kinds = blow
        starved = [node for node, kind in kinds.items() if kind == "starve"]
        start = self.clock()
        # Otherwise the supervisor would start a dead node again at once.
        self.cluster.up.send_signal(signal.SIGSTOP)
        try:
            for node, kind in kinds.items():
                if kind not in ("corrupt", "starve"):
                    self.cluster.signal(node, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
            self.starve(starved, DYING_S)
            for node, kind in kinds.items():
                self.spoil_disk(node, kind)
            self.starve(starved, seconds - DYING_S)
        finally:
            for node in (node for node, kind in kinds.items() if kind == "pause"):
                self.cluster.signal(node, signal.SIGCONT)
            self.cluster.up.send_signal(signal.SIGCONT)
        self.faults += (Fault(start, self.clock(), kind, node) for node, kind in kinds.items())

    def starve(self, nodes: list[str], seconds: float) -> None:
        """Lets them run only in snatches, too often to be taken for dead."""
        until = self.clock() + seconds
        while self.clock() < until:
            for number, lasts in (signal.SIGSTOP, STOPPED_S), (signal.SIGCONT, SNATCH_S):
                for node in nodes:
                    self.cluster.signal(node, number)
                time.sleep(max(0, min(lasts, until - self.clock())))

    def spoil_disk(self, node: str, kind: str) -> None:
        if kind in ("wipe", "rollback"):
            shutil.rmtree(self.disk(node))
        if kind == "rollback":
            shutil.copytree(self.old_disk(node), self.disk(node))
        for film in self.disk(node).glob("*.asset") if kind == "corrupt" else ():
            with film.open("r+b") as file:
                for offset in range(1000, film.stat().st_size * 9 // 10, 20_000):
                    os.pwrite(file.fileno(), b"rotten", offset)

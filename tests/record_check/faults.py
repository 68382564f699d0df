"""A cluster in which one thing at a time goes wrong, and one member's clock is always wrong."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from machines import MEMBERS, STREAMING, Machines
from record import Record

WRONG_CLOCK = "store:0"
CLOCK_SHIFT_S = 3600
ROLES = {"server": 3, "access": 2, "store": 3}


class Site(Machines):
    def __init__(self, folder: Path, *flags: object) -> None:
        assert [name for _, name in socket.if_nameindex()] == ["lo"], "it needs a network namespace"
        self.clock = folder / "clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("clock.c"), "-o",
                        self.clock], check=True)
        super().__init__(folder / "cluster", *flags)

    def switch_on(self, *nodes: str) -> None:
        for node in nodes:
            role, number = node.split(":")
            wrong = {"LD_PRELOAD": str(self.clock), "CLOCK_SHIFT_S": str(CLOCK_SHIFT_S)}
            with (self.folder / f"{role}-{number}.out").open("a") as log:
                self.running[node] = subprocess.Popen(
                    [self.program, role, "--id", number], stderr=log, start_new_session=True,
                    env=self.environment | (wrong if node == WRONG_CLOCK else {}))

    def __exit__(self, *_: object) -> None:
        self.switch_off(*self.running)
        self.stop()

    @contextlib.contextmanager
    def killed(self, node: str) -> Iterator[None]:
        self.switch_off(node)
        yield
        self.switch_on(node)

    @contextlib.contextmanager
    def paused(self, node: str) -> Iterator[None]:
        os.killpg(self.running[node].pid, signal.SIGSTOP)
        yield
        os.killpg(self.running[node].pid, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, node: str) -> Iterator[None]:
        ip = self.nodes[node]["address"].split(":")[0]
        rules = f"type filter hook input priority 0; ip saddr {ip} drop; ip daddr {ip} drop;"
        nft = "/usr/sbin/nft"
        subprocess.run([nft, f"table ip cut {{ chain c {{ {rules} }}; }}"], check=True)
        yield
        subprocess.run([nft, "delete table ip cut"], check=True)

    def restart_in_turn(self) -> None:
        for node in *STREAMING, *MEMBERS:
            self.running[node].terminate()
            self.running.pop(node).wait()
            self.switch_on(node)
            self.wait_until_healthy()


@contextlib.contextmanager
def noted(record: Record, **fault: Any) -> Iterator[None]:
    began = time.time()
    yield
    record.faults.append({**fault, "began": began, "ended": time.time()})


def strike(site: Site, record: Record, until: float, draw: random.Random) -> None:
    """Each kind of blow at each role in turn. The cluster key is changed among them."""
    def round_of_keys(option: str) -> None:
        with noted(record, kind=f"keys {option}", node="all"):
            site.kvod("keys", option)
            site.restart_in_turn()

    blows = [(kind, f"{role}:{draw.randrange(count)}")
             for role, count in ROLES.items() for kind in ("killed", "paused", "cut")]
    draw.shuffle(blows)
    blows.insert(2, ("killed", "gateway:0"))
    blows.insert(7, ("killed", "gateway:0"))
    rounds = {3: "--rotate", 6: "--drop-previous"}
    turn = 0
    while time.time() < until:
        if turn in rounds:
            round_of_keys(rounds[turn])
        kind, node = blows[turn % len(blows)]
        with noted(record, kind=kind, node=node), getattr(site, kind)(node):
            time.sleep(draw.uniform(2, 5))
        site.wait_until_healthy()
        time.sleep(2)
        turn += 1

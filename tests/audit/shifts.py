"""Real boxes and a recorded crowd share one real film through an operator's shift: too little CPU,
a title that needs more copies, a new key, a power cut, store members that move, drains, or an
upgrade from KVOD_OLDER."""

import collections
import copy
import ipaddress
import math
import os
import random
import re
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from harness import KVOD, Cluster, settings, wait_until
from viewing import FPS, FRAMES, counter_film, ingest_counter_film

from . import history, promises
from .live import FIRST_SUBSCRIBER, check_exits, transcribe
from .record import Fault, Film, Finding, Findings, Record
from .transcript import SLACK_S
from .vandal import Vandal, check_recovery
from .viewer import Tape, evening

CROWD = Path(__file__).parent / "crowd.toml"
FILM = Film("real-1", FRAMES, FPS, key_every=12)  # the name by which a scenario knows it
BOXES = 8
SERVERS = [f"server:{n}" for n in range(5)]
ACCESS = [f"access:{n}" for n in range(3)]
STORES = [f"store:{n}" for n in range(3)]
# A node is busy until it has been on time for about 3 s, and it first has to catch up.
BUSY_AFTER_S = 10
# In a rolling restart a server may first finish two minutes of film that a node keeps.
LENGTHS_S = {"rekey": 260, "packing": 170}
STORM_EVERY_S = 15
TOMORROW = Path(__file__).parent / "tomorrow.c"


class Operator(Vandal):
    def __init__(self, cluster: Cluster, clock: Callable[[], float], seed: int) -> None:
        super().__init__(cluster, clock)
        self.draw = random.Random(seed)

    def at(self, t: float) -> None:
        time.sleep(max(0, t - self.clock()))

    def copies(self, count: int) -> None:
        self.cluster.kvod("titles", "copies", FILM.name, count)

    def holders(self) -> list[str]:
        return [server for server in SERVERS if any(self.disk(server).glob("*.asset"))]

    def restart_in_turn(self) -> None:
        """As the manual says. Nothing has failed, so nothing is excused."""
        self.cluster.kvod("drain", "--all", "--restart")

    def upgrade(self, node: str) -> None:
        """As the manual says: drained, stopped, and started again by its supervisor."""
        if not node.startswith("store"):
            self.cluster.kvod("drain", node)
        install(self.cluster.folder, node, KVOD)
        self.restart(node)
        assert os.path.samefile(f"/proc/{self.cluster.pid(node)}/exe", KVOD)

    def pack_without_rest(self) -> None:
        """The shorter that records are kept, the sooner a viewing is cold and the members come
        round again. Their clocks jump a day ahead too, which the nodes must follow."""
        with self.cluster.file.open("a") as file:
            file.write("\n[keep]\nrecords_days = 0.0001\n")
        script = self.cluster.folder / "tomorrow"
        subprocess.run(["cc", "-shared", "-fPIC", TOMORROW, "-o", f"{script}.so"], check=True)
        script.write_text(f'#!/bin/sh\nLD_PRELOAD={script}.so exec {KVOD} "$@"\n')
        script.chmod(0o755)
        for node in STORES:
            install(self.cluster.folder, node, str(script))
            self.restart(node)

    def move(self, node: str) -> None:
        """The command is given again until it takes, as the manual allows."""
        number = int(node.partition(":")[2])
        host = self.cluster.settings()["store"][number]["address"].partition(":")[0]
        command = "store", "replace", number, ipaddress.ip_address(host) + 10
        wait_until(lambda: self.cluster.kvod(*command, expect=None).returncode == 0)

    def restart(self, node: str) -> None:
        old = self.cluster.pid(node)
        self.cluster.signal(node, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{old}").exists())
        self.cluster.wait_until_healthy()


def install(folder: Path, node: str, program: str) -> None:
    link = folder / f"kvod-{node}"
    link.unlink(missing_ok=True)
    link.symlink_to(Path(program).resolve())


# The crowd has a storm every 15 s, and each of these is timed to meet them.

def starved(operator: Operator) -> None:
    operator.at(14)
    operator.strike((8, dict.fromkeys(ACCESS, "starve")))
    operator.at(43)
    operator.strike((6, {"access:0": "starve", "access:1": "kill"}))
    operator.at(60)
    operator.strike((2, {"access:2": "pause"}))
    operator.at(74)
    operator.strike((5, {"access:1": "starve", operator.holders()[0]: "kill", "store:0": "kill"}))


def copies(operator: Operator) -> None:
    first = operator.holders()
    operator.at(14)
    with ThreadPoolExecutor(1) as pool:
        copying = pool.submit(operator.copies, len(SERVERS))
        operator.strike((3, {first[0]: "kill"}))
        copying.result()
    operator.at(30.5)
    operator.strike((6, dict.fromkeys(first, "kill")))
    operator.at(45.5)
    operator.strike((6, {first[0]: "wipe", first[1]: "pause", "access:0": "kill"}))
    operator.at(60.5)
    operator.copies(3)
    operator.at(75.5)
    operator.strike((4, {first[2]: "kill"}))


def rekey(operator: Operator) -> None:
    operator.at(6)
    for change in "--rotate", "--drop-previous":
        operator.cluster.kvod("keys", change)
        operator.restart_in_turn()
        operator.restart("gateway:0")


def blackout(operator: Operator) -> None:
    """Two power cuts. After the second, the store comes back with one disk empty."""
    everything = dict.fromkeys([*SERVERS, *ACCESS, *STORES], "kill")
    operator.at(20)
    operator.strike((3, everything))
    operator.at(59)
    operator.strike((12, everything | {"store:1": "wipe", "access:2": "wipe"}))


def packing(operator: Operator) -> None:
    """Viewings are packed all the time. Each member moves, and two are killed during its move."""
    draw = operator.draw
    operator.pack_without_rest()
    for at, moved in zip((27, 70, 113), draw.sample(STORES, len(STORES))):
        operator.at(at)
        operator.cluster.wait_until_healthy()
        operator.move(moved)
        for node in draw.sample(STORES, 2):
            time.sleep(draw.expovariate(1 / 2))
            operator.strike((0.6, {node: "kill", draw.choice(ACCESS): "kill"}))
    databases = (file for node in STORES for file in operator.disk(node).rglob("db"))
    assert any(re.search(rb"viewing/../\w+/~", file.read_bytes()) for file in databases)


def drains(operator: Operator) -> None:
    """Drains that are undone, and a server that is removed, each with a failure on top."""
    one, two, three = operator.holders()
    for at, drained, failing in (13, "access:0", "access:1"), (28, one, two):
        operator.at(at)
        operator.cluster.kvod("drain", drained)
        operator.strike((3, {failing: "kill"}))
        operator.cluster.kvod("drain", "--undo", drained)
    operator.at(58)
    operator.cluster.wait_until_healthy()
    operator.cluster.kvod("drain", "--remove", one)
    operator.strike((6, dict.fromkeys([one, two, three], "kill")))


def upgrade(operator: Operator) -> None:
    one, two, three = operator.holders()
    operator.at(8)
    for node in "store:0", one, "access:0":
        operator.upgrade(node)
    operator.at(30.5)
    operator.strike((3, {"access:0": "kill", two: "wipe"}))
    operator.at(45.5)
    operator.strike((3, {"access:1": "pause", "store:0": "wipe"}))
    operator.at(60.5)
    operator.strike((3, {one: "wipe", "store:1": "rollback"}))
    operator.cluster.wait_until_healthy()
    for node in "access:1", two, "store:1", three, "access:2", "store:2":
        operator.upgrade(node)


SHIFTS: dict[str, Callable[[Operator], None]] = {
    shift.__name__: shift
    for shift in (starved, copies, rekey, blackout, packing, drains, upgrade)}


@dataclass
class Shift:
    name: str
    seed: int = 1

    def __str__(self) -> str:
        return f"{self.name}-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        older = os.environ["KVOD_OLDER"] if self.name == "upgrade" else KVOD
        scenario = tomllib.loads(text := crowd_for(self.name))
        with start_cluster(out, older) as cluster:
            (out / CROWD.name).write_text(text)
            ingest_counter_film(cluster, FILM.name)
            cluster.kvod("export", FILM.name, "--force", "--output", out / "asset.ts")
            newer = copy.copy(cluster)
            newer.program = KVOD
            tapes, faults = self.watch([cluster, newer], scenario["duration_s"])
            troubles = check_recovery(cluster)
        # Which servers have the film changes, so the failure of any of them is an excuse.
        crowd = history.to_record(history.read_lines(out), scenario, {})
        crowd.faults, crowd.holders = faults, {FILM.name: SERVERS}
        boxes = replace(crowd, sessions=transcribe(tapes, FILM, out), slack=SLACK_S)
        both = replace(crowd, sessions=crowd.sessions + boxes.sessions)
        served = [tape for tape, session in zip(tapes, boxes.sessions) if not session.refused]
        return both, [*promises.check(crowd), *promises.check(boxes), *check_exits(served),
                      *check_busy(both), *troubles]

    def watch(self, versions: list[Cluster], length: float) -> tuple[list[Tape], list[Fault]]:
        """Half of the boxes, and half of the crowd, are of each version."""
        start = math.ceil(time.time()) + 4
        origin = time.monotonic() + start - time.time()

        def clock() -> float:
            return time.monotonic() - origin

        operator = Operator(versions[0], clock, self.seed)
        hosts = [cluster.spawn(
            "boxes", cluster.folder / CROWD.name, "--start", start, "--host", host,
            "--hosts", len(versions), "--ip", "127.0.0.1", "--out", cluster.folder,
            *settings(f"seed={self.seed}", f"catalog.files=['{counter_film()}']"),
            stdout=subprocess.DEVNULL)
            for host, cluster in enumerate(versions)]
        with ThreadPoolExecutor(BOXES) as pool:
            evenings = [pool.submit(evening, versions[n % 2], FILM.name, FIRST_SUBSCRIBER + n,
                                    self.seed, clock, length) for n in range(BOXES)]
            SHIFTS[self.name](operator)
            assert clock() < length, "the viewers left before the shift was over"
            tapes = [tape for finished in evenings for tape in finished.result()]
        assert not any(host.wait(60) for host in hosts)
        return tapes, operator.faults


def crowd_for(shift: str) -> str:
    """A longer shift repeats the storms, so that they end no sooner before it does."""
    text = CROWD.read_text()
    usual = tomllib.loads(text)["duration_s"]
    length = LENGTHS_S.get(shift, usual)
    audiences, *storms = text.replace(f"duration_s = {usual}", f"duration_s = {length}").split(
        "[[event]]")
    count = len(storms) + math.ceil((length - usual) / STORM_EVERY_S)
    return "[[event]]".join([audiences, *(
        re.sub(r"at_s = \d+", f"at_s = {STORM_EVERY_S * (n + 1)}", storms[n % len(storms)])
        for n in range(count))])


def start_cluster(out: Path, program: str) -> Cluster:
    """`kvod up` restarts nodes by its own path. A script left there picks each one's version."""
    out.mkdir(parents=True)
    supervisor = out / "kvod"
    shutil.copy(program, supervisor)
    cluster = Cluster(out, "--servers", len(SERVERS), "--access-nodes", len(ACCESS),
                      "--bitrate-kbps", 1000, program=str(supervisor))
    for node in cluster.nodes:
        install(out, node, program)
    supervisor.unlink()
    supervisor.write_text('#!/bin/sh\nexec "$0-$1:$5" "$@"\n')
    supervisor.chmod(0o755)
    cluster.program = program
    return cluster


def check_busy(record: Record) -> Findings:
    """These clusters have room for everyone, so only a node that runs late may refuse."""
    refused = [session for session in record.sessions if session.refused]
    late = [fault for fault in record.faults
            if fault.node in record.access_nodes and fault.kind in ("starve", "pause")]
    # After a power cut every box comes back at once.
    killed = [f for f in record.faults if f.node in record.access_nodes and f not in late]
    cuts = [f for f in killed
            if sum(other.start == f.start for other in killed) == len(record.access_nodes)]
    for session in refused:
        if not any(f.start < session.closed < f.end + BUSY_AFTER_S for f in late + cuts):
            yield Finding("busy", session.closed, session, "refused, with no node late", True)
    spans = collections.Counter((f.start, f.end) for f in late if f.kind == "starve")
    for (start, end), nodes in spans.items():
        if nodes == len(record.access_nodes) and not any(start < s.closed < end for s in refused):
            yield Finding("busy", start, "every node", "starved, and refused nobody")

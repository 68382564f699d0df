"""Viewers come back to a real cluster: a whole crowd to the store that it has used, and single
boxes to a cluster that has filled up meanwhile."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import ROOT, Cluster, settings

from . import history, promises
from .live import FIRST_SUBSCRIBER
from .record import Finding, Findings, Record
from .vandal import Vandal
from .viewer import PATIENCE_S, Box, Tape

DEMO = ROOT / "scenarios" / "demo.toml"
LENGTH_S = 50
NODES = 3
TITLES = 200
FLAGS = ("--access-nodes", NODES, "--bitrate-kbps", 200, "--generated-titles", TITLES + 1)


def crowd(out: Path, seed: int, *audience: str) -> list[object]:
    return ["crowd", DEMO, "--out", out, *settings(
        f"seed={seed}", f"duration_s={LENGTH_S}", *(f"audience.0.{key}" for key in audience))]


def read_crowd(cluster: Cluster, out: Path) -> Record:
    holders = json.loads((out / "facts.json").read_text())["holders"]
    budgets = cluster.settings()["budgets"] | {"access_nodes": NODES}
    record = history.to_record(history.read_lines(out),
                               {"duration_s": LENGTH_S, "cluster": budgets}, holders)
    record.usage = []  # a crowd only estimates it
    return record


@dataclass
class Encore:
    """The same crowd, with the same seed, plays twice. It reboots only the second time, and saves
    less often, so an old save would show if the second night found anything of the first."""

    seed: int = 1

    def __str__(self) -> str:
        return f"encore-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        controls = ", ".join(f'{{ kind = "{kind}" }}' for kind in ("jump", "bookmark", "reboot"))
        records = []
        with Cluster(out, *FLAGS) as cluster:
            for every_s, per_hour in (0.5, 0), (4, 600):
                night = out / f"saving-every-{every_s}"
                cluster.kvod(*crowd(night, self.seed, f"save_every_s={every_s}",
                                    f"controls_per_hour={per_hour}", f"controls=[{controls}]"),
                             expect=None)
                records.append(read_crowd(cluster, night))
        findings = [found for record in records for check in promises.CHECKS
                    for found in check(record)]
        both, second = records
        both.sessions += second.sessions
        return both, findings


@dataclass
class Door:
    """Every box here resumes, which is all that a rebooted one does. Only one of them is that."""

    seed: int = 1

    def __str__(self) -> str:
        return f"door-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        with Cluster(out, *FLAGS) as cluster:
            cluster.stop()
            cluster.file.write_text(
                re.sub(r"server_streams = [\d.]+", "server_streams = 20", cluster.file.read_text()))
            cluster.start()
            cluster.wait_until_healthy()
            findings = list(self.knock(cluster))
        # The queue keeps a clock of its own, so its deadlines cannot be set against the faults.
        record = read_crowd(cluster, out / "queue")
        return record, [*findings, *(found for found in promises.check(record) if not found.timed)]

    def knock(self, cluster: Cluster) -> Findings:
        origin = time.monotonic()

        def clock() -> float:
            return time.monotonic() - origin

        def visit(who: str, expected: str, kill: bool = False) -> Findings:
            subscriber = FIRST_SUBSCRIBER + ["stranger", "leaver", "rebooter"].index(who)
            tape = Tape(subscriber, None, cluster.folder / "visit.ts", clock())
            box = Box(cluster, f"film-{TITLES + 1}", tape, clock)  # it has no stream to share
            box.listen(PATIENCE_S, until="admitted")
            box.switch_off(kill)
            if outcome(tape) != expected:
                yield Finding("refusal", tape.opened, who, f"{outcome(tape)}, and not {expected}")

        vandal = Vandal(cluster, clock)
        yield from visit("leaver", "admitted")
        yield from visit("rebooter", "admitted", kill=True)
        queue = cluster.spawn(*crowd(
            cluster.folder / "queue", self.seed, "viewers=200", "arrive_s=[0, 5]",
            "controls_per_hour=0", f"titles={{ ranks = [1, {TITLES}], zipf = 0 }}"),
            stdout=subprocess.DEVNULL)
        time.sleep(15)
        for who in "stranger", "stranger", "leaver":
            yield from visit(who, "refused")
        # With a party of each kind silent, a box might be given the benefit of the doubt.
        with ThreadPoolExecutor(1) as pool:
            blow = pool.submit(vandal.strike, (8, dict.fromkeys(
                ("access:0", "server:0", "store:0"), "kill")))
            time.sleep(4)
            yield from visit("stranger", "refused")
            blow.result()
        time.sleep(8)
        yield from visit("stranger", "refused")
        yield from visit("rebooter", "admitted")
        assert queue.poll() is None, "the queue left early"
        queue.wait(120)


def outcome(tape: Tape) -> str:
    if any(notice["event"] == "admitted" for notice in tape.notices):
        return "admitted"
    errors = [notice["text"] for notice in tape.notices if notice["event"] == "error"]
    return "refused" if any("cannot watch" in error for error in errors) else f"left with {errors}"


RETURNS: dict[str, type[Encore | Door]] = {"encore": Encore, "door": Door}

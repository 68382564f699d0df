"""Real boxes watch a real film, beside a crowd, while the cluster is broken under them."""

import dataclasses
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import ROOT, Cluster
from viewing import FPS, FRAMES, TITLE, ingest_counter_film

from . import promises
from .pictures import decode, pictures_on
from .record import Film, Finding, Findings, Record, Session
from .transcript import SLACK_S, to_session
from .vandal import Blow, Vandal, check_recovery
from .viewer import Tape, evening

FILM = Film(TITLE, FRAMES, FPS, key_every=12)
FIRST_SUBSCRIBER = 900_000_000  # clear of the crowd's


@dataclass
class Evening:
    boxes: int
    crowd: int
    calm_s: float  # before each blow, and after the last
    blows: list[Blow]
    seed: int = 1

    def __str__(self) -> str:
        return f"live-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        with Cluster(out, "--access-nodes", 3, "--bitrate-kbps", 1000) as cluster:
            ingest_counter_film(cluster)
            cluster.kvod("export", TITLE, "--force", "--output", out / "asset.ts")
            tapes, record = self.watch(cluster)
            troubles = check_recovery(cluster)
        record.sessions = transcribe(tapes, FILM, out)
        return record, [*promises.check(record), *check_exits(tapes), *troubles]

    def watch(self, cluster: Cluster) -> tuple[list[Tape], Record]:
        origin = time.monotonic()

        def clock() -> float:
            return time.monotonic() - origin

        vandal = Vandal(cluster, clock)
        length = self.calm_s + sum(seconds + self.calm_s for seconds, _ in self.blows)
        crowd = cluster.spawn(
            "crowd", ROOT / "scenarios" / "demo.toml", "--out", cluster.folder / "crowd",
            f"--set=duration_s={2 * length}", f"--set=audience.0.viewers={self.crowd}",
            "--set=audience.0.controls_per_hour=240", stdout=subprocess.DEVNULL)
        with ThreadPoolExecutor(self.boxes) as pool:
            evenings = [pool.submit(evening, cluster, TITLE, subscriber, self.seed, clock, length)
                        for subscriber in range(FIRST_SUBSCRIBER, FIRST_SUBSCRIBER + self.boxes)]
            for blow in self.blows:
                time.sleep(self.calm_s)
                vandal.strike(blow)
            assert crowd.poll() is None, "the crowd left early"
            tapes = [tape for finished in evenings for tape in finished.result()]
        servers, access = ([node for node in cluster.nodes if node.startswith(role)]
                           for role in ("server", "access"))
        return tapes, Record([], vandal.faults, {TITLE: servers}, access, SLACK_S)


def transcribe(tapes: list[Tape], film: Film, out: Path) -> list[Session]:
    """Holds every picture on the tapes to the export in `out`."""
    (out / "tapes.json").write_text(json.dumps(
        [dataclasses.asdict(tape) for tape in tapes], default=str))
    asset = decode(out / "asset.ts")
    assert [number for number, _ in asset] == list(range(FRAMES))
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(lambda tape: to_session(tape, film, pictures_on(tape, asset)), tapes))


def check_exits(tapes: list[Tape]) -> Findings:
    for tape in tapes:
        if tape.exit_code and not tape.killed:
            errors = [notice["text"] for notice in tape.notices if notice["event"] == "error"]
            yield Finding("exit", tape.switched_off, f"viewer {tape.subscriber}",
                          f"the box exited with {tape.exit_code}: {errors}",
                          timed=any("does not answer" in error for error in errors))


SHORT = Evening(boxes=4, crowd=10, calm_s=4, blows=[
    (2, {"access:0": "kill", "store:0": "rollback"}),
    (2, {"server:0": "wipe", "access:1": "pause"}),
    (1, {"server:1": "corrupt", "store:1": "wipe"}),
])

LONG = Evening(boxes=15, crowd=150, calm_s=7, blows=[
    (6, {"access:0": "kill"}),
    (6, {"server:0": "wipe"}),
    (6, {"access:1": "pause"}),
    (1, {"server:1": "corrupt"}),
    (6, {"server:2": "pause"}),
    (2, {"store:0": "wipe"}),
    (2, {"store:1": "rollback"}),
    (4, {"store:2": "pause", "access:2": "kill"}),
    (4, {"server:0": "kill", "server:1": "wipe"}),
    (4, {"access:0": "pause", "access:1": "kill"}),
    (4, {"store:0": "kill", "store:1": "kill", "store:2": "rollback"}),
    (6, {"server:0": "pause", "server:1": "kill", "server:2": "kill"}),
    (6, {"access:0": "kill", "access:1": "pause", "access:2": "kill"}),
])

"""Measures kvod beside its peers, one after another. `make bench` runs it in a private network."""

import argparse
import json
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from . import nginx, norm, rtsp

ROOT = Path(__file__).resolve().parents[2]
NEIGHBORHOOD = ROOT / "scenarios" / "one-neighborhood.toml"
LISTENERS = 200


def run_kvod(scenario: Path, settings: dict[str, object]) -> Any:
    """The report of a run that kept every promise. Any other is no basis for a figure."""
    with tempfile.TemporaryDirectory() as out:
        command = [ROOT / "build" / "kvod", "run", scenario, "--out", out]
        flags = [f"--set={key}={value}" for key, value in settings.items()]
        done = subprocess.run([*map(str, command), *flags], capture_output=True, text=True)
        if done.returncode != 0:
            raise SystemExit(f"{done.stdout}{done.stderr}Try fewer --viewers, or an idle machine.")
        return json.loads(Path(out, "report.json").read_text())


def show(name: str, figure: float, note: str) -> None:
    print(f"  {name:33}{figure:8,.{0 if figure >= 100 else 1}f}  {note}", flush=True)


def compare_cost(viewers: int) -> None:
    scenario = tomllib.loads(NEIGHBORHOOD.read_text())
    audience = scenario["audience"][0]
    memory_s = scenario["cluster"]["synch_buffer_s"] * viewers // audience["viewers"]
    print(f"Viewers a core at 6 Mbit/s: {viewers} viewers, {memory_s} s of film at the edge")

    report = run_kvod(
        NEIGHBORHOOD, {"audience.0.viewers": viewers, "cluster.synch_buffer_s": memory_s}
    )
    served, cores = report["viewers_mean"], report["cpu_cores"]
    upstream = report["server_streams_mean"] / served
    show("kvod access node", served / cores["access"], f"{upstream:.0%} from upstream; 1% loss")
    show("kvod servers", served / cores["servers"], "making and sealing their films")

    first, last = audience["titles"]["ranks"]
    edge = nginx.measure(viewers, memory_s, first, last, audience["titles"]["zipf"])
    show("nginx edge cache", edge.viewers_a_core, f"{edge.misses:.0%} from upstream; no loss")
    show("nginx origin", edge.origin_viewers_a_core, "one file, from the page cache")
    warm = nginx.measure(viewers, memory_s, 1, 1, 0, length_s=10)
    show("nginx edge cache, all hits", warm.viewers_a_core, f"{warm.misses:.0%} from upstream")
    show("gst-rtsp-server", rtsp.measure(), f"{rtsp.VIEWERS} viewers; no loss")

    race = [str(ROOT / "build" / "bench" / "path" / "path_race"), "segment-45"]
    show("bare send loop", json.loads(subprocess.check_output(race))["sent_a_core"], "only sends")


def compare_repair() -> None:
    print(f"Requests a second: {LISTENERS} listeners to one 6 Mbit/s stream, each losing 1%")
    report = run_kvod(
        ROOT / "scenarios" / "one-stream.toml",
        {"audience.0.viewers": LISTENERS, "cluster.access_nodes": 1},
    )
    overhead = report["plant_streams_mean"] - 1
    show("kvod", report["access_feedback_per_s"], f"{overhead:.1%} overhead")
    for name, ahead in ("NORM, parity on request", 0), ("NORM, 64+4 ahead", 4):
        result = norm.measure(LISTENERS, 1, ahead)
        show(name, result.requests_per_s, f"{result.overhead:.1%} overhead")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--viewers", type=int, default=2000, help="of kvod and of nginx")
arguments = parser.parse_args()
compare_cost(arguments.viewers)
compare_repair()

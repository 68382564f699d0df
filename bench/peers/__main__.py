"""Measures kvod beside its peers, one after another. `make bench` runs it in a private network."""

import argparse
import json
import subprocess
import tomllib

from . import dash, gateway, kvod, nginx, norm, real_files, rtsp
from .kvod import ROOT

NEIGHBORHOOD = ROOT / "scenarios" / "one-neighborhood.toml"
ALL_ON_FLASH = ROOT / "bench" / "peers" / "all-on-flash.toml"
LISTENERS = 200


def show(name: str, figure: float, note: str) -> None:
    print(f"  {name:33}{figure:8,.{0 if figure >= 100 else 1}f}  {note}", flush=True)


def compare_cost(viewers: int) -> None:
    scenario = tomllib.loads(NEIGHBORHOOD.read_text())
    audience = scenario["audience"][0]
    memory_s = scenario["cluster"]["synch_buffer_s"] * viewers // audience["viewers"]
    print(f"Viewers a core at 6 Mbit/s: {viewers} viewers, {memory_s} s of film at the edge")

    report = kvod.run(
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

    race = [str(ROOT / "build" / "bench" / "path" / "path_race"), "segment-22"]
    bare = json.loads(subprocess.check_output(race))
    sent = report["plant_streams_mean"] / served
    cores_each = sent / bare["sent_a_core"] + upstream / bare["stored_a_core"]
    show("bare loop", 1 / cores_each, "copies the node's bytes in and out, in trains of 22")


def compare_flash(viewers: int) -> None:
    scenario = tomllib.loads(ALL_ON_FLASH.read_text())
    catalog, zipf = scenario["catalog"], scenario["audience"][0]["titles"]["zipf"]
    print(f"Viewers a core at 6 Mbit/s: {viewers} viewers, and every title on the edge's drive")

    report = kvod.run(ALL_ON_FLASH, {"audience.0.viewers": viewers})
    served = report["viewers_mean"]
    read, sent = report["flash_read_streams_mean"] / served, report["plant_streams_mean"] / served
    show("kvod access node", served / report["cpu_cores"]["access"],
         f"reads {read:.0%} and sends {sent:.0%} of what is watched; 1% loss")
    uncached, cached = nginx.measure_on_disk(viewers, catalog["titles"], zipf, catalog["length_s"])
    show("nginx, from the drive", uncached, "reads and sends it all; no loss")
    show("nginx, from the page cache", cached, "reads nothing")


def compare_hls(viewers: int) -> None:
    print(f"HLS viewers a core at 6 Mbit/s: {viewers} viewers of one film")
    for name, crowd, spread_s, rush in [("within a minute", viewers, 60, False),
                                        ("over 18 minutes", viewers, 1080, False),
                                        ("a rush on one core", 3 * viewers, 60, True)]:
        result = gateway.measure(crowd, spread_s, rush)
        refused = result.refusals.total()
        own_mb = (result.memory_bytes - result.cache_bytes) / (crowd - refused) / 1e6
        show(f"kvod gateway, {name}", result.viewers_a_core,
             f"{own_mb:.2f} MB each and {result.cache_bytes / 1e6:.0f} MB shared; "
             f"{refused} refused, {result.stalled} stalled")
        for cause, count in result.refusals.items():
            print(f"    {count} refused: {cause}")
    warm = nginx.measure(viewers, 60, 1, 1, 0, length_s=10)
    show("nginx edge cache, all hits", warm.viewers_a_core, "no admission, and nothing upstream")


def compare_dash(viewers: int) -> None:
    print(f"Protected DASH, in viewers a core at 6 Mbit/s: {viewers} viewers within a minute")
    for way, ours, theirs in dash.measure(viewers):
        show(f"kvod gateway, {way}", ours, f"{ours / theirs:.2f} of nginx")
        show(f"nginx, {way}", theirs, "the same segments, from the page cache")


def read_real_files() -> None:
    print("Streams a core from real films on disk, with a cold page cache")
    result = real_files.measure()
    moved = f"{result.streams:.0f} sent and {result.streams_from_disk:.0f} read"
    show("kvod server", result.streams / result.cores, f"{moved} on {result.cores:.2f}")


def compare_repair() -> None:
    print(f"Requests a second: {LISTENERS} listeners to one 6 Mbit/s stream, each losing 1%")
    report = kvod.run(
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
parser.add_argument(
    "--only", choices=["cost", "flash", "files", "hls", "dash", "repair"], help="one of the tables"
)
arguments = parser.parse_args()
if arguments.only in (None, "cost"):
    compare_cost(arguments.viewers)
if arguments.only in (None, "flash"):
    compare_flash(arguments.viewers)
if arguments.only in (None, "hls"):
    compare_hls(arguments.viewers)
if arguments.only in (None, "dash"):
    compare_dash(arguments.viewers)
if arguments.only in (None, "files"):
    read_real_files()
if arguments.only in (None, "repair"):
    compare_repair()

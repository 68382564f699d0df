"""An evening of boxes, pages, and HLS and RTSP players, whose record is then checked.

Nodes are killed, paused and cut off, the cluster key is changed, a licence ends, and one store
member's clock is an hour ahead. It needs a network namespace of its own, and exits 1 if a promise
was broken. The record and the nodes' logs are then left in --out, which --judge checks again.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from audience import Audience, film_of
from check import RENTED, judge
from faults import Site, strike
from film_checks import ffmpeg, stock_film
from harness import wait_until
from record import FPS, Record, Sitting
from viewing import BITS, COUNTER_FILTER, numbers_in, runs_of

OWNED = "owned"
LENGTH_S = 300
HOUSEHOLDS = 24
STAYERS = 2 * ["box", "page", "hls", "rtsp"]
GRAPH = (f"testsrc2=s=160x80:r={FPS}[picture];"
         f"nullsrc=s={BITS}x2:r={FPS},format=gray,geq='255*mod(floor(N/pow(2,X)),2)',"
         "scale=160:8:flags=neighbor[cells];[picture][cells]overlay=0:72")


def stock(site: Site, folder: Path) -> None:
    for title in OWNED, RENTED:
        master = folder / f"{title}.mp4"
        ffmpeg("-i", stock_film("-filter_complex", GRAPH, "-t", LENGTH_S), "-c", "copy",
               "-metadata", f"title={title}", master)
        site.kvod("ingest", master)
    site.wait_until_healthy()


def end_the_licence(site: Site, record: Record, folder: Path) -> None:
    sidecar = folder / "ended.toml"
    sidecar.write_text("licence_closes = 2020-01-01T00:00:00Z\n")
    site.kvod("titles", "describe", RENTED, sidecar)
    record.licence_ended = time.time()


def decode(sitting: Sitting, film: Path) -> None:
    """A client that loses power or its gateway may hold half a picture, which is not decoded."""
    if not film.exists() or film.stat().st_size == 0:
        return
    cells = subprocess.run(
        ["ffmpeg", "-nostdin", "-v", "quiet", "-threads", "1", "-i", film, "-an", "-vf",
         COUNTER_FILTER, "-fps_mode", "passthrough", "-f", "rawvideo", "-"],
        capture_output=True, check=False).stdout
    numbers = numbers_in(cells)
    if sitting.ending != "quit":
        numbers = numbers[:-1]
    sitting.runs = [[run[0], run[-1]] for run in runs_of(numbers)]


def hold_an_evening(folder: Path, seconds: float, seed: int) -> Record:
    record = Record()
    with Site(folder, "--bitrate-kbps", 1000) as site, ThreadPoolExecutor(64) as threads:
        stock(site, folder)
        audience = Audience(site, record, folder, time.time() + seconds)
        tasks = [threads.submit(audience.stay, kind, 1 + number, RENTED)
                 for number, kind in enumerate(STAYERS)]
        wait_until(lambda: sum(bool(one.told("admitted")) for one in record.sittings)
                   == len(STAYERS))
        tasks += [threads.submit(audience.live, number, OWNED, random.Random(f"{seed}/{number}"))
                  for number in range(100, 100 + HOUSEHOLDS)]
        time.sleep(4)
        end_the_licence(site, record, folder)
        tasks.append(threads.submit(audience.knock, 1000, RENTED))
        strike(site, record, audience.until - 5, random.Random(seed))
        for task in tasks:
            task.result()
        record.viewing_records = list(map(json.loads, site.kvod("records").stdout.splitlines()))
    with ThreadPoolExecutor(6) as threads:
        list(threads.map(lambda one: decode(one, film_of(folder, one)), record.sittings))
    return record


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10_000))
    parser.add_argument("--seconds", type=float, default=110)
    parser.add_argument("--out", type=Path)
    parser.add_argument("--judge", type=Path, metavar="RECORD")
    options = parser.parse_args()
    if options.judge:
        stored = json.loads(options.judge.read_text())
        record = Record(**stored | {"sittings": [Sitting(**one) for one in stored["sittings"]]})
    else:
        folder = options.out or Path(tempfile.mkdtemp(prefix="record-check-"))
        folder.mkdir(parents=True, exist_ok=True)
        print(f"seed {options.seed}, in {folder}", flush=True)
        record = hold_an_evening(folder, options.seconds, options.seed)
        (folder / "record.json").write_text(json.dumps(asdict(record)))

    made, findings = judge(record)
    pictures = sum(last - first + 1 for one in record.sittings for first, last in one.runs)
    print(f"{len(record.sittings)} sittings, {pictures} pictures; faults:",
          ", ".join(f"{fault['kind']} {fault['node']}" for fault in record.faults))
    print(*(f"{count:6} {name}" for name, count in made.items()), *findings, sep="\n")
    print("BROKEN" if findings else "kept")
    if not (findings or options.judge or options.out):
        shutil.rmtree(folder)
    return int(bool(findings))


sys.exit(main())

"""One kvod server reading ingested films from disk and sending them. Needs 11 GB in $TMPDIR."""

import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import psutil  # type: ignore[import]

from . import kvod
from .process import STREAM_BYTES_PER_S

SCENARIO = Path(__file__).with_name("real-files.toml")
TITLES = 10  # each with an asset and a key of its own
# Encoded so that ingest keeps the pictures as they are, and repeated to last 20 minutes.
MAKE_CLIP = (
    "ffmpeg -v error -f lavfi -i testsrc2=s=640x360:d=12,noise=alls=30:allf=t -c:v libx264"
    " -preset ultrafast -g 12 -b:v 5600k -maxrate 5600k -bufsize 250k -x264-params filler=1"
)
REPEAT_CLIP = "ffmpeg -v error -stream_loop 99 -i"


@dataclass
class Result:
    streams: float
    cores: float
    streams_from_disk: float  # as the kernel counts them


def _drop_from_page_cache(path: Path) -> None:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def make_film(folder: str) -> str:
    clip, film = f"{folder}/clip.mp4", f"{folder}/film.mp4"
    subprocess.run([*MAKE_CLIP.split(), clip], check=True)
    subprocess.run([*REPEAT_CLIP.split(), clip, "-c", "copy", film], check=True)
    return film


def measure() -> Result:
    with tempfile.TemporaryDirectory() as folder:
        film = make_film(folder)
        with kvod.running(SCENARIO, {"catalog.files": [film] * TITLES}) as run:
            run.wait_for("The run starts")
            for asset in run.out.rglob("*.asset"):
                _drop_from_page_cache(asset)
            run.wait_for("20 s")
            from_disk = _streams_read(run) if run.process.poll() is None else 0
            report = run.report()
    return Result(report["server_streams_mean"], report["cpu_cores"]["servers"], from_disk)


def _streams_read(run: kvod.Run, seconds: float = 15) -> float:
    children = psutil.Process(run.process.pid).children(recursive=True)
    (server,) = (child for child in children if child.cmdline()[1:2] == ["server"])
    before = server.io_counters().read_bytes
    time.sleep(seconds)
    return float(server.io_counters().read_bytes - before) / seconds / STREAM_BYTES_PER_S

"""Makes film files with FFmpeg, and reads what a player would see and hear in them."""

import array
import fcntl
import hashlib
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

STOCK = Path(__file__).resolve().parent.parent / "build" / "stock-films"
# As ingest would encode a film, so that it only has to copy it.
AS_INGESTED = ("-c:v libx264 -preset faster -crf 20 -g 12 -sc_threshold 0 -bf 0 -pix_fmt yuv420p "
               "-c:a aac -b:a 64k").split()
# For a cluster in which a viewer of `make_small_film` takes nearly one stream.
SMALL_STREAMS = "--bitrate-kbps", 380


def ffmpeg(*arguments: object) -> bytes:
    """Fails on any error, even one that FFmpeg would carry on from."""
    command = ["ffmpeg", "-nostdin", "-v", "error", "-y", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, check=False)
    assert (done.returncode, done.stderr) == (0, b""), f"{command}: {done.stderr!r}"
    return done.stdout


def picture_and_beeps(picture: str) -> list[str]:
    """A moving picture with a tone that beeps on each second."""
    return ["-f", "lavfi", "-i", f"testsrc2={picture}", "-f", "lavfi", "-i", "sine=b=2:r=48000",
            "-shortest"]


def make_film(path: Path, *options: object, picture: str = "s=320x180:r=25:d=4") -> Path:
    ffmpeg(*picture_and_beeps(picture), *options, path)
    return path


def stock_film(*sources: object) -> Path:
    """A long film for tests that only watch. It is encoded once, however many want it at once."""
    arguments = [*map(str, sources), *AS_INGESTED]
    film = STOCK / f"{hashlib.sha256(repr(arguments).encode()).hexdigest()[:16]}.mp4"
    STOCK.mkdir(parents=True, exist_ok=True)
    with film.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not film.exists():
            unfinished = film.with_suffix(".unfinished.mp4")
            ffmpeg(*arguments, unfinished)
            unfinished.rename(film)
    return film


def make_small_film(path: Path, seconds: int) -> Path:
    """A stock film of 25 frames a second, marked so that ingest tells it from any other path's."""
    stock = stock_film(*picture_and_beeps(f"s=160x90:r=25:d={seconds}"))
    ffmpeg("-i", stock, "-c", "copy", "-metadata", f"title={path}", path)
    return path


def ffprobe(film: Path, *arguments: str) -> Any:
    command = ["ffprobe", "-v", "error", "-of", "json", *arguments, str(film)]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def picture_checksums(film: Path) -> list[str]:
    lines = ffmpeg("-i", film, "-an", "-fps_mode", "passthrough", "-f", "framemd5", "-").decode()
    return [line.split()[-1] for line in lines.splitlines() if not line.startswith("#")]


def beep_times(film: Path, track: int = 0) -> list[float]:
    """When each beep begins, in seconds from the first picture."""
    rate, window = 16000, 80
    streams = ffprobe(film, "-show_streams")["streams"]
    lead = float(streams[1 + track]["start_time"]) - float(streams[0]["start_time"])
    pcm = ffmpeg("-i", film, "-map", f"0:a:{track}", "-ac", 1, "-ar", rate, "-f", "s16le", "-")
    levels = [abs(sample) for sample in array.array("h", pcm)]
    peaks = [max(levels[at:at + window]) for at in range(0, len(levels), window)]
    loud = 2.4 * statistics.median(peaks)  # a beep is 3 times the tone, and its pre-echo up to 2
    times: list[float] = []
    for index, peak in enumerate(peaks):
        time = lead + index * window / rate
        if peak > loud and (not times or time - times[-1] > 0.2):
            times.append(time)
    return times


def assert_sound_in_step(film: Path, seconds: float, track: int = 0) -> None:
    """Viewers notice sound from about 45 ms early."""
    beeps = beep_times(film, track)
    assert {round(time) for time in beeps} >= set(range(1, round(seconds))), beeps
    assert max(abs(time - round(time)) for time in beeps) <= 0.045, beeps

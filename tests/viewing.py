"""A film whose pictures say which frame they are, and viewers to watch it with."""

import json
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from film_checks import ffmpeg, stock_film
from harness import Cluster, wait_until

TITLE = "Count & <b>Café"  # must survive URLs and pages
FPS = 25
FRAMES = 120 * FPS
TONES_HZ = (440, 1320)  # one for each audio track
FIRST_PICTURE_S = 5

# The bottom tenth of each picture is its number, as white and black cells, lowest bit first.
BITS = 16
COUNTER_FILTER = f"crop=iw:ih/20:0:ih*37/40,scale={BITS}:1:flags=area,format=gray"
COUNTER_GRAPH = (
    f"testsrc2=s=640x360:r={FPS}[picture];"
    f"nullsrc=s={BITS}x2:r={FPS},format=gray,geq='255*mod(floor(N/pow(2,X)),2)',"
    "scale=640:36:flags=neighbor[cells];[picture][cells]overlay=0:324;"
) + ";".join(f"sine={hz}:r=48000" for hz in TONES_HZ)


def counter_film() -> Path:
    return stock_film("-filter_complex", COUNTER_GRAPH, "-t", FRAMES / FPS)


def ingest_counter_film(cluster: Cluster, name: str = TITLE) -> None:
    cluster.kvod("ingest", counter_film(), "--name", name)


def numbers_in(cells: bytes) -> list[int]:
    """The frame numbers in pictures that have been through COUNTER_FILTER."""
    rows = (cells[at:at + BITS] for at in range(0, len(cells) - BITS + 1, BITS))
    return [sum((cell > 127) << bit for bit, cell in enumerate(row)) for row in rows]


def decode_numbers(*source: object) -> list[int]:
    output = ("-an", "-vf", COUNTER_FILTER, "-fps_mode", "passthrough", "-f", "rawvideo", "-")
    return numbers_in(ffmpeg(*source, *output))


def runs_of(numbers: list[int]) -> list[range]:
    """Splits frame numbers wherever one does not follow the last."""
    runs: list[range] = []
    for number in numbers:
        start = runs.pop().start if runs and runs[-1].stop == number else number
        runs.append(range(start, number + 1))
    return runs


def token(cluster: Cluster, *arguments: object) -> str:
    return cluster.kvod("token", *arguments).stdout.strip()


def sessions(cluster: Cluster) -> list[dict[str, Any]]:
    found: list[dict[str, Any]] = cluster.json("sessions", "--title", TITLE)["sessions"]
    return found


def is_watching(cluster: Cluster, subscriber: int) -> bool:
    return any(session["subscriber"] == subscriber for session in sessions(cluster))


def share_a_stream(cluster: Cluster, *subscribers: int) -> bool:
    """Whether all of them have merged into one service stream."""
    feeds = [
        (session["server"], session["stream"])
        for session in sessions(cluster)
        if session["subscriber"] in subscribers
        and session["server"] is not None
        and not session["merging"]
    ]
    return len(feeds) == len(subscribers) and len(set(feeds)) == 1


class Watcher:
    """A `kvod watch` whose remote control is its standard input."""

    def __init__(self, cluster: Cluster, subscriber: int | None, output: Path, *flags: object,
                 title: str = TITLE) -> None:
        self.subscriber = subscriber
        self.notices: list[dict[str, Any]] = []
        who = () if subscriber is None else ("--subscriber", subscriber)
        command = ("watch", title, *who, "--json", "--output", "-", *flags)
        with output.open("wb") as film:
            self.process = cluster.spawn(
                *command, stdin=subprocess.PIPE, stdout=film, stderr=subprocess.PIPE, bufsize=0
            )
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()
        self.admission = self.await_notice("admitted")
        # Until the first picture the viewer has no place. Some tests mean none to come.
        give_up = time.monotonic() + FIRST_PICTURE_S
        wait_until(lambda: not output.is_file() or output.stat().st_size > 0
                   or self.process.poll() is not None or time.monotonic() > give_up)

    def listen(self) -> None:
        for line in self.process.stderr or ():
            print(self.subscriber, line)
            self.notices.append(json.loads(line))

    def await_notice(self, event: str, since: int = 0) -> dict[str, Any]:
        found = wait_until(lambda: [n for n in self.notices[since:] if n["event"] == event])
        return found[0]

    def press(self, line: str, until: str) -> int:
        """Returns the frame at which that notice came."""
        since = len(self.notices)
        assert self.process.stdin
        self.process.stdin.write(f"{line}\n".encode())
        return int(self.await_notice(until, since)["frame"])

    def quit(self) -> int:
        frame = self.press("quit", "closed")
        assert self.process.wait(60) == 0
        self.listener.join()
        return frame

"""A live feed of numbered pictures, with a beep at the start of every second."""

import collections
import contextlib
import ipaddress
import socket
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from film_checks import stock_film
from harness import Cluster, wait_until
from viewing import COUNTER_GRAPH, FPS, TITLE

LAP_S = 2**33 / 90_000  # of the clock of MPEG-TS
GRAPH = f"{COUNTER_GRAPH.split(';sine')[0]};sine=b=2:r=48000"

CLOSED_GROUPS = ("-c:v", "libx264", "-preset", "veryfast", "-x264-params",
                 "keyint=12:scenecut=0:bframes=2", "-c:a", "aac")
BROADCAST = ("-vf", "setfield=tff", "-c:v", "mpeg2video", "-flags", "+ilme+ildct", "-g", 15,
             "-bf", 2, "-b:v", "3M", "-c:a", "mp2")


def free_group(cluster: Cluster) -> str:
    """An address and port of this cluster's own, since tests may share the loopback network."""
    host = ipaddress.ip_address(cluster.nodes["recorder:0"]["address"].split(":")[0])
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"{host + (112 << 24)}:{probe.getsockname()[1]}"


def make_feed(folder: Path, seconds: int, coding: tuple[object, ...]) -> Path:
    """Encoded beforehand, so that sending it takes no time."""
    film = folder / "feed.ts"
    master = stock_film("-filter_complex", GRAPH, "-t", seconds)
    subprocess.run(["ffmpeg", "-v", "error", "-y", "-i", master, *map(str, coding), film],
                   check=True, stdin=subprocess.DEVNULL)
    return film


@contextlib.contextmanager
def on_air(film: Path, url: str, wraps_after_s: float,
           under: Sequence[str] = (),
           interface: str = "127.0.0.1") -> Iterator[subprocess.Popen[bytes]]:
    """Sends to this machine alone."""
    rtp = url.startswith("rtp")
    command = ["ffmpeg", "-v", "error", "-re", "-i", str(film), "-c", "copy",
               "-output_ts_offset", str(LAP_S - wraps_after_s),
               "-f", "rtp_mpegts" if rtp else "mpegts",
               f"{url}?ttl=0&localaddr={interface}&pkt_size={1328 if rtp else 1316}"]
    with subprocess.Popen([*under, *command], stdin=subprocess.DEVNULL) as sender:
        try:
            yield sender
        finally:
            sender.kill()


@contextlib.contextmanager
def two_paths(short: str, long: str, longer_by_s: float, dropout_s: tuple[float, float]
              ) -> Iterator[str]:
    """Gives a URL whose feed goes on to two addresses. The dropout is on the way to the first."""
    def address(text: str) -> tuple[str, int]:
        host, port = text.split(":")
        return host, int(port)

    def relay() -> None:
        began = None
        delayed: collections.deque[tuple[float, bytes]] = collections.deque()
        while delayed or not done.is_set():
            with contextlib.suppress(TimeoutError):
                datagram, now = fork.recv(2048), time.monotonic()
                began = began or now
                if not dropout_s[0] < now - began < dropout_s[1]:
                    fork.sendto(datagram, address(short))
                delayed.append((now + longer_by_s, datagram))
            while delayed and delayed[0][0] < time.monotonic():
                fork.sendto(delayed.popleft()[1], address(long))

    done = threading.Event()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as fork, ThreadPoolExecutor(1) as pool:
        fork.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        fork.bind(("127.0.0.1", 0))
        fork.settimeout(0.01)
        relaying = pool.submit(relay)
        try:
            yield f"udp://127.0.0.1:{fork.getsockname()[1]}"
        finally:
            done.set()
        relaying.result()


def write_guide(file: Path, start: int, *programmes: tuple[str, int, int]) -> None:
    """Each has a title, and begins and ends so many seconds after the start."""
    def spelt(offset: int) -> str:
        return time.strftime("%Y%m%d%H%M%S +0100", time.gmtime(start + offset + 3600))

    file.write_text("<tv>" + "".join(
        f'<programme channel="one.example" start="{spelt(begins)}" stop="{spelt(ends)}">'
        f'<title>{title}</title><episode-num system="xmltv_ns">0.{number}.</episode-num>'
        "</programme>" for number, (title, begins, ends) in enumerate(programmes)) + "</tv>")


def order(cluster: Cluster, url: str, *flags: object, name: str = TITLE) -> None:
    """Returns once both recorders are listening."""
    cluster.kvod("capture", url, "--name", name, *flags)
    wait_until(lambda: all(name in figures(cluster, number, "blocks") for number in (0, 1)))


def extend(cluster: Cluster, ends_after: float) -> bool:
    """By ten minutes. False if the order was too near its end by the time that the command ran."""
    done = cluster.kvod("capture", "extend", TITLE, 600, expect=None)
    if done.returncode != 0:
        assert re.search("too late|nothing called", done.stderr), done.stderr
        assert time.monotonic() > ends_after - 10, "it was refused with over 10 s to go"
    return done.returncode == 0


def order_and_extend(cluster: Cluster, url: str, left_s: int,
                     between: Callable[[], object] = lambda: None) -> None:
    """Returns when the end that the order had at first is at most `left_s` away."""
    for length in left_s, 4 * left_s, 16 * left_s:
        ends_after = time.monotonic() + length
        order(cluster, url, "--for", length)
        ends_by = time.monotonic() + length
        between()
        if extend(cluster, ends_after):
            return time.sleep(max(0, ends_by - left_s - time.monotonic()))
        cluster.kvod("capture", "stop", TITLE)
        wait_until(lambda: not any(figures(cluster, number, "blocks") for number in (0, 1)))
    raise AssertionError("every extension was too late")


def figures(cluster: Cluster, recorder: int, which: str) -> dict[str, Any]:
    found: dict[str, Any] = cluster.status(f"recorder:{recorder}").get("recordings", {})
    return dict(found.get(which, {}))


def listed(cluster: Cluster, name: str = TITLE) -> dict[str, Any]:
    """The edition that is on view, if there is one."""
    titles = cluster.json("titles")["titles"]
    return next((title for title in titles if title["name"] == name and not title["retired"]), {})


def frames_stored(cluster: Cluster, name: str = TITLE) -> int:
    """For blocks of twelve frames."""
    assert FPS == 25
    return 12 * max(int(figures(cluster, number, "blocks").get(name, 0)) for number in (0, 1))

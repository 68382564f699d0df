"""kvod's gateway serving HLS from a real film, to viewers who fetch as players do."""

import contextlib
import json
import os
import random
import re
import resource
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator, NamedTuple

import psutil  # type: ignore[import]

from .kvod import ROOT
from .process import STREAM_BYTES_PER_S, Peer
from .real_files import make_film

WARM_UP_S = 30
MEASURED_S = 20
SEGMENT_S = 0.96
RESERVE_S = 2.5  # a player starts with this much, so a segment that is later than this stalls it


class Result(NamedTuple):
    viewers_a_core: float
    memory_bytes: int
    cache_bytes: float
    refusals: Counter[str]  # by cause
    stalled: int


class Seen(NamedTuple):
    refusal: str = ""
    stalled: bool = False
    measured_bytes: int = 0


def get(line: socket.socket, path: str, keep: bool) -> tuple[bytes, int]:
    """The body if it is kept, and its length, which is 0 for a refusal."""
    head = body = b""
    with contextlib.suppress(ConnectionError):
        line.sendall(f"GET {path} HTTP/1.1\r\nHost: gateway\r\n\r\n".encode())
        head, _, body = line.recv(4096).partition(b"\r\n\r\n")
    if not head:  # a gateway with too many in its queue hangs up on some
        return b"", 0
    length = int(re.findall(rb"Content-Length: (\d+)", head)[0])
    left = length - len(body)
    while left > 0:
        flags = socket.MSG_WAITALL | (0 if keep else socket.MSG_TRUNC)
        more = line.read(1 << 14) if isinstance(line, ssl.SSLSocket) else line.recv(left, flags)
        body += more if keep else b""
        left -= len(more) or left
    return body, length if head.startswith(b"HTTP/1.1 200") else 0


class Gateway:
    def __init__(self, folder: str, nodes: dict[str, dict[str, str]]) -> None:
        self.cluster = f"{folder}/cluster.toml"
        host, port = nodes["gateway:0"]["second_address"].split(":")
        self.address = host, int(port)
        self.pid_file = Path(nodes["gateway:0"]["pid_file"])
        self.pid = int(self.pid_file.read_text())

    def restart_on_one_core(self) -> None:
        """It counts its cores when it starts, and inherits them from `kvod up`."""
        old = psutil.Process(self.pid)
        for thread in old.parent().threads():
            os.sched_setaffinity(thread.id, [max(os.sched_getaffinity(0))])
        self.restart()

    def restart(self) -> None:
        psutil.Process(self.pid).terminate()
        time.sleep(5)
        self.pid = int(self.pid_file.read_text())

    def kvod(self, *words: object) -> str:
        command = [ROOT / "build" / "kvod", *words, "--cluster", self.cluster]
        return subprocess.check_output([*map(str, command)], text=True).strip()

    def watch(self, token: str, segment: int, start: float, end: float) -> Seen:
        time.sleep(max(0, start - time.monotonic()))
        with socket.create_connection(self.address) as line:
            query = f"token={token}&start={segment * SEGMENT_S:.2f}"
            master, admitted = get(line, f"/hls/film/index.m3u8?{query}", True)
            if not admitted:
                return Seen(master.decode() or "hung up on")
            folder = re.findall(r"^(\S+)/0\.m3u8", master.decode(), re.MULTILINE)[0]
            due, stalled, measured = 0.0, False, 0
            length = admitted
            while length and time.monotonic() < end:
                _, length = get(line, f"/hls/film/{folder}/0-{segment}.ts", False)
                now = time.monotonic()
                due = due + SEGMENT_S if due else now + RESERVE_S
                stalled |= now > due or not length
                measured += length if end - MEASURED_S <= now < end else 0
                segment += 1
        return Seen("", stalled, measured)

    def cache_bytes(self) -> float:
        with socket.create_connection(self.address) as line:
            metrics = get(line, "/metrics", True)[0].decode()
        return float(re.findall(r"\nkvod_gateway_cache_bytes\S* (\S+)", metrics)[0])


@contextlib.contextmanager
def running(*ingest_options: str) -> Iterator[Gateway]:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as folder:
        command = [str(ROOT / "build" / "kvod"), "up", "--json", "--state", folder]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as cluster:
            try:
                assert cluster.stdout
                gateway = Gateway(folder, json.loads(cluster.stdout.readline())["nodes"])
                gateway.kvod("ingest", make_film(folder), *ingest_options)
                yield gateway
            finally:
                cluster.terminate()


def measure(viewers: int, spread_s: float, rush: bool = False) -> Result:
    """Each viewer starts anywhere in the first `spread_s` of one film of 20 minutes.

    In a rush they all come within a second, to a gateway that has one core.
    """
    draw = random.Random(1)
    with running() as gateway, ThreadPoolExecutor(viewers) as pool:
        with ThreadPoolExecutor(8) as few:
            tokens = list(few.map(lambda number: gateway.kvod("token", number), range(viewers)))
        all_started = threading.Barrier(viewers)  # which takes long on a busy machine
        list(pool.map(lambda _: all_started.wait(), tokens))
        if rush:
            gateway.restart_on_one_core()
        earliest, latest = (0.87, 0.84) if rush else (0.95, 0.3)
        end = time.monotonic() + WARM_UP_S + MEASURED_S
        watching = [
            pool.submit(gateway.watch, token, int(draw.uniform(0, spread_s) / SEGMENT_S),
                        end - MEASURED_S - draw.uniform(latest, earliest) * WARM_UP_S, end)
            for token in tokens
        ]
        time.sleep(end - MEASURED_S - time.monotonic())
        before = Peer(gateway.pid).cpu_s()
        time.sleep(end - time.monotonic())
        cpu_s = Peer(gateway.pid).cpu_s() - before
        memory, cache = psutil.Process(gateway.pid).memory_info().rss, gateway.cache_bytes()
        refusals, stalled, sent = zip(*(viewer.result() for viewer in watching))
    return Result(sum(sent) / STREAM_BYTES_PER_S / cpu_s, memory, cache,
                  Counter(filter(None, refusals)), sum(stalled))

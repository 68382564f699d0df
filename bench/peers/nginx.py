"""nginx at the edge, with viewers in real time: as a cache in memory, or with all films on disk."""

import os
import random
import resource
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ContextManager, NamedTuple

from .process import STREAM_BYTES_PER_S, Peer, serving

SEGMENT_S = 2
SEGMENT_BYTES = SEGMENT_S * STREAM_BYTES_PER_S
WARM_UP_S = 20
MEASURED_S = 20
ORIGIN, EDGE = 8000, 8001

COMMON = """daemon off; user root; worker_processes 4; pid {name}.pid; error_log {name}.log;
events {{ worker_connections 16384; }}
http {{
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 1000000;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t;
  uwsgi_temp_path t; scgi_temp_path t;
"""
ORIGIN_SITE = """server {{ listen 127.0.0.1:{origin}; root .; try_files /segment =404; }} }}"""
EDGE_SITE = """
  proxy_cache_path cache keys_zone=film:64m max_size={memory} use_temp_path=off
                   manager_files=10000 manager_sleep=10ms;
  upstream origin {{ server 127.0.0.1:{origin}; keepalive 256; keepalive_requests 1000000; }}
  server {{
    listen 127.0.0.1:{edge} reuseport backlog=4096;
    location / {{
      proxy_pass http://origin; proxy_http_version 1.1; proxy_set_header Connection "";
      proxy_cache film; proxy_cache_valid 200 1h; proxy_cache_lock on;
      proxy_buffers 16 128k; proxy_buffer_size 128k; proxy_temp_file_write_size 256k;
      add_header X-Cache $upstream_cache_status;
    }}
  }}
}}"""
DISK_SITE = """server {{ listen 127.0.0.1:{edge} reuseport backlog=4096; root .; {reading} }} }}"""
# As kvod reads its flash: past the page cache, which a real catalog would not fit.
UNCACHED = "aio threads; directio 4k; directio_alignment 4k; output_buffers 2 512k;"


class Result(NamedTuple):
    viewers_a_core: float
    origin_viewers_a_core: float
    misses: float


def _watch(title: int, first: int, segments: int, start: float, end: float) -> list[bool]:
    """Whether each segment that came in the measured period was a miss."""
    misses = []
    buffer = bytearray(4096)
    with socket.create_connection(("127.0.0.1", EDGE)) as line:
        for number in range(int((end - start) / SEGMENT_S) + 1):
            time.sleep(max(0, start + number * SEGMENT_S - time.monotonic()))
            path = f"/{title}/{(first + number) % segments}.ts"
            line.sendall(f"GET {path} HTTP/1.1\r\nHost: edge\r\n\r\n".encode())
            head, _, body = bytes(buffer[: line.recv_into(buffer)]).partition(b"\r\n\r\n")
            if not head.startswith(b"HTTP/1.1 200"):
                raise SystemExit(f"nginx answered {head!r}")
            line.recv(SEGMENT_BYTES - len(body), socket.MSG_WAITALL)
            if end - MEASURED_S <= time.monotonic() < end:
                misses.append(b"X-Cache: HIT" not in head)
    return misses


def _play(titles: list[int], segments: int, *servers: Peer) -> tuple[list[bool], list[float]]:
    """Has a viewer start anywhere in each title. Gives the misses, and each server's CPU time."""
    draw = random.Random(2)
    with ThreadPoolExecutor(len(titles)) as pool:
        end = time.monotonic() + WARM_UP_S + MEASURED_S
        starts = [end - MEASURED_S - draw.uniform(0.5, 0.9) * WARM_UP_S for _ in titles]
        watching = [
            pool.submit(_watch, title, draw.randrange(segments), segments, start, end)
            for title, start in zip(titles, starts)
        ]
        time.sleep(end - MEASURED_S - time.monotonic())
        before = [server.cpu_s() for server in servers]
        time.sleep(end - time.monotonic())
        used = [server.cpu_s() - then for server, then in zip(servers, before)]
        return [miss for viewer in watching for miss in viewer.result()], used


def _draw_titles(viewers: int, first: int, last: int, zipf: float) -> list[int]:
    ranks = range(first, last + 1)
    return random.Random(1).choices(ranks, [rank**-zipf for rank in ranks], k=viewers)


def hosting(
    folder: str, name: str, port: int, site: str, **values: object
) -> ContextManager[Peer]:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    text = (COMMON + site).format(name=name, origin=ORIGIN, edge=EDGE, **values)
    Path(folder, name).write_text(text)
    return serving(port, "/usr/sbin/nginx", "-p", folder, "-c", name)


def measure(
    viewers: int, memory_s: int, first: int, last: int, zipf: float, length_s: int = 7200
) -> Result:
    """As a cache in memory, before another nginx as its origin."""
    titles = _draw_titles(viewers, first, last, zipf)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        Path(folder, "segment").write_bytes(random.randbytes(SEGMENT_BYTES))
        with (
            hosting(folder, "origin", ORIGIN, ORIGIN_SITE) as origin,
            hosting(folder, "edge", EDGE, EDGE_SITE, memory=memory_s * STREAM_BYTES_PER_S) as edge,
        ):
            misses, (edge_s, origin_s) = _play(titles, length_s // SEGMENT_S, edge, origin)

    film_s = len(misses) * SEGMENT_S
    return Result(film_s / edge_s, film_s / max(origin_s, 0.01), sum(misses) / len(misses))


def measure_on_disk(viewers: int, films: int, zipf: float, length_s: int) -> tuple[float, float]:
    """Viewers a core with every film in files: read from the drive, and from the page cache."""
    titles = _draw_titles(viewers, 1, films, zipf)
    segments = length_s // SEGMENT_S
    segment = random.randbytes(SEGMENT_BYTES)
    figures = []
    with tempfile.TemporaryDirectory() as folder:
        for film in range(1, films + 1):
            Path(folder, str(film)).mkdir()
            for number in range(segments):
                Path(folder, str(film), f"{number}.ts").write_bytes(segment)
        os.sync()
        for reading in UNCACHED, "":
            with hosting(folder, "edge", EDGE, DISK_SITE, reading=reading) as edge:
                served, (edge_s,) = _play(titles, segments, edge)
            figures.append(len(served) * SEGMENT_S / edge_s)
    return figures[0], figures[1]

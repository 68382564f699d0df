"""Protected DASH from kvod's gateway, and the same segments from nginx, to the same viewers."""

import functools
import random
import re
import socket
import ssl
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Iterator, NamedTuple

from . import gateway, nginx
from .gateway import MEASURED_S, SEGMENT_S, WARM_UP_S
from .process import STREAM_BYTES_PER_S, Peer

SPREAD = 60  # segments, within which the viewers start
SEGMENTS = SPREAD + int((WARM_UP_S + MEASURED_S) / SEGMENT_S) + 2
AT_ONCE = 4  # segments, that a gateway gives a newcomer with no wait
PLAYERS = 4  # processes, since one cannot decrypt for all the viewers
SITE = """ssl_certificate site.pem; ssl_certificate_key site.key; ssl_protocols TLSv1.3;
  server {{ listen 127.0.0.1:{edge} {tls} reuseport backlog=4096; root segments;
    rewrite -(\\d+)\\.m4s$ /$1; rewrite \\.mpd$ /manifest; }} }}"""


@functools.cache
def _trusting(certificate: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=certificate)


class Site(NamedTuple):
    address: tuple[str, int]
    certificate: Path | None

    def open(self, token: str, segment: int) -> tuple[socket.socket, bytes]:
        """A connection, and the manifest that was read on it."""
        line = socket.create_connection(self.address)
        if self.certificate:
            line = _trusting(self.certificate).wrap_socket(line, server_hostname="kvod")
        query = f"token={token}&start={segment * SEGMENT_S:.2f}"
        manifest, admitted = gateway.get(line, f"/dash/film/manifest.mpd?{query}", True)
        if not admitted:
            raise SystemExit(f"a viewer was refused: {manifest!r}")
        return line, manifest


def _template(manifest: bytes) -> str:
    name: str = re.findall(r'media="(.*?)"', manifest.decode())[0]
    return "/dash/film/" + name.replace("$Number$", "{}")


def _watch(site: Site, token: str, first: int, start: float, end: float) -> int:
    """The bytes that came in the measured period."""
    time.sleep(max(0, start - time.monotonic()))
    line, manifest = site.open(token, first)
    template, measured = _template(manifest), 0
    with line:
        for number in range(int((end - start) / SEGMENT_S) + 1):
            time.sleep(max(0, start + number * SEGMENT_S - time.monotonic()))
            length = gateway.get(line, template.format(first + number), False)[1]
            measured += length if end - MEASURED_S <= time.monotonic() < end else 0
    return measured


def _watch_all(site: Site, tokens: list[str], seed: int, end: float) -> int:
    draw = random.Random(seed)
    with ThreadPoolExecutor(len(tokens)) as pool:
        watching = [pool.submit(_watch, site, token, draw.randrange(SPREAD),
                                end - MEASURED_S - draw.uniform(0.4, 0.9) * WARM_UP_S, end)
                    for token in tokens]
        return sum(viewer.result() for viewer in watching)


def _viewers_a_core(site: Site, server: Peer, tokens: list[str]) -> float:
    with ProcessPoolExecutor(PLAYERS) as pool:
        end = time.monotonic() + WARM_UP_S + MEASURED_S
        watching = [pool.submit(_watch_all, site, tokens[each::PLAYERS], each, end)
                    for each in range(PLAYERS)]
        time.sleep(end - MEASURED_S - time.monotonic())
        before = server.cpu_s()
        time.sleep(end - time.monotonic())
        cpu_s = server.cpu_s() - before
        film_s = sum(player.result() for player in watching) / STREAM_BYTES_PER_S
    if film_s < 0.85 * len(tokens) * MEASURED_S:  # the film is 0.93 of a stream
        raise SystemExit(f"the viewers got only {film_s / MEASURED_S:.0f} streams")
    return film_s / cpu_s


def _copy_segments(site: Site, token: str, folder: Path) -> None:
    folder.mkdir()
    for first in range(0, SEGMENTS, AT_ONCE):
        line, manifest = site.open(token, first)
        (folder / "manifest").write_bytes(manifest)
        with line:
            for number in range(first, first + AT_ONCE):
                segment = gateway.get(line, _template(manifest).format(number), True)[0]
                (folder / str(number)).write_bytes(segment)


def _make_certificate(folder: Path) -> None:
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=kvod -keyout site.key "
                   "-out site.pem".split(), cwd=folder, check=True, capture_output=True)


def _turn_on_tls(kvod: gateway.Gateway, folder: Path) -> Path:
    file = Path(kvod.cluster)
    file.write_text(file.read_text().replace(
        "[[gateway]]", '[[gateway]]\ncertificate = "site.pem"\nprivate_key = "site.key"'))
    kvod.restart()
    return folder / "site.pem"


def measure(viewers: int) -> Iterator[tuple[str, float, float]]:
    """The gateway's viewers a core and nginx's, by HTTP, and by HTTPS for a quarter as many."""
    with gateway.running("--protect") as kvod, ThreadPoolExecutor(8) as few:
        folder = Path(kvod.cluster).parent
        tokens = list(few.map(lambda number: kvod.kvod("token", number), range(viewers)))
        _copy_segments(Site(kvod.address, None), tokens[0], folder / "segments")
        _make_certificate(folder)
        for name, crowd in ("HTTP", tokens), ("HTTPS", tokens[:viewers // 4]):
            tls = _turn_on_tls(kvod, folder) if name == "HTTPS" else None
            with nginx.hosting(str(folder), "edge", nginx.EDGE, SITE,
                               tls="ssl" if tls else "") as edge:
                theirs = _viewers_a_core(Site(("127.0.0.1", nginx.EDGE), tls), edge, crowd)
            yield name, _viewers_a_core(Site(kvod.address, tls), Peer(kvod.pid), crowd), theirs

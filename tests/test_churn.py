"""Viewings that end in every way leave nothing behind in the gateway."""

import base64
import contextlib
import hmac
import json
import re
import struct
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from film_checks import make_small_film
from harness import wait_until
from players import CableBox, Fetcher, PageSocket, hls_url, rtsp_url
from viewing import TITLE

VIEWINGS_A_ROUND = 700


def by_hls(*names, title=TITLE, players=1):
    def view(cluster, secret):
        for _ in range(players):
            player = Fetcher(hls_url(cluster, 0, title=title, secret=secret) + "&start=0")
            for name in names:
                player.get(f"{player.folder}/{name}")
            player.connection.close()
        return player.status == 200
    return view


def by_rtsp(*methods):
    def view(cluster, secret):
        with CableBox(rtsp_url(cluster, 0, secret=secret) + "&start=0") as box:
            return all([box.ask(method) == 200 for method in methods])
    return view


def by_the_page(*lines):
    def view(cluster, secret):
        with contextlib.closing(PageSocket(cluster)) as page:
            page.send(json.dumps({"token": secret, "title": TITLE, "frame": 0}))
            event = page.receive()["event"]
            for line in lines:
                page.send(line)
        return event == "admitted"
    return view


WAYS = [by_hls("0-0.ts", "leave"), by_hls("0-0.ts"), by_hls(players=2), by_hls(title="none"),
        by_rtsp("PLAY", "TEARDOWN"), by_rtsp("PLAY", "PAUSE"), by_rtsp(),
        by_the_page("0 quit"), by_the_page("nonsense"), by_the_page()]


def test_memory_is_flat_over_thousands_of_viewings(cluster, tmp_path):
    billing = bytes.fromhex(tomllib.loads((cluster.folder / "keys.toml").read_text())["billing"])

    def view(subscriber):
        claim = struct.pack(">BQq", 1, subscriber, int(time.time()) + 3600)
        secret = base64.urlsafe_b64encode(claim + hmac.digest(billing, claim, "sha256"))
        return WAYS[subscriber % len(WAYS)](cluster, secret.decode().rstrip("="))

    def has_no_players():
        metrics = cluster.http("gateway:0", "/metrics")[1]
        return {*map(float, re.findall(r"\nkvod_gateway_players\S* (\S+)", metrics))} == {0}

    def kilobytes_after_a_round(first):
        with ThreadPoolExecutor(16) as pool:
            admitted = sum(pool.map(view, range(first, first + VIEWINGS_A_ROUND)))
        wait_until(has_no_players)
        status = Path(f"/proc/{cluster.pid('gateway:0')}/status").read_text()
        assert admitted > VIEWINGS_A_ROUND / 4
        return int(re.search(r"RssAnon:\s+(\d+)", status)[1])

    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 4), "--name", TITLE)
    warm, _, last = (kilobytes_after_a_round(each * VIEWINGS_A_ROUND) for each in range(3))
    assert (last - warm) / (2 * VIEWINGS_A_ROUND) < 16

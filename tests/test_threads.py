"""Short runs of the gateway and the recorders, for ThreadSanitizer to watch. Its build is slow, so
a player that is refused tries again."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from apps import Manifest, dash_url
from feeds import CLOSED_GROUPS, frames_stored, free_group, listed, make_feed, on_air, order
from film_checks import make_small_film
from harness import Cluster, wait_until
from players import CableBox, Fetcher, PageSocket, hls_url, rtsp_url
from viewing import FPS, TITLE, token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--recorders", 2) as running:
        yield running


def by_hls(cluster, secret, title=TITLE):
    player = Fetcher(hls_url(cluster, 0, title=title, secret=secret) + "&start=0")
    with contextlib.closing(player.connection):
        if player.status != 200:
            return False
        film = player.read("0.m3u8", "0-0.ts", "0-1.ts")
        player.get(f"{player.folder}/leave")
    return film


def by_dash(cluster, secret):
    url = dash_url(cluster, 0, secret=secret) + "&start=0"
    try:
        manifest = Manifest(url)
    except AssertionError:
        return False
    assert {manifest.get(name)[0] for name in manifest.names(0, range(2))} == {200}
    return True


def by_rtsp(cluster, secret):
    with CableBox(rtsp_url(cluster, 0, secret=secret) + "&start=0") as box:
        if box.ask("PLAY") != 200:
            return False
        wait_until(lambda: box.watch(0.5) or box.film)
        assert [box.ask("PAUSE"), box.ask("TEARDOWN")] == [200, 200]
    return True


def by_the_page(cluster, secret):
    with contextlib.closing(PageSocket(cluster)) as page:
        page.send(json.dumps({"token": secret, "title": TITLE, "frame": 0}))
        if page.receive()["event"] != "admitted":
            return False
        assert len(page.input.read(10_000)) == 10_000
        page.send("0 quit")
    return True


def test_players_of_every_kind_share_a_gateway_while_the_catalog_changes(cluster, tmp_path):
    def view(subscriber, way):
        secret = token(cluster, subscriber)
        wait_until(lambda: way(cluster, secret))
        assert cluster.http("gateway:0", "/metrics")[0] == 200

    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 60), "--name", TITLE)
    view(1, by_hls)
    with ThreadPoolExecutor(8) as pool:
        viewings = pool.map(view, range(2, 26), [by_hls, by_dash, by_rtsp, by_the_page] * 6)
        cluster.kvod("titles", "label", TITLE, "drama")
        list(viewings)


def test_a_feed_is_recorded_and_watched(cluster, tmp_path):
    feed, url = make_feed(tmp_path, 120, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order(cluster, url, name="news")
    with on_air(feed, url, wraps_after_s=5):
        wait_until(lambda: frames_stored(cluster, "news") > 6 * FPS)
        wait_until(lambda: by_hls(cluster, token(cluster, 99), "news"))
        cluster.kvod("capture", "stop", "news")
        wait_until(lambda: listed(cluster, "news")["state"] == "on view")
    assert listed(cluster, "news")["frames"] > 6 * FPS

"""Whoever is refused or stopped is told why, in each of the gateway's protocols."""

import contextlib
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from browsers import Page, chromium
from harness import wait_until
from players import CableBox, Fetcher, PageSocket
from viewing import FPS, ingest_counter_film, token


@pytest.fixture(scope="module", autouse=True)
def films(cluster):
    for name in "film", "lapsed":
        ingest_counter_film(cluster, name)
    (cluster.folder / "lapsed.toml").write_text("licence_closes = 2001-01-01\n")
    cluster.kvod("titles", "describe", "lapsed", cluster.folder / "lapsed.toml")
    wait_until(lambda: listed(cluster, token(cluster, 1)) == ["film"])


def listed(cluster, secret):
    answer = cluster.http("gateway:0", "/api/titles", headers={"Authorization": f"Bearer {secret}"})
    return [title["name"] for title in json.loads(answer[1])["titles"]]


def urls(cluster, title, secret):
    gateway = cluster.nodes["gateway:0"]
    return (f"http://{gateway['second_address']}/hls/{title}/index.m3u8?token={secret}",
            f"rtsp://{gateway['address']}/{title}?token={secret}")


def test_each_refusal_gives_its_cause(cluster):
    cluster.kvod("subscriber", "block", 3)
    wait_until(lambda: Fetcher(urls(cluster, "film", token(cluster, 3))[0]).status == 403)
    assert listed(cluster, token(cluster, 2, "--allow", "kids")) == []
    for title, secret, cause in [
            ("film", "", "needs a token"),
            ("film", token(cluster, 2)[:-4], "token is not valid"),
            ("film", token(cluster, 2, "--hours", 0), "token has expired"),
            ("film", token(cluster, 2, "--allow", "kids"), "does not allow this title"),
            ("lapsed", token(cluster, 2), "licence for this title ended"),
            ("film", token(cluster, 3), "account is blocked")]:
        for url in urls(cluster, title, secret):
            ffprobe = subprocess.run(["ffprobe", url], capture_output=True, text=True, timeout=60)
            assert "403" in ffprobe.stderr and cause in ffprobe.stderr
        with contextlib.closing(PageSocket(cluster)) as page:
            page.send(json.dumps({"token": secret, "title": title}))
            notice = page.receive()
        assert cause in notice["text"] and not notice["may_pass"]


def words_that_stop_hls(player):
    for segment in range(60):
        status, body = player.get(f"{player.folder}/0-{segment}.ts")
        if status != 200:
            return status, body.decode()


def test_a_viewer_who_is_stopped_is_told_why(cluster):
    def open_hls(*terms):
        return Fetcher(urls(cluster, "film", token(cluster, *terms))[0])

    first = open_hls(4)
    second = open_hls(4)
    assert words_that_stop_hls(first) == (
        409, "Stopped: displaced by a newer player with the same token")
    with CableBox(urls(cluster, "film", token(cluster, 4, "--screen", 1))[1]) as box:
        assert box.ask("PLAY") == 200
        with ThreadPoolExecutor() as pool:
            words = pool.submit(words_that_stop_hls, second)
            while not words.done():  # a player that takes no film stops nobody
                box.read_packet()
        assert words.result() == (409, "Stopped: displaced by another screen of your household")
        cluster.kvod("subscriber", "block", 4)
        while not box.ended:
            box.read_packet()
    assert b"the account is blocked" in box.reports[-1]


def test_the_page_stops_reconnecting_when_it_is_refused_for_good(cluster):
    site = f"http://{cluster.nodes['gateway:0']['second_address']}"
    with chromium() as driver:
        page = Page(driver, site, cluster.folder)
        page.open_film(token(cluster, 5), ".start")
        wait_until(lambda: page.frame() > FPS)
        cluster.signal("gateway:0", signal.SIGSTOP)
        cluster.kvod("subscriber", "block", 5)
        cluster.signal("gateway:0")
        page.says("the account is blocked")
        page.shoot("blocked")
    cluster.wait_until_healthy()

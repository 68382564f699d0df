"""What a gateway's player proves: its place, that it plays, and that it is no newcomer."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

import pytest

from audit.shifts import TOMORROW
from film_checks import make_small_film
from harness import wait_until
from machines import MEMBERS, STREAMING, Machines
from players import (CableBox, Fetcher, Mpv, PageSocket, hls_url, records_of, rtsp_url, save_place,
                     stored_place, unfinished, unplug)
from viewing import FPS, TITLE, Watcher, ingest_counter_film, sessions, token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("cluster")) as running:
        ingest_counter_film(running)
        yield running
        running.switch_off(*running.running)


def tokens_for_two_at_once(cluster, subscriber):
    return [token(cluster, subscriber, "--screens", 2, "--screen", screen) for screen in range(3)]


def places_of(cluster, subscriber):
    positions = cluster.json("subscriber", "show", subscriber)["positions"]
    return [place for position in positions for place in position["screens"]]


def screens_on(cluster, subscriber):
    return sorted(one["screen"] for one in sessions(cluster) if one["subscriber"] == subscriber)


def power_cycle(cluster, *nodes):
    cluster.switch_off(*nodes)
    cluster.switch_on(*nodes)
    cluster.wait_until_healthy()


def open_page(cluster, **opening):
    """The gateway's first answer. The connection is then lost."""
    with contextlib.closing(PageSocket(cluster)) as page:
        page.send(json.dumps(opening))
        return page.receive()


def test_a_paused_mpv_that_fetches_the_end_leaves_the_place_that_a_box_showed(cluster, tmp_path):
    box, laptop, phone = tokens_for_two_at_once(cluster, 1)
    place = save_place(cluster, 1, 110 * FPS, "--token", box)
    url = hls_url(cluster, 1, secret=laptop) + "&trim=1"
    with Mpv(url, tmp_path, "--cache=yes", "--pause"):
        wait_until(lambda: any(one["finished"] for one in places_of(cluster, 1)))
    for record in wait_until(lambda: not screens_on(cluster, 1) and records_of(cluster, 1)[1:]):
        assert record["reason"] == "lost" and "watched_s" not in record
    assert unfinished(cluster, phone) == [TITLE]
    for secret in box, phone:
        resumed = Fetcher(hls_url(cluster, 1, secret=secret))
        assert f"TIME-OFFSET={place / FPS:.3f}" in resumed.master


@pytest.mark.parametrize("subscriber, kind", [(2, "hls"), (3, "rtsp"), (4, "page")])
def test_a_player_that_has_gone_unseen_stops_no_bystander(cluster, subscriber, kind):
    oldest, gone, newest = tokens_for_two_at_once(cluster, subscriber)
    bystander = Watcher(cluster, subscriber, Path(os.devnull), "--token", oldest)
    with contextlib.ExitStack() as players:
        if kind == "hls":  # a closed page, whose browser keeps the connection
            player = Fetcher(hls_url(cluster, subscriber, secret=gone))
            player.read("0-0.ts")
        elif kind == "rtsp":
            player = players.enter_context(CableBox(rtsp_url(cluster, subscriber, secret=gone)))
            assert player.ask("PLAY") == 200
            unplug(player.socket)
        else:
            player = players.enter_context(contextlib.closing(PageSocket(cluster)))
            player.send(json.dumps({"token": gone, "title": TITLE}))
            assert player.receive()["event"] == "admitted"
            unplug(player.socket)
        time.sleep(4)
        newcomer = Watcher(cluster, subscriber, Path(os.devnull), "--token", newest)
        assert screens_on(cluster, subscriber) == [0, 1, 2]
        time.sleep(8)
        assert {0, 2} <= set(screens_on(cluster, subscriber))
    for watcher in bystander, newcomer:
        watcher.quit()


def test_a_paused_player_that_comes_back_stops_nobody_until_it_plays(cluster):
    oldest, second, tab = tokens_for_two_at_once(cluster, 5)
    first = Watcher(cluster, 5, Path(os.devnull), "--token", oldest)
    player = Fetcher(hls_url(cluster, 5, secret=tab) + "&start=0")
    player.read("0-0.ts", "0-1.ts")
    power_cycle(cluster, "gateway:0")
    wait_until(lambda: screens_on(cluster, 5) == [0])
    other = Watcher(cluster, 5, Path(os.devnull), "--token", second)
    player.connection.close()
    player.read(*(f"0-{n}.ts?CMCD=bl%3D{n * 960}" for n in range(2, 16)))
    assert screens_on(cluster, 5) == [0, 1, 2]
    player.read(*(f"0-{n}.ts?CMCD=bl%3D{15 * 960}" for n in range(16, 24)))
    assert "displaced" in first.await_notice("closed")["text"]
    other.quit()


def test_a_record_has_the_stalls_that_cmcd_tells_of(cluster):
    player = Fetcher(hls_url(cluster, 6) + "&start=0")
    for number, cmcd in enumerate(["bl=0", "bl=900", "bl=(0),bs,v=2", "bl=(900),v=2", "bl=0,bs"]):
        player.read(f"0-{number}.ts?CMCD={cmcd.replace('=', '%3D')}")
    player.read("leave")
    assert wait_until(lambda: records_of(cluster, 6))[0]["stalls"] == 2


def test_the_urls_of_a_viewing_hold_no_token_and_die_with_it(cluster):
    secret = token(cluster, 7)
    player = Fetcher(hls_url(cluster, 7, secret=secret))
    assert secret not in player.master + player.read("0.m3u8").decode()
    assert Fetcher(hls_url(cluster, 7, secret=player.folder.split(".")[0])).status == 403
    player.read("0-0.ts", "leave")
    wait_until(lambda: records_of(cluster, 7))
    power_cycle(cluster, "gateway:0")
    player.connection.close()
    assert player.get(f"{player.folder}/0-1.ts")[0] == 403


def test_a_gateway_with_a_wrong_clock_judges_a_token_by_the_stores(cluster, tmp_path, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", TOMORROW, "-o", tmp_path / "tomorrow.so"], check=True)
    url = hls_url(cluster, 8, secret=token(cluster, 8, "--hours", 1))
    cluster.switch_off("gateway:0")
    with monkeypatch.context() as patch:
        patch.setitem(cluster.environment, "LD_PRELOAD", str(tmp_path / "tomorrow.so"))
        cluster.switch_on("gateway:0")
    try:
        cluster.wait_until_healthy()
        wait_until(lambda: Fetcher(url).status == 200)
    finally:
        power_cycle(cluster, "gateway:0")


def test_each_kind_of_player_goes_on_after_its_licence_its_gateway_and_the_cluster_key(
        cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "rented.mp4", 120))
    urls = hls_url(cluster, 10, title="rented"), rtsp_url(cluster, 11, title="rented")
    opening = {"token": token(cluster, 12), "title": "rented"}
    wait_until(lambda: CableBox(urls[1]).ask("DESCRIBE") == 200)
    hls = Fetcher(urls[0])
    hls.read("0-0.ts")
    opening["pass"] = open_page(cluster, **opening)["pass"]
    with CableBox(urls[1]) as box:
        assert box.ask("PLAY") == 200
        wait_until(lambda: all(stored_place(cluster, number) is not None for number in (10, 11)))
        (tmp_path / "ended.toml").write_text("licence_closes = 2020-01-01T00:00:00Z\n")
        cluster.kvod("titles", "describe", "rented", tmp_path / "ended.toml")
        cluster.switch_off("gateway:0")
    cluster.switch_off(*MEMBERS, *STREAMING)
    cluster.kvod("keys", "--rotate")
    cluster.kvod("keys", "--drop-previous")
    cluster.switch_on(*MEMBERS, *STREAMING, "gateway:0")
    cluster.wait_until_healthy()

    assert "licence" in Fetcher(hls_url(cluster, 13, title="rented")).master
    hls.connection.close()
    assert hls.read("0-1.ts")
    assert open_page(cluster, **opening, reconnect=True)["event"] == "admitted"
    for _ in range(2):  # a player that hangs up to start over has not closed its viewing
        with CableBox(urls[1]) as box:
            assert box.ask("PLAY") == 200


def test_a_page_learns_of_other_screens_while_the_billing_key_is_being_changed(cluster):
    old = token(cluster, 14, "--allow", "basic")
    cluster.kvod("keys", "--rotate", "--billing")
    try:
        bearer = {"Authorization": f"Bearer {token(cluster, 15)}"}
        wait_until(lambda: cluster.http("gateway:0", "/api/titles", headers=bearer)[0] == 200)
        assert unfinished(cluster, old, "?others=1") == []
    finally:
        power_cycle(cluster, *STREAMING)

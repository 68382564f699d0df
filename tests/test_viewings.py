"""An HLS viewing keeps its film, its place, its session and its record, also beside other kinds."""

import base64
import contextlib
import itertools
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from film_checks import ffmpeg, ffprobe, make_film, make_small_film
from harness import Cluster, wait_until
from players import (CableBox, Fetcher, PageSocket, connect, frozen, hls_url, records_of,
                     restart_gateway, rtsp_url, save_place, stored_place, unfinished, unplug)
from viewing import (FPS, FRAMES, TITLE, counter_film, decode_numbers, ingest_counter_film,
                     is_watching, token)

LAST = FRAMES // 24 - 1


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


def segments(numbers):
    return [f"0-{number}.ts" for number in numbers]


def test_hls_keeps_its_session_at_the_end_and_serves_nothing_without_one(cluster):
    player = Fetcher(hls_url(cluster, 1) + "&start=117")
    player.read(*segments(range(LAST - 3, LAST + 1)))
    time.sleep(5)
    assert is_watching(cluster, 1)
    cluster.kvod("subscriber", "block", 1)
    wait_until(lambda: records_of(cluster, 1))
    time.sleep(1)
    assert player.get(f"{player.folder}/0-{LAST}.ts")[0] == 403


def test_a_player_with_only_cmcd_finishes_a_long_buffer_while_it_stays_connected(cluster):
    player = Fetcher(hls_url(cluster, 41) + "&start=117")
    player.read(*segments([LAST - 1, LAST]))  # so that the same requests need not wait below
    for name in segments([LAST - 1, LAST]):
        player.read(f"{name}?CMCD=bl%3D14000")
    secret = token(cluster, 41)
    wait_until(lambda: stored_place(cluster, 41) and unfinished(cluster, secret))
    wait_until(lambda: not unfinished(cluster, secret))


def test_an_hls_record_counts_what_was_given_and_claims_nothing_that_no_player_said(cluster):
    player = Fetcher(hls_url(cluster, 2) + "&start=48")
    player.read(*segments([50, 51, 52, LAST - 1, LAST]))
    player.connection.close()
    wait_until(lambda: not is_watching(cluster, 2))
    [record] = wait_until(lambda: records_of(cluster, 2))
    assert record["sent_s"] == pytest.approx(4.8, abs=0.01) and record["reason"] == "lost"
    assert not {"watched_s", "stalls"} & set(record)
    wait_until(lambda: not stored_place(cluster, 2))


def test_an_hls_player_that_goes_straight_on_to_another_film_has_finished_the_first(cluster):
    player = Fetcher(hls_url(cluster, 71) + "&start=116")
    player.read(*segments(range(LAST - 3, LAST + 1)), "place?at=119.9")
    assert Fetcher(hls_url(cluster, 71) + "&start=0").status == 200
    assert wait_until(lambda: records_of(cluster, 71))[0]["reason"] == "end"
    wait_until(lambda: not stored_place(cluster, 71))


def test_hls_goes_on_with_its_own_film_through_a_replacement_a_rename_and_a_restart(
        cluster, tmp_path):
    ffmpeg("-i", counter_film(), "-t", 20, "-c", "copy", tmp_path / "first.mp4")
    cluster.kvod("ingest", tmp_path / "first.mp4", "--name", "changing")
    url = hls_url(cluster, 3, title="changing")
    wait_until(lambda: Fetcher(url).status == 200)
    player = Fetcher(url)
    player.read("0-0.ts")
    other = make_film(tmp_path / "second.mp4", picture="s=320x180:r=25:d=20")
    cluster.kvod("ingest", other, "--name", "changing", "--replace")
    cluster.kvod("titles", "rename", "changing", "changed")
    restart_gateway(cluster)
    player.connection.close()
    (tmp_path / "next.ts").write_bytes(player.read("0-1.ts"))
    assert decode_numbers("-i", tmp_path / "next.ts") == list(range(24, 48))


def test_with_the_store_down_a_resume_is_refused_and_a_start_is_served(cluster):
    places = [save_place(cluster, subscriber, 1507) for subscriber in (4, 5)]
    urls = hls_url(cluster, 4), rtsp_url(cluster, 5), hls_url(cluster, 6) + "&start=48"
    with frozen(cluster, "store"), ThreadPoolExecutor() as pool, CableBox(urls[1]) as box:
        resumes = [pool.submit(lambda: Fetcher(urls[0]).status), pool.submit(box.ask, "PLAY")]
        assert Fetcher(urls[2]).read("0-50.ts")
        assert not any(resume.done() for resume in resumes)
        assert [resume.result() for resume in resumes] == [503, 503]
    cluster.wait_until_healthy()
    assert [stored_place(cluster, subscriber) for subscriber in (4, 5)] == places


def test_a_refused_opening_stops_nobody_and_an_admitted_one_is_on_record_as_displacing(cluster):
    with CableBox(rtsp_url(cluster, 8)) as box:
        assert box.ask("PLAY") == 200
        assert Fetcher(hls_url(cluster, 8, title="mistyped")).status == 404
        box.watch(2)
        assert not box.ended
        newer = Fetcher(hls_url(cluster, 8))
        while not box.ended:
            box.read_packet()
    wait_until(lambda: [record["reason"] for record in records_of(cluster, 8)][:1] == ["displaced"])
    assert newer.read("0-0.ts")


def test_a_player_that_vanishes_frees_its_screen(cluster):
    with contextlib.closing(PageSocket(cluster)) as page, CableBox(rtsp_url(cluster, 21)) as box:
        page.send(json.dumps({"token": token(cluster, 22), "title": TITLE}))
        assert page.receive()["event"] == "admitted" and box.ask("PLAY") == 200
        hls = Fetcher(hls_url(cluster, 23))
        hls.connection.request("GET", hls.url.path.replace("index.m3u8", f"{hls.folder}/0-70.ts"))
        for end in page.socket, box.socket, hls.connection.sock:
            unplug(end)
        wait_until(lambda: not any(is_watching(cluster, n) for n in (21, 22, 23)), 70)


def test_an_admitted_players_jump_waits_out_an_outage(cluster):
    hls = Fetcher(hls_url(cluster, 12))
    hls.read("0-0.ts")
    with CableBox(rtsp_url(cluster, 13)) as box, ThreadPoolExecutor() as pool:
        assert box.ask("PLAY") == 200
        with frozen(cluster, "access"):
            jumps = pool.submit(hls.read, "0-90.ts"), pool.submit(box.ask, "PLAY", Range="npt=96-")
            time.sleep(32)
        assert jumps[0].result() and jumps[1].result() == 200
    cluster.wait_until_healthy()


def test_hls_has_silence_where_the_sound_has_ended(cluster, tmp_path):
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=160x90:r=25:d=4.8", "-f", "lavfi", "-i",
           "sine=r=48000:d=1.2", tmp_path / "credits.mp4")
    cluster.kvod("ingest", tmp_path / "credits.mp4")
    url = hls_url(cluster, 14, title="credits")
    wait_until(lambda: Fetcher(url).status == 200)
    player = Fetcher(url)
    count = player.read("0.m3u8").count(b"#EXTINF")
    (tmp_path / "all.ts").write_bytes(player.read(*segments(range(count))))
    packets = ffprobe(tmp_path / "all.ts", "-select_streams", "a", "-show_packets")["packets"]
    times = [float(packet["pts_time"]) for packet in packets]
    assert times[-1] - times[0] > 4.7
    assert max(later - earlier for earlier, later in zip(times, times[1:])) < 0.04


def test_an_hls_player_that_is_closed_in_a_pause_is_saved_where_it_paused(cluster):
    paused_at_the_start = Fetcher(hls_url(cluster, 17))
    paused_at_the_start.read(*segments(range(12)))
    restart_gateway(cluster)
    assert (stored_place(cluster, 17) or 0) < FPS


def test_a_pass_buys_no_later_pass_and_a_false_one_is_not_signed(cluster, tmp_path):
    def open_with(shown):
        with contextlib.closing(PageSocket(cluster)) as page:
            page.send(json.dumps({"token": token(cluster, 61), "title": "leaving", "frame": 0,
                                  "pass": shown}))
            return page.receive().get("pass")

    def grant_in(text):
        return bytearray(base64.urlsafe_b64decode(text.split(".")[1] + "=="))

    ends = slice(22, 28)  # as auth::Grant is laid out
    cluster.kvod("ingest", make_small_film(tmp_path / "leaving.mp4", 30))
    first = wait_until(lambda: open_with(None))
    cluster.kvod("titles", "retire", "leaving")
    newcomers = itertools.count(6100)
    wait_until(lambda: Fetcher(hls_url(cluster, next(newcomers), title="leaving")).status == 404)
    grant = grant_in(first)
    assert grant_in(open_with(first))[ends] == grant[ends]
    grant[ends] = (int.from_bytes(grant[ends], "big") + 3_600_000).to_bytes(6, "big")
    false = f"{first.split('.')[0]}.{base64.urlsafe_b64encode(grant).decode()}"
    assert grant_in(open_with(false))[ends] == grant_in(first)[ends]


def test_a_gateway_that_restarts_with_the_store_down_knows_who_is_blocked(cluster):
    bearer = {"Authorization": f"Bearer {token(cluster, 63)}"}
    player = Fetcher(hls_url(cluster, 63))
    player.read("0-0.ts")
    cluster.kvod("subscriber", "block", 63)
    wait_until(lambda: cluster.http("gateway:0", "/api/titles", headers=bearer)[0] == 403)
    wait_until(lambda: not is_watching(cluster, 63))
    with frozen(cluster, "store"):
        restart_gateway(cluster)
        assert Fetcher(hls_url(cluster, 64) + "&start=0").read("0-0.ts")
        player.connection.close()
        assert player.get(f"{player.folder}/0-0.ts")[0] == 403
        assert cluster.http("gateway:0", "/api/titles", headers=bearer)[0] == 403
    cluster.wait_until_healthy()


def test_a_viewing_whose_token_has_expired_goes_on_after_a_restart(cluster):
    secret = token(cluster, 65, "--hours", 0.003)
    url = f"{hls_url(cluster, 65).split('?')[0]}?token={secret}"
    player = Fetcher(url)
    player.read("0-0.ts")
    wait_until(lambda: cluster.http("gateway:0", "/api/titles",
                                    headers={"Authorization": f"Bearer {secret}"})[0] == 401)
    restart_gateway(cluster)
    player.connection.close()
    assert player.read("0-1.ts") and Fetcher(url).status == 403
    shown = player.folder.split("~")[0]
    for answer, own in ("admitted", shown), ("refused", shown[:-2]):
        with contextlib.closing(PageSocket(cluster)) as page:
            page.send(json.dumps({"token": secret, "title": TITLE, "pass": own}))
            assert page.receive()["event"] == answer


def test_a_player_that_gives_up_a_request_has_left_though_a_connection_stays(cluster, tmp_path):
    """A browser keeps its idle connections after the page has gone."""
    ffmpeg("-i", counter_film(), "-t", 40, "-c", "copy", tmp_path / "uncached.mp4")
    cluster.kvod("ingest", tmp_path / "uncached.mp4")
    url = hls_url(cluster, 66, title="uncached")
    wait_until(lambda: Fetcher(hls_url(cluster, 67, title="uncached")).status == 200)
    player = Fetcher(url)
    player.read("0-0.ts")
    with frozen(cluster, "access"), connect(cluster) as other:
        path = player.url.path.replace("index.m3u8", f"{player.folder}/0-40.ts")
        other.sendall(f"GET {path} HTTP/1.1\r\n\r\n".encode())
        time.sleep(1)
    wait_until(lambda: records_of(cluster, 66), 40)
    cluster.wait_until_healthy()


def test_a_token_with_a_line_feed_leaves_the_playlist_whole(cluster):
    assert Fetcher(hls_url(cluster, 69) + "%0A").read("0-0.ts")


def test_a_player_that_starts_after_its_session_has_ended_counts_for_its_household(cluster):
    def saved():
        return cluster.json("subscriber", "show", 186)["positions"]

    player = Fetcher(hls_url(cluster, 186))
    player.connection.close()
    wait_until(lambda: not is_watching(cluster, 186))
    for number in range(LAST):
        player.read(f"0-{number}.ts?CMCD=bl%3D{min(number, 2) * 960}")
        if positions := saved():
            break
    [place] = positions[0]["screens"]
    assert not place["unattended"]


def test_status_tells_of_room_that_is_kept_for_a_player_with_no_session(tmp_path):
    def says_so():
        return "0 viewers, room kept for 1 who" in cluster.kvod("status", expect=None).stdout

    with Cluster(tmp_path / "cluster") as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 12), "--name", TITLE)
        url = hls_url(cluster, 1)
        wait_until(lambda: Fetcher(url).status == 200)
        Fetcher(url).read(*segments(range(3)))
        restart_gateway(cluster)
        wait_until(says_so)
        cluster.kvod("watch", TITLE, "--subscriber", 1, "--start", 0, "--output", os.devnull,
                     input="quit\n")
        assert "room kept" not in cluster.kvod("status", expect=None).stdout


def test_an_hls_player_behind_a_proxy_that_keeps_no_connection_finishes_its_film(cluster):
    first = LAST - 9
    player = Fetcher(hls_url(cluster, 76) + f"&start={first * 24 / FPS}")
    began = time.monotonic()
    for number in range(first, LAST + 1):
        held_s = max(0, (number - first) * 24 / FPS - (time.monotonic() - began))
        player.read(f"0-{number}.ts?CMCD=bl%3D{round(held_s * 1000)}")
        player.connection.close()
    while time.monotonic() < began + 10:
        time.sleep(1)
        player.read("steering.json")
        player.connection.close()
    assert wait_until(lambda: records_of(cluster, 76))[0]["reason"] == "end"
    assert unfinished(cluster, token(cluster, 76)) == []


def test_a_head_takes_no_viewing_up_but_a_goodbye_does(cluster):
    player = Fetcher(hls_url(cluster, 9001))
    player.read("0-0.ts")
    restart_gateway(cluster)
    cluster.wait_until_healthy()
    player.connection.close()
    player.connection.request(
        "HEAD", player.url.path.replace("index.m3u8", f"{player.folder}/0-9.ts"))
    with player.connection.getresponse() as answer:
        assert answer.status == 200
    assert not is_watching(cluster, 9001)
    player.get(f"{player.folder}/leave?at=1")
    wait_until(lambda: "quit" in [record["reason"] for record in records_of(cluster, 9001)])

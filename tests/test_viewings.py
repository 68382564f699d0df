"""An HLS or RTSP viewing keeps its film, its place, its session and its record."""

import base64
import contextlib
import itertools
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from film_checks import ffmpeg, ffprobe, make_film, make_small_film
from harness import Cluster, wait_until
from players import (CableBox, Fetcher, Libavformat, PageSocket, connect, frozen, hls_url,
                     records_of, restart_gateway, rtsp_url, save_place, stored_place, unfinished,
                     unplug)
from viewing import (FPS, FRAMES, TITLE, Watcher, counter_film, decode_numbers, ingest_counter_film,
                     sessions, token)

LAST = FRAMES // 24 - 1


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


def is_watching(cluster, subscriber):
    return any(session["subscriber"] == subscriber for session in sessions(cluster))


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


def test_an_hls_record_counts_what_was_given_and_claims_nothing_that_no_player_said(cluster):
    player = Fetcher(hls_url(cluster, 2) + "&start=48")
    player.read(*segments([50, 51, 52, LAST - 1, LAST]))
    player.connection.close()
    wait_until(lambda: not is_watching(cluster, 2))
    [record] = wait_until(lambda: records_of(cluster, 2))
    # The box plays on for up to 10 s beyond each request.
    assert 4.8 <= record["sent_s"] < 4.8 + 10 and record["reason"] == "lost"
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


def test_a_player_that_cannot_resume_leaves_a_later_place_however_long_it_plays(cluster):
    place = save_place(cluster, 7, 2507)
    with CableBox(rtsp_url(cluster, 7)) as box:
        assert box.ask("PLAY", Range="npt=0-", Scale=16) == 200
        wait_until(lambda: box.ask("GET_PARAMETER", "position") and float(box.body[9:]) > 40)
    wait_until(lambda: len(records_of(cluster, 7)) == 2)
    assert stored_place(cluster, 7) == place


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


def test_two_rtsp_players_of_one_screen_do_not_displace_each_other_in_turn(cluster):
    url = rtsp_url(cluster, 9)
    with CableBox(url) as older, CableBox(url) as newer, ThreadPoolExecutor() as pool:
        with frozen(cluster, "access"):
            first = pool.submit(older.ask, "PLAY")
            time.sleep(1)
            second = pool.submit(newer.ask, "PLAY")
            time.sleep(1)
        assert (first.result(), second.result()) == (403, 200)
        assert "displaced" in older.phrase


def test_rtsp_rewinds_from_the_end(cluster, tmp_path):
    with CableBox(rtsp_url(cluster, 10)) as box:
        assert box.ask("PLAY", Range="npt=119-") == 200
        box.frames_to_the_end(tmp_path / "end.ts")
        wait_until(lambda: records_of(cluster, 10))
        assert box.ask("PLAY", Scale=-8) == 200
        assert box.start_s() > 118 and box.headers["Scale"] == "-8"


def test_no_film_follows_the_answer_to_a_pause_and_none_is_lost_by_it(cluster, tmp_path):
    with CableBox(rtsp_url(cluster, 11)) as box:
        assert box.ask("PLAY", Range="npt=115.2-") == 200
        for _ in range(50):
            time.sleep(0.037)
            assert box.ask("PAUSE") == 200
            before = len(box.film)
            time.sleep(0.03)
            assert box.ask("OPTIONS") == 200 and len(box.film) == before
            if box.ask("GET_PARAMETER", "position") and float(box.body[9:]) > 118:
                break
            assert box.ask("PLAY") == 200
        assert box.ask("PLAY") == 200
        assert box.frames_to_the_end(tmp_path / "seen.ts") == list(range(2880, FRAMES))


def test_a_skip_counts_from_the_resumed_place_on_ffmpegs_clock(cluster):
    place = save_place(cluster, 18, 1507) / FPS
    with CableBox(rtsp_url(cluster, 18)) as box:
        assert box.ask("PLAY", Range="npt=0-") == 200 and box.start_s() == 0
        assert box.ask("PLAY", Range="npt=10-") == 200
    wait_until(lambda: len(records_of(cluster, 18)) == 2)
    assert stored_place(cluster, 18) / FPS == place

    with contextlib.closing(Libavformat(rtsp_url(cluster, 18) + "&start=saved")) as ffplay:
        assert ffplay.read_until(0) == pytest.approx(place, abs=1)
        ffplay.read_until(place + 3)
        ffplay.seek(round(place) + 13)
        assert ffplay.read_until(0) == pytest.approx(round(place) + 13, abs=1)


def test_a_refused_first_play_and_a_second_setup_leave_the_place_alone(cluster):
    place = save_place(cluster, 19, 1507)
    with CableBox(rtsp_url(cluster, 19)) as box:
        first = box.headers.pop("Session")
        assert box.ask("SETUP", Transport="RTP/AVP/TCP") == 200 and box.headers["Session"] != first
        cluster.kvod("subscriber", "block", 19)
        wait_until(lambda: Fetcher(hls_url(cluster, 19)).status == 403)
        assert box.ask("PLAY", Range="npt=0-") == 403
        cluster.kvod("subscriber", "unblock", 19)
        wait_until(lambda: box.ask("PLAY", Range="npt=0-") == 200)
        box.watch(2)
    wait_until(lambda: not is_watching(cluster, 19))
    assert stored_place(cluster, 19) == place


def test_players_that_have_stopped_do_not_count_toward_a_households_limit(cluster):
    url = rtsp_url(cluster, 20)
    with contextlib.ExitStack() as players:
        for _ in range(10):
            box = players.enter_context(CableBox(url))
            wait_until(lambda: box.ask("PLAY", Range="npt=1-") == 200, 20)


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


def test_a_gateway_that_is_starting_denies_no_title(cluster):
    url = rtsp_url(cluster, 15)
    cluster.signal("gateway:0", signal.SIGTERM)
    answers, has_stopped = [], False
    while not (has_stopped and answers[-1:] == [200]):
        try:
            answers.append(CableBox(url).ask("DESCRIBE"))
        except (OSError, ValueError):
            has_stopped = True
            answers.append(None)
    assert 404 not in answers


def test_an_rtsp_resume_is_no_earlier_than_the_saved_place(cluster, tmp_path):
    place = save_place(cluster, 16, 1501)
    with CableBox(rtsp_url(cluster, 16)) as box:
        box.ask("PLAY")
        assert round(box.start_s() * FPS) == place
        wait_until(lambda: box.ask("GET_PARAMETER", "position")
                   and float(box.body[9:]) > place / FPS + 2)
    (tmp_path / "seen.ts").write_bytes(box.film)
    assert decode_numbers("-i", tmp_path / "seen.ts")[:FPS] == list(range(place, place + FPS))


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


def test_each_screen_of_a_large_household_has_a_player(cluster):
    site = rtsp_url(cluster, 62).split("?")[0]
    with contextlib.ExitStack() as players:
        for screen in range(12):
            secret = token(cluster, 62, "--screens", 12, "--screen", screen)
            assert players.enter_context(CableBox(f"{site}?token={secret}")).ask("PLAY") == 200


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


def test_a_player_that_outlasts_a_frozen_gateway_does_not_undo_a_later_place(cluster):
    other = token(cluster, 70, "--screens", 2, "--screen", 1)
    own = token(cluster, 70, "--screens", 2)
    with CableBox(f"{rtsp_url(cluster, 70).split('?')[0]}?token={own}") as box:
        assert box.ask("PLAY", Range="npt=24-") == 200
        box.watch(1)
        with frozen(cluster, "gateway"):
            time.sleep(3)
            place = save_place(cluster, 70, 2507, "--token", other)
        wait_until(lambda: box.ask("GET_PARAMETER", "position") and float(box.body[9:]) > 28)
        restart_gateway(cluster)  # which waits for its last saves
    assert stored_place(cluster, 70) == place


def await_pass_on_disk(cluster, name):
    [title] = [title for title in cluster.json("titles")["titles"] if title["name"] == name]
    file = cluster.folder / "gateway-0" / "passes"
    wait_until(lambda: file.exists() and title["id"].lstrip("0").encode() in file.read_bytes())


@pytest.mark.parametrize("subscriber, change", [(72, ["retire"]), (73, ["rename", "another"])],
                         ids=["retired", "renamed"])
def test_an_rtsp_player_that_connects_again_goes_on(cluster, tmp_path, subscriber, change):
    name = f"film{subscriber}"
    cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 60))
    url = rtsp_url(cluster, subscriber, title=name)
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        wait_until(lambda: stored_place(cluster, subscriber) is not None)
        await_pass_on_disk(cluster, name)
        cluster.kvod("titles", change[0], name, *change[1:])
        restart_gateway(cluster, signal.SIGKILL)
    bearer = {"Authorization": f"Bearer {token(cluster, subscriber)}"}
    wait_until(lambda: '"total":0' in cluster.http("gateway:0", f"/api/titles?q={name}",
                                                   headers=bearer)[1])
    if change == ["retire"]:  # that needs no pass, so a new token will do
        url = f"{url.split('?')[0]}?token={token(cluster, subscriber, '--hours', 5)}"
    assert CableBox(url).ask("DESCRIBE") == 200
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        newcomer = CableBox(rtsp_url(cluster, 74, title=name))
        status = newcomer.ask("SETUP", Transport="RTP/AVP/TCP")
        assert (newcomer.ask("PLAY") if status == 200 else status) == 404


def test_an_rtsp_pass_that_opens_nothing_does_not_hide_a_new_film_of_its_name(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "slot.mp4", 60), "--label", "this week")
    site = rtsp_url(cluster, 77, title="slot").split("?")[0]
    url = f"{site}?token={token(cluster, 77, '--allow', 'this week')}"
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=1-") == 200 and box.ask("PAUSE") == 200
        restart_gateway(cluster)
    cluster.kvod("titles", "rename", "slot", "last week")
    cluster.kvod("titles", "label", "last week", "archive")
    cluster.kvod("ingest", make_small_film(tmp_path / "next.mp4", 20), "--name", "slot",
                 "--label", "this week")
    again = CableBox(url)
    wait_until(lambda: again.ask("DESCRIBE") == 200 and b"npt=0-20.000" in again.body, 20)


def test_an_rtsp_viewing_outlasts_a_restart_a_new_master_and_its_token_but_not_its_player(
        cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "edition.mp4", 60))
    wait_until(lambda: CableBox(rtsp_url(cluster, 75, title="edition")).ask("DESCRIBE") == 200)
    site = rtsp_url(cluster, 75, title="edition").split("?")[0]
    secret = token(cluster, 75, "--hours", 0.006)
    url = f"{site}?token={secret}"
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=1-") == 200 and box.ask("PAUSE") == 200
        cluster.kvod("ingest", make_small_film(tmp_path / "shorter.mp4", 20), "--name", "edition",
                     "--replace", "--places", "keep")
        restart_gateway(cluster)
    wait_until(lambda: cluster.http("gateway:0", "/api/titles",
                                    headers={"Authorization": f"Bearer {secret}"})[0] == 401)
    assert wait_until(lambda: {CableBox(url).ask("DESCRIBE")} - {503}) == {200}
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200 and box.headers["Range"].endswith("-60.000")
        assert box.ask("TEARDOWN") == 200
    assert CableBox(url).ask("DESCRIBE") == 403


def test_an_rtsp_url_gives_the_new_master_unless_its_player_goes_on_at_a_time(cluster, tmp_path):
    def describes(subscriber):
        return CableBox(urls[subscriber]).ask("DESCRIBE") == 200

    def length_played(subscriber, start):
        with CableBox(urls[subscriber]) as box:
            assert box.ask("PLAY", Range=f"npt={start}-") == 200
            return float(box.headers["Range"].split("-")[1])

    cluster.kvod("ingest", make_small_film(tmp_path / "cut.mp4", 12))
    urls = {each: rtsp_url(cluster, each, title="cut") for each in (175, 176, 177)}
    wait_until(lambda: describes(175))
    assert length_played(175, 0) == length_played(176, 0) == 12
    cluster.kvod("ingest", make_small_film(tmp_path / "recut.mp4", 8), "--name", "cut",
                 "--replace", "--places", "keep")
    wait_until(lambda: length_played(175, 0) == 8)
    assert length_played(176, 2) == 12
    cluster.kvod("titles", "rename", "cut", "last week's")
    cluster.kvod("titles", "retire", "last week's")
    cluster.kvod("ingest", make_small_film(tmp_path / "next.mp4", 5), "--name", "cut",
                 "--id", "next")
    wait_until(lambda: describes(177))
    assert length_played(176, 0) == 12, "another film of that name is no new master"


def test_an_rtsp_url_means_a_new_viewing_once_its_film_has_ended(cluster, tmp_path):
    def length_played(url, start=0):
        with CableBox(url) as box:
            assert box.ask("PLAY", Range=f"npt={start}-") == 200
            length = float(box.headers["Range"].split("-")[1])
            while not box.ended:
                box.read_packet()
            return length

    def publish(length):
        cluster.kvod("ingest", make_small_film(tmp_path / f"{length}.mp4", length),
                     "--name", "news", "--id", f"news-{length}")
        box = CableBox(rtsp_url(cluster, 184, title="news"))
        wait_until(lambda: box.ask("DESCRIBE") == 200 and f"0-{length}.".encode() in box.body)

    url, other = (rtsp_url(cluster, subscriber, title="news") for subscriber in (185, 1185))
    publish(2)
    assert length_played(url) == length_played(other) == 2
    cluster.kvod("titles", "retire", "news")
    publish(1)
    assert length_played(url) == length_played(other, start=0.5) == 1


def test_an_rtsp_url_keeps_a_renamed_film_only_while_its_viewing_is_open(cluster, tmp_path):
    def length_played(subscriber):
        with CableBox(urls[subscriber]) as box:
            assert box.ask("PLAY", Range="npt=2-") == 200
            length = float(box.headers["Range"].split("-")[1])
            wait_until(lambda: box.watch(0.2) or stored_place(cluster, subscriber) is not None)
            return length

    def publish(length):
        cluster.kvod("ingest", make_small_film(tmp_path / f"{length}.mp4", length),
                     "--name", "daily", "--id", f"daily-{length}")
        box = CableBox(rtsp_url(cluster, 1186, title="daily"))
        wait_until(lambda: box.ask("DESCRIBE") == 200 and f"0-{length}.".encode() in box.body)

    stays, goes_on, is_far = 1187, 1188, 1189
    urls = {each: rtsp_url(cluster, each, title="daily") for each in (stays, goes_on, is_far)}
    publish(73)
    assert length_played(stays) == length_played(goes_on) == length_played(is_far) == 73
    for each in goes_on, is_far:
        wait_until(lambda: not cluster.json("sessions", each)["sessions"])
        save_place(cluster, each, 100)
    cluster.kvod("titles", "rename", "daily", "yesterday")
    publish(67)
    assert (length_played(stays), length_played(goes_on)) == (73, 67)

    with CableBox(urls[is_far]) as box:
        assert box.ask("PLAY", Range="npt=71-") == 200
        while not box.ended:
            box.read_packet()
    wait_until(lambda: not cluster.json("sessions", is_far)["sessions"])
    positions = cluster.json("subscriber", "show", is_far)["positions"]
    assert not any(position["screens"][0]["finished"] for position in positions)


class Unattended(AssertionError):
    pass


@pytest.mark.xfail(raises=Unattended, strict=True, reason="it asks as one does after an outage")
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
    if place["unattended"]:
        raise Unattended


def replace_under_rtsp_viewings(cluster, old, new, urls):
    """The title is named after `old`. Each of the URLs has played it, with no TEARDOWN."""
    def described():
        box = CableBox(newcomer)
        return box.ask("DESCRIBE") == 200 and box.body

    cluster.kvod("ingest", old)
    newcomer = rtsp_url(cluster, 180, title=old.stem)
    before = wait_until(described)
    for url in urls:
        with CableBox(url) as box:
            assert box.ask("PLAY", Range="npt=0-") == 200
    cluster.kvod("ingest", new, "--name", old.stem, "--replace", "--places", "keep")
    wait_until(lambda: described() not in (before, False))


@pytest.mark.parametrize("dubbed", ["old", "new"])
def test_an_rtsp_urls_audio_track_is_of_the_master_that_it_plays(cluster, tmp_path, dubbed):
    masters = {}
    for which, seconds in ("old", 12), ("new", 8):
        masters[which] = tmp_path / f"{which}-of-dubbed-{dubbed}.mp4"
        ffmpeg("-i", make_small_film(tmp_path / f"{which}.mp4", seconds), "-map", 0,
               *(["-map", "0:a"] if which == dubbed else []), "-c", "copy", masters[which])
    urls = {"old": rtsp_url(cluster, 181, title=masters["old"].stem),
            "new": rtsp_url(cluster, 182, title=masters["old"].stem)}
    replace_under_rtsp_viewings(cluster, *masters.values(), urls.values())
    for which, start in ("old", 2), ("new", 0):
        with CableBox(urls[which] + "&audio=1") as box:
            assert box.ask("PLAY", Range=f"npt={start}-") == (200 if which == dubbed else 404)


class OtherLength(AssertionError):
    pass


@pytest.mark.xfail(raises=OtherLength, strict=True, reason="only the PLAY says which is meant")
def test_rtsp_describes_the_master_that_its_player_goes_on_in(cluster, tmp_path):
    url = rtsp_url(cluster, 183, title="long")
    replace_under_rtsp_viewings(cluster, make_small_film(tmp_path / "long.mp4", 12),
                                make_small_film(tmp_path / "short.mp4", 8), [url])
    with CableBox(url) as box:
        assert box.ask("DESCRIBE") == 200
        described = box.body
        assert box.ask("PLAY", Range="npt=2-") == 200
        assert box.headers["Range"].endswith("-12.000")
    if b"npt=0-12.000" not in described:
        raise OtherLength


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


def test_an_rtsp_viewer_finishes_an_ended_film_at_a_gateway_that_has_no_pass(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "ending.mp4", 60))
    url, newcomer = (rtsp_url(cluster, subscriber, title="ending") for subscriber in (176, 177))
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    (tmp_path / "ended.toml").write_text("licence_closes = 2020-01-01T00:00:00Z")
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=1-") == 200
        box.watch(1)
        wait_until(lambda: cluster.json("subscriber", "show", 176)["positions"])
        cluster.kvod("titles", "describe", "ending", tmp_path / "ended.toml")
        restart_gateway(cluster)
    # The gateway keeps a pass under its token, so to a new token it is as another gateway.
    again = f"{url.split('?')[0]}?token={token(cluster, 176, '--hours', 2)}"
    assert wait_until(lambda: {CableBox(again).ask("DESCRIBE")} - {503}) == {200}
    for address, answer in (again, 200), (newcomer, 403):
        with CableBox(address) as box:
            assert box.ask("PLAY", Range="npt=5-") == answer


def test_a_teardown_after_the_end_ends_the_viewing(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "brief.mp4", 3))
    url = rtsp_url(cluster, 178, title="brief")
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        records = wait_until(lambda: records_of(cluster, 178))
        assert box.ask("TEARDOWN") == 200
    cluster.kvod("titles", "retire", "brief")
    time.sleep(2)  # for the store and the nodes to hear of both
    with CableBox(url) as again:
        assert again.ask("PLAY") == 404
    assert records_of(cluster, 178) == records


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


def test_an_rtsp_link_to_the_live_edge_opens_a_whole_film_at_its_beginning(cluster):
    with CableBox(rtsp_url(cluster, 9002) + "&start=live") as box:
        assert box.ask("PLAY") == 200 and box.start_s() == 0


def test_an_rtsp_player_that_reached_the_end_keeps_its_grant(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "fleet.mp4", 1))
    url = rtsp_url(cluster, 9003, title="fleet")
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        while not box.ended:
            box.read_packet()
    cluster.kvod("titles", "rename", "fleet", "fleeter")
    wait_until(lambda: Fetcher(hls_url(cluster, 9004, title="fleet")).status == 404)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=0-") == 200


def test_an_rtsp_player_that_resumes_at_the_last_frame_finishes_the_film(cluster, tmp_path):
    def is_finished():
        [position] = cluster.json("subscriber", "show", 9105)["positions"]
        return position["screens"][0]["finished"]

    cluster.kvod("ingest", make_small_film(tmp_path / "tail.mp4", 93))
    viewer = Watcher(cluster, 9105, tmp_path / "seen.ts", "--start", 30 * FPS, title="tail")
    viewer.await_notice("saved")
    viewer.quit()
    cluster.kvod("ingest", make_small_film(tmp_path / "docked.mp4", 23), "--name", "tail",
                 "--replace", "--places", "keep")
    url = rtsp_url(cluster, 9105, title="tail")
    look = CableBox(url)
    wait_until(lambda: look.ask("DESCRIBE") == 200 and b"0-23." in look.body)
    assert not is_finished()
    with CableBox(url + "&start=saved") as box:
        assert box.ask("PLAY", Range="npt=0-") == 200
        while not box.ended:
            box.read_packet()
    wait_until(is_finished)


def test_an_rtsp_pause_calls_off_a_play_that_waits(cluster):
    with CableBox(rtsp_url(cluster, 9005)) as box:
        assert box.ask("PLAY") == 200
        rest = f"{box.url} RTSP/1.0\r\nCSeq: 1\r\nSession: {box.headers['Session']}\r\n"
        with frozen(cluster, "access"):
            assert box.say(f"PLAY {rest}Range: npt=96-\r\n\r\nPAUSE {rest}\r\n") == 503
            assert box.say("") == 200
        assert box.ask("PLAY") == 200 and box.start_s() == 96
    cluster.wait_until_healthy()


def test_an_rtsp_film_whose_ending_is_a_gap_stays_unfinished(cluster):
    with CableBox(rtsp_url(cluster, 9006)) as box:
        assert box.ask("PLAY", Range=f"npt={FRAMES / FPS - 9}-") == 200
        with frozen(cluster, "access"):
            give_up = time.monotonic() + 30
            while not box.ended and time.monotonic() < give_up:
                box.read_packet()
    cluster.wait_until_healthy()
    wait_until(lambda: records_of(cluster, 9006))
    assert stored_place(cluster, 9006) != 0

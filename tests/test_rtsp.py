import contextlib
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

import gi
import pytest

from harness import wait_until
from players import (CableBox, Mpv, frames_from_mpv_across_a_pause, rtsp_url, save_place,
                     saved_place)
from viewing import (BITS, COUNTER_FILTER, FPS, FRAMES, Watcher, decode_numbers,
                     ingest_counter_film, numbers_in, runs_of, sessions, share_a_stream,
                     token)

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402

NEIGHBOR, PLAYER = 100, 101


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


@pytest.fixture
def url(cluster):
    yield rtsp_url(cluster, PLAYER)
    wait_until(lambda: not sessions(cluster))


@pytest.fixture
def neighbor(cluster, url):
    """Another viewer, ahead of wherever the player under test goes."""
    watcher = Watcher(cluster, NEIGHBOR, Path(os.devnull), "--start", 50 * FPS)
    yield
    watcher.quit()
    assert {notice["event"] for notice in watcher.notices} <= {"admitted", "saved", "closed"}


def mode_of_player(cluster):
    return [session["mode"] for session in sessions(cluster) if session["subscriber"] == PLAYER]


@pytest.mark.parametrize("transport", ["udp+tcp", "tcp"])
def test_ffmpeg_seeks_and_plays_every_frame_from_there(cluster, url, neighbor, transport):
    command = ["ffmpeg", "-nostdin", "-v", "error", "-rtsp_transport", transport, "-ss", "40", "-i",
               url, "-vf", COUNTER_FILTER, "-flush_packets", "1", "-f", "rawvideo", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as player:
        try:
            seen = numbers_in(player.stdout.read(8 * FPS * BITS))
            wait_until(lambda: share_a_stream(cluster, NEIGHBOR, PLAYER))
            seen += numbers_in(player.stdout.read(2 * FPS * BITS))
        finally:
            player.kill()
    assert seen == list(range(40 * FPS, 50 * FPS))


@pytest.mark.parametrize("transport", ["udp+tcp", "tcp"])
def test_gstreamer_seeks_and_pauses(cluster, url, neighbor, transport):
    Gst.init(None)
    pipeline = Gst.parse_launch(
        f'rtspsrc location="{url}" protocols={transport} latency=300 ! rtpmp2tdepay ! tsdemux '
        "! h264parse ! avdec_h264 max-threads=1 ! videocrop top=333 bottom=9 ! videoconvert "
        f"! videoscale ! video/x-raw,format=GRAY8,width={BITS},height=1 "
        "! fakesink name=screen sync=true signal-handoffs=true")
    seen = []
    pipeline.get_by_name("screen").connect(
        "handoff", lambda _, picture, pad: seen.extend(numbers_in(picture.extract_dup(0, BITS))))
    try:
        pipeline.set_state(Gst.State.PLAYING)
        wait_until(lambda: len(seen) > FPS)
        assert pipeline.seek_simple(Gst.Format.TIME, Gst.SeekFlags.FLUSH, 36 * Gst.SECOND)
        wait_until(lambda: seen[-1] > 38 * FPS, 20)
        wait_until(lambda: share_a_stream(cluster, NEIGHBOR, PLAYER))
        pipeline.set_state(Gst.State.PAUSED)
        wait_until(lambda: mode_of_player(cluster) == ["pause"])
        time.sleep(2)
        paused_at = seen[-1]
        pipeline.set_state(Gst.State.PLAYING)
        wait_until(lambda: seen[-1] > paused_at + 2 * FPS)
    finally:
        pipeline.set_state(Gst.State.NULL)
    before, after = runs_of(seen)
    assert before.start == 0 and after.start == 36 * FPS


def test_mpv_seeks_and_pauses(cluster, url, neighbor, tmp_path):
    with Mpv(url, tmp_path) as mpv:
        wait_until(lambda: FPS < mpv.frame() < 20 * FPS)
        assert mpv.command("seek", 36, "absolute")
        wait_until(lambda: 36 * FPS < mpv.frame() < 46 * FPS, 10)
        wait_until(lambda: share_a_stream(cluster, NEIGHBOR, PLAYER))
        assert mpv.command("set_property", "pause", True)
        paused_at = mpv.frame()
        time.sleep(5)
        assert mpv.frame() == paused_at
        assert mpv.command("set_property", "pause", False)
        assert wait_until(lambda: max(0, mpv.frame() - paused_at)) < 4 * FPS


def test_mpv_that_asks_for_udp_first_goes_on_from_where_it_paused(url, tmp_path):
    seen = frames_from_mpv_across_a_pause(url, tmp_path, "lavf")
    assert seen == list(range(len(seen))) and len(seen) > 16 * FPS


def test_scale_scans_both_ways(url, tmp_path):
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=96-", Scale=8) == 200
        assert box.headers["Scale"] == "8" and box.headers["Range"].startswith("npt=96.000-")
        forward = box.frames_to_the_end(tmp_path / "forward.ts")
        assert box.ask("PLAY", Range="npt=96-", Scale=-100) == 200
        assert box.headers["Scale"] == "-32"
        time.sleep(2)
        assert box.ask("PAUSE") == 200
        (tmp_path / "back.ts").write_bytes(box.film)
    back = decode_numbers("-i", tmp_path / "back.ts")
    assert forward == sorted(forward) and forward[0] == 96 * FPS and 10 < len(forward) < 4 * FPS
    assert back == sorted(back, reverse=True) and back[-1] < 70 * FPS


def test_a_seek_past_the_end_ends_the_film_and_the_session_goes_on(url, tmp_path):
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=0-") == 200
        assert box.ask("PLAY", Range="npt=9:59:59-") == 200
        box.film.clear()
        assert box.frames_to_the_end(tmp_path / "end.ts")[-1] == FRAMES - 1
        assert box.ask("PLAY", Range="npt=118.08-") == 200
        assert box.frames_to_the_end(tmp_path / "again.ts") == list(range(2952, FRAMES))


def test_a_pause_longer_than_any_timeout_loses_nothing(url, tmp_path):
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=115.2-") == 200
        time.sleep(1)
        for method in ("PAUSE", "OPTIONS", "SET_PARAMETER", "GET_PARAMETER"):
            assert box.ask(method) == 200
        time.sleep(65)
        assert box.ask("PLAY") == 200
        assert box.frames_to_the_end(tmp_path / "seen.ts") == list(range(2880, FRAMES))


def test_a_slow_reader_is_paused_and_misses_nothing(cluster, url, neighbor, tmp_path):
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=96-") == 200
        wait_until(lambda: mode_of_player(cluster) == ["pause"])
        assert box.frames_to_the_end(tmp_path / "seen.ts") == list(range(2400, FRAMES))


def test_refusals(cluster, url):
    film = url.split("?")[0]
    for target, status in [(film, 403), (f"{film}?token={token(cluster, 1, '--hours', 0)}", 403),
                           (url.replace("Count", "Duke"), 404), (f"{url}&audio=2", 404)]:
        assert CableBox(target).ask("DESCRIBE") == status
        assert CableBox(target).ask("SETUP", Transport="RTP/AVP/TCP") == status
    assert CableBox(url).ask("SETUP", Transport="RTP/AVP;multicast") == 461
    with CableBox(url) as box:
        assert CableBox(url).ask("PLAY", Session=box.headers["Session"]) == 454
        assert box.ask("PLAY", Range="smpte=0:10:00-") == 457
        assert box.ask("RECORD") == 501
        assert box.ask("PLAY", Require="com.example.trick") == 551
        assert box.headers["Unsupported"] == "com.example.trick"
        assert box.ask("TEARDOWN") == 200
        assert box.ask("PLAY") == 454
        assert box.ask("PLAY", CSeq="one") == 400


def test_udp_is_refused_and_a_player_that_offers_both_gets_tcp(url):
    box = CableBox(url)
    for kind in "RTP/AVP", "RTP/AVP/UDP", "MP2T/H2221/UDP", "RAW/RAW/UDP":
        assert box.ask("SETUP", Transport=f"{kind};unicast;client_port=5000-5001") == 461
        assert "TCP" in box.phrase
    assert box.ask("SETUP", Transport="RTP/AVP;unicast;client_port=5000-5001,RTP/AVP/TCP") == 200
    assert box.headers["Transport"].startswith("RTP/AVP/TCP")
    box.__exit__()


def test_a_film_is_described_only_to_those_who_may_watch_it(cluster, url):
    limited = CableBox(f"{url.split('?')[0]}?token={token(cluster, 102, '--allow', 'sport')}")
    assert limited.ask("DESCRIBE") == 403 and "does not allow" in limited.phrase
    blocked = CableBox(rtsp_url(cluster, 102))
    assert blocked.ask("DESCRIBE") == 200
    cluster.kvod("subscriber", "block", 102)
    wait_until(lambda: blocked.ask("DESCRIBE") == 403, 20)
    assert "blocked" in blocked.phrase


def test_keeps_to_the_letter_of_the_protocol(url):
    with CableBox(url) as box, CableBox(url) as other:
        assert box.headers["Session"] != other.headers["Session"]
        assert box.say("\r\n\r\nOPTIONS * RTSP/1.0\nCSeq: 2\n\n") == 200
        assert box.say("OPTIONS * RTSP/2.0\r\nCSeq: 3\r\n\r\n") == 505
        assert box.headers["CSeq"] == "3"
        assert box.say("SET_PARAMETER * RTSP/1.0\nCSeq: 4\nContent-Length: 6\n\nscale:") == 451
        assert box.ask("OPTIONS", **{"Proxy-Require": "gzipped-messages"}) == 551
        assert other.say("OPTIONS * RTSP/1.0\r\nLong: ".ljust(8192, "x")) == 400


def test_a_subscribers_newer_player_stops_the_older(url, tmp_path):
    with CableBox(url) as older, CableBox(url) as newer:
        assert older.ask("PLAY", Range="npt=0-") == 200
        time.sleep(1)
        assert newer.ask("PLAY", Range="npt=115.2-") == 200
        assert older.frames_to_the_end(tmp_path / "older.ts")[-1] < 60 * FPS
        assert newer.frames_to_the_end(tmp_path / "newer.ts") == list(range(2880, FRAMES))


def test_one_subscriber_cannot_fill_the_gateway(url):
    with contextlib.ExitStack() as open_boxes:
        boxes = [open_boxes.enter_context(CableBox(url)) for _ in range(9)]
        assert boxes[-1].ask("PLAY", Range="npt=0-") == 453
        assert boxes[0].ask("PLAY", Range="npt=0-") == 200


def test_a_gateway_that_is_stopped_saves_its_viewers_places(cluster, url):
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=24-") == 200
        box.watch(3)
        cluster.signal("gateway:0", signal.SIGTERM)
        box.input.read()
    cluster.wait_until_healthy()
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        assert 25 < box.start_s() < 60


def first_frame_of_ffmpeg(url):
    return decode_numbers("-rtsp_transport", "tcp", "-i", url, "-t", 2)[0]


def test_ffmpeg_starts_where_its_url_says(cluster, url):
    place = save_place(cluster, PLAYER, 1507)
    assert first_frame_of_ffmpeg(url) == 0
    assert first_frame_of_ffmpeg(f"{url}&start=saved") == place
    assert first_frame_of_ffmpeg(f"{url}&start=0") == 0
    wait_until(lambda: not sessions(cluster))
    assert FPS < saved_place(cluster, PLAYER) < 20 * FPS


@pytest.mark.parametrize("start", [10, 10.48])
def test_ffmpeg_starts_where_it_is_told_after_a_long_probe(cluster, url, start):
    save_place(cluster, PLAYER, 1507)
    seen = numbers_in(subprocess.check_output(
        ["ffmpeg", "-nostdin", "-v", "quiet", "-rtsp_transport", "tcp", "-fpsprobesize", "100",
         "-ss", str(start), "-i", url, "-vf", COUNTER_FILTER, "-frames", "1", "-f", "rawvideo",
         "-"], timeout=120))
    assert seen == [start * FPS]


def test_a_player_that_opens_at_0_unasked_leaves_the_saved_place_for_a_while(cluster, url):
    place = save_place(cluster, PLAYER, 1507)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=0.000-") == 200 and box.start_s() == 0
        box.watch(2)
    wait_until(lambda: not sessions(cluster))
    assert saved_place(cluster, PLAYER) == place


def test_a_player_that_opens_at_0_unasked_is_saved_once_it_passes_the_saved_place(cluster, url):
    place = save_place(cluster, PLAYER, FPS)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=0.000-") == 200
        box.watch(place / FPS + 4)
    wait_until(lambda: not sessions(cluster))
    assert saved_place(cluster, PLAYER) > place + FPS


def test_sender_reports_count_what_was_sent(url):
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=24-") == 200
        while not box.reports:
            box.read_packet()
    kind, ntp_s, timestamp, sent = struct.unpack(">xB6xI4xI4xI", box.reports[0][:28])
    assert (kind, sent) == (200, len(box.film)) and 24 < timestamp / 90_000 < 30
    assert ntp_s - 2_208_988_800 == pytest.approx(time.time(), abs=10)
    assert box.reports[0][29] == 202 and len(box.reports[0]) == 28 + 4 * (box.reports[0][31] + 1)

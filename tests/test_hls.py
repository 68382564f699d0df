import contextlib
import json
import os
import re
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from browsers import READ_PITCH, chromium, hls_js_in_chromium
from harness import wait_until
from players import (Fetcher, configure_gateway, frames_from_vlc, frozen, hls_url, records_of,
                     restart_gateway, save_place, saved_place, stored_place)
from viewing import (BITS, COUNTER_FILTER, FPS, FRAMES, TONES_HZ, Watcher, decode_numbers,
                     ingest_counter_film, numbers_in, runs_of, sessions, share_a_stream, token)

SEGMENT_FRAMES = 24


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


def sessions_of(cluster, subscriber):
    return [session for session in sessions(cluster) if session["subscriber"] == subscriber]


@contextlib.contextmanager
def its_access_node_killed(cluster, subscriber):
    cluster.signal(wait_until(lambda: sessions_of(cluster, subscriber))[0]["node"])
    yield
    cluster.wait_until_healthy()


def metric(cluster, pattern):
    return float(re.search(pattern + r".* (\S+)\n", cluster.http("gateway:0", "/metrics")[1])[1])


def test_ffmpeg_seeks_shares_a_stream_outlives_its_node_and_resumes(cluster):
    url = hls_url(cluster, 1)
    neighbor = Watcher(cluster, 2, Path(os.devnull), "--start", 50 * FPS, "--node", 1)
    other = Watcher(cluster, 3, Path(os.devnull), "--start", 50 * FPS, "--node", 0)
    command = ["ffmpeg", "-nostdin", "-v", "error", "-ss", "40", "-i", url, "-vf", COUNTER_FILTER,
               "-flush_packets", "1", "-f", "rawvideo", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as player:
        try:
            seen = numbers_in(player.stdout.read(4 * FPS * BITS))
            wait_until(lambda: share_a_stream(cluster, 1, 2) or share_a_stream(cluster, 1, 3))
            with its_access_node_killed(cluster, 1):
                seen += numbers_in(player.stdout.read(12 * FPS * BITS))
        finally:
            player.kill()
    assert seen == list(range(40 * FPS, 56 * FPS))
    neighbor.quit()
    other.quit()
    wait_until(lambda: not sessions_of(cluster, 1))
    [record] = wait_until(lambda: cluster.kvod("records", "--subscriber", 1).stdout.splitlines())
    assert json.loads(record)["sent_s"] >= 14
    place = saved_place(cluster, 1)
    assert 50 * FPS < place < 80 * FPS
    assert place - SEGMENT_FRAMES < decode_numbers("-i", f"{url}&trim=1", "-t", 1)[0] <= place + FPS


def test_vlc_resumes_seeks_and_outlives_its_node(cluster):
    url = hls_url(cluster, 4)
    place = save_place(cluster, 4, 1507)
    [resumed] = runs_of(frames_from_vlc(f"{url}&trim=1", 2))
    assert abs(resumed.start - place) <= SEGMENT_FRAMES

    with ThreadPoolExecutor() as pool:
        watching = pool.submit(frames_from_vlc, f"{url}&start=0", 12, "--start-time", "24")
        time.sleep(5)
        with its_access_node_killed(cluster, 4):
            [seen] = runs_of(watching.result())
    assert abs(seen.start - 24 * FPS) <= SEGMENT_FRAMES


@pytest.fixture(scope="module")
def browser_with_hls_js():
    with hls_js_in_chromium() as player:
        yield player


@pytest.fixture
def hls_js(browser_with_hls_js):
    """The page is left afterwards, or its film would play on through the next test."""
    yield browser_with_hls_js
    browser_with_hls_js.driver.get("about:blank")


def test_hls_js_resumes_seeks_and_outlives_its_node_and_the_gateway(cluster, hls_js):
    place = save_place(cluster, 5, 1507)
    # Left alone, hls.js may move its clock on by 0.1 s as film comes after a stall. Without
    # its gap controller it never moves by itself, and any hole in the film would stop it.
    hls_js.play(hls_url(cluster, 5), gapController=None)
    # A busy browser does not report every picture, but it knows what it has played.
    assert hls_js.watch_past(place + FPS)[0] >= place - 1
    assert hls_js.run("return video.played.start(0)") * FPS == pytest.approx(place, abs=1)

    hls_js.run("video.currentTime = 20")
    wait_until(lambda: hls_js.run("return seen.at(-1)?.[0] < 1000"))
    assert min(hls_js.watch_past(21 * FPS)) >= 20 * FPS - 1
    assert hls_js.run("return video.played.start(0)") * FPS == pytest.approx(20 * FPS, abs=1)
    hls_js.driver.save_screenshot(str(cluster.folder / "hls.js.png"))
    with its_access_node_killed(cluster, 5):
        seen = hls_js.watch_past(30 * FPS)
    cluster.signal("gateway:0", signal.SIGKILL)
    seen += hls_js.watch_past(seen[-1] + 10 * FPS)
    assert seen == sorted(seen) and hls_js.run("return video.played.length") == 2

    for track, tone in reversed(list(enumerate(TONES_HZ))):
        hls_js.run(f"hls.audioTrack = {track}")
        wait_until(lambda: abs(hls_js.run(READ_PITCH) - tone) < 50)


def test_hls_js_with_the_script_skips_nothing_when_the_gateway_restarts(cluster, hls_js):
    hls_js.play(hls_url(cluster, 13) + "&start=60", reports=True)
    hls_js.watch_past(61 * FPS)
    hls_js.run("video.currentTime = 20")
    wait_until(lambda: hls_js.run("return seen.at(-1)?.[0] < 1000"))
    hls_js.watch_past(21 * FPS)
    restart_gateway(cluster, signal.SIGKILL)
    hls_js.watch_past((hls_js.run("return video.buffered.end(0)") + 2) * FPS)
    assert hls_js.run("return video.played.length") == 2


def test_the_script_reports_a_stall_a_pause_that_loads_nothing_and_the_leaving(cluster, hls_js):
    hls_js.play(hls_url(cluster, 15) + "&start=70", reports=True, maxMaxBufferLength=2)
    hls_js.watch_past(72 * FPS)
    with frozen(cluster, "gateway"):
        wait_until(lambda: hls_js.run("return video.readyState < video.HAVE_FUTURE_DATA"))
    hls_js.watch_past((hls_js.run("return video.currentTime") + 3) * FPS)
    paused_at = hls_js.run("video.pause(); hls.stopLoad(); return video.currentTime")
    time.sleep(25)  # a page that says nothing has gone after 20 s
    assert sessions_of(cluster, 15) and not records_of(cluster, 15)
    segment = hls_js.run("return hls.levels[0].details.fragments[0].url")
    hls_js.driver.get("about:blank")
    [record] = wait_until(lambda: records_of(cluster, 15))
    assert record["stalls"] >= 1 and record["watched_s"] == pytest.approx(paused_at - 70, abs=2)
    assert stored_place(cluster, 15) == pytest.approx(paused_at * FPS, abs=2)
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.urlopen(segment)


@pytest.mark.parametrize("subscriber, start", [(31, ""), (32, "&start=60.3")])
def test_the_script_reports_the_films_time_from_a_trimmed_playlist(
        cluster, hls_js, subscriber, start):
    place = save_place(cluster, subscriber, 1507)
    hls_js.play(f"{hls_url(cluster, subscriber)}{start}&trim=1", reports=True)
    cut = wait_until(lambda: hls_js.run("return hls.levels[0]?.details?.startSN")) * SEGMENT_FRAMES
    hls_js.watch_past(place + 2 * FPS, reordered=-cut)
    paused_at = hls_js.run("video.pause(); return video.currentTime")
    hls_js.driver.get("about:blank")
    wait_until(lambda: len(records_of(cluster, subscriber)) == 2)
    assert stored_place(cluster, subscriber) == pytest.approx(cut + paused_at * FPS, abs=2)


def test_a_paused_player_that_reports_its_buffer_is_saved_where_it_stopped(cluster, hls_js):
    hls_js.play(hls_url(cluster, 6) + "&start=40", cmcd={}, maxMaxBufferLength=12)
    hls_js.watch_past(43 * FPS)
    paused_at = hls_js.run("video.pause(); return video.currentTime") * FPS
    wait_until(lambda: [session["mode"] for session in sessions_of(cluster, 6)] == ["pause"])
    hls_js.driver.get("about:blank")
    cluster.signal("gateway:0", signal.SIGTERM)
    wait_until(lambda: not sessions_of(cluster, 6))
    assert paused_at - FPS <= saved_place(cluster, 6) <= paused_at + 3
    cluster.wait_until_healthy()


def test_a_page_that_is_closed_in_play_frees_its_screen_and_is_saved_no_later(cluster, hls_js):
    hls_js.play(hls_url(cluster, 12) + "&start=48")
    hls_js.watch_past(49 * FPS)
    paused_at = hls_js.run("video.pause(); return video.currentTime")
    wait_until(lambda: hls_js.run("return video.buffered.end(0)") > paused_at + 8)
    hls_js.driver.get("about:blank")
    wait_until(lambda: not sessions_of(cluster, 12), 40)
    assert 47 <= saved_place(cluster, 12) / FPS <= paused_at


def test_a_page_with_a_full_buffer_keeps_its_screen_until_it_is_closed(cluster, hls_js):
    hls_js.play(hls_url(cluster, 14) + "&start=48", maxMaxBufferLength=4)
    hls_js.watch_past(49 * FPS)
    hls_js.run("video.pause(); window.heartbeats = 0;"
               "hls.on(Hls.Events.STEERING_MANIFEST_LOADED, () => ++heartbeats)")
    wait_until(lambda: hls_js.run("return heartbeats") > 5, 90)
    assert sessions_of(cluster, 14) and not records_of(cluster, 14)
    hls_js.driver.get("about:blank")
    wait_until(lambda: not sessions_of(cluster, 14))


def test_segments_join_without_a_seam_and_key_frames_stand_alone(cluster, tmp_path):
    player = Fetcher(hls_url(cluster, 7))
    assert player.read("0.m3u8").count(b"#EXTINF") == FRAMES // SEGMENT_FRAMES
    assert b"#EXT-X-I-FRAMES-ONLY" in player.read("key.m3u8")
    file = tmp_path / "film.ts"
    for rendition, streams in (0, ["h264", "aac"]), (1, ["aac"]):
        film = player.read(*(f"{rendition}-{n}.ts" for n in range(122, 125)))
        probe = subprocess.run(["ffprobe", "-v", "debug", "-of", "json", "-show_streams",
                                "-count_frames", "-"], input=film, capture_output=True)
        assert [stream["codec_name"] for stream in json.loads(probe.stdout)["streams"]] == streams
        assert b"Continuity check failed" not in probe.stderr and b"corrupt" not in probe.stderr
    for segment in 100, 10, 11, 60:
        file.write_bytes(player.read(f"key-{segment}.ts"))
        assert decode_numbers("-f", "mpegts", "-i", file) == [segment * SEGMENT_FRAMES]
    player.connection.close()


def test_each_block_is_packaged_once(cluster):
    first = Fetcher(hls_url(cluster, 8) + "&start=96")
    segments = [f"0-{n}.ts" for n in range(100, 103)]
    film = first.read(*segments)
    first.connection.close()
    wait_until(lambda: not sessions(cluster))
    packaged, reused = (metric(cluster, f'outcome="{kind}"') for kind in ("packaged", "reused"))
    assert Fetcher(hls_url(cluster, 9) + "&start=96").read(*segments) == film
    wait_until(lambda: metric(cluster, 'outcome="reused"') > reused)
    assert metric(cluster, 'outcome="packaged"') == packaged


def test_a_bad_request_is_told_its_fault(cluster):
    url = hls_url(cluster, 10)
    bare = url.split("?")[0]
    for target, status, words in [
            (bare, 403, "token"),
            (f"{bare}?token={token(cluster, 10, '--hours', 0)}", 403, "token"),
            (url.replace("Count", "Duke"), 404, "no such title"), (f"{url}&start=x", 400, "start")]:
        refused = Fetcher(target)
        assert refused.status == status and words in refused.master
    older = Fetcher(url)
    for name, status in ("0-125.ts", 404), ("2.m3u8", 404), ("0.mp4", 404):
        assert older.get(f"{older.folder}/{name}")[0] == status
    assert older.get(f"B{older.folder[1:]}/0-0.ts")[0] == 403
    newer = Fetcher(url)
    assert older.get(f"{older.folder}/0-0.ts")[0] == 409
    assert newer.read("0-0.ts")


def test_with_a_certificate_all_but_health_and_metrics_needs_https(cluster):
    host = cluster.nodes["gateway:0"]["address"].split(":")[0]
    certificate = cluster.folder / "site.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=kvod",
                    "-addext", f"subjectAltName=IP:{host}", "-keyout", cluster.folder / "site.key",
                    "-out", certificate], check=True, capture_output=True)
    configure_gateway(cluster, 'certificate = "site.pem"\nprivate_key = "site.key"')

    assert metric(cluster, "kvod_gateway_full{") == 0
    assert Fetcher(hls_url(cluster, 11)).master == "Use https:// here."
    url = hls_url(cluster, 11, "https")
    with urllib.request.urlopen(url, context=ssl.create_default_context(cafile=certificate)) as got:
        assert got.read().startswith(b"#EXTM3U")
    assert decode_numbers("-i", url, "-t", 2) == list(range(2 * FPS))
    with chromium("--ignore-certificate-errors") as browser:
        browser.get(f"{url.split('/hls')[0]}/#token={token(cluster, 11)}")
        wait_until(lambda: browser.find_elements("css selector", ".start"))[0].click()
        wait_until(lambda: browser.execute_script("return picture.dataset.frame > 25"))

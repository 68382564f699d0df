"""HEVC, 4K, 10 bits and HDR reach a player as the master has them."""

import contextlib
import json
import os
import struct
import urllib.request

import pytest

from film_checks import ffmpeg, picture_checksums
from harness import Cluster
from known_films import AAC, boxes_grown, counter, make, numbers, pictures, tones
from players import CableBox, PageSocket, hls_url, rtsp_url, save_place
from viewing import TITLE, Watcher, runs_of, token

# `HEVC_SIZE=3840x2160` tries the same at full size, which takes some minutes.
SIZE = os.environ.get("HEVC_SIZE", "1936x200")
LIGHT = ("master-display=G(13250,34500)B(7500,3000)R(34000,16000)WP(15635,16450)L(10000000,1):"
         "max-cll=1000,400")
PQ = ("-pix_fmt yuv420p10le -color_primaries bt2020 -color_trc smpte2084 "
      "-colorspace bt2020nc").split()
CLOSED = "keyint=25:scenecut=0:open-gop=0"


def x265(parameters):
    """With two frames at once, x265 has been seen to hang on a master with a bounded rate."""
    return ["-c:v", "libx265", "-preset", "ultrafast", "-x265-params",
            f"log-level=none:pools=4:frame-threads=1:{parameters}"]


def tags(film):
    """Each way in which some picture of the film says that it is to be shown."""
    def of(picture):
        light = {str(data) for data in picture.get("side_data_list", [])
                 if data["side_data_type"].startswith(("Mastering", "Content light"))}
        keys = "width height pix_fmt color_range color_space color_primaries color_transfer"
        return *map(picture.get, keys.split()), *sorted(light)
    return set(map(of, pictures(film)))


def frames_of(master, film):
    """Which of the master's pictures the film has, sample for sample, or -1 for any other."""
    known = {checksum: number for number, checksum in enumerate(picture_checksums(master))}
    return [known.get(checksum, -1) for checksum in picture_checksums(film)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--max-bitrate-kbps", 18000) as running:
        yield running


@pytest.fixture(scope="module")
def master(cluster, tmp_path_factory):
    film = make(tmp_path_factory.mktemp("master") / "hdr.mp4",
                *counter(16, size=SIZE, more=",noise=alls=12:allf=t"), *tones(16, 440), *AAC, *PQ,
                *x265(f"{CLOSED}:{LIGHT}:bitrate=14000:vbv-maxrate=14000:vbv-bufsize=5000"))
    assert cluster.json("ingest", film, "--name", TITLE)["work"] == "copied"
    return film


def test_the_catalog_describes_it(cluster, master):
    [title] = [each for each in cluster.json("titles")["titles"] if each["name"] == TITLE]
    assert (title["codec"], f"{title['width']}x{title['height']}") == ("hevc", SIZE)
    assert 12000 < title["rate_kbps"] <= 18000


def test_a_box_shows_its_very_pictures_through_jumps_and_a_failure(cluster, master, tmp_path):
    seen = tmp_path / "seen.ts"
    viewer = Watcher(cluster, 1, seen, "--start", 120)
    viewer.press("jump 20", "playing")
    viewer.press("jump 243", "playing")
    [session] = cluster.json("sessions", 1)["sessions"]
    cluster.signal(session["node"])
    assert viewer.process.wait(90) == 0
    runs = runs_of(frames_of(master, seen))
    assert (runs[0].start, runs[-1]) == (120, range(243, 400))
    assert [run.start for run in runs[1:-1]] in ([], [20])
    assert tags(seen) == tags(master) and len(min(tags(master))) == 9
    cluster.wait_until_healthy()


def test_hls_has_its_very_pictures_and_says_what_they_need(cluster, master, tmp_path):
    url = hls_url(cluster, 2)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        playlist = response.read().decode()
    assert "hvc1.2.4." in playlist and f"RESOLUTION={SIZE},VIDEO-RANGE=PQ" in playlist
    ffmpeg("-i", url + "&start=10", "-c", "copy", tmp_path / "seen.ts")
    assert frames_of(master, tmp_path / "seen.ts")[-150:] == list(range(250, 400))
    assert tags(tmp_path / "seen.ts") == tags(master)


def test_rtsp_resumes_inside_a_group(cluster, master, tmp_path):
    seen = tmp_path / "seen.ts"
    left_at = save_place(cluster, 3, 302)
    with CableBox(rtsp_url(cluster, 3)) as box:
        assert box.ask("PLAY") == 200
        while float(box.ask("GET_PARAMETER", "position") and box.body.split()[1]) < 15:
            box.watch(0.5)
        seen.write_bytes(box.film)
    ffmpeg("-i", seen, "-an", "-c", "copy", "-frames", 350 - left_at // 25 * 25,
           tmp_path / "whole.ts")
    assert frames_of(master, tmp_path / "whole.ts") == list(range(left_at, 350))
    assert tags(tmp_path / "whole.ts") == tags(master)


def test_the_web_page_is_told_at_the_opening_that_it_cannot_play_it(cluster, master):
    with contextlib.closing(PageSocket(cluster)) as page:
        page.send(json.dumps({"token": token(cluster, 6), "title": TITLE, "frame": 0}))
        notice = page.receive()
    assert (notice["event"], notice["may_pass"]) == ("refused", False) and "HEVC" in notice["text"]


def test_a_scan_costs_no_more_than_play_and_keeps_the_tags(bench):
    film = make(bench / "a.mkv", *counter(20, more=",noise=alls=40"), *PQ,
                *x265(f"keyint=12:scenecut=0:open-gop=0:qp=20:{LIGHT}"))
    bench.ingest(film)
    most_bytes = bench.printed["rate_kbps"] * 125 / 4.2
    assert int(pictures(film)[0]["pkt_size"]) > most_bytes
    viewer = Watcher(bench.cluster, 4, bench / "seen.ts", title=bench.folder.name)
    viewer.press("scan 8", "scanning")
    assert viewer.process.wait(60) == 0
    shown = numbers(bench / "seen.ts")[-6:]
    assert shown == sorted(set(shown)) and all(frame % 12 == 0 for frame in shown)
    assert all(int(each["pkt_size"]) <= most_bytes for each in pictures(bench / "seen.ts")[-6:])
    assert tags(bench / "seen.ts") == tags(film)


def test_open_groups_are_encoded_again_with_nothing_else_lost(bench):
    film = make(bench / "a.mp4", *counter(2, size=SIZE), *PQ,
                *x265(f"keyint=24:bframes=3:b-adapt=0:{LIGHT}"))
    held = bench.ingest(film)
    assert (bench.printed["work"], bench.listed()["codec"]) == ("transcoded", "hevc")
    assert numbers(held) == list(range(50)) and tags(held) == tags(film)
    assert bench.named("--codec h264") and not bench.named("tone-mapped")


@pytest.mark.parametrize("groups", [CLOSED, "keyint=25:scenecut=0:bframes=3:b-adapt=0"])
def test_eight_bits_from_a_transport_stream_start_and_jump_exactly(bench, groups):
    film = make(bench / "a.ts", *counter(12, more=",noise=alls=9:allf=t"), *x265(groups))
    bench.ingest(film)
    viewer = Watcher(bench.cluster, 5, bench / "seen.ts", "--start", 31, title=bench.folder.name)
    viewer.press("jump 262", "playing")
    assert viewer.process.wait(60) == 0
    before, after = runs_of(frames_of(film, bench / "seen.ts"))
    assert (before.start, after) == (31, range(262, 300))


def test_light_levels_that_only_the_container_has_are_written_into_the_pictures(bench):
    display = struct.pack(">I4s8H2I", 32, b"mdcv", 13250, 34500, 7500, 3000, 34000, 16000, 15635,
                          16450, 10_000_000, 1)
    (bench / "a.mp4").write_bytes(boxes_grown(
        make(bench / "plain.mp4", *counter(2), *PQ, *x265(CLOSED)).read_bytes(),
        (b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"hev1"),
        display + struct.pack(">I4s2H", 12, b"clli", 1000, 400)))
    stated = make(bench / "stated.mp4", *counter(2), *PQ, *x265(f"{CLOSED}:{LIGHT}"))
    assert tags(bench.ingest(bench / "a.mp4")) == tags(stated)


def test_the_operator_may_have_it_made_for_every_box(bench):
    film = make(bench / "a.mp4", *counter(1, size=SIZE), *PQ, *x265(f"{CLOSED}:{LIGHT}"))
    [(width, _, *rest)] = tags(bench.ingest(film, "--codec", "h264"))
    assert (width, rest) == (1920, ["yuv420p", "tv", "bt709", "bt709", "bt709"])
    assert bench.listed()["codec"] == "h264"

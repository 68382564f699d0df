"""A ladder of rates: who takes which, and what becomes of it in the catalog."""

import itertools
import re
import signal

import pytest

from apps import Manifest, ask_for_key, cmaf_url, dash_url
from film_checks import ffprobe, make_small_film, stock_film
from harness import kvod, wait_until
from machines import Machines
from players import Fetcher, hls_url, records_of, restart_gateway
from titles import editions, on_view
from viewing import COUNTER_GRAPH, FPS, TITLE, Watcher, decode_numbers, sessions, token

LADDER = "270p:1200,90p:600"
HEIGHTS = 360, 270, 90
SEGMENTS = 12
FRAMES_EACH = 24
subscribers = itertools.count(1)


@pytest.fixture(scope="module")
def title(cluster):
    master = stock_film("-filter_complex", COUNTER_GRAPH, "-t", SEGMENTS * FRAMES_EACH / FPS)
    cluster.kvod("ingest", master, "--name", TITLE, "--renditions", LADDER)
    cluster.kvod("ingest", master, "--name", "protected", "--renditions", LADDER, "--protect")
    return on_view(cluster, TITLE)[0]


def height_of(file):
    return ffprobe(file, "-show_streams", "-select_streams", "v")["streams"][0]["height"]


def frames_of(segment):
    return list(range(segment * FRAMES_EACH, (segment + 1) * FRAMES_EACH))


def segment_name(variant, segment):
    return f"v{variant}_0-{segment}.ts".removeprefix("v0_")


@pytest.mark.parametrize("ladder, cause", [
    ("720p", "is not LINESp:KBPS"), ("720p:2200,", "is not LINESp:KBPS"),
    ("720p:-1", "is not LINESp:KBPS"), ("2160p:5000", "from 32 to 1080"),
    ("361p:700", "an even number"), ("360p:7", "at least 100 kbit/s"),
    ("720p:700,360p:700", "360p:700 must have a lower rate than 720p:700"),
    ("1080p:6001", "only 6000 kbit/s"),
    (",".join(f"{n}00p:{n}00" for n in range(1, 8)), "at most 6")])
def test_a_bad_ladder_is_refused_with_the_cause(tmp_path, ladder, cause):
    film = make_small_film(tmp_path / "a.mp4", 1)
    assert cause in kvod("ingest", "--dry-run", film, "--renditions", ladder, expect=2).stderr


def test_each_keeps_to_its_rate_and_its_bandwidth_is_its_peak(cluster, title):
    for rendition, height, kbps in zip(title["renditions"], HEIGHTS[1:], (1200, 900), strict=True):
        assert (rendition["codec"], rendition["height"], rendition["copies"]) == ("h264", height, 3)
        assert rendition["rate_kbps"] <= kbps  # the least is mostly its two tracks of sound
    player = Fetcher(hls_url(cluster, next(subscribers)))
    told = re.findall(r"X-STREAM-INF:BANDWIDTH=(\d+).*RESOLUTION=\d+x(\d+)", player.master)
    assert tuple(int(height) for _, height in told) == HEIGHTS
    for variant, (bandwidth, _) in enumerate(told):
        largest = max(len(player.read(segment_name(variant, segment), f"1-{segment}.ts"))
                      for segment in range(SEGMENTS))
        assert int(bandwidth) == pytest.approx(8 * largest * FPS / FRAMES_EACH, rel=0.05)


def test_a_box_takes_the_best_that_its_line_carries(cluster, title, tmp_path):
    for asset, height in zip([title, *title["renditions"]], HEIGHTS):
        seen = tmp_path / f"{height}.ts"
        watcher = Watcher(cluster, next(subscribers), seen, "--start", 9 * FPS, "--line-kbps",
                          round(1.65 * asset["rate_kbps"]))
        assert watcher.process.wait(60) == 0
        assert height_of(seen) == height


def test_hls_switches_at_any_segment_in_one_session(cluster, title, tmp_path):
    restart_gateway(cluster)  # so that its cache has nothing
    subscriber = next(subscribers)
    player = Fetcher(hls_url(cluster, subscriber))
    for segment, variant in enumerate([2, 0, 1, 1, 2, 1, 0, 0, 2, 0, 2, 1]):
        (tmp_path / "part.ts").write_bytes(player.read(segment_name(variant, segment)))
        assert height_of(tmp_path / "part.ts") == HEIGHTS[variant]
        assert decode_numbers("-i", tmp_path / "part.ts") == frames_of(segment)
    wait_until(lambda: [title["renditions"][0]["id"]] == [
        each["title_id"] for each in sessions(cluster) if each["subscriber"] == subscriber])
    player.read("leave")
    wait_until(lambda: [each["reason"] for each in records_of(cluster, subscriber)] == ["quit"])


def test_one_key_covers_all_and_a_viewing_outlives_the_gateway(cluster, title, tmp_path):
    secret = token(cluster, next(subscribers))
    manifest = Manifest(dash_url(cluster, 0, title="protected", secret=secret))
    key = ask_for_key(cluster, secret, manifest.key_id(0))[1].hex()
    for segment, variant in enumerate([1, 0, 2, 1]):
        if segment == 2:
            restart_gateway(cluster, signal.SIGKILL)
        part = manifest.save(tmp_path / "part.mp4", 0, [segment], variant)
        assert b"encv" in part.read_bytes() and b"senc" in part.read_bytes()
        assert decode_numbers("-decryption_key", key, "-seekable", 0, "-i", part) == frames_of(
            segment)
        folder = manifest.names(0, [])[0].split("/")[0]
        assert manifest.get(f"{folder}/{segment_name(variant, segment)}")[0] == 403


@pytest.mark.parametrize("url_of", [hls_url, cmaf_url, dash_url])
def test_ffmpeg_probes_all_and_plays_the_least(cluster, title, url_of):
    restart_gateway(cluster)
    assert decode_numbers("-i", url_of(cluster, next(subscribers)), "-map", "0:v:2", "-frames",
                          4 * FPS) == list(range(4 * FPS))


def files_of(cluster, *titles):
    """How many copies the servers' disks have of each of their assets."""
    return [len([*cluster.folder.glob(f"server-*/{asset['id']}.asset")])
            for title in titles for asset in [title, *title["renditions"]]]


def test_renditions_go_with_their_edition(cluster, tmp_path):
    def ingest(*flags):
        return cluster.json("ingest", film, "--name", "short", *flags)

    def heights():
        return [each["height"] for each in on_view(cluster, "short")[0]["renditions"]]

    film = make_small_film(tmp_path / "first.mp4", 60)
    ladder = "--renditions", "72p:400,36p:300"
    ingest()
    assert "--replace makes" in ingest(*ladder)["changes"][0] and heights() == []
    assert ingest(*ladder, "--replace")["work"] == "copied" and heights() == [72, 36]
    for flags in ladder, ["--replace"], [*ladder, "--replace"]:
        assert ingest(*flags)["work"] == "already there"
    bare, first = editions(cluster, "short")
    least = first["renditions"][-1]
    player = Fetcher(hls_url(cluster, next(subscribers), title="short"))
    player.read("v2_0-0.ts")

    film = make_small_film(tmp_path / "second.mp4", 60)
    ingest("--replace")
    [second] = on_view(cluster, "short")
    assert heights() == [72, 36] and second["id"] != first["id"]
    player.read("v1_0-1.ts")
    assert "still watching" in cluster.kvod("titles", "purge", first["id"], expect=1).stderr
    assert "is a rendition" in cluster.kvod("titles", "purge", least["id"], expect=1).stderr
    cluster.kvod("titles", "retire", "short")
    cluster.kvod("titles", "unretire", first["id"])
    cluster.kvod("titles", "purge")
    wait_until(lambda: files_of(cluster, bare, second, first) == [0] * 4 + [3] * 3)

    film = tmp_path / "first.mp4"
    ingest("--renditions", "none", "--replace")
    assert heights() == []


def test_a_rendition_is_restored_mended_and_made_again(tmp_path):
    def listed():
        [title] = on_view(cluster, "film")
        return title

    def lose(copies):
        for file in [*cluster.folder.glob(f"server-*/{rendition['id']}.asset")][:copies]:
            file.unlink()

    with Machines(tmp_path / "state") as cluster:
        film = make_small_film(tmp_path / "film.mp4", 4)
        cluster.kvod("ingest", film, "--renditions", "36p:300")
        [rendition] = listed()["renditions"]
        cluster.kvod("backup", tmp_path / "backup")
        cluster.await_copies_of_the_catalog("film")
        for source in tmp_path / "backup", "--from-nodes":
            cluster.empty_the_store()
            assert not cluster.json("restore", source).get("without_keys")
            wait_until(lambda: listed()["renditions"] == [rendition])
        lose(2)
        wait_until(lambda: files_of(cluster, listed()) == [3, 3])
        cluster.wait_until_healthy()
        (tmp_path / "part.ts").write_bytes(
            Fetcher(hls_url(cluster, 1, title="film") + "&start=0").read("v1_0-0.ts"))
        assert height_of(tmp_path / "part.ts") == 36
        lose(3)
        wait_until(lambda: listed()["state"] == "lost")
        cluster.kvod("ingest", film, "--disks-gone")
        assert listed()["state"] == "on view" and files_of(cluster, listed()) == [3, 3]
        cluster.switch_off(*cluster.running)


def test_a_lost_variant_holds_up_no_other(tmp_path):
    with Machines(tmp_path / "state") as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 2), "--renditions", "36p:300")
        [title] = on_view(cluster, "film")
        servers = [node for node in cluster.running if node.startswith("server")]
        cluster.switch_off(*servers)
        for file in cluster.folder.glob(f"server-*/{title['id']}.asset"):
            file.unlink()
        cluster.switch_on(*servers)
        wait_until(lambda: cluster.kvod(
            "watch", "film", "--output", tmp_path / "box.ts", expect=None).returncode == 0)
        assert height_of(tmp_path / "box.ts") == 36
        url = hls_url(cluster, 1, title="film")
        player = wait_until(lambda: (new := Fetcher(url)).master.count("X-STREAM-INF") == 1 and new)
        folder = re.search(r"^(\S+)/v1_0.m3u8", player.master, re.MULTILINE)[1]
        assert [player.get(f"{folder}/{name}")[0] for name in ("0-0.ts", "v1_0-0.ts")] == [404, 200]

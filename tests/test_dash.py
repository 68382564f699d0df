"""DASH, and HLS in fragmented MP4, of films that are not protected."""

import struct
import time

import pytest

from apps import Manifest, app_in_chromium, boxes, cmaf_url, dash_url
from browsers import asleep, hls_js_in_chromium
from film_checks import ffmpeg, ffprobe, make_film
from harness import wait_until
from players import save_place
from viewing import FPS, decode_numbers, ingest_counter_film


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


def test_ffmpeg_plays_both_from_one_cache(cluster):
    for url in dash_url(cluster, 1), cmaf_url(cluster, 2):
        assert decode_numbers("-i", url, "-frames", 3 * FPS) == list(range(3 * FPS))


def test_hls_js_resumes_with_each_picture_at_its_own_time(cluster):
    place = save_place(cluster, 3, 1507)
    with hls_js_in_chromium() as player:
        player.play(cmaf_url(cluster, 3))
        assert player.watch_past(place + FPS)[0] >= place - 1


@pytest.mark.parametrize(("subscriber", "setting"), [
    (30, ""), pytest.param(31, "player.resetConfiguration();", marks=pytest.mark.xfail(
        raises=AssertionError, strict=True, reason="its default seeks ahead"))],
    ids=["as advised", "by default"])
def test_shaka_player_skips_no_film_while_its_device_holds_it_up(cluster, subscriber, setting):
    with app_in_chromium("Shaka Player") as app:
        app.script += setting
        app.play(dash_url(cluster, subscriber), reports=True)
        app.watch_past(FPS)
        with asleep(app.driver, "AudioService"):  # the sound is a video's clock
            time.sleep(3)
        app.watch_past(app.run("return seen.at(-1)[0]") + FPS)
        assert app.run("return player.getStats().stallsDetected") > 0
        assert app.run("return video.played.length") == 1


def test_trick_play_has_the_first_picture_of_each_segment(cluster, tmp_path):
    manifest = Manifest(dash_url(cluster, 4))
    key_frames = manifest.save(tmp_path / "key.mp4", -1, [0, 1, 60])
    assert decode_numbers("-i", key_frames) == [0, 24, 1440]


def times_of(file):
    """Of each fragment's start and end."""
    for fragment in boxes(file.read_bytes(), "moof", "traf"):
        [(start,)] = [struct.unpack(">4xQ", box) for box in boxes(fragment, "tfdt")]
        [run] = boxes(fragment, "trun")
        yield start, start + sum(length for length, in struct.iter_unpack(">I12x", run[12:]))


def test_nothing_drifts_from_the_manifest_and_every_segment_that_it_implies_exists(
        cluster, tmp_path):
    film = make_film(tmp_path / "ntsc.mp4", "-ar", 44100, "-ac", 1, "-preset", "ultrafast", "-g",
                     15, picture="s=64x36:r=30000/1001:d=600.3")
    cluster.kvod("ingest", film)
    manifest = Manifest(dash_url(cluster, 5, title="ntsc"))
    template = manifest.sets[0].find("{*}SegmentTemplate")
    each = int(template.get("duration")) / int(template.get("timescale"))
    last = int(float(manifest.root.get("mediaPresentationDuration")[2:-1]) // each)
    for track, ticks, leeway in (0, 30000, 1e-6), (1, 44100, 1024 / 44100):
        starts, ends = zip(*times_of(manifest.save(tmp_path / "end.mp4", track,
                                                   range(last - 2, last + 1))))
        assert starts[0] / ticks == pytest.approx((last - 2) * each, abs=leeway)
        assert starts[1:] == ends[:-1]
        assert manifest.get(manifest.names(track, [last + 1])[1])[0] == 404


def test_dolby_sound_has_its_twin_and_a_track_that_has_ended_has_its_own_rate(cluster, tmp_path):
    film = tmp_path / "short.mp4"
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=160x90:d=30", "-f", "lavfi", "-i", "sine=r=48000:d=30",
           "-f", "lavfi", "-i", "sine=r=44100:d=18", "-map", 0, "-map", 1, "-map", 2, "-c:a:0",
           "eac3", "-ac:a:0", 6, "-c:a:1", "aac", "-g", 12, film)
    cluster.kvod("ingest", film)
    manifest = Manifest(dash_url(cluster, 6, title="short") + "&start=25")
    for track, *traits in (3, "aac", 44100, 1), (2, "aac", 48000, 2), (1, "eac3", 48000, 6):
        part = manifest.save(tmp_path / "sound.mp4", track, [15])
        [served] = ffprobe(part, "-show_streams")["streams"]
        assert [served["codec_name"], int(served["sample_rate"]), served["channels"]] == traits
        assert served["time_base"] == f"1/{traits[1]}"
        ffmpeg("-i", part, "-f", "null", "-")


@pytest.mark.parametrize("url_of, seconds", [
    (dash_url, 4), (dash_url, 90), (cmaf_url, 90),
    pytest.param(cmaf_url, 4, marks=pytest.mark.xfail(reason="see docs/known-issues.md"))])
def test_shaka_player_has_a_subtitle_at_its_time(cluster, tmp_path, url_of, seconds):
    name = f"{url_of.__name__}{seconds}"
    (tmp_path / "words.srt").write_text(f"1\n00:00:01,000 --> 00:00:03,500\n{name}\n")
    film = make_film(tmp_path / "bare.mkv", "-c:a", "aac", picture=f"s=160x90:r=25:d={seconds}")
    ffmpeg("-i", film, "-i", tmp_path / "words.srt", "-map", "0:v", "-map", 1, "-c", "copy",
           "-avoid_negative_ts", "disabled", "-vf", "setpts=PTS-STARTPTS", "-c:v", "libx264",
           "-metadata:s:s", "language=fre", tmp_path / f"{name}.mkv")
    cluster.kvod("ingest", tmp_path / f"{name}.mkv")
    with app_in_chromium("Shaka Player") as app:
        app.play(url_of(cluster, 7, title=name), reports=True)
        wait_until(lambda: app.run("return video.currentTime > 0"))
        assert app.run("return player.getTextTracks()")[0]["language"] == "fr"
        app.run("video.pause(); video.currentTime = 2")
        wait_until(lambda: not app.run("return video.seeking"))
        app.run("player.selectTextTrack(player.getTextTracks()[0])")
        cue = wait_until(lambda: app.run(
            "const [cue] = [...video.textTracks].flatMap((track) => [...track.cues ?? []]);"
            "return cue && [cue.text, cue.startTime, cue.endTime]"))
        assert cue == [name, pytest.approx(1, abs=0.01), pytest.approx(3.5, abs=0.01)]


def test_silence_after_a_track_has_ended_is_timed_by_that_tracks_own_rate(cluster, tmp_path):
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=160x90:d=40", "-f", "lavfi", "-i", "sine=r=44100:d=5",
           "-c:v", "libx264", "-preset", "ultrafast", "-g", 12, "-ac", 2, tmp_path / "tail.mp4")
    cluster.kvod("ingest", tmp_path / "tail.mp4")
    manifest = Manifest(dash_url(cluster, 44, title="tail") + "&start=30")
    sound = ffprobe(manifest.save(tmp_path / "sound.mp4", 1, [32]), "-show_streams")["streams"][0]
    assert sound["sample_rate"] == "44100"
    assert float(sound["start_time"]) == pytest.approx(32 * 0.96, abs=0.1)

"""What ingest keeps of a master as it is: B-frames, Dolby sound and subtitles."""

import json

import pytest

from film_checks import ffmpeg, picture_checksums
from harness import kvod
from known_films import (AAC, KEPT, RECODED, SIX, assert_in_step, beeps, counter, flashes, make,
                         numbers, pictures, source, tones, tracks)


def with_b_frames(group, more=""):
    return ["-c:v", "libx264", "-preset", "veryfast", "-pix_fmt", "yuv420p", "-x264-params",
            f"keyint={group}:scenecut=0:bframes=3:b-adapt=0{more}"]


@pytest.mark.parametrize("container, rate, group", [
    ("mp4", 25, 25), ("mkv", "24000/1001", 24), ("ts", "30000/1001", 15), ("mov", 50, 5)])
def test_b_frames_are_kept(bench, container, rate, group):
    film = make(bench / f"a.{container}", *flashes(4, rate, ",noise=alls=9:allf=t"), *beeps(4),
                *with_b_frames(group), *AAC)
    held = bench.ingest(film)
    assert bench.printed["work"] == "copied"
    assert picture_checksums(held) == picture_checksums(film)
    shown = pictures(held)
    times = [picture["pts"] for picture in shown]
    assert "B" in {picture["pict_type"] for picture in shown}
    assert times == sorted(set(times)) and times[0] == 18000
    assert_in_step(held, 2)


@pytest.mark.parametrize("name, options, reason", [
    ("a.mp4", with_b_frames(12, ":open-gop=1"), "no key frames at even steps"),
    ("a.mp4", with_b_frames(50), "--longest-group 2 would allow"),
    ("a.mp4", with_b_frames(60), "no key frames at even steps"),
    ("a.avi", with_b_frames(12), "out of order"),
])
def test_other_b_frames_are_encoded_in_order_and_it_says_why(bench, name, options, reason):
    held = bench.ingest(make(bench / name, *counter(4), *options))
    assert reason in bench.printed["why_transcoded"]
    assert numbers(held) == list(range(100))


def test_longer_groups_are_kept_if_the_operator_says_so(bench):
    film = make(bench / "a.mp4", *counter(5), *with_b_frames(50))
    bench.ingest(film, "--longest-group", 2)
    assert bench.printed["work"] == "copied"
    bench.cluster.kvod("watch", bench.folder.name, "--start", 63, "--output", bench / "seen.ts")
    assert numbers(bench / "seen.ts") == list(range(63, 125))
    kvod("ingest", "--dry-run", "--longest-group", 3, film, expect=2)


def test_a_master_is_kept_though_its_key_frames_are_too_large_for_a_scan(bench):
    still = source("color=gray:s=640x360:r=25:d=2,noise=alls=60")
    film = make(bench / "a.mp4", *still, *with_b_frames(25, ":qp=16"))
    assert int(pictures(film)[0]["pkt_size"]) * 8 * 4.2 > 6e6
    held = bench.ingest(film)
    assert picture_checksums(held) == picture_checksums(film)


def test_a_long_group_must_leave_time_for_repairs(tmp_path):
    film = make(tmp_path / "a.mp4", *source("color=gray:s=320x180:r=25:d=2,noise=alls=60:allf=t"),
                *with_b_frames(50, ":qp=30"))

    def printed_at(share):
        kbps = round(film.stat().st_size * 8 / 2000 / share)
        flags = "--longest-group", 2, "--bitrate-kbps", kbps
        return kvod("ingest", "--dry-run", *flags, film).stdout

    assert "copied" in printed_at(0.65)
    assert "transcoded because a group of pictures has" in printed_at(0.85)


def frames_of_sound(film):
    lines = ffmpeg("-i", film, "-map", "0:a:0", "-c", "copy", "-f", "framemd5", "-").splitlines()
    return [line.split(b",")[5] for line in lines if not line.startswith(b"#")]


@pytest.mark.parametrize("codec, container, pictures", [
    ("ac3", "mkv", KEPT), ("eac3", "mp4", RECODED), ("ac3", "ts", RECODED), ("eac3", "ts", KEPT)])
def test_dolby_sound_is_kept_as_it_is(bench, codec, container, pictures):
    film = make(bench / f"a.{container}", *counter(3), *tones(3, *SIX, layout="5.1"), *pictures,
                "-c:a", codec)
    held = bench.ingest(film)
    assert [(track["codec_name"], track["channels"]) for track in tracks(held)] == [(codec, 6)]
    # Only a frame that begins before the first picture, or after the last, may go.
    kept, given = frames_of_sound(held), frames_of_sound(film)
    assert b"".join(kept) in b"".join(given) and len(kept) >= len(given) - 2
    assert bench.printed["audio_tracks"] == 1 and bench.named("with a twin in AAC")


def test_dolby_sound_gives_way_where_it_would_starve_the_picture(tmp_path):
    film = make(tmp_path / "a.mkv", *counter(1), *tones(1, *SIX, layout="5.1"), "-c:a", "ac3")
    assert "as AAC" in kvod("ingest", "--dry-run", "--bitrate-kbps", 800, film).stdout


CUES = """1
00:00:00,500 --> 00:00:01,250
1 < 2 & <i>café</i>
a --> b

2
00:00:01,500 --> 00:00:09,000
The end
"""


@pytest.mark.parametrize("container, codec", [
    ("mkv", "srt"), ("mkv", "ass"), ("mkv", "webvtt"), ("mp4", "mov_text")])
def test_text_subtitles_are_kept_on_the_films_clock(bench, container, codec):
    cues = CUES.replace("1 < 2 & ", "") if codec == "webvtt" else CUES  # FFmpeg writes them bare
    (bench / "a.srt").write_text(cues.replace("a --> b", "a > b"))
    bench.ingest(make(bench / f"a.{container}", *counter(2), "-i", bench / "a.srt", *KEPT,
                      "-c:s", codec, "-output_ts_offset", 7 if container == "mkv" else 0))
    text = bench.cluster.kvod("export", bench.folder.name, "--subtitles", 0, "--output", "-").stdout
    opening = "" if codec == "webvtt" else "1 &lt; 2 &amp; "
    assert text.startswith(f"WEBVTT\n\n00:00:00.500 --> 00:00:01.250\n{opening}<i>café</i>\na ")
    assert text.endswith(" b\n\n00:00:01.500 --> 00:00:02.000\nThe end\n")
    assert bench.printed["changes"] == []


def test_the_flags_of_tracks_are_kept(bench):
    (bench / "a.srt").write_text(CUES)
    held = bench.ingest(make(
        bench / "a.mkv", *counter(1), *tones(1, 400), "-i", bench / "a.srt", *KEPT, *AAC,
        "-map", 0, "-map", 1, "-map", 1, "-map", 2, "-map", 2,
        "-disposition:a:1", "visual_impaired", "-disposition:s:0", "forced",
        "-metadata:s:s:0", "language=fr", "-metadata:s:s:1", "title=English (SDH)",
        "-metadata:s:a", "language=eng"))
    assert [track["disposition"]["visual_impaired"] for track in tracks(held)] == [0, 1]
    assert [track["described"] for track in bench.listed()["audio"]] == [False, True]
    plain = {"commentary": False, "caption_service": ""}
    assert bench.listed()["subtitles"] == [
        {"language": "fra", "forced": True, "hearing_impaired": False, **plain},
        {"language": "und", "forced": False, "hearing_impaired": True, **plain}]


def test_a_file_servers_own_folders_hold_no_films(tmp_path):
    film = make(tmp_path / "a.mp4", *counter(0.2), *KEPT).read_bytes()
    own = ["#recycle", "Drama/@eaDir/a.mp4", "#snapshot", "@Recycle", "@Recently-Snapshot",
           "$RECYCLE.BIN/S-1-5", "System Volume Information", "~snapshot", "__MACOSX",
           "Drama/Plex Versions/Optimized for TV"]
    ordinary = ["#Alive", "@home", "Recycled", "Snapshot", "Trash"]
    for number, folder in enumerate(own + ordinary):
        (tmp_path / "share" / folder).mkdir(parents=True)
        (tmp_path / "share" / folder / f"{number}.mp4").write_bytes(film)
    done = kvod("ingest", "--dry-run", "--json", tmp_path / "share")
    taken = sorted(int(json.loads(line)["title"]) for line in done.stdout.splitlines())
    assert taken == list(range(len(own), len(own + ordinary)))
    assert done.stderr.count("a file server's own") == len(own)
    kvod("ingest", "--dry-run", tmp_path / "share" / "#recycle")

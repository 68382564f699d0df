"""Ingest of kinds of file beyond the awkward films, and what it does to a running cluster."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from film_checks import assert_sound_in_step, ffmpeg, ffprobe, make_film, picture_checksums
from harness import Cluster, kvod, wait_until

FITS = ["-c:v", "libx264", "-g", 12, "-sc_threshold", 0, "-bf", 0, "-c:a", "aac"]


def ingested(cluster, film):
    """Returns what ingest printed, and the asset as MPEG-TS."""
    printed = cluster.json("ingest", film)
    asset = film.with_name(f"{film.name}.exported.ts")
    cluster.kvod("export", "--output", asset, "--", printed["title"])
    return printed, asset


def refusal(film, *flags):
    return kvod("ingest", "--dry-run", *flags, film, expect=1).stderr


def is_published(cluster, name):
    return name in [title["name"] for title in cluster.json("titles")["titles"]]


@pytest.mark.parametrize("container", ["mp4", "mkv", "ts", "flv"])
def test_a_film_that_fits_keeps_its_very_pictures(cluster, tmp_path, container):
    film = tmp_path / f"fits-{container}.{container}"
    printed, asset = ingested(cluster, make_film(film, *FITS, picture="s=320x180:r=24000/1001:d=4"))
    assert printed["work"] == "copied"
    assert picture_checksums(asset) == picture_checksums(film)
    assert_sound_in_step(asset, 4)


@pytest.mark.parametrize(
    "name, options, picture",
    [
        ("vp9.webm", ["-deadline", "realtime"], "s=320x180:r=25:d=4"),
        ("xvid.avi", ["-c:a", "pcm_s16le"], "s=320x180:r=25:d=4"),
        ("prores.mov", ["-c:v", "prores", "-c:a", "pcm_s24le"], "s=320x180:r=25:d=4"),
        ("dvd.vob", ["-c:v", "mpeg2video", "-c:a", "ac3"], "s=352x288:r=25:d=4"),
        ("slow-motion.mp4", [], "s=160x90:r=240:d=4"),
        ("seven-one.mkv", ["-ac", 8, "-ar", 96000, "-c:a", "flac"], "s=160x90:r=25:d=4"),
        ("hdr.mkv", ["-pix_fmt", "yuv420p10le", "-color_trc", "smpte2084", "-colorspace",
                     "bt2020nc", "-color_primaries", "bt2020"], "s=160x90:r=25:d=4"),
        ("late-key-frame.mp4", [*FITS, "-force_key_frames", 3.1], "s=160x90:r=25:d=4"),
        ("-i http:x; $(y) %d [z].mp4", [], "s=160x90:r=25:d=4"),
    ],
)
def test_other_kinds_of_film_are_transcoded_in_step(cluster, tmp_path, name, options, picture):
    printed, asset = ingested(cluster, make_film(tmp_path / name, *options, picture=picture))
    assert (printed["title"], printed["work"]) == (Path(name).stem, "transcoded")
    assert printed["duration_s"] == pytest.approx(4, abs=0.1)
    assert len(picture_checksums(asset)) == printed["frames"]
    assert_sound_in_step(asset, 4)


def test_frames_that_were_trimmed_away_stay_away(cluster, tmp_path):
    whole, trimmed = make_film(tmp_path / "whole.mp4", *FITS), tmp_path / "trimmed.mp4"
    ffmpeg("-ss", 1.32, "-i", whole, "-c", "copy", trimmed)
    assert cluster.json("ingest", trimmed)["frames"] == len(picture_checksums(trimmed)) == 67


def test_an_encrypted_film_is_refused(tmp_path):
    secrets = ["-encryption_key", "5" * 32, "-encryption_kid", "7" * 32]
    film = make_film(tmp_path / "a.mp4", *FITS, "-encryption_scheme", "cenc-aes-ctr", *secrets)
    assert "it is encrypted" in refusal(film)


def test_a_film_shot_upright_is_turned(cluster, tmp_path):
    level = make_film(tmp_path / "level.mp4", *FITS)
    ffmpeg("-i", level, "-c", "copy", "-metadata:s:v", "rotate=90", tmp_path / "upright.mp4")
    _, asset = ingested(cluster, tmp_path / "upright.mp4")
    video = ffprobe(asset, "-show_streams")["streams"][0]
    assert (video["width"], video["height"]) == (180, 320)


def test_a_recording_whose_picture_size_changes_plays_whole(cluster, tmp_path):
    reels = [make_film(tmp_path / f"{size}.ts", "-c:v", "libx264", picture=f"s={size}:r=25:d=3")
             for size in ("320x180", "160x120")]
    (tmp_path / "resized.ts").write_bytes(b"".join(reel.read_bytes() for reel in reels))
    printed, asset = ingested(cluster, tmp_path / "resized.ts")
    assert printed["duration_s"] == pytest.approx(6, abs=0.2)
    assert len(picture_checksums(asset)) == printed["frames"]


def test_sound_that_starts_late_and_ends_early_stays_in_step(cluster, tmp_path):
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=160x90:r=25:d=30", "-itsoffset", 1, "-f", "lavfi",
           "-i", "sine=b=2:r=48000:d=3", tmp_path / "brief-sound.mkv")
    printed, asset = ingested(cluster, tmp_path / "brief-sound.mkv")
    assert printed["frames"] == 750
    assert_sound_in_step(asset, 4)


def test_slides_that_start_after_their_sound_stay_in_step(cluster, tmp_path):
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=160x90:r=2:d=4", "-itsoffset", -1.2, "-f", "lavfi",
           "-i", "sine=b=2:r=48000:d=5,adelay=200", "-c:a", "pcm_s16le", tmp_path / "slides.mkv")
    assert_sound_in_step(ingested(cluster, tmp_path / "slides.mkv")[1], 4)


def test_noise_after_calm_costs_at_most_one_stream_in_any_second(cluster, tmp_path):
    noise = "noise=alls=90:allf=t:enable='mod(floor(t),2)'"
    film = make_film(tmp_path / "noise.mkv", *FITS, "-vf", noise, "-crf", 18, "-preset",
                     "ultrafast", picture="s=640x360:r=25:d=6")
    printed, asset = ingested(cluster, film)
    assert printed["work"] == "transcoded"
    pictures = ffprobe(asset, "-select_streams", "v", "-show_packets")["packets"]
    keys = [picture for picture in pictures if "K" in picture["flags"]]
    assert keys == pictures[::12]
    starts = [int(key["pos"]) for key in keys]
    busiest = max(end - start for start, end in zip(starts, starts[2:])) * 8 / 0.96
    assert 4e6 < busiest <= 6e6
    assert max(int(key["size"]) for key in keys) * 8 * 4.2 <= 6e6


@pytest.mark.parametrize("name, options", [("a.mp4", ["-movflags", "+faststart"]), ("a.mkv", [])])
def test_a_film_cut_short_after_its_header_is_refused(tmp_path, name, options):
    film = make_film(tmp_path / name, *FITS, *options)
    os.truncate(film, film.stat().st_size * 6 // 10)
    assert "cut short" in refusal(film)


def test_what_is_not_a_film_is_refused_with_the_reason(tmp_path):
    film = make_film(tmp_path / "film.ts")
    ffmpeg("-i", film, "-frames:v", 1, tmp_path / "cover.jpg")
    ffmpeg("-i", film, "-i", tmp_path / "cover.jpg", "-map", "0:a", "-map", 1, "-c:v", "copy",
           "-disposition:v", "attached_pic", tmp_path / "song.mp4")
    (tmp_path / "playlist.mp4").write_text("ffconcat version 1.0\nfile film.ts\n")
    (tmp_path / "notes.nfo").write_text("A fine film.\n" * 500)
    os.mkfifo(tmp_path / "pipe.ts")
    assert "no picture" in refusal(tmp_path / "song.mp4")
    for name in ("cover.jpg", "playlist.mp4", "notes.nfo"):
        assert "not a film" in refusal(tmp_path / name)
    assert "not a regular file" in refusal(tmp_path / "pipe.ts")
    assert "no such file" in refusal(tmp_path / "absent.mp4")
    assert "too small" in refusal(film, "--bitrate-kbps", 60)
    assert "name" in refusal(film, "--name", "x" * 201)
    assert "UTF-8" in refusal(film, "--name", os.fsdecode(b"caf\xe9"))


def test_a_folder_is_ingested_past_a_bad_file_and_a_repeat_does_nothing(cluster, tmp_path):
    (tmp_path / "season").mkdir()
    make_film(tmp_path / "season" / "Episode.MKV")
    make_film(tmp_path / "pilot.mp4")
    for junk in ("broken.mp4", "._pilot.mp4", "pilot.srt"):
        (tmp_path / junk).write_text("junk")

    def works():
        lines = cluster.kvod("ingest", "--json", tmp_path, expect=1).stdout.splitlines()
        return {Path(each["file"]).stem: each.get("work") for each in map(json.loads, lines)}

    assert works() == {"Episode": "transcoded", "pilot": "transcoded", "broken": None}
    assert works() == {"Episode": "already there", "pilot": "already there", "broken": None}
    shutil.copy(tmp_path / "season" / "Episode.MKV", tmp_path / "pilot.mkv")
    assert "another film" in cluster.kvod("ingest", tmp_path / "pilot.mkv", expect=1).stderr


def test_an_ingest_killed_between_copies_publishes_nothing_and_can_be_repeated(cluster, tmp_path):
    film = make_film(tmp_path / "interrupted.mp4", "-metadata", "title=interrupted")
    held = cluster.status("server:0")["films"]["held"]
    cluster.signal("server:2", signal.SIGSTOP)
    try:
        ingest = cluster.spawn("ingest", film, stderr=subprocess.DEVNULL)
        wait_until(lambda: cluster.status("server:0")["films"]["held"] > held)
        ingest.kill()
        assert "only 2 of 3 copies" in cluster.kvod("ingest", film, expect=1).stderr
    finally:
        cluster.signal("server:2", signal.SIGCONT)
    assert not is_published(cluster, "interrupted")
    assert cluster.json("ingest", film)["work"] == "transcoded"
    assert is_published(cluster, "interrupted")


def test_nothing_is_published_on_fewer_servers_than_the_cluster_file_can_offer(tmp_path):
    film = make_film(tmp_path / "early.mp4")
    with Cluster(tmp_path / "state", "--servers", 1) as small:
        ip = small.nodes["server:0"]["address"].split(":")[0]
        with small.file.open("a") as file:
            file.write(f'\n[[server]]\nid = 1\naddress = "{ip}:7500"\n')
        assert "only 1 of the 2 servers" in small.kvod("ingest", film, expect=1).stderr
        assert not is_published(small, "early")


@pytest.mark.parametrize("shift", ["adelay=55", "atrim=start=0.055,asetpts=PTS-STARTPTS"])
def test_the_check_of_sound_notices_it_just_out_of_step(tmp_path, shift):
    with pytest.raises(AssertionError):
        assert_sound_in_step(make_film(tmp_path / "shifted.ts", "-af", shift, *FITS), 4)

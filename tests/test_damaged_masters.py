"""A master that is not all there is refused, and a whole one is not."""

import contextlib
import hashlib
import json
import os
import random
import re
import signal
import subprocess

import pytest

from film_checks import ffmpeg
from harness import kvod, wait_until
from known_films import AAC, KEPT, assert_in_step, beeps, ffprobe, flashes, make, source

FIRST = ["-movflags", "faststart"]
FRAGMENTS = ["-movflags", "frag_keyframe+empty_moov"]
MASTERS = {
    "a.mxf": ["-c:v", "mpeg2video", "-c:a", "pcm_s16le"],
    "a.avi": ["-c:v", "mpeg4", "-c:a", "mp3"],
    "a.wmv": [],
    "a.mp4": [*KEPT, *FIRST],
    "fragments.mp4": [*KEPT, *FRAGMENTS],
    "a.mov": ["-c:v", "prores", "-c:a", "pcm_s16le", *FIRST],
    "raw.mov": ["-c:v", "v210", "-c:a", "pcm_s16le", *FIRST],
    "a.mkv": [*KEPT, *AAC],
    "a.flv": [*KEPT, *AAC],
    "a.ts": [*KEPT, *AAC],
    "a.mpg": [],
}


def master(folder, name, seconds=6):
    return make(folder / name, *source(f"testsrc2=s=160x96:r=25:d={seconds}"),
                *source(f"sine=d={seconds}:r=48000"), *MASTERS[name])


def dry_run(film, *choices, expect=0):
    return json.loads(kvod("ingest", "--dry-run", "--json", *choices, film, expect=expect).stdout)


@pytest.mark.parametrize("name", MASTERS)
def test_a_master_that_is_cut_short_is_refused(tmp_path, name):
    film = master(tmp_path, name)
    assert dry_run(film)["duration_s"] == pytest.approx(6, abs=0.1)
    data = film.read_bytes()
    starts = sorted(int(packet["pos"]) for packet in ffprobe(film, "-show_packets")["packets"]
                    if "pos" in packet)
    for share in 0.55, 0.8:
        block = int(len(data) * share) // 4096 * 4096
        cuts = [data[:block].ljust(len(data), b"\0")]
        if name not in ("a.ts", "a.mpg", "fragments.mp4"):  # which do not say where they end
            cuts += [data[:block], data[:starts[int(len(starts) * share)]]]
        for cut in cuts:
            film.write_bytes(cut)
            assert "cut short" in dry_run(film, expect=1)["error"]


@pytest.mark.parametrize("name, fill", [
    *((name, bytes) for name in MASTERS if name != "raw.mov"),
    ("a.ts", random.Random(1).randbytes), ("a.mkv", random.Random(1).randbytes)])
def test_a_master_that_is_mostly_damage_is_refused(tmp_path, name, fill):
    film = master(tmp_path, name, 12)
    data = bytearray(film.read_bytes())
    begin, end = len(data) * 15 // 100, len(data) * 85 // 100
    data[begin:end] = fill(end - begin)
    film.write_bytes(data)
    assert re.search("damaged|cut short", dry_run(film, expect=1)["error"])


@pytest.mark.parametrize("harm, words", [
    ("cut", "Run_Time is 6 s"), ("changed", "its checksum is")])
def test_harm_that_leaves_no_trace_in_a_master_is_shown_by_its_package(tmp_path, harm, words):
    film = master(tmp_path, "a.ts" if harm == "cut" else "raw.mov")
    data = bytearray(film.read_bytes())
    name, value = (("Run_Time", "00:00:06") if harm == "cut"
                   else ("Content_CheckSum", hashlib.md5(data).hexdigest()))
    field = f'<App_Data Name="{name}" Value="{value}"/>'
    (tmp_path / "ADI.XML").write_text(
        f'<ADI><Asset><Metadata><AMS Asset_Class="title"/>{field}</Metadata><Asset><Metadata><AMS '
        f'Asset_Class="movie"/>{field}</Metadata><Content Value="{film.name}"/>'
        '</Asset></Asset></ADI>')
    assert dry_run(film)["frames"] == 150
    starts = [int(packet["pos"]) for packet in ffprobe(film, "-show_packets")["packets"]
              if packet["codec_type"] == "video" and "K" in packet["flags"]]
    middle = starts[len(starts) // 2]
    if harm == "cut":
        del data[middle:]
    else:
        data[middle + 1000] ^= 0x10
    film.write_bytes(data)
    assert words in dry_run(film, expect=1)["error"]


def test_a_recording_goes_on_after_a_long_stretch_of_damage(tmp_path):
    film = make(tmp_path / "a.ts", *source("testsrc2=s=160x96:r=25:d=8"), *KEPT, "-muxrate", "24M")
    data = bytearray(film.read_bytes())
    data[8_000_000:16_000_000] = bytes(8_000_000)
    film.write_bytes(data)
    assert "pictures are missing" in dry_run(film, expect=1)["error"]
    printed = dry_run(film, "--gaps", "mark")
    assert printed["frames"] == 200
    assert any("bytes of damage" in each for each in printed["changes"])


@pytest.mark.parametrize("kind", ["avi", "asf", "flv", "matroska", "mxf", "mpegts"])
def test_a_master_that_was_written_to_a_pipe_and_padded_is_whole(tmp_path, kind):
    data = ffmpeg(*source("testsrc2=s=160x96:r=25:d=4"), *source("sine=d=4:r=48000"),
                  *(["-c:a", "aac"] if kind == "flv" else []), "-f", kind, "-")
    (tmp_path / "film").write_bytes(data + bytes(-len(data) % 4096))
    assert dry_run(tmp_path / "film")["duration_s"] == pytest.approx(4, abs=0.2)


def test_an_flv_that_was_piped_with_a_limit_past_its_end_is_whole(tmp_path):
    data = ffmpeg("-i", master(tmp_path, "a.flv"), "-c", "copy", "-t", 60, "-f", "flv", "-")
    (tmp_path / "piped.flv").write_bytes(data)
    assert dry_run(tmp_path / "piped.flv")["duration_s"] == pytest.approx(6, abs=0.2)


@pytest.mark.parametrize("trailer", ["", "+skip_trailer"])
def test_a_master_that_ends_in_raw_silence_is_whole(tmp_path, trailer):
    film = make(tmp_path / "a.mov", *source("testsrc2=s=160x96:d=2"), *source("anullsrc=d=2"),
                "-c:a", "pcm_s16le", "-movflags", "frag_keyframe+empty_moov" + trailer)
    assert bytes(100_000) in film.read_bytes()[-101_000:]
    assert dry_run(film)["frames"] == 50


@pytest.mark.parametrize("codec", ["pcm_u8", "pcm_alaw", "pcm_mulaw"])
def test_zeros_are_not_the_silence_of_every_raw_sound(tmp_path, codec):
    film = make(tmp_path / "a.mov", *source("testsrc2=s=160x96:d=2"), *source("anullsrc=d=2"),
                "-c:a", codec, "-movflags", "frag_keyframe+empty_moov+skip_trailer")
    assert dry_run(film)["frames"] == 50
    film.write_bytes(film.read_bytes()[:-100_000] + bytes(100_000))
    assert "cut short" in dry_run(film, expect=1)["error"]


@pytest.mark.parametrize("fragment", [0, 1, 2, 3, -1, -2])
def test_one_wrong_bit_in_a_fragments_time_does_not_lengthen_the_film(tmp_path, fragment):
    film = make(tmp_path / "a.mp4", *flashes(12), *beeps(12), *KEPT, "-g", 75, *AAC, *FRAGMENTS)
    data = bytearray(film.read_bytes())
    data[[found.start() for found in re.finditer(b"tfdt", data)][fragment] + 13] ^= 0x80
    film.write_bytes(data)
    # After a late fragment of pictures, FFmpeg takes the next for old and drops it.
    choices = ["--gaps", "mark"] if fragment == 2 else []
    if choices:
        assert "3.0 s of its pictures are missing" in dry_run(film, expect=1)["error"]
    assert dry_run(film, *choices)["duration_s"] == pytest.approx(12, abs=0.2)


def test_a_fragment_of_sound_with_a_wrong_time_is_put_in_its_place(bench):
    film = make(bench / "a.mp4", *flashes(8), *beeps(8), *KEPT, "-g", 100, *AAC, *FRAGMENTS)
    data = bytearray(film.read_bytes())
    data[data.rindex(b"tfdt") + 13] ^= 0x80
    film.write_bytes(data)
    assert_in_step(bench.ingest(film), 4)


@pytest.mark.parametrize("change", ["replaced", "rewritten under its old date", "given a window",
                                    "given a mode"])
def test_a_master_that_changes_during_its_ingest_is_refused(cluster, tmp_path, change):
    film, other = (make(tmp_path / f"{colour}.ts", *source(f"color={colour}:s=640x360:d=60"),
                        "-muxrate", "1M") for colour in ("red", "blue"))
    size = min(film.stat().st_size, other.stat().st_size)
    for each in film, other:
        os.truncate(each, size)
    os.utime(film, (0, 0))
    ingest = cluster.spawn("ingest", "--name", change, film, stderr=subprocess.PIPE, text=True)

    def has_read_it_through():
        with contextlib.suppress(OSError), open(f"/proc/{ingest.pid}/io") as counts:
            return int(counts.readline().split()[1]) > 4 * size

    wait_until(has_read_it_through)
    ingest.send_signal(signal.SIGSTOP)
    if change == "replaced":
        other.replace(film)
    elif change == "given a window":
        film.with_suffix(".toml").write_text("licence_opens = 2099-01-01")
    elif change == "given a mode":
        film.chmod(0o600)
    else:
        film.write_bytes(other.read_bytes())
        os.utime(film, (0, 0))
    ingest.send_signal(signal.SIGCONT)
    said = ingest.communicate()[1]
    published = change in [title["name"] for title in cluster.json("titles")["titles"]]
    assert published == (change == "given a mode"), said
    assert published or re.search("changed .*: ingest it again", said)

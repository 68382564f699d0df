"""Ingest keeps a film's length, and its sound in step, whatever its timestamps say."""

import re

import pytest

from known_films import (AAC, KEPT, RECODED, assert_frames, assert_in_step, beeps, counter, flashes,
                         join, loudness, make, numbers, reel, sound, source, tones)


def pes_starts(data, pid):
    """Where each PES packet of one PID begins, in MPEG-TS."""
    for at in range(0, len(data), 188):
        if data[at + 1] & 0x40 and (data[at + 1] & 0x1F) << 8 | data[at + 2] == pid:
            yield at + 4 + (1 + data[at + 4] if data[at + 3] & 0x20 else 0)


def restamp(data, pes, seconds):
    for at in (pes + 9, pes + 14)[:2 if data[pes + 7] & 0x40 else 1]:
        field = int.from_bytes(data[at:at + 5], "big")
        time = (field >> 33 & 7) << 30 | (field >> 17 & 0x7FFF) << 15 | field >> 1 & 0x7FFF
        time = (time + int(seconds * 90000)) % (1 << 33)
        field = (field & 0xF100010001 | (time >> 30) << 33 | (time >> 15 & 0x7FFF) << 17
                 | (time & 0x7FFF) << 1)
        data[at:at + 5] = field.to_bytes(5, "big")


PICTURE, SOUND = 256, 257


@pytest.mark.parametrize("options, pid, index, seconds", [
    (RECODED, PICTURE, 80, 4),
    (KEPT, PICTURE, 80, 0.3),
    (KEPT, PICTURE, 80, -3),
    (RECODED, PICTURE, 80, 30000),
    (KEPT, PICTURE, 0, -1),
    (KEPT, PICTURE, 0, 4),
    (KEPT, PICTURE, -1, 4),
    (KEPT, SOUND, 8, 4),
    (RECODED, SOUND, 8, -3600),
    (RECODED, SOUND, 0, 5),
    (RECODED, SOUND, -1, 5),
])
def test_one_stray_timestamp_changes_nothing(bench, options, pid, index, seconds):
    data = bytearray(make(bench / "whole.ts", *flashes(6), *beeps(6), *options, *AAC).read_bytes())
    restamp(data, list(pes_starts(data, pid))[index], seconds)
    (bench / "a.ts").write_bytes(data)
    assert_in_step(bench.ingest(bench / "a.ts"), 3)
    assert bench.printed["frames"] == 150
    assert bench.named("stray")


@pytest.mark.parametrize("speed, options", [(1.001, [*RECODED, "-c:a", "pcm_s16le"]),
                                            (0.998, [*KEPT, "-g", 5, *AAC]),
                                            (1.01, [*RECODED, *AAC])])
def test_sound_whose_clock_drifts(bench, speed, options):
    drift = f",asetrate=8000,asetpts=PTS/{speed}"
    film = make(bench / "a.mkv", *flashes(90, 10), *beeps(90, round(8000 * speed), drift), *options)
    assert_in_step(bench.ingest(film), 45, slack=0.04)


@pytest.mark.parametrize("name", ["a.mkv", "a.ts"])
@pytest.mark.parametrize("gap", [0.06, 0.5])
def test_sound_with_a_gap(bench, name, gap):
    lost = f",aselect='not(between(t,2,{2 + gap}))'"
    film = make(bench / name, *flashes(6), *beeps(6, more=lost), *KEPT, *AAC)
    assert_in_step(bench.ingest(film), 3, slack=0.04)


def test_pictures_that_pause_while_the_sound_goes_on(bench):
    film = make(bench / "a.ts", *flashes(18, more=",select='not(between(t,2,14))'"), *beeps(18),
                "-fps_mode", "vfr", *RECODED, *AAC)
    assert_in_step(bench.ingest(film), 3)
    assert bench.printed["frames"] == 450


def test_a_still_screen_keeps_its_brief_changes(bench):
    """Theora leaves out the pictures that repeat."""
    assert_in_step(bench.ingest(make(bench / "a.ogv", *flashes(4), *beeps(4))), 2)


@pytest.mark.parametrize("name, options", [
    ("a.avi", [*RECODED, "-c:a", "pcm_s16le"]),
    ("a.mpg", ["-bf", 2]),
    ("a.mkv", ["-c:a", "truehd", "-strict", -2]),
])
def test_timestamps_that_are_missing_or_rounded_are_no_strays(bench, name, options):
    assert_in_step(bench.ingest(make(bench / name, *flashes(4), *beeps(4), *options)), 2)
    assert bench.printed["frames"] == 100 and not bench.named("stray")


@pytest.mark.parametrize("starts", [(600, 0, 0), (0, 3600, 20), (0, 3, 6)])
def test_reels_with_clocks_of_their_own(bench, starts):
    reels = [reel(bench / f"{i}.ts", start, *flashes(4), *beeps(4), *RECODED, *AAC)
             for i, start in enumerate(starts)]
    assert_in_step(bench.ingest(join(bench / "a.ts", *reels)), 6)
    assert bench.printed["frames"] == 300


@pytest.mark.parametrize("name, options", [("a.mkv", RECODED), ("a.mp4", KEPT), ("a.ts", KEPT)])
def test_sound_that_outlasts_the_last_picture(bench, name, options):
    held = bench.ingest(make(bench / name, *counter(2), *tones(14, 400), *options, *AAC))
    assert loudness(sound(held), 400, 13.4) > 0.5
    assert bench.named("held the last picture")


def test_sound_that_begins_long_before_the_first_picture(bench):
    film = make(bench / "a.mkv", "-itsoffset", 4, *flashes(4), *beeps(8), "-fps_mode", "vfr", *KEPT,
                *AAC)
    held = bench.ingest(film)
    assert_in_step(held, 2)
    assert loudness(sound(held), 1000, 1, 0.2) > 0.5
    assert bench.printed["duration_s"] == pytest.approx(8, abs=0.1)


@pytest.mark.parametrize("options", [KEPT, RECODED])
def test_a_header_that_gives_all_ones_for_the_length(bench, options):
    data = bytearray(make(bench / "plain.mp4", *counter(4), *tones(4, 400), *options, *AAC,
                          "-movflags", "frag_keyframe+empty_moov").read_bytes())
    for name, offset in ((b"mvhd", 16), (b"tkhd", 20), (b"mdhd", 16)):
        for match in re.finditer(name, bytes(data[:data.index(b"moof")])):
            data[match.end() + offset:match.end() + offset + 4] = b"\xff" * 4
    (bench / "a.mp4").write_bytes(data)
    assert_frames(bench.ingest(bench / "a.mp4"), range(100))
    assert bench.printed["duration_s"] == pytest.approx(4, abs=0.1)


def test_a_film_over_a_day_long_is_refused(bench):
    film = make(bench / "a.mkv", *source("color=s=16x16:r=1/3600:d=93600"), *KEPT)
    assert "longer than 24 hours" in bench.refusal(film)


def test_damage_is_hidden_and_named(bench):
    data = make(bench / "whole.ts", *source("testsrc2=s=320x180:d=4"), *KEPT).read_bytes()
    middle = len(data) // 376 * 188
    (bench / "a.ts").write_bytes(data[:middle] + data[middle + 20 * 188:])
    assert len(numbers(bench.ingest(bench / "a.ts"))) == 100
    assert bench.printed["work"] == "transcoded" and bench.named("damage")

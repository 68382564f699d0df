"""Ingest keeps a picture's shape, colours and motion, wherever the file records them."""

import re

import pytest

from known_films import (BT709, HEVC, KEPT, PATCHES, RECODED, assert_frames, assert_shape,
                         assert_true_colours, boxes_grown, colours, counter, join, make, numbers,
                         patches, pictures, reel, source)


def to_yuv(matrix, levels="tv", layout="yuv420p"):
    return f"scale=out_color_matrix={matrix}:out_range={levels}:flags=accurate_rnd,format={layout}"


def to_hdr(curve, layout):
    return (to_yuv("bt709", layout="yuv444p") + ",zscale=tin=bt709:pin=bt709:min=bt709:rin=tv:"
            f"t={curve}:p=bt2020:m=bt2020nc:r=tv:npl=203,format={layout}")


def hdr_tags(curve):
    return ["-color_trc", curve, "-color_primaries", "bt2020", "-colorspace", "bt2020nc"]


def assert_tone_mapped(film):
    curve = pictures(film)[0].get("color_transfer")
    assert curve not in ("smpte2084", "arib-std-b67"), f"it is still HDR ({curve})"
    for primary, (seen, true) in enumerate(zip(colours(film)[2:5], PATCHES[2:5])):
        others = seen[:primary] + seen[primary + 1:]
        assert seen[primary] > 2.5 * max(others), f"RGB {true} is shown as {seen}"


def units(stream):
    """The NAL units of raw H.264, each with its start code."""
    return [b"\0\0\0\1" + unit.rstrip(b"\0") for unit in stream.split(b"\0\0\1")[1:]]


def assert_film_cadence(film):
    """Each frame for as long as the next, or at worst for a field more, as on a television."""
    times, seen = [float(picture["pts_time"]) for picture in pictures(film)], numbers(film)
    changes = [times[i] for i in range(5, len(seen) - 5) if seen[i] != seen[i - 1]]
    spans = [round(1000 * (b - a)) for a, b in zip(changes, changes[1:])]
    assert len(spans) > 100, f"only {len(spans)} of its 120 frames are left"
    assert max(spans) - min(spans) <= 18, (
        f"it judders: frames of 42 ms last from {min(spans)} to {max(spans)} ms")


def soft_pulldown(bench, seconds):
    """MPEG-2 film frames with the repeat-field flags that a 29.97 Hz DVD has."""
    raw = make(bench / "film.m2v", *counter(seconds, "24000/1001", "352x240"), "-c:v", "mpeg2video",
               "-q:v", 3, "-g", 12, "-bf", 0)
    data, number = bytearray(raw.read_bytes()), 0
    for match in re.finditer(rb"\x00\x00\x01[\xb3\xb5]", bytes(data)):
        at = match.end()
        if data[at - 1] == 0xB3:
            data[at + 3] = data[at + 3] & 0xF0 | 4
        elif data[at] >> 4 == 1:
            data[at + 1] &= ~0x08
        elif data[at] >> 4 == 8:
            data[at + 3] = data[at + 3] & ~0x82 | (0x82, 0x00, 0x02, 0x80)[number % 4]
            number += 1
    raw.write_bytes(data)
    return raw


def dolby_vision_5(bench):
    """HEVC whose record says profile 5: its planes are not YCbCr, and it has no fallback."""
    plain = make(
        bench / "plain.mp4",
        *patches(
            "320x180",
            to_yuv("bt709", layout="yuv444p") +
            ",zscale=tin=bt709:pin=bt709:min=bt709:rin=tv:t=smpte2084:p=bt2020:m=ictcp:r=pc:"
            "npl=203,format=yuv420p10le,"
            "setparams=color_primaries=unknown:color_trc=unknown:colorspace=unknown"
        ), "-c:v", "libx265", "-preset", "ultrafast", "-x265-params", "log-level=none:pools=1",
        "-color_range", "pc", "-tag:v", "hvc1")
    record = b"\0\0\0\x20dvcC\1\0" + (5 << 9 | 1 << 3 | 0b101).to_bytes(2, "big") + bytes(20)
    film = bench / "a.mp4"
    film.write_bytes(
        boxes_grown(plain.read_bytes(),
                    (b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"hvc1"), record))
    return film


@pytest.mark.parametrize("name", ["a.mkv", "a.mp4"])
@pytest.mark.parametrize("options, work", [(KEPT, "copied"), (RECODED, "transcoded")])
def test_a_shape_that_only_the_container_gives(bench, name, options, work):
    plain = make(bench / "plain.mkv", *counter(2, size="360x288"), *options)
    held = bench.ingest(make(bench / name, "-i", plain, "-c", "copy", "-aspect", "16:9"))
    assert_shape(held, 0, 16 / 9)
    assert bench.printed["work"] == work


@pytest.mark.parametrize("options", [KEPT, RECODED, HEVC])
@pytest.mark.parametrize("matrix, levels, tags", [
    ("bt601", "pc", ["-color_range", "pc"]),
    ("bt709", "tv", BT709),
])
def test_colours_that_only_the_container_gives(bench, options, matrix, levels, tags):
    untagged = to_yuv(matrix, levels) + ",setparams=range=unknown:colorspace=unknown"
    plain = make(bench / "plain.ts", *patches("320x180", untagged, 1), *options)
    assert_true_colours(bench.ingest(make(bench / "a.mkv", "-i", plain, "-c", "copy", *tags)))


@pytest.mark.parametrize("name, size, filters, options", [
    ("rgb-hd.mov", "1280x720", "format=rgb24", ["-c:v", "qtrle"]),
    ("rgb-sd.mkv", "320x180", "format=gbrp10le", ["-c:v", "ffv1"]),
    ("untagged-hd.mp4", "1280x720", to_yuv("bt709"), RECODED),
    ("601-hd.mp4", "1280x720", to_yuv("bt601"), [*RECODED, "-colorspace", "smpte170m"]),
    ("jpeg-hd.avi", "1280x720", to_yuv("bt601", "pc", "yuvj422p"), ["-c:v", "mjpeg", "-q:v", 2]),
    ("full-range.webm", "320x180", to_yuv("bt601", "pc"), ["-color_range", "pc"]),
    ("wide-gamut.mp4", "320x180", to_hdr("bt709", "yuv420p10le"),
     [*RECODED, "-pix_fmt", "yuv420p10le", *hdr_tags("bt2020-10")]),
])
def test_colours_are_true(bench, name, size, filters, options):
    assert_true_colours(bench.ingest(make(bench / name, *patches(size, filters, 0.4), *options)))


def test_colours_are_true_on_both_sides_of_a_change_of_matrix(bench):
    held = bench.ingest(join(
        bench / "a.ts",
        reel(bench / "0.ts", 0, *patches("352x288", to_yuv("bt601") + ",setdar=16/9", 1), *RECODED),
        reel(bench / "1.ts", 1, *patches("1280x720", to_yuv("bt709"), 1), *RECODED)))
    assert_true_colours(held, 5)
    assert_true_colours(held, 40)


@pytest.mark.parametrize("curve", ["arib-std-b67", "smpte2084"])
def test_hdr_in_8_bits(bench, curve):
    picture = patches("320x180", to_hdr(curve, "yuv420p"), 1)
    assert_tone_mapped(bench.ingest(make(bench / "a.mp4", *picture, *KEPT, *hdr_tags(curve))))
    assert bench.named("tone-mapped")


@pytest.mark.parametrize("tags", [["-colorspace", "bt2020nc"], []])
def test_hdr_that_names_little_but_its_curve(bench, tags):
    unnamed = ",setparams=color_primaries=unknown:colorspace=unknown"
    picture = patches("320x180", to_hdr("smpte2084", "yuv420p10le") + unnamed, 1)
    film = make(bench / "a.mkv", *picture, *RECODED, "-pix_fmt", "yuv420p10le", "-color_trc",
                "smpte2084", *tags)
    assert_tone_mapped(bench.ingest(film))


@pytest.mark.parametrize("name", ["b.mp4", "b.mkv"])
def test_dolby_vision_with_no_ordinary_picture_is_refused(bench, name):
    film = make(bench / name, "-i", dolby_vision_5(bench), "-c", "copy", "-strict", "unofficial")
    assert "Dolby Vision" in bench.refusal(film)


@pytest.mark.parametrize("size, wanted", [("3840x2160", (1920, 1080)), ("4096x1716", (1920, 804)),
                                          ("2160x3840", (1080, 1920))])
def test_a_large_picture_is_shrunk_to_hd(bench, size, wanted):
    film = make(bench / "a.mp4", *counter(0.12, size=size), *RECODED, "-preset", "ultrafast")
    picture = pictures(bench.ingest(film))[0]
    assert (picture["width"], picture["height"]) == wanted
    assert bench.named(f"scaled {size}")


@pytest.mark.parametrize("degrees", [90, 180, 270])
def test_a_turned_picture_is_as_ffmpeg_shows_it(bench, degrees):
    level = make(bench / "level.mp4", *counter(1, size="180x180", first=3), *KEPT)
    turned = make(bench / "turned.mp4", "-i", level, "-vf", f"rotate={degrees}*PI/180", *KEPT)
    film = make(bench / "a.mp4", "-i", turned, "-c", "copy", "-metadata:s:v", f"rotate={degrees}")
    assert numbers(bench.ingest(film)) == numbers(film) == list(range(3, 28))


def test_an_sd_opening_does_not_decide_the_format(bench):
    held = bench.ingest(join(
        bench / "a.ts",
        reel(bench / "0.ts", 0, *counter(1, size="352x288", more=",setdar=4/3"), *RECODED),
        reel(bench / "1.ts", 1, *counter(2, size="1280x720"), *RECODED)))
    assert pictures(held)[-5]["height"] == 720
    assert_shape(held, -5, 16 / 9)
    assert bench.named("black bars")


@pytest.mark.parametrize("name", ["a.ts", "a.mkv"])
def test_a_narrow_opening_does_not_decide_the_shape(bench, name):
    whole = join(bench / "whole.ts",
                 reel(bench / "0.ts", 0, *counter(1, more=",setdar=4/3"), *RECODED),
                 reel(bench / "1.ts", 1, *counter(3), *RECODED))
    assert_shape(bench.ingest(make(bench / name, "-i", whole, "-c", "copy")), -5, 16 / 9)


@pytest.mark.parametrize("opening, rate", [(25, 50), (10, 25), (30, 25)])
def test_the_opening_does_not_decide_the_frame_rate(bench, opening, rate):
    film = join(bench / "a.ts", reel(bench / "0.ts", 0, *counter(2, opening, first=900), *RECODED),
                reel(bench / "1.ts", 2, *counter(6, rate), *RECODED))
    assert_frames(bench.ingest(film), range(6 * rate))
    assert bench.printed["frames"] == pytest.approx(8 * rate, abs=rate / 4)


@pytest.mark.parametrize("name", ["a.avi", "a.mp4", "a.mkv", "a.ts"])
def test_parameter_sets_that_change_and_are_not_repeated(bench, name):
    stream = b""
    for i, options in enumerate((["-coder", 0, "-crf", 30], ["-coder", 1, "-crf", 12])):
        seen = set()
        raw = make(bench / f"{i}.h264", *counter(2.4, first=60 * i), *KEPT, *options)
        for unit in units(raw.read_bytes()):
            if unit[4] & 31 not in seen & {7, 8}:
                stream += unit
            seen.add(unit[4] & 31)
    (bench / "a.h264").write_bytes(stream)
    plain = make(bench / "plain.mp4", "-r", 25, "-i", bench / "a.h264", "-c", "copy")
    film = make(bench / name, *(["-i", plain] if name[2:] in ("mkv", "ts") else
                                ["-r", 25, "-i", bench / "a.h264"]), "-c", "copy")
    assert numbers(bench.ingest(film)) == numbers(film)


@pytest.mark.parametrize("rate, order, options", [
    (50, "tff", ["-c:v", "mpeg2video", "-q:v", 3, "-flags", "+ilme+ildct", "-top", 1]),
    ("60000/1001", "bff", [*KEPT, "-flags", "+ilme+ildct", "-top", 0]),
])
def test_each_field_is_a_picture(bench, rate, order, options):
    fields = counter(2, rate, "352x288", more=f",interlace=lowpass=0:scan={order}")
    seen = numbers(bench.ingest(make(bench / "a.ts", *fields, *options)))
    assert seen[2:96] == list(range(2, 96))
    assert bench.named("deinterlaced")


def test_fields_that_are_not_marked_as_such(bench):
    fields = source("testsrc2=s=352x288:r=50:d=2,interlace,setfield=prog")
    bench.ingest(make(bench / "a.mp4", *fields, *KEPT))
    assert bench.printed["frames"] == 100


def test_rolling_credits_are_not_taken_for_fields(bench):
    rolling = source("smptebars=s=320x240:d=2,scroll=v=0.00834")
    bench.ingest(make(bench / "a.mp4", *rolling, *KEPT))
    assert (bench.printed["work"], bench.printed["changes"]) == ("copied", [])


@pytest.mark.parametrize("name", ["a.vob", "a.mkv", "a.ts"])
def test_soft_telecine(bench, name):
    film = make(bench / name, "-fflags", "+genpts", "-i", soft_pulldown(bench, 5), "-c", "copy")
    assert_film_cadence(bench.ingest(film))


@pytest.mark.parametrize("flags", [["-flags", "+ilme+ildct", "-top", 1], []])
def test_hard_telecine(bench, flags):
    frames = counter(5, "24000/1001", "352x240", more=",telecine")
    film = make(bench / "a.vob", *frames, "-c:v", "mpeg2video", "-q:v", 3, *flags)
    assert_film_cadence(bench.ingest(film))

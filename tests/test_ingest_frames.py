"""Ingest shows all of each picture that is meant to be seen, and tells of missing ones."""

import struct
import zlib

import pytest

from film_checks import ffmpeg
from known_films import (AAC, HEVC, KEPT, assert_shape, boxes_grown, counter, join, make, numbers,
                         pictures, source, tones)


def greys(film, width, height):
    data = ffmpeg("-i", film, "-an", "-vf", f"scale={width}:{height}:flags=area,format=gray",
                  "-fps_mode", "passthrough", "-f", "rawvideo", "-")
    return [data[at:at + width * height] for at in range(0, len(data), width * height)]


def assert_all_grey(film, width, height, shape):
    assert (pictures(film)[5]["width"], pictures(film)[5]["height"]) == (width, height)
    assert all(abs(level - 128) < 12 for level in set(greys(film, width, height)[5]))
    assert_shape(film, 5, shape)


def test_the_blanking_lines_of_imx_are_cropped(bench):
    rates = [word for name in ("-b:v", "-minrate", "-maxrate") for word in (name, "30M")]
    film = make(bench / "a.mxf", *source("color=gray:s=720x576:d=0.4,pad=720:608:0:32:white"),
                "-aspect", "16:9", "-pix_fmt", "yuv422p", "-g", 0, "-flags", "+ildct+low_delay",
                "-top", 1, *rates, "-bufsize", "1.2M", "-rc_init_occupancy", "1.2M",
                "-f", "mxf_d10")
    assert_all_grey(bench.ingest(film), 720, 576, 16 / 9)


@pytest.mark.parametrize("name, stored, shown, rate", [
    ("a.mxf", 512, 486, "30000/1001"), ("a.mov", 608, 576, 25), ("a.mkv", 608, 576, 25)])
def test_blanking_lines_are_cropped_in_other_wrappers(bench, name, stored, shown, rate):
    film = make(bench / name, *source(
        f"color=gray:s=720x{shown}:r={rate}:d=0.3,pad=720:{stored}:0:{stored - shown}:white"),
        "-aspect", "4:3", "-c:v", "mpeg2video", "-q", 1, "-pix_fmt", "yuv422p")
    assert_all_grey(bench.ingest(film), 720, shown, 4 / 3)


def test_the_display_rectangle_of_any_mxf_is_heeded(bench):
    data = make(bench / "a.mxf", *source("color=gray:s=320x160:d=0.4,pad=320:192:0:32:white"),
                "-aspect", "16:9", "-c:v", "mpeg2video").read_bytes()
    for tag, old, new in (0x3208, 192, 160), (0x320B, 0, 32):
        data = data.replace(struct.pack(">HHI", tag, 4, old), struct.pack(">HHI", tag, 4, new))
    (bench / "a.mxf").write_bytes(data)
    assert_all_grey(bench.ingest(bench / "a.mxf"), 320, 160, 16 / 9)


FRAMED = source("color=gray:s=256x128:d=0.4,pad=320:192:48:16:white")


def test_a_clean_aperture_is_heeded(bench):
    clap = struct.pack(">I4s8i", 40, b"clap", 256, 1, 256, 2, 16, 1, -16, 1)
    (bench / "a.mov").write_bytes(boxes_grown(
        make(bench / "plain.mov", *FRAMED, *KEPT).read_bytes(),
        (b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"avc1"), clap))
    assert_all_grey(bench.ingest(bench / "a.mov"), 256, 128, 2)
    assert bench.named("cropped to 256x128")


def ebml(kind, body):
    body = struct.pack(">H", body) if isinstance(body, int) else body
    return bytes.fromhex(kind) + bytes([0x80 | len(body)]) + body


def matroska_with(path, picture, size, elements):
    """The track's name makes room for a second Video element, and the first is made void."""
    body = ebml("b0", size[0]) + ebml("ba", size[1]) + elements
    name = "x" * (len(body) - 1)
    data = make(path, *picture, *KEPT, "-metadata:s:v", f"title={name}", "-write_crc32",
                0).read_bytes()
    at = data.index(b"\xe0", data.index(b"V_MPEG4"))
    data = data[:at] + b"\xec" + data[at + 1:]
    path.write_bytes(data.replace(ebml("536e", name.encode()), ebml("e0", body)))
    return path


@pytest.mark.parametrize("display, shape", [(b"", 2), (ebml("54b0", 4) + ebml("54ba", 3), 4 / 3)])
def test_matroskas_crop_is_heeded(bench, display, shape):
    crop = ebml("54cc", 48) + ebml("54bb", 16) + ebml("54dd", 16) + ebml("54aa", 48)
    film = matroska_with(bench / "a.mkv", FRAMED, (320, 192), crop + display)
    assert_all_grey(bench.ingest(film), 256, 128, shape)


LIT_TOP_LEFT = source("color=black:s=96x64:d=0.4,drawbox=w=48:h=32:c=white:t=fill")
CORNERS = "top left", "top right", "bottom left", "bottom right"


def lit(film):
    return [corner for corner, level in zip(CORNERS, greys(film, 2, 2)[0]) if level > 128]


@pytest.mark.parametrize("yaw, roll, corner", [
    (0, 90, "bottom left"), (0, -90, "top right"), (180, 0, "top right"), (180, 90, "top left")])
def test_matroskas_turn_is_heeded(bench, yaw, roll, corner):
    pose = ebml("7673", struct.pack(">f", yaw)) + ebml("7675", struct.pack(">d", roll))
    held = bench.ingest(matroska_with(bench / "a.mkv", LIT_TOP_LEFT, (96, 64), ebml("7670", pose)))
    assert lit(held) == [corner]
    assert_shape(held, 0, 2 / 3 if roll else 3 / 2)


@pytest.mark.parametrize("name, orientation, corner", [
    *(("a.jpg", 2 + at, CORNERS[corner]) for at, corner in enumerate((1, 3, 2, 0, 1, 3, 2))),
    ("a.png", 6, "top right")])
def test_a_poster_is_turned_as_its_exif_says(bench, name, orientation, corner):
    image = make(bench / name, *LIT_TOP_LEFT, "-frames", 1).read_bytes()
    order, mark = (">", b"MM") if orientation % 2 else ("<", b"II")
    tiff = mark + struct.pack(order + "HIHHHIHHI", 42, 8, 1, 0x112, 3, 1, orientation, 0, 0)
    if name == "a.jpg":
        at, more = 2, struct.pack(">HH6s", 0xFFE1, len(tiff) + 8, b"Exif") + tiff
    else:
        chunk = b"eXIf" + tiff
        at, more = 33, struct.pack(">I", len(tiff)) + chunk + struct.pack(">I", zlib.crc32(chunk))
    (bench / name).write_bytes(image[:at] + more + image[at:])
    (bench / "a.toml").write_text(f'poster = "{name}"')
    bench.ingest(make(bench / "a.mp4", *counter(0.2), *KEPT, "-metadata", f"title={bench.folder}"))
    bench.cluster.kvod("export", bench.folder.name, "--poster", "--output", bench / "served.jpg")
    assert lit(bench / "served.jpg") == [corner]
    assert_shape(bench / "served.jpg", 0, 2 / 3 if orientation > 4 else 3 / 2)


def x265(parameters):
    return [*HEVC[:-1], f"{HEVC[-1]}:repeat-headers=1:{parameters}"]


@pytest.mark.parametrize("name, order, rate, split", [
    ("a.ts", "tff", 50, "separatefields,setsar=1"),
    ("a.mp4", "bff", "60000/1001", "separatefields,setsar=1"),
    ("a.mkv", "tff", 50, "separatefields,setsar=1/2"),
    ("a.ts", "bff", 50, "null")])
def test_the_fields_of_hevc_are_woven(bench, name, order, rate, split):
    fields = f",interlace=lowpass=0:scan={order},{split}"
    film = make(bench / name, *counter(2, rate, more=fields), *x265(f"interlace={order}"))
    held = bench.ingest(film)
    assert pictures(held)[0]["height"] == 180
    assert_shape(held, 0, 16 / 9)
    assert len(numbers(held)) == len(numbers(film)) * (2 if split == "null" else 1)
    assert numbers(held)[2:96] == list(range(2, 96))


@pytest.mark.parametrize("picture, options", [
    ("testsrc2=s=320x180:d=8", ["-c:v", "rawvideo"]),
    ("testsrc2=s=320x180:d=2,noise=alls=30:allf=t", KEPT),
    ("color=s=320x180:d=2,geq='if(between(X,8*N,8*N+99),255*mod(Y,2),128)':128:128", KEPT),
], ids=["clean", "noisy", "striped"])
def test_noise_is_not_taken_for_fields(bench, picture, options):
    bench.ingest(make(bench / "a.mkv", *source(picture), *options))
    assert bench.printed["frames"] == 25 * bench.printed["duration_s"]
    assert not bench.named("deinterlaced")


@pytest.mark.parametrize("scan, frames", [("tff", 200), ("progressive", 100)])
def test_a_master_that_is_partly_combed_and_not_marked_so_needs_a_choice(bench, scan, frames):
    film = make(bench / "a.mp4", *source(
        "testsrc2=s=352x288:r=50:d=1,interlace,setfield=prog[a];testsrc2=s=352x288:d=3[b];"
        "[a][b]concat"), *KEPT, "-metadata", f"title={scan}")
    assert "--scan tff or --scan progressive" in bench.refusal(film)
    bench.ingest(film, "--scan", scan)
    assert bench.printed["frames"] == frames


def test_hdr_has_one_curve_whatever_the_peaks_of_its_reels(bench):
    grey = source("color=0x949494:s=64x64:d=0.4,format=yuv420p10le")
    reels = [make(bench / f"{peak}.hevc", *grey, *x265(
        f"bframes=0:transfer=smpte2084:colorprim=bt2020:max-cll={peak},0"))
        for peak in (250, 0, 4000)]
    film = make(bench / "a.mp4", "-r", 25, "-i", join(bench / "a.hevc", *reels), "-c", "copy")
    levels = [picture[0] for picture in greys(bench.ingest(film, "--codec", "h264"), 1, 1)]
    assert len(levels) == 30 and 160 < min(levels) and max(levels) <= min(levels) + 1


def slates_of(film):
    """The slate is dark grey above its words, where a counter is black or white."""
    return [all(10 < level < 28 for level in picture[:16]) and max(picture[32:48]) > 40
            for picture in greys(film, 16, 5)]


@pytest.mark.parametrize("choices", [[], ["--gaps", "hide"]])
def test_a_brief_loss_is_shown_as_missing_unless_it_is_to_be_hidden(bench, choices):
    film = damaged(bench / "a.ts", 8, 0.5, 0.53, b"", "-g", 1)
    held = bench.ingest(film, *choices)
    slates = slates_of(held)
    lost = [at for at, number in enumerate(numbers(held)) if number != at or slates[at]]
    assert 3 < len(lost) < 12 and bench.named("pictures are missing")
    # The first of them may only be damaged.
    assert [at for at in lost if slates[at]] in ([[]] if choices else [lost, lost[1:]])


def damaged(path, seconds, first, last, fill, *options):
    """A counter that has lost its bytes between those shares."""
    data = make(path, *counter(seconds, more=",noise=alls=9:allf=t", size="160x96"),
                *tones(seconds, 400), *KEPT, *AAC, *options).read_bytes()
    begin, end = (int(len(data) * share) // 188 * 188 for share in (first, last))
    path.write_bytes(data[:begin] + fill * (end - begin) + data[end:])
    return path


@pytest.mark.parametrize("name, seconds, fill, options", [
    ("a.ts", 8, b"\0", []), ("a.ts", 8, b"", []), ("a.mkv", 8, b"\0", []), ("a.mp4", 8, b"\0", []),
    ("a.mov", 4, b"\0", ["-c:v", "v210", "-pix_fmt", "yuv422p10le"]),
    # Over 10 s, which with no damage would be a new clock.
    ("a.ts", 40, b"\0", ["-g", 1]), ("a.ts", 40, b"", ["-g", 50])])
def test_missing_pictures_are_refused_or_shown_as_missing(bench, name, seconds, fill, options):
    film = damaged(bench / name, seconds, 0.3, 0.61, fill, *options)
    assert "pictures are missing" in (said := bench.refusal(film)) and "--gaps mark" in said
    held = bench.ingest(film, "--gaps", "mark")
    slates = slates_of(held)
    assert len(slates) == 25 * seconds and 0.28 < sum(slates) / len(slates) < 0.45
    assert bench.listed()["missing_s"] == pytest.approx(sum(slates) / 25, abs=1 / 25)
    wrong = [at for at, number in enumerate(numbers(held)) if number != at and not slates[at]]
    assert len(wrong) <= (50 if 50 in options else 12), "damage ends at the next key frame"


@pytest.mark.parametrize("name, sound", [("a.mp4", []), ("a.mkv", tones(8, 400))])
def test_pictures_that_were_lost_before_the_file_was_made(bench, name, sound):
    film = make(bench / name, *counter(8, more=",select='not(between(n,50,99))'"), *sound,
                "-fps_mode", "vfr", *KEPT)
    assert "2.0 s of its pictures are missing, first at 0:02" in bench.refusal(film)
    held = bench.ingest(film, "--gaps", "hide")
    assert numbers(held) == [*range(50), *[49] * 50, *range(100, 200)]


@pytest.mark.parametrize("rate, kept", [
    (25, "not(between(t,5,11))*mod(n+1,30)"),
    (25, "not(between(t,5,11))*mod(n,3)"),
    (25, "not(between(t,5,11))*gt(random(0),0.5)"),
    (50, "lt(t,5)+gt(t,11)*mod(n,2)"),
    (25, "not(between(t,5,6))*(lt(t,10)+not(mod(n,5)))"),
    (25, "lt(mod(t,2),1.2)"),
    (25, "not(between(t,1,19))"),
    (10, "not(between(t,5,5.9))"),
])
def test_other_unevenness_excuses_no_missing_stretch(bench, rate, kept):
    film = make(bench / "a.mkv", *counter(20, rate, more=f",select='{kept}'"), *tones(20, 400),
                "-fps_mode", "vfr", *KEPT)
    assert "pictures are missing" in bench.refusal(film)


def test_brief_scraps_of_a_film_are_refused(bench):
    film = make(bench / "a.mkv", *counter(7, more=",select='lt(mod(t,3),1)'"), *tones(7, 400),
                "-fps_mode", "vfr", *KEPT)
    assert "pictures are missing" in bench.refusal(film)


def test_slides_with_moving_transitions_look_like_scraps_and_need_a_choice(bench):
    slides = counter(13, more=",select='lt(mod(n,100),25)'")
    film = make(bench / "a.mkv", *slides, *tones(13, 400), "-fps_mode", "vfr", *KEPT)
    assert "--gaps hide" in bench.refusal(film)
    held = bench.ingest(film, "--gaps", "hide")
    assert numbers(held)[:101] == [*range(25), *[24] * 75, 100]


def test_slides_are_not_missing_pictures(bench):
    slides = counter(8, more=",select='eq(n,0)+eq(n,10)+eq(n,20)+eq(n,150)+eq(n,199)'")
    held = bench.ingest(make(bench / "a.mkv", *slides, *tones(8, 400), "-fps_mode", "vfr", *KEPT))
    assert {0, 10, 20, 150} <= set(numbers(held))

"""Films whose every picture, colour and tone is known, and what a viewer would make of them."""

import array
import functools
import json
import math
import re
import subprocess

from film_checks import ffmpeg

# H.264 that ingest can keep as it is, and H.264 that it must encode again.
KEPT = "-c:v libx264 -preset veryfast -crf 18 -g 12 -sc_threshold 0 -bf 0 -pix_fmt yuv420p".split()
RECODED = "-c:v libx264 -preset veryfast -crf 18 -g 50 -bf 2 -pix_fmt yuv420p".split()
HEVC = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1".split()
AAC = ["-c:a", "aac"]
BT709 = "-colorspace bt709 -color_primaries bt709 -color_trc bt709 -color_range tv".split()
PATCHES = [(20, 20, 20), (235, 235, 235), (200, 40, 40), (40, 200, 40), (40, 40, 200),
           (128, 128, 128)]
SIX = (300, 500, 700, 90, 1100, 1300)


def run(*command):
    return subprocess.run([str(word) for word in command], capture_output=True,
                          stdin=subprocess.DEVNULL)


@functools.cache
def ffprobe(film, *arguments):
    return json.loads(run("ffprobe", "-v", "quiet", "-of", "json", *arguments, film).stdout)


def make(film, *arguments):
    ffmpeg(*arguments, "-threads", 2, film)
    return film


def join(film, *parts):
    film.write_bytes(b"".join(part.read_bytes() for part in parts))
    return film


def source(graph):
    return ["-f", "lavfi", "-i", graph]


def counter(seconds, rate=25, size="320x180", first=0, more=""):
    """A picture whose stripes spell its own number."""
    return source(f"color=s=16x2:r={rate}:d={seconds},format=gray,"
                  f"geq='255*mod(floor((N+{first})/pow(2,X)),2)',"
                  f"scale={size}:flags=neighbor,setsar=1,format=yuv420p{more}")


def patches(size, more, seconds=2):
    """Six upright bands of known RGB."""
    planes = ["+".join(f"{rgb[i]}*eq(X,{x})" for x, rgb in enumerate(PATCHES)) for i in range(3)]
    return source(f"color=s=6x2:r=25:d={seconds},format=gbrp,geq=r='{planes[0]}':g='{planes[1]}':"
                  f"b='{planes[2]}':i=n,scale={size}:flags=neighbor,setsar=1,format=gbrp,{more}")


def tones(seconds, *pitches, layout=None, rate=48000):
    """One pitch for each channel."""
    waves = "|".join(f"0.2*sin(2*PI*{pitch}*t)" for pitch in pitches)
    return source(f"aevalsrc='{waves}':s={rate}:d={seconds}" + (f":c={layout}" if layout else ""))


def flashes(seconds, rate=25, more=""):
    """White for a fifth of a second, at every odd second."""
    return source(f"color=s=16x16:r={rate}:d={seconds},format=gray,"
                  f"geq='255*between(mod(T,2),0.999,1.19)',scale=160x90,format=yuv420p{more}")


def beeps(seconds, rate=48000, more=""):
    """A beep with every flash."""
    return source(
        f"aevalsrc='0.5*sin(2*PI*1000*t)*between(mod(t,2),1,1.2)':s={rate}:d={seconds}{more}")


def pictures(film):
    return ffprobe(film, "-select_streams", "v:0", "-show_frames").get("frames", [])


@functools.cache
def numbers(film):
    """The number in each picture of a counter."""
    data = ffmpeg("-i", film, "-map", "0:v:0", "-fps_mode", "passthrough", "-vf",
                  "scale=16:1:flags=area,format=gray", "-f", "rawvideo", "-")
    return [
        sum((level > 128) << bit for bit, level in enumerate(data[at:at + 16]))
        for at in range(0, len(data), 16)
    ]


def shape(picture):
    """Width over height, on the screen."""
    across, down = map(int, picture.get("sample_aspect_ratio", "1:1").split(":"))
    return picture["width"] * (across / down if across else 1) / picture["height"]


def colours(film, number=5):
    """The bands in RGB. Like a player, it trusts the tags, and without them goes by the size."""
    picture = pictures(film)[number]
    width, height = picture["width"], picture["height"]
    data = ffmpeg("-i", film, "-map", "0:v:0", "-vf", f"select='eq(n,{number})'", "-frames:v", 1,
                  "-fps_mode", "passthrough", "-pix_fmt", picture["pix_fmt"], "-f", "rawvideo", "-")
    full = picture.get("color_range") == "pc"
    guess = (0.2126, 0.0722) if width >= 1280 or height > 576 else (0.299, 0.114)
    kr, kb = {
        "bt709": (0.2126, 0.0722),
        "bt470bg": (0.299, 0.114),
        "smpte170m": (0.299, 0.114),
        "bt2020nc": (0.2627, 0.0593)
    }.get(picture.get("color_space"), guess)
    seen = []
    for band in range(6):
        x = (2 * band + 1) * width // 12
        chroma = width * height + height // 4 * (width // 2) + x // 2
        y = data[height // 2 * width + x]
        y = y if full else (y - 16) * 255 / 219
        u, v = ((data[at] - 128) * (1 if full else 255 / 224)
                for at in (chroma, chroma + width * height // 4))
        r, b = y + 2 * (1 - kr) * v, y + 2 * (1 - kb) * u
        seen.append(
            tuple(
                max(0, min(255, round(level)))
                for level in (r, (y - kr * r - kb * b) / (1 - kr - kb), b)))
    return seen


def assert_true_colours(film, number=5):
    error, seen, true = max((max(abs(a - b) for a, b in zip(seen, true)), seen, true)
                            for seen, true in zip(colours(film, number), PATCHES))
    assert error <= 7, f"RGB {true} is shown as {seen}"


def tracks(film):
    return ffprobe(film, "-select_streams", "a", "-show_streams").get("streams", [])


@functools.cache
def sound(film, track=0, mix="mono|c0=FC"):
    """One channel at 8 kHz, placed by its timestamps, from the first picture on."""
    assert track < len(tracks(film)), f"there is no audio track {track}"
    start = float(
        ffprobe(film, "-select_streams", "v:0", "-show_streams")["streams"][0]["start_time"])
    layout = "mono" if mix == "mono|c0=FC" else "5.1"
    done = run(
        "ffmpeg", "-v", "error", "-copyts", "-i", film, "-map", f"0:a:{track}", "-af",
        f"asetpts=PTS-{start}/TB,aresample=8000:async=1:min_hard_comp=0.01,"
        f"aformat=channel_layouts={layout},pan={mix}", "-c:a", "pcm_s16le", "-f", "framecrc", "-")
    first = re.search(rb"^0, +(-?\d+),", done.stdout, re.M)
    if not first:
        return array.array("h")
    samples = array.array("h", run(*done.args[:-2], "s16le", "-").stdout)
    late = int(first[1])
    return array.array("h", bytes(2 * late)) + samples if late > 0 else samples[-late:]


def loudness(samples, pitch, start, length=0.5):
    """The amplitude of one pitch, where 1 is that of tones()."""
    piece = samples[int(start * 8000):int((start + length) * 8000)]
    turn = 2 * math.pi * pitch / 8000
    total = sum(level * complex(math.cos(turn * i), math.sin(turn * i))
                for i, level in enumerate(piece))
    return abs(total) * 2 / (length * 8000) / (0.2 * 32768)


def lags(film, track=0):
    """For each flash: its time, and how long after it the nearest beep begins."""
    times = [float(picture["pts_time"]) for picture in pictures(film)]
    levels = ffmpeg("-i", film, "-map", "0:v:0", "-fps_mode", "passthrough", "-vf",
                    "scale=1:1,format=gray", "-f", "rawvideo", "-")
    lit = [times[i] - times[0] for i in range(1, len(levels)) if levels[i] > 128 >= levels[i - 1]]
    heard, last = [], -9999
    for i, level in enumerate(sound(film, track)):
        if abs(level) > 4000:
            if i - last > 2000:
                heard.append(i / 8000)
            last = i
    assert lit and heard, f"{len(lit)} flashes and {len(heard)} beeps"
    return [(time, min((beep - time for beep in heard), key=abs)) for time in lit]


def assert_in_step(film, count, slack=0.06):
    found = lags(film)
    time, lag = max(found, key=lambda pair: abs(pair[1]))
    assert len(found) >= count, f"{len(found)} of {count} flashes are left"
    assert abs(lag) <= slack, (
        f"at {time:.1f} s the sound is {abs(lag) * 1000:.0f} ms {'late' if lag > 0 else 'early'}")


def assert_frames(film, wanted, spare=2):
    missing = sorted(set(wanted) - set(numbers(film)))
    assert len(missing) <= spare, f"{len(missing)} of {len(wanted)} pictures are missing"


def assert_shape(film, number, wanted):
    found = shape(pictures(film)[number])
    assert abs(found / wanted - 1) < 0.02, f"it is shown at {found:.2f}:1, not {wanted:.2f}:1"


def reel(film, start, *arguments, pid=256):
    """A stretch of a broadcast that begins `start` seconds in."""
    return make(film, *arguments, "-output_ts_offset", start + 1, "-mpegts_start_pid", pid,
                "-tables_version", start % 32)


def boxes_grown(data, path, extra):
    """An MP4 whose index is last, with `extra` at the end of the innermost box of `path`."""
    data, at = bytearray(data), data.rindex(b"moov") - 4
    for name in path:
        at = data.index(name, at + 4 * (name != b"moov")) - 4
        size = int.from_bytes(data[at:at + 4], "big")
        data[at:at + 4] = (size + len(extra)).to_bytes(4, "big")
    return bytes(data[:at + size] + extra + data[at + size:])


CAPTION = "THE NIGHT TRAIN IS LATE."


def captioned(folder, rate, padding, seconds=3, frames_shown=30):
    """H.264 with one caption of CEA-608, two bytes to a picture."""
    plain = ffmpeg(*source(f"color=gray:s=320x240:r={rate}:d={seconds}"), *KEPT, "-x264-params",
                   "slices=1", "-f", "h264", "-")
    data = b"\0\0" * 3 + b"\x14\x20" * 2 + b"\x14\x70" * 2 + CAPTION.encode() + b"\x14\x2f" * 2
    data += b"\0\0" * frames_shown + b"\x14\x2c" * 2
    data = bytes(byte if byte.bit_count() % 2 else byte | 128 for byte in data.ljust(999, b"\0"))
    with open(folder / "plain.h264", "wb") as out:
        for unit in re.split(b"\0\0\0?\1", plain)[1:]:
            if unit[0] & 31 in (1, 5):
                message = (b"\xb5\x00\x31GA94\x03" + bytes([0x41 + padding]) + b"\xff\xfc"
                           + data[:2] + b"\xfa\0\0" * padding + b"\xff")
                data = data[2:]
                out.write(b"\0\0\0\1\x06\x04" + bytes([len(message)]) + message + b"\x80")
            out.write(b"\0\0\0\1" + unit)
    return ["-r", rate, "-i", folder / "plain.h264"]


class Bench:
    """One test's folder, and its way to the cluster."""

    def __init__(self, folder, cluster):
        self.folder, self.cluster, self.printed = folder, cluster, {}

    def __truediv__(self, name):
        return self.folder / name

    def ingest(self, film, *choices):
        """What the cluster holds of the film."""
        self.printed = self.cluster.json("ingest", "--name", self.folder.name, *choices, film)
        self.cluster.kvod("export", "--output", self / "held.ts", self.folder.name)
        return self / "held.ts"

    def refusal(self, film):
        return self.cluster.json("ingest", "--name", self.folder.name, film, expect=1)["error"]

    def listed(self):
        titles = self.cluster.json("titles")["titles"]
        return next(title for title in titles if title["name"] == self.folder.name)

    def named(self, words):
        return any(words in change for change in self.printed["changes"])

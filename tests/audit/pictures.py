"""What FFmpeg sees in a box's output."""

import bisect
from pathlib import Path

from viewing import COUNTER_FILTER, ffmpeg, numbers_in

from .record import Shown
from .viewer import Tape

PACKET = 188
VIDEO_START = b"\x00\x00\x01\xe0"


def picture_offsets(stream: bytes) -> list[int]:
    """Where each picture begins in an MPEG-TS."""
    offsets = []
    for at in range(0, len(stream) - PACKET + 1, PACKET):
        if stream[at + 1] & 0x40:
            payload = at + 4 + (1 + stream[at + 4] if stream[at + 3] & 0x20 else 0)
            if stream.startswith(VIDEO_START, payload):
                offsets.append(at)
    return offsets


def decode(film: Path) -> list[tuple[int, bytes]]:
    """The number that each picture shows, and the checksum of its pixels."""
    cells, each = film.with_suffix(".cells"), ("-an", "-fps_mode", "passthrough")
    listing = ffmpeg("-y", "-threads", 1, "-filter_threads", 1, "-i", film,
                     *each, "-threads", 1, "-f", "framecrc", "-",
                     *each, "-threads", 1, "-vf", COUNTER_FILTER, "-f", "rawvideo", cells)
    checksums = [line.split()[-1] for line in listing.splitlines() if not line.startswith(b"#")]
    return list(zip(numbers_in(cells.read_bytes()), checksums, strict=True))


def pictures_on(tape: Tape, asset: list[tuple[int, bytes]]) -> list[Shown]:
    stream = tape.film.read_bytes()
    offsets = picture_offsets(stream)
    pictures = identify(tape, offsets, set(asset))
    if tape.killed and pictures and not pictures[-1].intact:
        tape.film.write_bytes(stream[:offsets.pop()])  # the last was half written
        return identify(tape, offsets, set(asset))
    return pictures


def identify(tape: Tape, offsets: list[int], genuine: set[tuple[int, bytes]]) -> list[Shown]:
    try:
        decoded = list(zip(offsets, decode(tape.film) if offsets else [], strict=True))
    except (AssertionError, ValueError):  # FFmpeg complained, or lost a picture
        return [Shown(tape.opened, tape.opened, 0, 0, 1, intact=False)]
    sizes = [size for _, size in tape.arrivals]
    pictures = []
    for offset, picture in decoded:
        t = tape.arrivals[bisect.bisect_right(sizes, offset)][0]
        pictures.append(Shown(t, t, picture[0], picture[0], 1, picture in genuine))
    return pictures

"""A gateway that has been told `rtsp_udp = true`."""

import contextlib
import socket
import time

import pytest

from harness import wait_until
from players import (CableBox, configure_gateway, frames_from_mpv_across_a_pause, rtsp_url,
                     saved_place, unplug)
from viewing import FPS, decode_numbers, ingest_counter_film, runs_of, sessions

PLAYER = 101


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)
    configure_gateway(cluster, "rtsp_udp = true")


@pytest.fixture
def url(cluster):
    yield rtsp_url(cluster, PLAYER)
    wait_until(lambda: not sessions(cluster))


def test_ffmpeg_seeks_and_plays_every_frame_from_there(url):
    seen = decode_numbers("-v", "fatal", "-rtsp_transport", "udp", "-ss", 40, "-i", url,
                          "-frames", 10 * FPS)
    assert seen == list(range(40 * FPS, 50 * FPS))


def test_mpv_that_asks_for_udp_gets_tcp_and_goes_on_from_where_it_paused(url, tmp_path):
    [run] = runs_of(frames_from_mpv_across_a_pause(url, tmp_path, "lavf"))
    assert run.start == 0


@contextlib.contextmanager
def playing_over_udp(url, kind="RTP/AVP"):
    """As from behind a NAT: its datagrams come from another port than the one that it names."""
    box = CableBox(url)
    host = box.socket.getsockname()[0]
    with socket.socket(type=socket.SOCK_DGRAM) as named, socket.socket(type=named.type) as seen:
        for end in named, seen:
            end.bind((host, 0))
            end.settimeout(10)
        port = named.getsockname()[1]
        assert box.ask("SETUP", Transport=f"{kind};unicast;client_port={port}-{port}") == 200
        server_port = int(box.headers["Transport"].split("server_port=")[1].split("-")[0])
        seen.sendto(bytes(12), (box.socket.getpeername()[0], server_port))
        assert box.ask("PLAY", Range="npt=24-") == 200
        yield box, seen
        box.__exit__()


def test_udp_goes_to_the_port_that_a_nat_gave_the_player(url):
    with playing_over_udp(url) as (_, film):
        assert film.recv(2000)[12] == 0x47


def test_a_cable_box_gets_bare_mpeg_ts_and_can_ask_where_it_is(url, tmp_path):
    with playing_over_udp(url, "MP2T/H2221/UDP") as (box, film):
        (tmp_path / "raw.ts").write_bytes(b"".join(film.recv(2000) for _ in range(200)))
        assert box.ask("PAUSE") == 200
        assert box.ask("GET_PARAMETER", "position\r\nscale\r\n") == 200
    _, position, _, scale = box.body.split()
    seen = decode_numbers("-threads", 1, "-i", tmp_path / "raw.ts", "-frames", 10)
    assert seen == list(range(600, 610))
    assert 610 <= float(position) * FPS < 900
    assert scale == b"0"


def test_an_unplugged_player_is_neither_played_to_nor_saved_further(cluster, url):
    with playing_over_udp(url) as (box, _):
        began = time.monotonic()
        time.sleep(4)
        unplug(box.socket)
        seen_s = 24 + time.monotonic() - began
        wait_until(lambda: [session["mode"] for session in sessions(cluster)] == ["pause"], 15)
    wait_until(lambda: not sessions(cluster))
    assert 25 < saved_place(cluster, PLAYER) / FPS < seen_s

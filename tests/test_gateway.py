"""What one peer of the gateway does must not touch the others."""

import contextlib
import json
import resource
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from film_checks import ffmpeg
from harness import wait_until
from players import (CableBox, Fetcher, PageSocket, connect, gateway_log, hls_url, rtsp_url,
                     save_place)
from viewing import FPS, TITLE, counter_film, decode_numbers, ingest_counter_film, token


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)


@pytest.fixture(autouse=True)
def bystander(cluster):
    """Its picture never stops for as long as the 2 s that would make a gap."""
    arrivals = []
    done = threading.Event()

    def watch():
        while not done.is_set():
            box.read_packet()
            arrivals.append(time.monotonic())

    with CableBox(rtsp_url(cluster, 1) + "&start=0") as box:
        assert box.ask("PLAY") == 200
        watcher = threading.Thread(target=watch)
        watcher.start()
        yield
        time.sleep(0.5)
        done.set()
        watcher.join()
        assert box.ask("OPTIONS") == 200
    assert max(later - earlier for earlier, later in zip(arrivals, arrivals[1:])) < 2


@pytest.mark.parametrize("port, request_line", [("second_address", "GET a:> HTTP/1.1"),
                                                ("address", "DESCRIBE a:> RTSP/1.0")])
def test_a_target_that_is_no_url_is_refused(cluster, port, request_line):
    with connect(cluster, port) as peer:
        peer.sendall(f"{request_line}\r\nCSeq: 1\r\n\r\n".encode())
        assert peer.recv(100).split()[1] == b"400"


def test_a_message_that_is_cut_short_leaves_no_token_in_the_log(cluster):
    secret = token(cluster, 2)
    logged = gateway_log(cluster)
    with contextlib.closing(PageSocket(cluster)) as page:
        page.send(f'{{"token": "{secret}')
        assert page.receive()["event"] == "refused"
    wait_until(lambda: "malformed" in gateway_log(cluster)[len(logged):])
    assert secret[20:] not in gateway_log(cluster)


def test_a_flood_of_controls_is_taken_at_a_viewers_pace(cluster):
    with contextlib.closing(PageSocket(cluster)) as page:
        page.send(json.dumps({"token": token(cluster, 3), "title": TITLE, "frame": 0}))
        assert page.receive()["event"] == "admitted"
        began = time.monotonic()
        page.socket.sendall((page.framed("-1 jump 11") + page.framed("-1 pause")) * 2000)
        pauses = 0
        while time.monotonic() < began + 3:
            pauses += page.receive()["event"] == "paused"
        assert 2 * pauses <= 100 + 50 * (time.monotonic() - began)
    wait_until(lambda: "came too fast" in gateway_log(cluster))


def test_resumes_that_need_an_encoder_come_together_and_hold_up_nobody(cluster):
    def resume(subscriber):
        place = save_place(cluster, subscriber, 1501)
        with CableBox(rtsp_url(cluster, subscriber)) as box:
            ready.wait(60)
            assert box.ask("PLAY") == 200
            assert round(box.start_s() * FPS) == place

    ready = threading.Barrier(6)
    with ThreadPoolExecutor(ready.parties) as pool:
        list(pool.map(resume, range(10, 10 + ready.parties)))


def test_idle_connections_and_sessions_that_never_play_keep_nobody_out(cluster):
    urls = [rtsp_url(cluster, 100 + n) for n in range(65)]
    with contextlib.ExitStack() as idlers:
        for port in ("address", "second_address") * 2200:
            idlers.enter_context(connect(cluster, port))
        for url in urls * 8:
            idlers.enter_context(CableBox(url))
        assert cluster.http("gateway:0", "/health")[0] == 200
        with CableBox(rtsp_url(cluster, 5)) as box:
            assert box.ask("PLAY") == 200
    wait_until(lambda: "idle connections closed" in gateway_log(cluster))


def test_the_list_of_unfinished_films_waits_for_a_slow_store(cluster):
    place = save_place(cluster, 6, 1507)
    members = [node for node in cluster.nodes if node.startswith("store")]
    bearer = {"Authorization": f"Bearer {token(cluster, 6)}"}
    for member in members:
        cluster.signal(member, signal.SIGSTOP)
        threading.Timer(0.5, cluster.signal, [member, signal.SIGCONT]).start()
    [film] = json.loads(cluster.http("gateway:0", "/api/unfinished", headers=bearer)[1])["titles"]
    assert (film["name"], round(film["position_s"] * FPS)) == (TITLE, place)


def test_a_head_request_is_a_get_with_no_body(cluster):
    player = Fetcher(hls_url(cluster, 4))
    segment = player.url.path.replace("index.m3u8", f"{player.folder}/0-0.ts")
    for path, status in ("/health", 200), ("/", 200), ("/nothing", 404), (segment, 200):
        player.connection.request("HEAD", path)
        head = player.connection.getresponse()
        assert (head.status, head.read()) == (status, b"")
        player.connection.request("GET", path)
        assert len(player.connection.getresponse().read()) == int(head.headers["Content-Length"])
    with connect(cluster) as peer:
        peer.sendall(b"HEAD /health HTTP/1.1\r\nConnection: close\r\n\r\n")
        assert peer.makefile("rb").read().endswith(b"\r\n\r\n")


def test_players_show_every_frame_of_ingests_own_encoding(cluster, tmp_path):
    """The other tests' films are kept as they are."""
    ffmpeg("-i", counter_film(), "-t", 4, "-c:v", "mpeg4", "-q:v", 4, "-c:a", "mp2",
           tmp_path / "old.mkv")
    assert cluster.json("ingest", tmp_path / "old.mkv")["why_transcoded"]
    url = hls_url(cluster, 7, title="old")
    wait_until(lambda: Fetcher(url).status == 200)
    assert decode_numbers("-i", url) == list(range(4 * FPS))
    # By default FFmpeg asks for UDP first, and logs the refusal as an error.
    for subscriber, flags in (8, ["-rtsp_transport", "tcp"]), (9, ["-v", "fatal"]):
        url = rtsp_url(cluster, subscriber, title="old")
        assert decode_numbers(*flags, "-i", url) == list(range(4 * FPS))


@pytest.mark.parametrize("said", [b"", b"G"])
@pytest.mark.parametrize(("connections", "within_s"), [(8, 1), (100, 10)])
def test_silent_connections_do_not_delay_a_nodes_health(cluster, said, connections, within_s):
    host, port = cluster.nodes["access:0"]["second_address"].split(":")
    with contextlib.ExitStack() as stack:
        began = time.monotonic()
        for _ in range(connections):
            stack.enter_context(socket.create_connection((host, port))).sendall(said)
        cluster.http("access:0", "/health")
        assert time.monotonic() - began < within_s, "every four may have held it for a second"

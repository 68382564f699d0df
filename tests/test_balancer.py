"""Real players through the manual's nginx, which takes two gateways in turn."""

import contextlib
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from apps import Manifest, app_in_chromium, ask_for_key, dash_url
from browsers import hls_js_in_chromium
from film_checks import ffmpeg
from harness import wait_until
from players import Fetcher, connect, hls_url, records_of, stored_place, unfinished
from proxy import GATEWAYS, Proxied
from viewing import (BITS, COUNTER_FILTER, FPS, FRAMES, TITLE, Watcher, counter_film,
                     ingest_counter_film, is_watching, numbers_in, token)

SEGMENT_S = 24 / FPS
ANY_CERTIFICATE = "--ignore-certificate-errors"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Proxied(tmp_path_factory.mktemp("cluster")) as running:
        ingest_counter_film(running)
        ffmpeg("-i", counter_film(), "-t", 20, "-c", "copy", running.folder / "locked.mp4")
        running.kvod("ingest", running.folder / "locked.mp4", "--protect")
        listing = {"headers": {"Authorization": f"Bearer {token(running, 0)}"}}
        wait_until(lambda: all('"total":2' in running.http(name, "/api/titles", **listing)[1]
                               for name in GATEWAYS))
        yield running


@pytest.fixture(scope="module")
def two_hubs(tmp_path_factory):
    """Gateway N has only access node N, so one can be cut off while the other serves."""
    with Proxied(tmp_path_factory.mktemp("hubs")) as running:
        ingest_counter_film(running)
        running.file.write_text(re.sub(r"(\[\[(?:access|gateway)]][^\[]*?\nid = (\d))",
                                       r'\1\nhub = "hub\2"', running.file.read_text()))
        running.switch_off(*GATEWAYS, "access:0", "access:1")
        running.switch_on(*GATEWAYS, "access:0", "access:1")
        running.wait_until_healthy()
        yield running


@contextlib.contextmanager
def stopped(cluster, node):
    os.kill(cluster.running[node].pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.running[node].pid, signal.SIGCONT)


def busy_gateways(cluster):
    return [name for name in GATEWAYS if re.search(
        r"^kvod_gateway_players(\{.*\})? [1-9]", cluster.http(name, "/metrics")[1], re.M)]


def only_record(cluster, subscriber):
    wait_until(lambda: not is_watching(cluster, subscriber))
    [record] = wait_until(lambda: records_of(cluster, subscriber))
    return record


def with_script(cluster, player):
    player.library += "\n;" + cluster.fetch(cluster.site + "/report.js")[1].decode()
    return player


def play_with_ffmpeg(cluster, url):
    command = ["ffmpeg", "-nostdin", "-v", "error", "-i", cluster.public(url), "-vf",
               COUNTER_FILTER, "-flush_packets", "1", "-f", "rawvideo", "-"]
    cluster.children.append(subprocess.Popen(command, stdout=subprocess.PIPE))
    return cluster.children[-1]


def see(player, seconds):
    return numbers_in(player.stdout.read(seconds * FPS * BITS))


class Viewer:
    """Begins at gateway 0, and then asks whichever gateway it is told to."""

    def __init__(self, cluster, subscriber, start=0):
        self.cluster = cluster
        first = Fetcher(hls_url(cluster, subscriber) + f"&start={start}")
        self.folder = first.url.path.replace("index.m3u8", first.folder)

    def read(self, gateway, name):
        url = f"http://{self.cluster.nodes[gateway]['second_address']}{self.folder}/{name}"
        status, body = self.cluster.fetch(url)
        assert status == 200, body
        return body


def test_hls_js_outlives_its_gateway_is_billed_once_and_resumes(cluster):
    url = cluster.public(hls_url(cluster, 1))
    wait_until(lambda: not busy_gateways(cluster))
    with hls_js_in_chromium(ANY_CERTIFICATE) as player:
        with_script(cluster, player).play(url + "&start=40")
        player.watch_past(46 * FPS)
        [holder] = busy_gateways(cluster)
        cluster.switch_off(holder)
        cluster.switch_on(holder)
        player.watch_past((player.run("return video.buffered.end(0)") + 6) * FPS)
        assert player.run("return video.played.length") == 1
        left_at = player.run("video.pause(); reporter.leave(); return video.currentTime")
        wait_until(lambda: [one["reason"] for one in records_of(cluster, 1)] == ["quit"])
        record = only_record(cluster, 1)
        # A gateway that dies takes its last 2 s with it, and the next counts from its first report.
        assert left_at - 40 - 8 <= record["watched_s"] <= left_at - 40 + 0.5
        assert record["watched_s"] <= record["sent_s"] <= left_at - 40 + 20
        assert stored_place(cluster, 1) == pytest.approx(left_at * FPS, abs=2)
        player.play(url)
        assert player.watch_past((left_at + 1) * FPS)[0] == pytest.approx(left_at * FPS, abs=FPS)
        player.run("reporter.leave()")
    cluster.wait_until_healthy()


def test_ffmpeg_shows_every_frame_until_a_second_screen_takes_its_seat(cluster):
    first, second = (hls_url(cluster, 2, secret=token(cluster, 2, "--screens", 1, "--screen", n))
                     for n in (0, 1))
    with play_with_ffmpeg(cluster, first) as older:
        assert see(older, 6) == list(range(6 * FPS))
        with play_with_ffmpeg(cluster, second) as newer:
            assert see(newer, 2) == list(range(2 * FPS))
            [record] = wait_until(lambda: records_of(cluster, 2))
            assert (record["screen"], record["reason"]) == (0, "displaced")
            assert len(see(older, 120)) < 60 * FPS
            assert see(newer, 4) == list(range(2 * FPS, 6 * FPS))
            newer.kill()
    wait_until(lambda: [one["screen"] for one in records_of(cluster, 2)] == [0, 1])


def test_shaka_player_gets_its_licence_and_is_billed_for_what_it_showed(cluster):
    with app_in_chromium("Shaka Player", ANY_CERTIFICATE) as player:
        with_script(cluster, player).play(cluster.public(dash_url(cluster, 3, title="locked")))
        player.watch_past(6 * FPS)
        left_at = player.run("video.pause(); reporter.leave(); return video.currentTime")
        record = only_record(cluster, 3)
    assert record["reason"] == "quit" and record["watched_s"] == pytest.approx(left_at, abs=2)
    assert stored_place(cluster, 3) == pytest.approx(left_at * FPS, abs=2)


def test_a_token_gets_its_screens_licence_at_any_gateway(cluster):
    secret = token(cluster, 4)
    inner = (cluster.nodes[name]["second_address"] for name in GATEWAYS)
    manifest = Manifest(dash_url(cluster, 4, title="locked", secret=secret).replace(*inner))
    assert ask_for_key(cluster, secret, manifest.key_id(0))[0] == 200
    assert ask_for_key(cluster, token(cluster, 5), manifest.key_id(0))[0] == 403


def test_a_viewer_who_leaves_with_the_end_in_hand_has_not_finished(cluster):
    """nginx keeps its connections to the gateways open, for its other clients."""
    first = FRAMES // 24 - 24
    folder = Viewer(cluster, 6, first * SEGMENT_S).folder
    for number in range(first, FRAMES // 24):
        shown = max(0, number - first - 20)  # it plays on only at the last four
        held_ms = round((number - first - shown) * SEGMENT_S * 1000)
        assert cluster.fetch(f"{cluster.site}{folder}/0-{number}.ts",
                             headers={"CMCD-Request": f"bl={held_ms}"})[0] == 200
    assert only_record(cluster, 6)["reason"] == "lost"
    assert unfinished(cluster, token(cluster, 6)) == [TITLE]
    assert stored_place(cluster, 6) == pytest.approx((first + 3) * 24, abs=2)


def test_a_viewing_leaves_a_frozen_gateway_and_does_not_go_back(cluster):
    viewer = Viewer(cluster, 7)
    segment = viewer.read("gateway:1", "0-0.ts")
    assert segment == viewer.read("gateway:0", "0-0.ts")
    with stopped(cluster, "gateway:0"):
        viewer.read("gateway:1", "0-1.ts")
        viewer.read("gateway:1", "0-2.ts")
    for number in range(3, 12):
        viewer.read(GATEWAYS[number % 2], f"0-{number}.ts")
    viewer.read("gateway:0", "leave?at=8")
    wait_until(lambda: [one["reason"] for one in records_of(cluster, 7)] == ["quit"])
    cluster.wait_until_healthy()


def test_gateways_that_are_asked_at_once_take_a_viewing_up_only_once(cluster):
    viewers = [Viewer(cluster, subscriber) for subscriber in range(10, 20)]
    cluster.switch_off(*GATEWAYS)
    cluster.switch_on(*GATEWAYS)
    cluster.wait_until_healthy()
    with ThreadPoolExecutor(2 * len(viewers)) as pool:
        for read in [pool.submit(viewer.read, gateway, "0-0.ts")
                     for viewer in viewers for gateway in GATEWAYS]:
            read.result()
    boxes = [re.search(r"^kvod_gateway_players\S* (\d+)", cluster.http(name, "/metrics")[1], re.M)
             for name in GATEWAYS]
    assert sum(int(found[1]) for found in boxes) <= len(viewers)


def test_two_gateways_settle_their_bids_though_a_third_is_silent(cluster):
    """Each player asks both at once, and then again while they are searching."""
    def read_after(delay_s, viewer, gateway):
        time.sleep(delay_s)
        viewer.read(gateway, "0-0.ts")

    viewers = [Viewer(cluster, subscriber) for subscriber in range(20, 25)]
    host, port = cluster.nodes["gateway:0"]["address"].split(":")
    original = cluster.file.read_text()
    cluster.switch_off(*GATEWAYS)
    third = f'[[gateway]]\nid = 2\naddress = "{host}:{int(port) + 6}"\n'
    cluster.file.write_text(f"{original}\n{third}")
    cluster.switch_on(*GATEWAYS)
    wait_until(lambda: all(node["healthy"] for node in cluster.json("status", expect=None)["nodes"]
                           if node["node"] != "gateway:2"))
    cluster.file.write_text(original)
    with socket.create_server((host, int(port) + 7)), ThreadPoolExecutor(4 * len(viewers)) as pool:
        for read in [pool.submit(read_after, delay_s, viewer, gateway) for viewer in viewers
                     for delay_s, gateway in zip([0, 0, 0.5, 0.9], GATEWAYS * 2)]:
            read.result()


def test_a_holder_that_is_cut_from_its_hub_passes_requests_to_its_successor(two_hubs):
    two_hubs.wait_until_healthy()
    viewer = Viewer(two_hubs, 1)
    viewer.read("gateway:0", "0-0.ts")
    with stopped(two_hubs, "access:0"):
        # Heartbeats keep the viewing in play at its holder.
        wait_until(lambda: viewer.read("gateway:0", "steering.json")
                   and two_hubs.http("gateway:0", "/health")[0] == 503)
        for number in range(60, 64):
            viewer.read(GATEWAYS[(number + 1) % 2], f"0-{number}.ts")


def test_a_seek_that_frozen_gateways_hold_up_undoes_no_later_place(cluster):
    def places():
        [film] = cluster.json("subscriber", "show", 9)["positions"]
        return film["frame"], sorted(place["frame"] for place in film["screens"])

    secret = token(cluster, 9, "--screen", 1, "--box")
    with hls_js_in_chromium(ANY_CERTIFICATE) as player:
        with_script(cluster, player).play(cluster.public(hls_url(cluster, 9)) + "&start=10")
        player.watch_past(13 * FPS)
        with stopped(cluster, GATEWAYS[0]), stopped(cluster, GATEWAYS[1]):
            player.run("video.pause(); video.currentTime = 60")
            time.sleep(4)  # a key that is less late counts as of its arrival
            later = Watcher(cluster, 9, Path(os.devnull), "--token", secret, "--start", 100)
            later.await_notice("saved")
            left_at = later.quit()
        wait_until(lambda: any(abs(frame - 60 * FPS) < FPS for frame in places()[1]))
        assert places()[0] == left_at


def test_only_the_cluster_key_makes_a_peer(cluster):
    folder = Viewer(cluster, 8).folder
    request = f"OPTIONS {urllib.parse.quote(folder)}/0-0.ts HTTP/1.1\r\n\r\n".encode()
    keyless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    keyless.check_hostname, keyless.verify_mode = False, ssl.CERT_NONE
    for wrap in socket.socket.dup, keyless.wrap_socket:
        with connect(cluster) as line:
            line.sendall(b"\x01")
            try:
                with wrap(line) as stranger:
                    stranger.sendall(request)
                    answer = stranger.recv(100)
            except (ssl.SSLError, ConnectionError):
                answer = b""
        assert answer == b""

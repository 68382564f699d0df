"""Gateways, recorders, members and relays are restarted, and nobody notices."""

import contextlib
import os
import signal
import subprocess
import threading

import pytest

from apps import app_in_chromium, dash_url
from browsers import Page, chromium, hls_js_in_chromium
from feeds import CLOSED_GROUPS, frames_stored, free_group, listed, make_feed, on_air, order
from harness import wait_until
from machines import MEMBERS
from players import CableBox, hls_url, records_of, rtsp_url
from proxy import GATEWAYS, Proxied
from viewing import (BITS, COUNTER_FILTER, FPS, decode_numbers, ingest_counter_film, numbers_in,
                     token)

ANY_CERTIFICATE = "--ignore-certificate-errors"
LIVE = "Live"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Proxied(tmp_path_factory.mktemp("cluster"), "--recorders", 2) as running:
        ingest_counter_film(running)
        wait_until(lambda: all(running.fetch(running.public(hls_url(running, 99)))[0] == 200
                               for _ in GATEWAYS))
        yield running


def restart(cluster, *nodes):
    before = [cluster.running[node].pid for node in nodes]
    with cluster.supervised():
        cluster.kvod("drain", "--restart", "--timeout-s", 60, *nodes)
    assert not {cluster.running[node].pid for node in nodes} & set(before)


@contextlib.contextmanager
def ffmpeg_watching(cluster, subscriber):
    seen = []
    command = ["ffmpeg", "-nostdin", "-v", "warning", "-re", "-i",
               cluster.public(hls_url(cluster, subscriber)), "-vf", COUNTER_FILTER,
               "-flush_packets", "1", "-f", "rawvideo", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as player:
        def watch():
            while len(frame := player.stdout.read(BITS)) == BITS:
                seen.extend(numbers_in(frame))

        threading.Thread(target=watch, daemon=True).start()
        try:
            wait_until(lambda: len(seen) > FPS)
            yield
            enough = len(seen) + 4 * FPS
            wait_until(lambda: len(seen) > enough)
        finally:
            player.kill()
        assert b"HTTP error" not in player.stderr.read()
    assert seen == list(range(len(seen)))


@contextlib.contextmanager
def browser_watching(cluster, browser, url):
    with browser as player:
        player.library += "\n;" + cluster.fetch(cluster.site + "/report.js")[1].decode()
        player.play(cluster.public(url))
        player.run("performance.setResourceTimingBufferSize(10000)")
        player.watch_past(FPS)
        yield
        player.watch_past((player.run("return video.currentTime") + 1) * FPS)
        assert player.run("return video.played.length") == 1
        answers = player.run("return performance.getEntriesByType('resource').filter("
                             "one => one.name.includes('/tv/')).map(one => one.responseStatus)")
        assert set(answers) == {200}


def test_no_request_of_an_hls_or_dash_player_fails_while_both_gateways_restart(cluster):
    """nginx never asks for /health, and sends the draining gateway every other request."""
    with (browser_watching(cluster, hls_js_in_chromium(ANY_CERTIFICATE), hls_url(cluster, 2)),
          browser_watching(cluster, app_in_chromium("Shaka Player", ANY_CERTIFICATE),
                           dash_url(cluster, 3)),
          ffmpeg_watching(cluster, 1)):
        restart(cluster, *GATEWAYS)
    assert "no live upstreams" not in (cluster.folder / "nginx/error.log").read_text()
    assert len({record["session"] for record in wait_until(lambda: records_of(cluster, 1))}) == 1


def test_the_page_goes_on_at_another_gateway(cluster, tmp_path):
    with chromium(ANY_CERTIFICATE) as driver:
        page = Page(driver, cluster.site, tmp_path)
        page.open_film(token(cluster, 5), ".start")
        wait_until(lambda: page.frame() > FPS)
        for gateway in GATEWAYS:
            cluster.kvod("drain", gateway, "--timeout-s", 60)
            moved_at = page.frame()
            wait_until(lambda: page.frame() > moved_at + FPS)
            cluster.kvod("drain", "--undo", gateway)


def test_a_player_that_cannot_move_is_waited_for_and_only_force_cuts_it_off(cluster):
    with CableBox(rtsp_url(cluster, 4)) as box:
        assert box.ask("PLAY") == 200
        assert cluster.http("gateway:0", "/stop", data=b"")[0] == 403
        refusal = cluster.kvod("drain", "gateway:0", "--restart", "--timeout-s", 1, expect=1)
        assert "gateway:0 still has" in refusal.stderr
        assert cluster.http("gateway:0", "/health") == (503, "draining")
        assert cluster.status("gateway:0")["trouble"] == "draining"
        assert "gateway:0 is not healthy" in cluster.kvod("drain", "gateway:1", expect=1).stderr
        box.watch(1)
        cluster.kvod("drain", "--undo", "gateway:0")
        assert cluster.http("gateway:0", "/health")[0] == 200

        gateway = cluster.running["gateway:0"]
        cluster.kvod("drain", "gateway:0", "--restart", "--force", "--timeout-s", 1, expect=1)
        assert gateway.wait(60) == 0
    cluster.switch_on("gateway:0")
    cluster.wait_until_healthy()


def test_a_member_gives_up_the_lead_and_a_roll_stops_at_one_that_is_not_back(cluster):
    def leaders():
        return [member for member in MEMBERS if cluster.status(member).get("leads")]

    [leader] = leaders()
    cluster.kvod("drain", leader)
    assert leaders() not in ([], [leader])

    others = {node: process.pid for node, process in cluster.running.items() if node != "store:0"}
    with cluster.supervised(but=["store:0"]):
        stopped = cluster.kvod("drain", "--all", "--restart", "--timeout-s", 2, expect=1).stderr
        assert "store:0 has stopped and is not back well" in stopped
        assert "its group needs it" in cluster.kvod("drain", "store:1", expect=1).stderr
    assert others.items() <= {node: one.pid for node, one in cluster.running.items()}.items()
    cluster.running["store:0"].wait(60)
    cluster.switch_on("store:0")
    cluster.wait_until_healthy()


def test_recorders_hand_over_with_no_lost_picture(cluster, tmp_path):
    """The live edition is judged, since a mend could hide a loss from the ordinary one."""
    film = make_feed(tmp_path, 90, CLOSED_GROUPS)
    url = f"udp://{free_group(cluster)}"
    order(cluster, url, name=LIVE)
    with on_air(film, url, 1000):
        wait_until(lambda: frames_stored(cluster, LIVE) > FPS and listed(cluster, LIVE))
        twin = cluster.running["recorder:1"].pid
        os.kill(twin, signal.SIGSTOP)
        refusal = cluster.kvod("drain", "--restart", "--timeout-s", 0, "recorder:0", expect=1)
        os.kill(twin, signal.SIGCONT)
        assert "recorder:1 is not healthy" in refusal.stderr
        restart(cluster, "recorder:0", "recorder:1")
        enough = frames_stored(cluster, LIVE) + 2 * FPS
        wait_until(lambda: frames_stored(cluster, LIVE) > enough + 6 * FPS)
        cluster.kvod("export", LIVE, "--output", tmp_path / "live.ts")
        cluster.kvod("capture", "stop", LIVE)
    assert decode_numbers("-i", tmp_path / "live.ts")[:enough] == list(range(enough))


def test_relays_restart_in_turn(cluster):
    host = cluster.nodes["gateway:0"]["address"].split(":")[0]
    original = cluster.file.read_text()
    cluster.file.write_text(original + "".join(
        f'\n[[relay]]\nid = {number}\naddress = "{host}:{7440 + number}"\n'
        for number in range(2)))
    cluster.switch_on("relay:0")
    assert "relay:1 is not healthy" in cluster.kvod("drain", "relay:0", expect=1).stderr
    cluster.switch_on("relay:1")
    wait_until(lambda: cluster.kvod("drain", "relay:0", expect=None).returncode == 0)
    restart(cluster, "relay:0", "relay:1")
    cluster.switch_off("relay:0", "relay:1")
    cluster.file.write_text(original)

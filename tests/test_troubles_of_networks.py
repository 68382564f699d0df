"""Each trouble of the network and the load is named while it lasts, and then clears."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from film_checks import make_small_film
from harness import wait_until
from players import hls_url, rtsp_url, stored_place
from viewing import TITLE, Watcher, sessions
from walled import Walled

MULTICAST = "ip daddr 224.0.0.0/4"
FLOOD = """import os, signal, socket, sys, time
host, port = sys.argv[1].split(":")
out = socket.socket(type=socket.SOCK_DGRAM)
while True:
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    for _ in range(40_000):
        out.sendto(bytes(1400), (host, int(port)))
    os.kill(int(sys.argv[2]), signal.SIGCONT)
    time.sleep(0.7)"""


@pytest.fixture
def cluster(tmp_path):
    with Walled(tmp_path, "--generated-titles", 1, "--bitrate-kbps", 600) as running:
        yield running


def test_a_server_that_no_access_node_reaches(cluster):
    server = cluster.ip("server:0")
    cluster.drop(f"ip saddr {server} meta l4proto udp", f"ip daddr {server} meta l4proto udp")
    cluster.assert_lasting("server:0", "cut_off")
    assert cluster.health("server:0") == 503
    cluster.drop()
    cluster.assert_clears("server:0", "cut_off")
    assert cluster.health("server:0") == 200


def test_a_gateway_that_no_access_node_answers(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 5), "--name", TITLE)
    nodes = ", ".join(cluster.ip(f"access:{number}") for number in range(2))
    cluster.drop(f"ip daddr {{ {nodes} }} ip saddr 127.0.0.1 meta l4proto udp")
    retrying = ["curl", "-sf", "--noproxy", "*", "--retry", "100", "--retry-delay", "1",
                "--retry-all-errors", "-o", os.devnull, hls_url(cluster, 1)]
    with subprocess.Popen([*cluster.enter, *retrying]) as player:
        try:
            cluster.assert_lasting("gateway:0", "cut_off")
            cluster.drop()
            assert player.wait(60) == 0
        finally:
            player.kill()
    cluster.assert_clears("gateway:0", "cut_off")


def test_a_gateway_that_is_cut_off_under_its_players(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 300), "--name", TITLE)
    for subscriber in 1, 2:
        player = ["ffmpeg", "-nostdin", "-v", "quiet", "-rtsp_transport", "tcp", "-i",
                  rtsp_url(cluster, subscriber), "-f", "null", "-"]
        cluster.children.append(subprocess.Popen([*cluster.enter, *player]))
    wait_until(lambda: all(stored_place(cluster, subscriber) for subscriber in (1, 2)))
    nodes = ", ".join(cluster.ip(f"access:{number}") for number in range(2))
    cluster.drop(f"ip daddr {{ {nodes} }} ip saddr 127.0.0.1 meta l4proto udp")
    cluster.assert_lasting("gateway:0", "no_picture")
    cluster.drop()
    cluster.assert_clears("gateway:0", "no_picture")


def test_a_server_whose_multicast_is_lost(cluster):
    cluster.drop(f"ip saddr {cluster.ip('server:0')} {MULTICAST}")
    cluster.assert_lasting("access:0", "multicast_lost")
    cluster.assert_lasting("server:0", "multicast_unheard")
    cluster.drop()
    cluster.assert_clears("access:0", "multicast_lost")
    cluster.assert_clears("server:0", "multicast_unheard")


def test_a_plant_that_passes_no_multicast(cluster):
    cluster.play_crowd(30)
    cluster.drop(f"ip saddr {cluster.ip('access:0')} {MULTICAST}")
    cluster.assert_lasting("access:0", "boxes_unshared")
    cluster.kvod("drain", "access:1")
    cluster.kvod("drain", "--undo", "access:1")
    cluster.drop()
    cluster.assert_clears("access:0", "boxes_unshared")


def test_a_relay_that_is_frozen(cluster):
    address = cluster.ip("gateway:0")
    cluster.restart_with("[[store]]", f"[[relay]]\nid = 0\naddress = '{address}'\n\n[[store]]")
    cluster.signal("relay:0", signal.SIGSTOP)
    try:
        cluster.assert_lasting("access:0", "relay_silent")
    finally:
        cluster.signal("relay:0", signal.SIGCONT)
    cluster.assert_clears("access:0", "relay_silent")


def test_a_firewall_that_refuses_multicast(cluster):
    cluster.drop(f"ip saddr {cluster.ip('access:0')} {MULTICAST}", hook="output")
    cluster.assert_lasting("access:0", "sends_refused")
    cluster.drop()
    cluster.assert_clears("access:0", "sends_refused")


def test_a_socket_that_overflows(cluster):
    flood = subprocess.Popen([*cluster.enter, sys.executable, "-c", FLOOD,
                              cluster.nodes["server:0"]["address"], str(cluster.pid("server:0"))])
    try:
        cluster.assert_lasting("server:0", "reads_lost")
    finally:
        flood.kill()
        flood.wait()
        cluster.signal("server:0", signal.SIGCONT)
    cluster.assert_clears("server:0", "reads_lost")


def test_a_kernel_that_allows_no_group(cluster):
    setting = "net.ipv4.igmp_max_memberships"
    usual = cluster.run("sysctl", "-n", setting).strip()
    cluster.run("sysctl", f"{setting}=0")
    cluster.signal("access:0")
    cluster.assert_lasting("access:0", "joins_refused")
    cluster.run("sysctl", f"{setting}={usual}")
    cluster.assert_clears("access:0", "joins_refused")


def test_a_link_that_is_narrower_than_the_budget(cluster):
    for line in ("qdisc add dev lo root handle 1: htb",
                 "class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 60000",
                 "qdisc add dev lo parent 1:2 tbf rate 12mbit burst 16k latency 30ms",
                 f"filter add dev lo parent 1: u32 match ip src {cluster.ip('access:0')} "
                 "match ip protocol 17 0xff flowid 1:2"):
        cluster.run("tc", *line.split())
    cluster.play_crowd(80)
    cluster.assert_lasting("access:0", "link_narrow")
    cluster.run("tc", "qdisc", "del", "dev", "lo", "root")
    cluster.assert_clears("access:0", "link_narrow")


def test_a_node_that_is_short_of_processor_time(tmp_path):
    with Walled(tmp_path, "--generated-titles", 1, "--bitrate-kbps", 60,
                "--access-nodes", 1) as cluster:
        cluster.play_crowd(150)
        wait_until(lambda: cluster.status("access:0")["sessions"] > 120)
        with cluster.tampering("access:0", "epoll_wait,epoll_pwait,epoll_pwait2",
                               "delay_exit=60ms"):
            cluster.assert_lasting("access:0", "cpu_short")
        cluster.assert_clears("access:0", "cpu_short")


def test_a_server_that_loses_much_of_its_film(cluster):
    cluster.play_crowd(30)
    cluster.drop(f"ip saddr {cluster.ip('server:0')} udp length > 1000")
    cluster.assert_lasting("access:0", "server_lossy", polls=2)
    cluster.drop()
    cluster.assert_clears("access:0", "server_lossy")


def test_viewers_who_are_refused(cluster):
    for node in "access:0", "access:1":
        cluster.kvod("budget", node, 8)
    crowd = cluster.play_crowd(40)
    cluster.assert_lasting("access:0", "viewers_refused", fault=False)
    crowd.kill()
    cluster.assert_clears("access:0", "viewers_refused")


def test_viewers_with_no_picture(cluster, tmp_path):
    cluster.restart_with("bitrate_kbps = 600", "bitrate_kbps = 6000")
    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 180), "--name", TITLE)
    for subscriber in range(1, 5):
        Watcher(cluster, subscriber, Path(os.devnull), "--node", 0, "--start", 500 * subscriber)
    servers = ", ".join(cluster.ip(f"server:{number}") for number in range(3))
    cluster.drop(f"ip saddr {{ {servers} }} udp length > 1000")

    def faulty():
        return [node for node in cluster.json("status", expect=None)["nodes"]
                if any(one["kind"] == "no_picture" and one["fault"]
                       for one in node.get("troubles", []))]

    wait_until(lambda: sum(node["boxes"]["without_picture"] for node in faulty()) >= 3, 120)
    for _ in range(12):
        time.sleep(1)
        assert faulty()
    wait_until(lambda: any(cluster.pages(node["node"]) for node in faulty()))
    assert any("no picture" in session["why"] for session in sessions(cluster))
    cluster.drop()
    cluster.assert_clears("access:0", "no_picture")
    wait_until(lambda: len(sessions(cluster)) == 4 and
               not any(session["no_picture"] for session in sessions(cluster)))


def test_a_node_that_is_out_of_reach_is_not_taken_for_stopped(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 2), "--name", TITLE)
    cluster.kvod("titles", "retire", TITLE)
    cluster.restart_with("gone_after_s = 600", "gone_after_s = 8")
    nodes = ", ".join(cluster.ip(f"access:{number}") for number in range(2))
    cluster.drop(*(f"ip {side} {{ {nodes} }} meta l4proto tcp" for side in ("saddr", "daddr")))
    lapsed_at = time.monotonic() + 10
    assert "has not reached" in cluster.kvod("subscriber", "block", 5, expect=1).stderr
    time.sleep(max(0, lapsed_at - time.monotonic()))
    assert "cannot tell who" in cluster.kvod("titles", "purge", TITLE, expect=1).stderr

    cluster.kvod("keys", "--rotate")
    cluster.drop("meta l4proto tcp")
    assert "no answer from" in cluster.kvod("keys", "--drop-previous", expect=1).stderr
    cluster.drop()

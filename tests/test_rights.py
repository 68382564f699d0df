"""Blocks, erasure and the admin password hold through failures: docs/subscribers.md."""

import os
import shutil
import subprocess
import sys

import pytest

from harness import KVOD, ROOT, wait_until
from machines import MEMBERS, Machines
from viewing import TITLE, Watcher


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path / "state") as running:
        running.add_film(TITLE, seconds=120)
        yield running


def is_blocked(machines, subscriber):
    said = machines.kvod("watch", TITLE, "--subscriber", subscriber, "--start", 2990, "--output",
                         os.devnull, expect=None)
    assert said.returncode == 0 or "blocked" in said.stderr, said.stderr
    return said.returncode != 0


def await_orders_on_disk(machines, subscriber):
    files = [machines.folder / node / "orders" for node in ("access-0", "access-1")]
    key = f"stop/blocked/{subscriber:x}".encode()
    wait_until(lambda: all(file.exists() and key in file.read_bytes() for file in files))


def test_a_node_that_starts_while_the_store_is_down_knows_who_is_blocked(machines):
    machines.kvod("subscriber", "block", 7)
    machines.await_copies_of_the_catalog(TITLE)
    await_orders_on_disk(machines, 7)
    machines.switch_off(*MEMBERS, "access:0", "access:1")
    machines.switch_on("access:0", "access:1")
    assert not is_blocked(machines, 8)
    assert is_blocked(machines, 7)


def test_a_block_outlasts_the_loss_of_the_two_disks_that_held_it(machines):
    machines.switch_off("store:2")
    machines.kvod("subscriber", "block", 7)
    await_orders_on_disk(machines, 7)
    machines.switch_off("store:0", "store:1")
    for member in "store-0", "store-1":
        shutil.rmtree(machines.folder / member)
    machines.switch_on(*MEMBERS)
    machines.wait_until_healthy()
    wait_until(lambda: machines.json("subscriber", "show", 7)["blocked"], 20)
    assert is_blocked(machines, 7)


def test_orders_given_since_the_backup_outlast_a_restore(machines, tmp_path):
    Watcher(machines, 4, tmp_path / "4.ts", "--start", 100).press("bookmark", "bookmarked")
    for subscriber in 1, 2:
        machines.kvod("subscriber", "block", subscriber)
    machines.kvod("backup", tmp_path / "backup")
    machines.kvod("subscriber", "unblock", 2)
    machines.kvod("subscriber", "block", 3)
    machines.kvod("subscriber", "forget", 4)
    await_orders_on_disk(machines, 4)

    machines.empty_the_store()
    assert [is_blocked(machines, number) for number in (1, 3)] == [True, True]
    machines.kvod("restore", tmp_path / "backup")
    accounts = [machines.json("subscriber", "show", number) for number in (1, 2, 3, 4)]
    assert [account["blocked"] for account in accounts] == [True, False, True, False]
    assert [is_blocked(machines, number) for number in (1, 2, 3)] == [True, False, True]
    assert accounts[3]["positions"] == []


ASK_FROM_AFAR = """
import http.client, pathlib, subprocess, sys
from harness import Cluster
from players import configure_gateway
from viewing import token
subprocess.run("ip link set lo up && ip address add 192.0.2.1/32 dev lo", shell=True, check=True)
with Cluster(pathlib.Path(sys.argv[1])) as cluster:
    configure_gateway(cluster, "clear_tokens = true")
    password = {"Authorization": "Bearer " + token(cluster, "--admin")}
    for node, path in ("access:0", "/status"), ("gateway:0", "/api/console"):
        for source in "127.0.0.1", "192.0.2.1":
            address = cluster.nodes[node]["second_address"]
            connection = http.client.HTTPConnection(address, source_address=(source, 0))
            connection.request("GET", path, headers=password)
            print(connection.getresponse().status)
"""


WATCH_FROM_AFAR = """
import pathlib, socket, subprocess, sys
from film_checks import make_small_film
from harness import Cluster
from players import configure_gateway
from viewing import token
subprocess.run("ip link set lo up && ip address add 192.0.2.1/32 dev lo", shell=True, check=True)
folder = pathlib.Path(sys.argv[1])
with Cluster(folder / "state") as cluster:
    cluster.kvod("ingest", make_small_film(folder / "film.mp4", 1))
    secret = token(cluster, 1)
    def ask(source):
        for port, *lines in [
                ("address", f"DESCRIBE rtsp://kvod/film?token={secret} RTSP/1.0", "CSeq: 1"),
                ("address", f"SETUP rtsp://kvod/film?token={secret} RTSP/1.0", "CSeq: 1",
                 "Transport: RTP/AVP/TCP;unicast;interleaved=0-1"),
                ("second_address", f"GET /hls/film/index.m3u8?token={secret} HTTP/1.1"),
                ("second_address", "GET /api/titles HTTP/1.1", f"Authorization: Bearer {secret}"),
                ("second_address", "GET / HTTP/1.1"),
                ("second_address", "GET /api/play HTTP/1.1", "Host: kvod", "Connection: Upgrade",
                 "Upgrade: websocket", "Sec-WebSocket-Version: 13", "Sec-WebSocket-Key: a2V5"),
                ("second_address", "GET /health HTTP/1.1")]:
            address = cluster.nodes["gateway:0"][port].split(":")
            with socket.create_connection(address, source_address=(source, 0)) as line:
                line.sendall("\\r\\n".join([*lines, "", ""]).encode())
                answer = line.recv(4096).decode()
            print(answer.split()[1] + "!" * ("clear_tokens" in answer), end=" ")
        print()
    ask("192.0.2.1")
    ask("127.0.0.1")
    configure_gateway(cluster, "clear_tokens = true")
    ask("192.0.2.1")
"""


def run_in_a_network_of_its_own(script, folder):
    environment = {**os.environ, "KVOD": KVOD, "PYTHONPATH": str(ROOT / "tests"),
                   "PATH": os.environ["PATH"] + ":/usr/sbin"}
    return subprocess.run(["unshare", "-rn", sys.executable, "-B", "-c", script, folder],
                          env=environment, capture_output=True, text=True)


def test_a_token_is_taken_in_the_clear_from_another_machine_only_if_the_entry_says_so(tmp_path):
    asked = run_in_a_network_of_its_own(WATCH_FROM_AFAR, tmp_path)
    served = "200 200 200 200 200 101 200 "
    assert asked.stdout.splitlines() == [6 * "403! " + "200 ", served, served], asked.stderr


def test_the_admin_password_is_not_taken_in_the_clear_from_another_machine(tmp_path):
    asked = run_in_a_network_of_its_own(ASK_FROM_AFAR, tmp_path)
    assert asked.stdout.split() == ["200", "403", "200", "403"], asked.stderr

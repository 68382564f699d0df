"""Faults that `kvod status`, the metrics and the logs must tell of for as long as they last."""

import json
import os
import re
import shlex
import signal
import subprocess
import time
from pathlib import Path

import pytest

from film_checks import make_small_film
from harness import KVOD, Cluster, kvod, wait_until, write_cluster_file
from viewing import TITLE, Watcher, sessions

APART = ["unshare", "-rn", "sh", "-c", 'PATH=$PATH:/usr/sbin; ip link set lo up && exec "$@"', "sh"]
ADMIN_PATH = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}


class Walled(Cluster):
    """A cluster in a network namespace of its own, whose firewall the test sets."""

    def __init__(self, folder):
        super().__init__(folder / "state", under=APART)
        self.enter = ["nsenter", "-t", str(self.up.pid), "-U", "-n", "--preserve-credentials"]
        program = folder / "kvod"
        program.write_text(f'#!/bin/sh\nexec {shlex.join([*self.enter, KVOD])} "$@"\n')
        program.chmod(0o755)
        self.program = str(program)

    def drop(self, *matches):
        rules = "".join(f"{match} drop; " for match in matches)
        table = f"table ip t {{ chain c {{ type filter hook input priority 0; {rules}}}; }}"
        subprocess.run([*self.enter, "nft", "-f", "-"], input=f"flush ruleset\n{table}\n",
                       text=True, check=True, env=ADMIN_PATH)

    def ip(self, node):
        return self.nodes[node]["address"].split(":")[0]

    def metric(self, node, name, label=""):
        url = f"http://{self.nodes[node]['second_address']}/metrics"
        text = subprocess.run([*self.enter, "curl", "-sf", "--noproxy", "*", url],
                              capture_output=True, text=True, check=True).stdout
        [value] = re.findall(rf"^kvod_{name}{{.*{label}.*}} (\S+)$", text, re.M)
        return float(value)

    def has_fault(self, node, kind):
        return any(trouble["kind"] == kind and trouble["fault"]
                   for trouble in self.status(node).get("troubles", []))

    def assert_lasting(self, node, kind, polls=4):
        wait_until(lambda: self.has_fault(node, kind), 120)
        for _ in range(polls):
            time.sleep(1)
            assert self.has_fault(node, kind) and self.metric(node, "faults") > 0
        self.kvod("status", expect=1)

    def assert_clears(self, node):
        self.wait_until_healthy()
        wait_until(lambda: self.metric(node, "faults") == 0)


@pytest.fixture
def cluster(tmp_path):
    with Walled(tmp_path) as running:
        yield running


def test_a_server_that_no_access_node_reaches_has_a_fault(cluster):
    server = cluster.ip("server:0")
    cluster.drop(f"ip saddr {server} meta l4proto udp", f"ip daddr {server} meta l4proto udp")
    cluster.assert_lasting("server:0", "cut_off")
    cluster.drop()
    cluster.assert_clears("server:0")


def test_a_gateway_that_cannot_reach_the_store_has_a_fault(cluster):
    cluster.drop("tcp dport 7400")
    cluster.assert_lasting("gateway:0", "store_unreachable", polls=2)
    cluster.drop()
    cluster.assert_clears("gateway:0")


def test_servers_export_a_member_that_is_down(cluster):
    def faulty():
        return [cluster.metric("server:1", "store_member_faulty", f"store:{n}") for n in range(3)]

    cluster.signal("store:1", signal.SIGSTOP)
    try:
        wait_until(lambda: faulty() == [0, 1, 0])
    finally:
        cluster.signal("store:1", signal.SIGCONT)
    wait_until(lambda: faulty() == [0, 0, 0])


def test_viewers_with_no_picture_are_a_fault_until_they_have_one(cluster, tmp_path):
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
    assert any("no picture" in session["why"] for session in sessions(cluster))
    cluster.drop()
    cluster.assert_clears("access:0")
    wait_until(lambda: len(sessions(cluster)) == 4 and
               not any(session["no_picture"] for session in sessions(cluster)))


def test_the_line_that_says_why_a_node_exits_is_json(tmp_path):
    write_cluster_file(tmp_path, "127.0.0.1")
    for role, number, code, words in ("server", 0, 1, "keys.toml"), ("access", 7, 2, "access:7"):
        said = kvod(role, "--id", number, "--cluster", tmp_path, expect=code).stderr
        last = [json.loads(line) for line in said.splitlines()][-1]
        assert last["level"] == "error" and words in last["message"]


def fake_etcd(folder, script):
    (folder / "etcd").write_text(f"#!/bin/sh\n{script}\n")
    (folder / "etcd").chmod(0o755)
    write_cluster_file(folder, "127.0.0.1")
    kvod("keys", "--cluster", folder)
    return {**os.environ, "PATH": f"{folder}:{os.environ['PATH']}"}


def test_plain_lines_of_etcd_are_wrapped(tmp_path):
    environment = fake_etcd(tmp_path, "echo 'WARNING: \"plain\"' >&2; /bin/sleep 1")
    said = subprocess.run([*APART, KVOD, "store", "--id", "0", "--cluster", tmp_path],
                          env=environment, capture_output=True, text=True, timeout=60).stderr
    assert 'etcd: WARNING: "plain"' in [json.loads(line)["message"] for line in said.splitlines()]


def test_doctor_fails_an_etcd_that_the_store_would_refuse(tmp_path):
    environment = fake_etcd(tmp_path, "echo 'etcd Version: 3.5.9'")
    report = json.loads(kvod("doctor", "--json", "--cluster", tmp_path, env=environment,
                             expect=1).stdout)
    [finding] = (one for one in report["findings"] if one["check"] == "etcd")
    assert finding["verdict"] == "failure" and "3.5.9" in finding["detail"]


def may_mount():
    return subprocess.run(["unshare", "-mn", "true"], capture_output=True).returncode == 0


@pytest.mark.skipif(not may_mount(), reason="only the machine's root can become another user")
def test_doctor_checks_the_packaged_cluster_as_its_units_would_run_it(tmp_path):
    """In a mount namespace, with an /etc that has the user kvod and the cluster's files."""
    write_cluster_file(tmp_path, "127.0.0.1")
    kvod("keys", "--cluster", tmp_path)
    script = """mount -t tmpfs none /mnt && cp -a /etc/alternatives /etc/ld.so.cache /mnt &&
        mkdir /mnt/kvod && cp "$0"/*.toml /mnt/kvod && chmod 644 /mnt/kvod/cluster.toml &&
        echo kvod:x:64001:64001::/:/bin/false >/mnt/passwd && mount --bind /mnt /etc &&
        ip link set lo up && exec "$1" doctor --json --cluster /etc/kvod"""
    done = subprocess.run(["unshare", "-mn", "sh", "-c", script, tmp_path, KVOD], env=ADMIN_PATH,
                          stdout=subprocess.PIPE, timeout=60)
    failed = {(one["check"], one["subject"]) for one in json.loads(done.stdout)["findings"]
              if one["verdict"] == "failure"}
    assert {("keys", "/etc/kvod/keys.toml"), ("units", "/etc/kvod/store-0"),
            ("disk", "server:0")} <= failed

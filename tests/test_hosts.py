"""Faults of the machine under a node. `network-faults` has the cases, and more that take longer."""

import fcntl
import ipaddress
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import KVOD, ROOT, Cluster, kvod, wait_until, write_cluster_file

CASES = [
    "core-multicast-blocked", "firewall-refuses-sends", "relays-down", "relay-log-closed",
    "doctor-behind-firewall", "box-log-blocked", "clock-set-after-start", "stop-with-log-blocked",
    "doctor-on-two-cards", "own-name-is-loopback", "box-gets-new-address", "no-route-to-home-node",
    "read-only-disk", "one-address-on-two-cards", "new-address-behind-relays",
    "node-cut-from-a-films-servers",
    "no-checksum-offload", "narrow-link-remembered",
]


def verdict_of(case):
    command = ["unshare", "-r", ROOT / "tests" / "network-faults", case]
    path = os.environ["PATH"] + ":/usr/sbin"
    done = subprocess.run(command, env={**os.environ, "KVOD": KVOD, "PATH": path},
                          capture_output=True, text=True)
    return done.stdout + done.stderr


@pytest.fixture(scope="module")
def verdicts():
    """The cases mostly wait, so several run at once."""
    with ThreadPoolExecutor(5) as pool:
        return dict(zip(CASES, pool.map(verdict_of, CASES)))


@pytest.mark.parametrize("case", CASES)
def test_a_fault_of_the_host_is_survived_or_named(verdicts, case):
    assert verdicts[case] == f"pass  {case}\n1 of 1\n"


def test_a_node_says_that_it_cannot_reach_the_store_until_it_can(tmp_path):
    def kinds():
        return [trouble["kind"] for trouble in cluster.status("access:0").get("troubles", [])]

    with Cluster(tmp_path) as cluster:
        for member in "store:0", "store:1":
            cluster.signal(member, signal.SIGSTOP)
        try:
            wait_until(lambda: "store_unreachable" in kinds())
            assert "cannot reach the store" in cluster.kvod("status", expect=1).stdout
            assert 'kind="store_unreachable"} 1' in cluster.http("access:0", "/metrics")[1]
            assert cluster.http("access:0", "/health")[0] == 200
        finally:
            for member in "store:0", "store:1":
                cluster.signal(member, signal.SIGCONT)
        cluster.wait_until_healthy()


def test_a_store_member_starts_and_stops_though_nobody_reads_its_log(tmp_path):
    host = ipaddress.ip_address("127.254.0.0") + os.getpid() % 60_000
    write_cluster_file(tmp_path, host)
    kvod("keys", "--cluster", tmp_path)
    reader, log = os.pipe()
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    member = subprocess.Popen([KVOD, "store", "--id", "0", "--cluster", tmp_path],
                              stdout=log, stderr=log)
    try:
        wait_until(lambda: kvod("titles", "--cluster", tmp_path, expect=None).returncode == 0)
        member.terminate()
        assert member.wait(30) == 0
    finally:
        member.kill()
        os.close(reader)
        os.close(log)


def test_the_doctor_wants_no_keys_on_a_machine_with_no_node(tmp_path):
    write_cluster_file(tmp_path, "10.0.0.1")
    doctor = kvod("-rn", KVOD, "doctor", "--cluster", tmp_path, program="unshare")
    assert "beacon" in doctor.stdout and "keys" not in doctor.stdout.split()


def test_input_that_is_nested_too_deep_is_refused_by_name(tmp_path):
    (tmp_path / "cluster.toml").write_text("a." * 40_000 + "a = 1")
    for command in ("status", "--cluster", "."), ("plan", "cluster.toml", "--out", "out"):
        assert "more than 16 dotted parts" in kvod(*command, expect=2, cwd=tmp_path).stderr
    (tmp_path / "report.json").write_text('{"a":' * 200_000 + "1" + "}" * 200_000)
    refused = kvod("targets", tmp_path, ROOT / "scenarios" / "targets.toml", expect=2)
    assert "nested more than 64 deep" in refused.stderr

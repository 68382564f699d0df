"""What the logs and `kvod doctor` say of a node that cannot start."""

import json
import os
import subprocess

import pytest

from harness import KVOD, kvod, write_cluster_file
from walled import ADMIN_PATH, APART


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


def test_doctor_checks_a_gateways_folder_and_certificate(tmp_path):
    def verdicts():
        doctor = subprocess.run([*APART, KVOD, "doctor", "--json", "--cluster", tmp_path],
                                stdout=subprocess.PIPE, timeout=60)
        return {one["check"]: one["verdict"] for one in json.loads(doctor.stdout)["findings"]
                if one["subject"] == "gateway:0"}

    def certify(key):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=a",
                        "-keyout", tmp_path / key, "-out", tmp_path / "site.pem"],
                       check=True, capture_output=True)

    write_cluster_file(tmp_path, "127.0.0.1")
    with (tmp_path / "cluster.toml").open("a") as file:
        file.write('\n[[gateway]]\nid = 0\naddress = "127.0.0.1"\nfolder = "gateway"\n'
                   'certificate = "site.pem"\nprivate_key = "site.key"\n')
    certify("site.key")
    assert verdicts() == {"disk": "ok", "certificate": "ok"}
    certify("another.key")
    (tmp_path / "gateway").touch()
    assert verdicts() == {"disk": "failure", "certificate": "failure"}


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


def test_doctor_sees_a_link_with_no_carrier_and_a_nodes_own_budget(tmp_path):
    (tmp_path / "cluster.toml").write_text("\n".join(
        f"[[{role}]]\nid = 0\naddress = '10.0.0.1'\n{more}"
        for role, more in (("store", ""), ("server", ""), ("access", "streams = 5000000"))))
    link = """ip link add one type veth peer name other && ip address add 10.0.0.1/24 dev one &&
        ip link set one up && exec "$@" """
    done = subprocess.run([*APART, "sh", "-c", link, "sh", KVOD, "doctor", "--json", "--cluster",
                           tmp_path], stdout=subprocess.PIPE, timeout=60)
    findings = {one["check"]: one for one in json.loads(done.stdout)["findings"]}
    assert "10001024" in findings["open files"]["detail"]
    assert findings["carrier"]["verdict"] == "failure"

"""A scenario across machines, from the bundle, with loopback addresses standing in for them."""

import contextlib
import json
import os
import random
import subprocess
import tarfile
import time

import pytest

from harness import KVOD, ROOT, SMALL, kvod, report, wait_until


@pytest.fixture
def bundled(tmp_path):
    """Starts commands of a bundle that has been moved since it was made."""
    subprocess.run([ROOT / "scripts" / "bundle", KVOD, tmp_path / "made"], check=True)
    program = (tmp_path / "made").rename(tmp_path / "moved here") / "bin" / "kvod"
    environment = {**os.environ, "KVOD_CLUSTER": str(tmp_path / "site")}
    with contextlib.ExitStack() as children:

        def start(*arguments):
            child = subprocess.Popen([program, *map(str, arguments)], env=environment)
            children.enter_context(child)
            children.callback(child.kill)
            return child

        yield start


def test_slices_merge_into_one_report_while_a_relay_and_an_access_node_die(tmp_path, bundled):
    net = f"127.255.{random.randrange(256)}"  # above those that `kvod up` takes
    machines = dict(store=[1, 2, 3], servers=[4, 5], access=[6, 7, 8], relays=[9, 10, 10])
    (tmp_path / "machines.toml").write_text(
        "\n".join(f"{role} = {[f'{net}.{n}' for n in hosts]}" for role, hosts in machines.items())
    )
    site = tmp_path / "site"
    plan = kvod("lay-out", SMALL, "--machines", tmp_path / "machines.toml", "--out", site).stdout
    nodes = {
        f"{role}:{number}": bundled(role, "--id", number)
        for _, role, number in map(str.split, reversed(plan.splitlines()))
    }
    wait_until(lambda: kvod("status", "--cluster", site, expect=None).returncode == 0)

    start = int(time.time()) + 5
    run = [SMALL, "--set=duration_s=20", "--start", start]
    digests = tmp_path / "digests"
    hosts = [
        bundled("boxes", *run, "--host", n, "--hosts", 2, "--out", tmp_path / f"host-{n}",
                "--digest", digests)
        for n in range(2)
    ]
    for at_s, node in (6, "relay:1"), (12, "access:0"):
        time.sleep(max(0, start + at_s - time.time()))
        fault = dict(t=time.time() - start, viewer=None, event="fault", kind="kill", target=node)
        nodes[node].kill()
    (tmp_path / "faults.jsonl").write_text(json.dumps(fault) + "\n")
    assert [host.wait(120) for host in hosts] == [0, 0]

    out = tmp_path / "merged"
    merge = ["merge", *run, "--cluster", site, "--out", out, "--faults", tmp_path / "faults.jsonl"]
    kvod(*merge, digests, site)
    merged = report(out)
    assert merged["viewers_mean"] > 39 and merged["server_streams_mean"] > 10
    assert merged["gap_frames"] == 0
    # Had the multicast failed, the viewers would have lived on repairs.
    assert merged["plant_repair_streams_mean"] < 0.2 * merged["plant_streams_mean"]

    assert "usage.jsonl" in kvod(*merge, digests, expect=1).stderr
    (digests / "boxes-0-of-2.digest.json").unlink()
    assert "not one of each" in kvod(*merge, digests, site, expect=1).stderr


@pytest.mark.parametrize(
    "text, cause",
    [('store = ["127.0.0.1"]', "servers"), ("store = 3", "store"), ("store = [", "machines.toml")],
)
def test_a_bad_list_of_machines_is_refused(tmp_path, text, cause):
    (tmp_path / "machines.toml").write_text(text)
    lay_out = ["lay-out", SMALL, "--machines", tmp_path / "machines.toml", "--out", tmp_path]
    assert cause in kvod(*lay_out, expect=2).stderr


def machine(*arguments, program):
    return subprocess.run([ROOT / "scripts" / "machine", *map(str, arguments)],
                          env={**os.environ, "KVOD": program}, capture_output=True, text=True)


def test_machines_start_each_node_and_each_box_host_once_and_pack_what_those_leave(tmp_path):
    (tmp_path / "nodes.txt").write_text("10.0.0.1 store 0\n10.0.0.11 store 1\n10.0.0.1 relay 2\n")
    assert machine("nodes", tmp_path, "10.0.0.1", program="echo").returncode == 0
    for number in range(3):
        assert machine("boxes", tmp_path, number, 3, 2, SMALL, program="echo").returncode == 0
    assert machine("pack", tmp_path, tmp_path / "run.tar.xz", program="echo").returncode == 0

    with tarfile.open(tmp_path / "run.tar.xz") as packed:
        logs = {each.name: packed.extractfile(each).read() for each in packed if each.isfile()}
    for host in range(6):
        assert b"--host %d --hosts 6" % host in logs.pop(f"run/boxes-{host}.log")
    assert logs.keys() == {"run/store-0.log", "run/relay-2.log"}


def test_a_machine_says_why_it_has_not_done_its_part(tmp_path):
    assert "no nodes.txt" in machine("nodes", tmp_path, "10.0.0.1", program="echo").stderr
    (tmp_path / "nodes.txt").write_text("10.0.0.1 store 0\n")
    assert "no node at 10.0.0.2" in machine("nodes", tmp_path, "10.0.0.2", program="echo").stderr
    assert "from 0 to" in machine("boxes", tmp_path, 3, 3, 1, SMALL, program="echo").stderr
    failed = machine("nodes", tmp_path, "10.0.0.1", program="false")
    assert failed.returncode == 1 and "processes failed" in failed.stderr

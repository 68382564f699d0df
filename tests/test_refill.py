"""Servers with empty or corrupt disks refill themselves, and never send a wrong byte."""

import itertools
import json
import signal
import subprocess
from pathlib import Path

import pytest

from film_checks import make_film, picture_checksums
from harness import Cluster, wait_until

SERVERS = ["server:0", "server:1", "server:2"]


@pytest.fixture
def film(cluster, tmp_path, request):
    """A new title's name, its pictures, and each server's copy."""
    def copies():
        return [set(Path(cluster.nodes[server]["folder"]).glob("*.asset")) for server in SERVERS]

    cluster.wait_until_healthy()
    name = request.node.name
    before = copies()
    cluster.kvod("ingest", "--name", name, make_film(tmp_path / "a.mp4", picture="s=320x180:d=8"))
    cluster.kvod("export", name, "--output", tmp_path / "asset.ts")
    added = [(now - earlier).pop() for now, earlier in zip(copies(), before)]
    return name, picture_checksums(tmp_path / "asset.ts"), added


def watch(cluster, name, output):
    """Returns the pictures, once sure that none was lost."""
    box = cluster.spawn("watch", name, "--start", 0, "--json", "--output", output,
                        stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    events = {json.loads(line)["event"] for line in box.stderr}
    assert box.wait() == 0
    assert "gap" not in events
    return picture_checksums(output)


def wait_until_equal(copies, original):
    def equal(copy):
        try:
            return copy.read_bytes() == original
        except FileNotFoundError:
            return False

    wait_until(lambda: all(map(equal, copies)))


def corrupt(copy, share):
    with open(copy, "r+b") as file:
        file.seek(int(copy.stat().st_size * share))
        file.write(b"\xaa" * (copy.stat().st_size // 8))


def test_two_wiped_servers_refill_and_then_serve_alone(cluster, film, tmp_path):
    name, pictures, copies = film
    original = copies[0].read_bytes()
    for server, copy in zip(SERVERS[:2], copies):
        copy.unlink()
        cluster.signal(server)
    wait_until_equal(copies, original)
    cluster.wait_until_healthy()
    copies[2].unlink()
    assert watch(cluster, name, tmp_path / "seen.ts") == pictures


def test_a_viewer_whose_server_finds_its_copy_corrupt_misses_nothing(cluster, film, tmp_path):
    name, pictures, copies = film
    original = copies[0].read_bytes()

    def withdrawals():
        return sum(cluster.status(server)["films"]["withdrawn"] for server in SERVERS)

    # We cannot choose the viewer's server, so each pair of copies is corrupted in turn.
    before = withdrawals()
    for pair in list(itertools.combinations(copies, 2)) * 3:
        for copy in pair:
            corrupt(copy, 0.5)
        assert watch(cluster, name, tmp_path / "seen.ts") == pictures
        if withdrawals() > before:
            return
        for copy in pair:
            copy.write_bytes(original)
    pytest.fail("the viewer never met a corrupt copy")


def test_corruption_that_nobody_reads_is_found_and_mended_in_all_copies(cluster, film):
    *_, copies = film
    original = copies[0].read_bytes()
    for server, copy, share in zip(SERVERS, copies, (0.1, 0.4, 0.7)):
        corrupt(copy, share)
        cluster.signal(server)
    wait_until_equal(copies, original)


def test_a_fourth_copy_is_used_only_once_it_is_made_and_then_serves_alone(tmp_path):
    def copies():
        [title] = cluster.json("titles")["titles"]
        return title["copies"], title["copies_under_way"]

    with Cluster(tmp_path / "state", "--servers", 4) as cluster:
        cluster.wait_until_healthy()
        cluster.kvod("ingest", make_film(tmp_path / "hit.mp4"))
        cluster.kvod("export", "hit", "--output", tmp_path / "asset.ts")
        servers = [f"server:{number}" for number in range(4)]
        [fourth] = [server for server in servers
                    if not any(Path(cluster.nodes[server]["folder"]).glob("*.asset"))]
        for count, cause in (2, "at least 3"), (5, "the cluster has 4"):
            assert cause in cluster.kvod("titles", "copies", "hit", count, expect=2).stderr

        cluster.signal(fourth, signal.SIGSTOP)
        order = cluster.spawn("titles", "copies", "hit", 4, stderr=subprocess.PIPE, text=True)
        assert fourth in order.stderr.readline()
        order.kill()
        assert copies() == (3, 1)
        cluster.signal(fourth, signal.SIGCONT)
        cluster.kvod("titles", "copies", "hit", 4)
        assert copies() == (4, 0)

        for server in set(servers) - {fourth}:
            cluster.signal(server, signal.SIGSTOP)
        seen = watch(cluster, "hit", tmp_path / "seen.ts")
        for server in servers:
            cluster.signal(server, signal.SIGCONT)
        assert seen == picture_checksums(tmp_path / "asset.ts")
        cluster.kvod("titles", "copies", "hit", 3)
        assert copies() == (3, 0)

        other = make_film(tmp_path / "flop.mp4", "-metadata", "title=flop")
        flop = cluster.json("ingest", other)["title"]
        holders = cluster.json("titles")["titles"][0]["servers"]
        [fourth] = set(servers) - {f"server:{id}" for id in holders}
        cluster.signal(fourth, signal.SIGSTOP)
        order = cluster.spawn("titles", "copies", flop, 4, stderr=subprocess.PIPE, text=True)
        assert fourth in order.stderr.readline()
        cluster.kvod("titles", "retire", flop)
        cluster.kvod("titles", "purge", flop)
        complaint = order.communicate(timeout=60)[1]
        cluster.signal(fourth, signal.SIGCONT)
        assert order.returncode == 1 and "no title named 'flop'" in complaint, complaint

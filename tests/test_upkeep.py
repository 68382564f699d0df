"""Servers that are removed, drains that are undone, and store members that move."""

import http.client
import ipaddress
import json
import os
import signal
from pathlib import Path

import pytest

from film_checks import ffmpeg, make_small_film
from harness import Cluster, wait_until
from viewing import TITLE, Watcher, ingest_counter_film, sessions, token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--servers", 4) as running:
        ingest_counter_film(running)
        yield running


def assert_played_on(viewer):
    viewer.press("bookmark", "bookmarked")
    viewer.quit()
    assert not {notice["event"] for notice in viewer.notices} & {"gap", "stall", "interrupted"}


def test_nodes_whose_drain_is_undone_take_over_from_their_peers(cluster):
    viewer = Watcher(cluster, 1, Path(os.devnull), "--node", 0)
    [session] = wait_until(lambda: [one for one in sessions(cluster) if one["server"] is not None])
    server = f"server:{session['server']}"
    cluster.kvod("drain", server, "access:0")
    cluster.kvod("status", expect=1)
    cluster.kvod("drain", "--undo", server, "access:0")
    assert not cluster.status(server)["draining"]

    others = [f"server:{n}" for n in range(4) if n != session["server"]]
    cluster.kvod("drain", "--force", "access:1", *others)
    assert_played_on(viewer)
    cluster.kvod("drain", "--undo", "access:1", *others)
    cluster.wait_until_healthy()


def test_a_server_is_removed_once_every_film_has_three_copies_without_it(cluster, tmp_path):
    for name in "ab":
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 5))
    viewer = Watcher(cluster, 2, Path(os.devnull))
    [session] = wait_until(lambda: [one for one in sessions(cluster) if one["server"] is not None])
    leaving, other = session["server"], (session["server"] + 1) % 4
    cluster.kvod("drain", "--remove", f"server:{leaving}")
    for number in set(range(4)) - {leaving}:
        assert len(list(cluster.folder.glob(f"server-{number}/*.asset"))) == 3
    titles = cluster.json("titles")["titles"]
    assert [leaving in title["servers"] for title in titles] == 3 * [False]

    refused = cluster.kvod("drain", "--remove", f"server:{other}", expect=1).stderr
    assert "only 2 of its 3 copies" in refused
    assert "is for servers" in cluster.kvod("drain", "--remove", "access:0", expect=2).stderr
    cluster.signal(f"server:{leaving}", signal.SIGSTOP)
    try:
        assert_played_on(viewer)
    finally:
        cluster.signal(f"server:{leaving}", signal.SIGCONT)
    cluster.kvod("drain", "--undo", f"server:{leaving}")
    wait_until(lambda: leaving in next(
        title["servers"] for title in cluster.json("titles")["titles"] if title["name"] == TITLE))


def test_status_fails_while_a_title_is_lost_with_a_server_that_the_file_no_longer_has(tmp_path):
    with Cluster(tmp_path, "--servers", 3) as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 1))
    settings = cluster.file.read_text().replace("gone_after_s = 600", "gone_after_s = 8")
    cluster.file.write_text(settings)
    cluster.start()
    with cluster:
        cluster.wait_until_healthy()
        cluster.signal("server:2", signal.SIGSTOP)
        try:
            for copy in list(tmp_path.glob("server-[01]/*.asset")):
                copy.unlink()
            head, _, tail = settings.rpartition("[[server]]")
            smaller = tmp_path / "smaller.toml"
            smaller.write_text(head + tail[tail.index("[["):])
            wait_until(lambda: cluster.json("titles")["titles"][0]["lost"])
            status = cluster.kvod("status", "--cluster", smaller, expect=1)
            assert "no server has a whole copy" in status.stdout
        finally:
            cluster.signal("server:2", signal.SIGCONT)


def test_a_store_member_moves_while_viewers_save(cluster):
    cluster.wait_until_healthy()
    viewer = Watcher(cluster, 3, Path(os.devnull))
    old = cluster.nodes["store:1"]["address"]
    new = str(ipaddress.ip_address(old.split(":")[0]) + 10)
    before = f"# café\n{cluster.file.read_text()}"
    cluster.file.write_text(before)
    for address, words in [
        ("nowhere", "not an IPv4 address"),
        ("239.0.0.1", "the machine's own"),
        (cluster.nodes["store:0"]["address"], "store:0 is at"),
        (cluster.nodes["server:0"]["address"], "which store:1 has"),
    ]:
        assert words in cluster.kvod("store", "replace", 1, address, expect=2).stderr
    assert cluster.file.read_text() == before

    assert cluster.json("store", "replace", 1, new)["from"] == old
    assert cluster.file.read_text() == before.replace(f"'{old}'", f'"{new}:7400"')
    wait_until(lambda: (cluster.folder / "store-1/etcd.damaged").exists())
    cluster.wait_until_healthy()

    stale = cluster.folder / "stale.toml"
    stale.write_text(before)
    assert f"the cluster file has it at {old}" in cluster.kvod("status", "--cluster", stale).stdout
    cluster.signal("store:0", signal.SIGSTOP)
    try:
        cluster.kvod("titles", "--cluster", stale)
        assert_played_on(viewer)
        assert "store:0 is down" in cluster.kvod("store", "replace", 1, old, expect=1).stderr
    finally:
        cluster.signal("store:0", signal.SIGCONT)


def test_a_gateway_follows_every_member_to_its_new_address(tmp_path):
    ffmpeg("-f", "lavfi", "-i", "color=s=20x30", "-frames", 1, tmp_path / "poster.png")
    (tmp_path / "film.toml").write_text('poster = "poster.png"\n')
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 5))
        for number in range(3):
            old = cluster.nodes[f"store:{number}"]["address"].split(":")[0]
            cluster.kvod("store", "replace", number, ipaddress.ip_address(old) + 10)
            wait_until(lambda: (cluster.folder / f"store-{number}/etcd.damaged").exists())
            cluster.wait_until_healthy()
        admin = {"Authorization": f"Bearer {token(cluster, '--admin')}"}

        def ask(path):
            return json.loads(cluster.http("gateway:0", path, headers=admin)[1])

        [title] = ask("/api/titles")["titles"]
        site = http.client.HTTPConnection(cluster.nodes["gateway:0"]["second_address"], timeout=60)
        site.request("GET", f"/poster?title=film&checksum={title['poster']}")
        assert site.getresponse().status == 200
        wait_until(lambda: ask("/api/console")["healthy"])

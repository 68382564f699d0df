"""Clusters in three sites, which are drained or lost, and a hub that is retired."""

import os
import re
from pathlib import Path

from feeds import CLOSED_GROUPS, free_group, frames_stored, listed, make_feed, on_air, order
from film_checks import SMALL_STREAMS, make_small_film
from harness import wait_until
from machines import Machines
from viewing import FPS, TITLE, Watcher, decode_numbers, sessions

SITES = ["north", "south", "west"]


def give_each(cluster, roles, key, value_of):
    """Restarts the nodes of those roles with one more key in their entries."""
    def with_key(entry):
        return f'{entry[0]}\n{key} = "{value_of(int(entry[1]))}"'

    entries = rf"\[\[(?:{'|'.join(roles)})]][^\[]*?\nid = (\d+)"
    cluster.file.write_text(re.sub(entries, with_key, cluster.file.read_text()))
    nodes = [node for node in cluster.nodes if node.split(":")[0] in roles]
    cluster.switch_off(*nodes)
    cluster.switch_on(*nodes)
    cluster.wait_until_healthy()


def why_not(cluster):
    sites = cluster.json("status", expect=None)["sites"]
    return {site["name"]: site["why"] for site in sites if not site["could_be_lost"]}


def watch(cluster, folder, nodes):
    cluster.kvod("ingest", make_small_film(folder / "film.mp4", 300), "--name", TITLE)
    return [Watcher(cluster, 1 + seat, Path(os.devnull), "--node", node, "--start", 900 * seat)
            for seat, node in enumerate(nodes)]


def assert_unharmed(viewers):
    for viewer in viewers:
        viewer.press("bookmark", "bookmarked")
        viewer.quit()
        assert not {notice["event"] for notice in viewer.notices} & {"gap", "interrupted"}


def test_a_site_is_drained_and_switched_off_and_then_no_other_could_be(tmp_path):
    with Machines(tmp_path / "state", "--servers", 6, "--access-nodes", 3,
                  *SMALL_STREAMS) as cluster:
        assert cluster.json("status")["sites"] == []
        give_each(cluster, ["store", "server", "access"], "site", lambda id: SITES[id % 3])
        viewers = watch(cluster, tmp_path, [0, 1, 2])
        [title] = cluster.json("titles")["titles"]
        assert {server % 3 for server in title["servers"]} == {0, 1, 2}
        wait_until(lambda: not why_not(cluster))
        assert 'site "west" could be lost now' in cluster.kvod("status").stdout

        cluster.kvod("drain", "server:0")
        assert "server:0 is not healthy" in cluster.kvod("drain", "server:1", expect=1).stderr
        cluster.kvod("drain", "server:3")
        drained = [node["node"] for node in cluster.json("drain", "site:north")["nodes"]]
        assert drained == ["server:0", "server:3", "access:0"]
        cluster.switch_off(*drained, "store:0")
        wait_until(lambda: why_not(cluster).keys() == {"south", "west"})
        assert "no majority" in cluster.kvod("drain", "site:south", expect=1).stderr
        assert "no server or access node" in cluster.kvod("drain", "site:east", expect=2).stderr
        assert_unharmed(viewers)


def test_a_recording_loses_no_picture_with_a_site(tmp_path):
    seconds = 12
    north = "store:0", "server:0", "server:3", "recorder:0"
    with Machines(tmp_path / "state", "--servers", 6, "--recorders", 2) as cluster:
        give_each(cluster, ["store", "server", "recorder"], "site", lambda id: SITES[id % 3])
        film = make_feed(tmp_path, seconds, CLOSED_GROUPS)
        url = f"udp://{free_group(cluster)}"
        order(cluster, url)
        with on_air(film, url, 100) as sender:
            wait_until(lambda: frames_stored(cluster) > 0)
            cluster.switch_off(*north)
            sender.wait()
        wait_until(lambda: frames_stored(cluster) >= seconds * FPS)
        cluster.switch_on(*north)
        cluster.kvod("capture", "stop", TITLE)
        wait_until(lambda: listed(cluster).get("state") == "on view")
        cluster.kvod("export", TITLE, "--output", tmp_path / "recorded.ts")
        sent = list(range(seconds * FPS))
        assert decode_numbers("-i", tmp_path / "recorded.ts")[:len(sent)] == sent


def test_a_hub_is_retired_into_another_that_has_room(tmp_path):
    with Machines(tmp_path / "state", "--access-nodes", 4, *SMALL_STREAMS) as cluster:
        give_each(cluster, ["access"], "hub", lambda id: ["old & small", "new"][id // 2])
        viewers = watch(cluster, tmp_path, [0, 0, 1, 1])
        retire = ["drain", "hub:old & small", "--into", "new"]
        assert "--into" in cluster.kvod(*retire[:2], expect=2).stderr
        for node in "access:2", "access:3":
            cluster.kvod("budget", node, 1)
        assert "no room for its viewers" in cluster.kvod(*retire, expect=1).stderr
        for node in "access:2", "access:3":
            cluster.kvod("budget", node, 50)

        cluster.kvod(*retire)
        assert {session["node"] for session in sessions(cluster)} <= {"access:2", "access:3"}
        cluster.kvod("drain", "--undo", "hub:old & small")
        wait_until(lambda: cluster.status("access:2")["hub_nodes"] == [2, 3])
        cluster.kvod(*retire)
        cluster.switch_off("access:0", "access:1")
        assert_unharmed(viewers)

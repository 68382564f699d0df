"""Drains and removals that would cost a film or its viewers, and key changes out of turn."""

import os
import shutil
import signal
import time
from pathlib import Path

from film_checks import SMALL_STREAMS, make_small_film
from harness import Cluster, wait_until
from machines import MEMBERS, STREAMING, Machines
from viewing import TITLE, Watcher, sessions
from walled import Walled


def holders(cluster, film):
    return {file.parent.name.replace("-", ":")
            for file in cluster.folder.glob(f"server-*/{film}.asset")}


def bar_copying(cluster, film, server):
    """Stands for a copy that takes hours: a folder lies where it would be written."""
    bar = cluster.folder / server.replace(":", "-") / f"{film}.partial"
    (bar / "in-the-way").mkdir(parents=True)
    return bar


def only_film(cluster):
    [title] = cluster.json("titles")["titles"]
    return title["id"]


def test_a_second_removal_waits_for_the_films_that_it_took_from_the_first(tmp_path):
    with Cluster(tmp_path / "state", "--servers", 5) as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 1))
        film = only_film(cluster)
        before = holders(cluster, film)
        first = min(before)
        cluster.kvod("drain", "--remove", first)
        [second] = holders(cluster, film) - before
        [last] = {f"server:{number}" for number in range(5)} - holders(cluster, film)
        bar = bar_copying(cluster, film, last)
        refusal = cluster.kvod("drain", "--remove", second, "--timeout-s", 4, expect=1).stderr
        assert "1 films are still not copied" in refusal
        shutil.rmtree(bar)
        cluster.kvod("drain", "--remove", second)
        assert len(holders(cluster, film) - {first, second}) == 3


def test_an_access_node_is_not_drained_onto_a_peer_without_room(tmp_path):
    with Cluster(tmp_path / "state", *SMALL_STREAMS) as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 180), "--name", TITLE)
        for viewer in 1, 2:
            Watcher(cluster, viewer, Path(os.devnull), "--node", 0, "--start", 2250 * (viewer - 1))
        cluster.kvod("budget", "access:1", 1)
        assert "no room for its viewers" in cluster.kvod("drain", "access:0", expect=1).stderr
        cluster.kvod("budget", "access:1", 20)
        cluster.kvod("drain", "access:0")


def test_a_drain_onto_a_peer_that_boxes_cannot_reach_is_undone(tmp_path):
    with Walled(tmp_path) as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 180), "--name", TITLE)
        cluster.drop(f"ip saddr 127.0.0.1 ip daddr {cluster.ip('access:1')} ip protocol udp")
        Watcher(cluster, 1, Path(os.devnull), "--node", 0)
        refusal = cluster.kvod("drain", "access:0", "--timeout-s", 4, expect=1).stderr
        Watcher(cluster, 2, Path(os.devnull), "--node", 0)
        assert "have not moved" in refusal


def test_a_server_with_a_films_only_copy_is_not_drained(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 1))
        film = only_film(cluster)
        bars = [bar_copying(cluster, film, server) for server in ("server:1", "server:2")]
        for bar in bars:
            bar.with_suffix(".asset").unlink()
        wait_until(lambda: cluster.json("titles")["titles"][0]["servers"] == [0])
        assert 'only copy of "film"' in cluster.kvod("drain", "server:0", expect=1).stderr
        assert not cluster.status("server:0")["draining"]
        for bar in bars:
            shutil.rmtree(bar)
        wait_until(lambda: cluster.kvod("drain", "server:0", expect=None).returncode == 0)


def test_of_two_drains_that_begin_together_one_is_refused(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        for _ in range(3):
            cluster.wait_until_healthy()
            drains = [cluster.spawn("drain", node) for node in ("access:0", "access:1")]
            codes = [drain.wait(120) for drain in drains]
            assert sorted(codes) == [0, 1]
            cluster.kvod("drain", "--undo", f"access:{codes.index(0)}")


def test_a_drain_needs_sound_peers_in_its_own_hub(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        (cluster.folder / "server-1").rename(tmp_path / "away")
        wait_until(lambda: not cluster.status("server:1")["healthy"])
        assert "server:1 is not healthy" in cluster.kvod("drain", "server:0", expect=1).stderr
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("[[access]]\n", '[[access]]\nhub = "north"\n', 1))
        assert 'no peer in hub "north"' in cluster.kvod("drain", "access:0", expect=1).stderr


def test_no_server_is_removed_while_the_catalog_is_lost(tmp_path):
    with Machines(tmp_path / "state") as machines:
        machines.add_film("film")
        machines.await_copies_of_the_catalog("film")
        machines.empty_the_store()
        wait_until(lambda: any(trouble["kind"] == "catalog_lost"
                               for trouble in machines.status("server:0")["troubles"]))
        wait_until(lambda: machines.kvod("backup", tmp_path / "backup", expect=None).returncode)
        refusal = machines.kvod("drain", "--remove", "--force", "server:0", expect=1).stderr
        assert "lost its catalog" in refusal


def test_the_key_in_use_is_neither_rotated_away_nor_dropped(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        file = cluster.folder / "keys.toml"
        for which in [], ["--billing"]:
            cluster.kvod("keys", "--rotate", *which)
            once = file.read_text()
            assert "already" in cluster.kvod("keys", "--rotate", *which, expect=1).stderr
            assert file.read_text() == once
        refusal = cluster.kvod("keys", "--drop-previous", expect=1).stderr
        assert all(node in refusal for node in ("store:1", "server:2", "access:0"))
        assert file.read_text() == once
        cluster.wait_until_healthy()


def test_the_previous_key_is_kept_for_a_silent_node_and_for_a_gateway(tmp_path):
    with Machines(tmp_path / "state") as machines:
        own_files = tmp_path / "gateway"
        own_files.mkdir()
        for name in "cluster.toml", "keys.toml":
            shutil.copy(machines.folder / name, own_files)
        machines.switch_off("gateway:0")
        machines.spawn("gateway", "--id", 0, "--cluster", own_files)
        machines.kvod("keys", "--rotate")
        restarted = [*MEMBERS, *STREAMING[:-1]]
        machines.switch_off(*restarted)
        machines.switch_on(*restarted)
        machines.wait_until_healthy()
        machines.running["access:1"].send_signal(signal.SIGSTOP)
        refusal = machines.kvod("keys", "--drop-previous", "--force", expect=1).stderr
        assert "gateway:0" in refusal and "access:1" not in refusal

        shutil.copy(machines.folder / "keys.toml", own_files)
        wait_until(lambda: "gateway:0" not in machines.kvod("keys", "--drop-previous",
                                                            expect=1).stderr)
        assert "access:1" in machines.kvod("keys", "--drop-previous", expect=1).stderr
        machines.switch_off("access:1")
        machines.kvod("keys", "--drop-previous", "--force")


def test_boxes_on_their_way_home_are_listed_and_counted_once(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 180), "--name", TITLE)
        subscribers = list(range(1, 7))
        for subscriber in subscribers:
            Watcher(cluster, subscriber, Path(os.devnull), "--node", 0)
        cluster.kvod("drain", "access:0", "--restart")

        give_up = time.monotonic() + 60
        nodes = set()
        while nodes != {"access:0"}:  # with no rest, since a trial lasts under half a second
            assert time.monotonic() < give_up
            listed = sessions(cluster)
            assert sorted(session["subscriber"] for session in listed) == subscribers
            assert cluster.json("status", expect=None)["viewers"] == len(subscribers)
            nodes = {session["node"] for session in listed}

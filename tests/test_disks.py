"""Disks that are late, shared or unfit, and servers that leave, cost no film."""

import base64
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from film_checks import make_small_film, picture_checksums
from harness import Cluster, wait_until
from machines import MEMBERS, Machines
from viewing import TITLE, Watcher

SERVERS = ["server:0", "server:1", "server:2"]


def troubles(cluster, node):
    return {each["kind"]: each["sentence"] for each in cluster.status(node).get("troubles", [])}


def test_an_ingest_while_the_disks_are_late_loses_nothing(tmp_path):
    film, other = (make_small_film(tmp_path / f"{name}.mp4", 2) for name in ("film", "other"))
    with Machines(tmp_path / "state") as machines:
        folders = [machines.folder / server.replace(":", "-") for server in SERVERS]

        def start_on_bare_mount_points():
            wait_until(lambda: sum(key.startswith(b"disk/") and len(value) > 30
                                   for key, value in machines.stored_keys().items()) == 3)
            machines.switch_off(*SERVERS)
            for folder in folders:
                folder.rename(tmp_path / folder.name)
                folder.mkdir()
            machines.switch_on(*SERVERS)
            wait_until(lambda: all("disk" in troubles(machines, server) for server in SERVERS))

        def mount():
            machines.switch_off(*SERVERS)
            for folder in folders:
                folder.rename(tmp_path / f"under-{folder.name}-{time.monotonic()}")
                (tmp_path / folder.name).rename(folder)
            machines.switch_on(*SERVERS)

        machines.kvod("ingest", film)
        start_on_bare_mount_points()
        for master in film, other:
            assert "--disks-gone" in machines.kvod("ingest", master, expect=1).stderr
        mount()
        machines.wait_until_healthy()
        machines.kvod("export", "film", "--output", tmp_path / "film.ts")
        assert picture_checksums(tmp_path / "film.ts") == picture_checksums(film)

        start_on_bare_mount_points()
        assert machines.json("ingest", film, "--disks-gone")["work"] == "copied"
        machines.wait_until_healthy()

        mount()  # the operator was wrong
        wait_until(lambda: {(title["retired"], title["copies"]) for title
                            in machines.json("titles")["titles"]} == {(True, 3), (False, 0)})
        assert "the last of the film" in machines.kvod("titles", "purge", expect=1).stderr


def test_a_disk_is_on_record_as_holding_a_film_by_the_time_that_it_is_listed(tmp_path):
    with Machines(tmp_path / "state") as machines:
        pids = [machines.running[server].pid for server in SERVERS]
        for number in range(8):
            machines.add_film(f"film-{number}", seconds=1 + number)
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            try:
                disks = [base64.b64decode(value) for key, value in machines.stored_keys().items()
                         if key.startswith(b"disk/")]
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            films = [int(file.stem, 16) for file in machines.folder.glob("server-0/*.asset")]
            assert len(films) == number + 1
            assert all(film.to_bytes(8, "little") in b"".join(disks) for film in films)
            machines.wait_until_healthy()


def test_servers_that_are_given_one_folder_say_so(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        cluster.stop()
        cluster.file.write_text(re.sub(r"server-[12]", "server-0", cluster.file.read_text()))
        cluster.start()
        for server in SERVERS[1:]:
            assert "is the folder of server:0" in troubles(cluster, server)["disk"]
        refusal = cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 1), expect=1)
        assert "only 1 of 3 copies" in refusal.stderr


def test_copies_are_made_beside_a_disk_that_takes_none_and_only_one_of_two_removals(tmp_path):
    with Cluster(tmp_path / "state", "--servers", 5) as cluster:
        (cluster.folder / "server-0").rename(tmp_path / "away")
        wait_until(lambda: "disk" in troubles(cluster, "server:0"))
        names = "abc"
        for name in names:
            cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 1))
        orders = [cluster.spawn("titles", "copies", name, 4) for name in names]
        assert [order.wait(60) for order in orders] == [0] * len(names)
        assert "has 4 copies" in cluster.kvod("titles", "copies", "a", 5, expect=1).stderr

        (tmp_path / "away").rename(cluster.folder / "server-0")
        for name in names:
            cluster.kvod("titles", "copies", name, 3)
        cluster.wait_until_healthy()
        cluster.kvod("drain", "--remove", "server:4")
        removals = [cluster.spawn("drain", "--remove", f"server:{number}", stderr=subprocess.PIPE,
                                  text=True) for number in (2, 3)]
        said = "".join(removal.communicate(timeout=120)[1] for removal in removals)
        assert sorted(removal.returncode for removal in removals) == [0, 1]
        assert "only 2 of its 3 copies" in said


def test_purge_asks_a_node_that_the_store_does_not_list(tmp_path):
    with Machines(tmp_path / "state") as machines:
        machines.add_film(TITLE, seconds=180)
        Watcher(machines, 1, Path(os.devnull), "--node", 0)
        machines.kvod("titles", "retire", TITLE)
        # It is started again with a store that it cannot reach, and its entry goes as if it lapsed.
        elsewhere = machines.folder / "cut-off.toml"
        elsewhere.write_text(machines.file.read_text().replace(":7400", ":7300"))
        machines.await_copies_of_the_catalog(TITLE)
        machines.switch_off("access:0", "access:1")
        machines.spawn("access", "--id", 0, "--cluster", elsewhere)
        for number in 0, 1:
            machines.ask_etcd("deleterange", key=f"directory/access/{number}")
        wait_until(lambda: machines.json("sessions", 1, expect=None)["sessions"])
        assert "still watching" in machines.kvod("titles", "purge", expect=1).stderr


def test_elections_do_not_keep_a_dead_server_listed(tmp_path):
    with Machines(tmp_path / "state") as machines:
        machines.add_film("film")
        machines.switch_off(*machines.running)
        machines.file.write_text(re.sub(r"gone_after_s = .*", "gone_after_s = 12",
                                        machines.file.read_text()))
        machines.switch_on(*MEMBERS, *SERVERS, "access:0", "access:1", "gateway:0")
        machines.wait_until_healthy()

        def is_listed_after_an_election():
            leader = next((node["node"] for node in machines.json("status", expect=None)["nodes"]
                           if node.get("leads")), None)
            if leader:
                machines.running[leader].send_signal(signal.SIGTERM)
                machines.running.pop(leader).wait()
                machines.switch_on(leader)
            machines.await_members()
            time.sleep(4)
            listed = machines.kvod("titles", "--json", expect=None)
            return listed.returncode != 0 or '"copies": 3' in listed.stdout

        machines.switch_off("server:2")
        wait_until(lambda: not is_listed_after_an_election(), 120)

"""Nodes whose entries in the store lapse while they go on working."""

import os
import time
from pathlib import Path

from harness import wait_until
from machines import Machines
from viewing import TITLE, Watcher

SERVERS = ["server:0", "server:1", "server:2"]


def file_with_no_store(machines):
    file = machines.folder / "cut-off.toml"
    file.write_text(machines.file.read_text().replace(":7400", ":7300"))
    return file


def test_servers_that_are_cut_from_the_store_go_on_being_used(tmp_path):
    with Machines(tmp_path / "state") as machines:
        machines.add_film(TITLE, seconds=20)
        machines.await_copies_of_the_catalog(TITLE)
        # They start again with a store that they cannot reach, and their entries seem to lapse.
        elsewhere = file_with_no_store(machines)
        machines.switch_off(*SERVERS)
        for number in range(3):
            machines.spawn("server", "--id", number, "--cluster", elsewhere)
            machines.ask_etcd("deleterange", key=f"directory/server/{number}")
        wait_until(lambda: machines.status("access:0")["servers_up"] == 3)
        time.sleep(35)  # a node whose entry has gone is expected back for 30 s
        watcher = Watcher(machines, 1, Path(os.devnull))
        assert watcher.press("jump 250", until="playing") == 250


def test_an_access_node_that_is_cut_from_the_store_still_takes_its_peers_viewers(tmp_path):
    with Machines(tmp_path / "state") as machines:
        machines.add_film(TITLE, seconds=20)
        machines.await_copies_of_the_catalog(TITLE)
        machines.switch_off("access:1")
        machines.spawn("access", "--id", 1, "--cluster", file_with_no_store(machines))
        machines.ask_etcd("deleterange", key="directory/access/1")
        wait_until(lambda: machines.status("access:1").get("serving"))
        time.sleep(35)
        watcher = Watcher(machines, 1, Path(os.devnull), "--node", 0)
        watcher.press("pause", until="paused")
        machines.switch_off("access:0")
        assert watcher.press("jump 250", until="playing") == 250


def test_an_access_node_that_was_also_down_as_it_lapsed_takes_its_peers_viewers(tmp_path):
    with Machines(tmp_path / "state") as machines:
        machines.add_film(TITLE, seconds=60)
        machines.await_copies_of_the_catalog(TITLE)
        machines.switch_off("access:1")
        machines.ask_etcd("deleterange", key="directory/access/1")
        time.sleep(40)
        machines.spawn("access", "--id", 1, "--cluster", file_with_no_store(machines))
        wait_until(lambda: machines.status("access:1").get("serving"))
        watcher = Watcher(machines, 1, Path(os.devnull), "--node", 0)
        time.sleep(3)
        machines.switch_off("access:0")
        time.sleep(5)
        assert any(notice["event"] == "moved" for notice in watcher.notices)

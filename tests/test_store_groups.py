"""A store of one group is split while boxes play, and is then kept as any other."""

import json
import os
import shutil

from harness import SMALL, history, kvod, report, settings, wait_until
from machines import Machines

NEW_MEMBERS = [f"store:{number}" for number in range(3, 7)]


def add_groups(cluster):
    """Group 1 has three members, on the first group's machines. Group 2 has one."""
    hosts = [member["address"].split(":")[0] for member in cluster.settings()["store"]]
    with cluster.file.open("a") as file:
        for number in range(3, 7):
            group = number // 3
            file.write(f'\n[[store]]\nid = {number}\ngroup = {group}\n'
                       f'address = "{hosts[number % 3]}:{7400 + 3 * group}"\n')
    cluster.switch_on(*NEW_MEMBERS)
    cluster.wait_until_healthy()


def shares(cluster):
    return [group["slices"] for group in cluster.json("status")["store_groups"]]


def test_nodes_and_commands_follow_a_split_with_their_old_cluster_file(tmp_path):
    with Machines(tmp_path / "state") as cluster:
        cluster.add_film("film", 100)
        old_file = shutil.copy(cluster.file, cluster.folder / "old.toml")
        watch = ["watch", "film", "--json", "--output", os.devnull, "--start", 2450, "--subscriber"]
        cluster.kvod(*watch, 9)
        cluster.kvod("subscriber", "block", 7)
        out = tmp_path / "crowd"
        crowd = cluster.spawn("crowd", SMALL, "--out", out, *settings(
            "duration_s=25", "measure_from_s=2", "audience.0.viewers=20",
            "audience.0.titles.ranks=[1, 1]",
            "audience.0.save_every_s=0.5", "audience.0.controls_per_hour=600",
            'audience.0.controls=[{weight=1, kind="reboot"}, {weight=1, kind="bookmark"}]'))
        wait_until(lambda: any(key.startswith(b"crowd/") and b"household" in key
                               for key in cluster.stored_keys()))

        add_groups(cluster)
        assert shares(cluster) == [256, 0, 0]
        assert "`kvod store rebalance`" in cluster.kvod("status").stdout
        cluster.kvod("store", "rebalance")
        assert shares(cluster) == [0, 128, 128]
        crowd.wait()
        assert report(out)["violations"]["durability"] == 0
        assert len(history(out, "admitted")) > 20

        assert "blocked" in cluster.kvod(*watch, 7, expect=None).stderr
        cluster.kvod(*watch, 8)
        shown = json.loads(kvod("subscriber", "show", 8, "--json", "--cluster", old_file).stdout)
        assert [position["title"] for position in shown["positions"]] == ["film"]
        assert "lists only 1" in kvod("status", "--cluster", old_file, expect=1).stdout
        assert not any(key.startswith((b"viewing/", b"stop/blocked/"))
                       for key in cluster.stored_keys())

        cluster.switch_off("store:4")
        assert cluster.status("store:4")["group"] == 1
        assert not cluster.status("store:4")["healthy"]
        host = cluster.settings()["store"][1]["address"].split(":")[0]
        cluster.kvod("store", "replace", 4, f"{host}:7460")
        cluster.switch_on("store:4")
        cluster.wait_until_healthy()
        assert cluster.json("backup", tmp_path / "backup")["positions"] == 2

        cluster.kvod("keys", "--rotate")
        assert "store:6" in cluster.kvod("keys", "--drop-previous", expect=1).stderr


def test_a_simulated_machine_of_the_store_takes_only_its_own_leaders_with_it(tmp_path):
    def savers_in_the_election(groups):
        out = tmp_path / str(groups)
        kvod("simulate", SMALL, "--out", out, *settings(
            f"cluster.store_groups={groups}", "audience.0.save_every_s=0.5",
            'fault=[{at_s=6, for_s=3, kind="kill", target="store:leader"}]'))
        assert report(out)["passed"]
        return {line["viewer"] for line in history(out, "saved") if 6.2 < line["t"] < 6.8}

    assert not savers_in_the_election(1)
    assert 15 < len(savers_in_the_election(3)) < 35  # of 40

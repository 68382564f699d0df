"""Each trouble of the store is named while it lasts, and then clears."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from film_checks import ffmpeg, make_small_film
from harness import wait_until
from machines import MEMBERS
from walled import RULES, Walled


@pytest.fixture
def cluster(tmp_path):
    with Walled(tmp_path) as running:
        running.kvod("ingest", make_small_film(tmp_path / "film.mp4", 120), "--name", "film")
        yield running


def test_the_alert_rules_pass_their_own_tests():
    subprocess.run(["promtool", "test", "rules", RULES.with_name("alerts_test.yml")], check=True)


def test_nodes_that_cannot_reach_the_store(cluster):
    cluster.play_crowd(10, "audience.0.save_every_s=2")
    wait_until(lambda: cluster.status("access:0")["sessions"])
    cluster.drop("tcp dport 7400")
    cluster.assert_lasting("gateway:0", "store_unreachable", polls=2)
    cluster.assert_lasting("access:0", "saves_failing", polls=2)
    cluster.drop()
    cluster.assert_clears("gateway:0", "store_unreachable")
    cluster.assert_clears("access:0", "saves_failing")


def test_a_member_whose_disk_is_full(cluster):
    folder = cluster.folder / "store-2"
    cluster.signal("store:2", signal.SIGSTOP)
    cluster.run("mount", "-t", "tmpfs", "-o", "size=20m", "none", folder)
    cluster.signal("store:2")
    wait_until(lambda: "disk is full" in cluster.status("store:2").get("trouble", ""))
    cluster.run("mount", "-o", "remount,size=400m", folder)
    cluster.wait_until_healthy()


def test_members_whose_disks_are_all_full(cluster):
    folders = {member: cluster.folder / member.replace(":", "-") for member in MEMBERS}
    for member in MEMBERS:
        cluster.signal(member, signal.SIGSTOP)
    for member, folder in folders.items():
        cluster.run("mount", "-t", "tmpfs", "-o", "size=20m", "none", folder)
        cluster.signal(member)
    wait_until(lambda: all(cluster.trouble(member, "member_disk_full") for member in MEMBERS))
    guards = [cluster.pid(member) for member in MEMBERS]
    wait_until(lambda: any("disk is full: etcd keeps failing" in log.read_text()
                           for log in cluster.folder.rglob("store-*.log")))
    assert [cluster.pid(member) for member in MEMBERS] == guards
    assert "empty folder, or" not in cluster.kvod("status", expect=1).stdout
    for folder in folders.values():
        cluster.run("mount", "-o", "remount,size=800m", folder)
    wait_until(lambda: all(cluster.status(member)["healthy"] for member in MEMBERS))


def test_a_member_that_is_down(cluster):
    def faulty():
        return [cluster.metric("server:1", "store_member_faulty", member) for member in MEMBERS]

    cluster.signal("store:1", signal.SIGSTOP)
    try:
        cluster.assert_lasting("store:1", "member_down")
        wait_until(lambda: faulty() == [0, 1, 0])
        assert not cluster.pages("store:0") and not cluster.pages("store:2")
    finally:
        cluster.signal("store:1", signal.SIGCONT)
    cluster.assert_clears("store:1", "member_down")
    wait_until(lambda: faulty() == [0, 0, 0])


@pytest.mark.parametrize("cut", ["one way", "the port of Raft"])
def test_two_followers_that_are_cut_from_each_other(cluster, cut):
    def followers():
        nodes = cluster.json("status", expect=None)["nodes"]
        names = [node["node"] for node in nodes if node.get("leads") is False]
        return len(names) == 2 and names

    one, two = wait_until(followers)
    if cut == "one way":
        cluster.drop(f"ip saddr {cluster.ip(one)} ip daddr {cluster.ip(two)}")
    else:
        cluster.drop(*(f"ip saddr {cluster.ip(source)} ip daddr {cluster.ip(sink)} tcp dport 7401"
                       for source, sink in ((one, two), (two, one))))
    cluster.assert_lasting(one, "member_cut_off", polls=2)
    assert one in wait_until(lambda: cluster.trouble(two, "member_cut_off"))["sentence"]
    cluster.drop()
    cluster.assert_clears(one, "member_cut_off")


def test_a_member_whose_disk_hangs(cluster):
    cluster.play_crowd(10, "audience.0.save_every_s=1")
    with cluster.tampering("store:1", "fdatasync", "delay_enter=300s"):
        cluster.assert_lasting("store:1", "member_not_serving")
    cluster.assert_clears("store:1", "member_not_serving")


def test_a_member_that_is_slow_to_answer_is_not_called_down(cluster):
    with cluster.tampering("store:1", "getpeername", "delay_exit=600ms"):  # once for each request
        wait_until(lambda: "TracerPid:\t0" not in
                   Path(f"/proc/{cluster.pid('store:1')}/status").read_text())
        assert not cluster.trouble("store:1", "member_down")


def test_a_store_that_has_lost_its_catalog_and_a_restore_that_is_cut_short(cluster, tmp_path):
    cluster.kvod("backup", cluster.folder / "backup")
    (tmp_path / "newer.srt").write_text("1\n00:00:00,100 --> 00:00:00,900\nHello.\n")
    ffmpeg("-i", make_small_film(tmp_path / "newer.mp4", 1), "-i", tmp_path / "newer.srt",
           "-c", "copy", tmp_path / "newer.mkv")
    cluster.kvod("ingest", tmp_path / "newer.mkv")
    wait_until(lambda: b"newer" in (cluster.folder / "access-0" / "catalog").read_bytes())
    cluster.stop()
    for member in MEMBERS:
        shutil.rmtree(cluster.nodes[member]["folder"])
    cluster.start()
    cluster.assert_lasting("access:0", "catalog_lost")

    servers = [node for node in cluster.nodes if node.startswith("server")]
    for server in servers:  # the last step asks them for the subtitles
        cluster.signal(server, signal.SIGSTOP)
    try:
        restore = cluster.spawn("restore", cluster.folder / "backup")
        wait_until(lambda: len(cluster.json("titles")["titles"]) == 2)
        restore.kill()
    finally:
        for server in servers:
            cluster.signal(server, signal.SIGCONT)
    cluster.assert_lasting("access:0", "restore_unfinished")
    cluster.kvod("restore", cluster.folder / "backup")
    cluster.assert_clears("access:0", "catalog_lost")
    cluster.assert_clears("access:0", "restore_unfinished")


def test_an_access_node_whose_folder_is_read_only(cluster):
    folder = cluster.folder / "access-0"
    cluster.run("mount", "-t", "tmpfs", "-o", "ro", "none", folder)
    cluster.kvod("titles", "rename", "film", "another")
    cluster.assert_lasting("access:0", "catalog_not_kept")
    cluster.run("umount", folder)
    cluster.assert_clears("access:0", "catalog_not_kept")


def test_a_cluster_file_with_a_member_elsewhere(cluster):
    right = cluster.file.read_text()
    cluster.file.write_text(right.replace(cluster.nodes["store:2"]["address"], "127.0.0.9:7400"))
    cluster.assert_lasting("store:2", "address_differs", fault=False, polls=2)
    cluster.file.write_text(right)
    cluster.assert_clears("store:2", "address_differs")

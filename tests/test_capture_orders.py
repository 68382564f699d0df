"""An order to record outlasts a restore, an old copy of itself, and changes to the cluster."""

import json
import os
import re
import signal
import subprocess
import time
from unittest import mock

import pytest

from feeds import (CLOSED_GROUPS, extend, figures, frames_stored, free_group, listed, make_feed,
                   on_air, order, order_and_extend)
from harness import ROOT, wait_until
from machines import MEMBERS, Machines
from viewing import FPS, TITLE, decode_numbers
from walled import Walled

SECONDS = 30


@pytest.fixture
def cluster(tmp_path):
    running = Machines(tmp_path / "cluster", "--recorders", 2, "--servers", 4)
    yield running
    running.switch_off(*running.running)


@pytest.fixture
def feed(cluster, tmp_path):
    return make_feed(tmp_path, SECONDS, CLOSED_GROUPS), f"udp://{free_group(cluster)}"


def assert_it_becomes_a_whole_film(cluster, seconds=SECONDS):
    cluster.kvod("capture", "stop", TITLE)
    assert_it_is_a_whole_film(cluster, seconds)


def assert_it_is_a_whole_film(cluster, seconds=SECONDS):
    wait_until(lambda: listed(cluster)["state"] == "on view")
    cluster.kvod("export", TITLE, "--output", cluster.folder / "film.ts")
    sent = list(range(seconds * FPS))
    assert decode_numbers("-i", cluster.folder / "film.ts")[:len(sent)] == sent


def extend_behind_a_recorders_back(folder, length):
    """False if the machine was too slow to get that far within an order of this length."""
    folder.mkdir()
    film = make_feed(folder, length + 5, CLOSED_GROUPS)
    with Walled(folder, "--recorders", 2) as cluster:
        url = f"udp://{free_group(cluster)}"
        ends_after = time.monotonic() + length
        order(cluster, url, "--for", length)
        with on_air(film, url, wraps_after_s=10, under=cluster.enter) as sender:
            wait_until(lambda: listed(cluster))
            cluster.drop(*(f"ip saddr {cluster.ip('recorder:1')} ip daddr {cluster.ip(member)}"
                           for member in MEMBERS))
            if not extend(cluster, ends_after):
                return False
            wait_until(lambda: frames_stored(cluster) > (length + 1) * FPS, length + 60)
            cluster.drop()
            sender.wait()
        wait_until(lambda: frames_stored(cluster) > (length + 15) * FPS)
        assert_it_becomes_a_whole_film(cluster, length + 5)
    return True


def test_a_recorder_that_was_cut_off_does_not_undo_an_extension(tmp_path):
    assert any(extend_behind_a_recorders_back(tmp_path / str(each), each) for each in (25, 100))


def test_a_backup_from_before_the_start_and_an_extension_undoes_neither(cluster, feed, tmp_path):
    order_and_extend(cluster, feed[1], 20, lambda: cluster.kvod("backup", tmp_path / "backup"))
    with on_air(*feed, wraps_after_s=10) as sender:
        wait_until(lambda: listed(cluster))
        cluster.empty_the_store()
        cluster.kvod("restore", tmp_path / "backup")
        sender.wait()
    assert_it_becomes_a_whole_film(cluster)


def test_status_fails_on_a_lost_store_that_had_only_an_order(cluster):
    def miss_the_store():
        nodes = json.loads(cluster.kvod("status", "--json", expect=None).stdout)["nodes"]
        return {node["node"] for node in nodes for trouble in node.get("troubles", [])
                if trouble["kind"] == "catalog_lost"}

    cluster.kvod("capture", "udp://239.1.1.1:5000", "--name", TITLE, "--from", "2099-01-01")
    # A recorder is healthy only once it has read the orders.
    cluster.switch_off("recorder:0")
    cluster.switch_on("recorder:0")
    cluster.wait_until_healthy()
    cluster.empty_the_store()
    wait_until(lambda: "recorder:0" in miss_the_store())
    cluster.kvod("restore", "--from-nodes")
    wait_until(lambda: not miss_the_store())
    assert "239.1.1.1" in cluster.kvod("capture", "list", "--json").stdout


def test_a_cancellation_outlasts_the_store_and_both_recorders(cluster, tmp_path):
    cluster.kvod("capture", "udp://239.1.1.1:5000", "--name", TITLE, "--from", "2099-01-01")
    cluster.kvod("capture", "udp://239.1.1.2:5000", "--name", "Wanted", "--from", "2099-01-01")
    cluster.kvod("backup", tmp_path / "backup")
    cluster.kvod("capture", "stop", TITLE)
    cluster.switch_off("recorder:0", "recorder:1")
    cluster.empty_the_store()
    cluster.switch_on("recorder:0", "recorder:1")
    restored = cluster.json("restore", tmp_path / "backup")
    assert (restored["orders_called_off"], restored["orders_waiting"]) == ([TITLE], ["Wanted"])
    cluster.wait_until_healthy()
    assert "239.1.1.1" not in cluster.kvod("capture", "list", "--json").stdout


def test_stop_clears_an_order_that_a_restore_brought_back_after_its_purge(cluster, tmp_path):
    film, url = make_feed(tmp_path, 6, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order(cluster, url)
    cluster.kvod("backup", tmp_path / "backup")
    with on_air(film, url, wraps_after_s=100):
        wait_until(lambda: listed(cluster))
    cluster.kvod("titles", "retire", TITLE)
    cluster.kvod("titles", "purge", TITLE)
    wait_until(lambda: not any(figures(cluster, number, "blocks") for number in (0, 1)))
    cluster.empty_the_store()
    cluster.kvod("restore", tmp_path / "backup")
    wait_until(lambda: figures(cluster, 0, "blocks"))
    with on_air(film, url, wraps_after_s=100):
        wait_until(lambda: "clears this" in cluster.kvod("status", "--json", expect=None).stdout)
    wait_until(lambda: cluster.json("capture", "list")["captures"][0]["state"] != "held")
    cluster.kvod("capture", "stop", TITLE)
    assert not cluster.json("capture", "list")["captures"]
    cluster.wait_until_healthy()


def test_an_order_outlasts_the_store_and_both_recorders_with_no_backup(cluster, feed):
    order(cluster, feed[1])
    with on_air(*feed, wraps_after_s=10):
        cluster.await_copies_of_the_catalog(TITLE)
    cluster.switch_off("recorder:0", "recorder:1")
    cluster.empty_the_store()
    cluster.switch_on_and_wait("recorder:0", "recorder:1")
    wait_until(lambda: cluster.kvod("restore", "--from-nodes", expect=None) and listed(cluster))
    assert wait_until(lambda: cluster.json("capture", "list")["captures"])[0]["name"] == TITLE
    cluster.kvod("capture", "stop", TITLE)
    wait_until(lambda: listed(cluster)["state"] == "on view")


def test_recorders_go_on_without_a_voter_that_has_left_the_cluster_file(cluster, feed):
    order(cluster, feed[1])
    with on_air(*feed, wraps_after_s=10) as sender:
        wait_until(lambda: listed(cluster))
        number = next(cluster.folder.glob("server-*/*.recording")).parent.name[-1]
        removal = "drain", "--remove", f"server:{number}"
        assert "is being recorded" in cluster.kvod(*removal, expect=1).stderr
        cluster.kvod(*removal, "--force")
        cluster.switch_off(f"server:{number}")
        text, found = re.subn(rf"\[\[server\]\]\n(?:\w.*\n)*id = {number}\n", "",
                              cluster.file.read_text())
        assert found == 1
        cluster.file.write_text(text)
        cluster.switch_off("recorder:0")
        cluster.switch_on_and_wait("recorder:0")
        stored = frames_stored(cluster)
        wait_until(lambda: frames_stored(cluster) > stored + 4 * FPS)
        cluster.switch_off("recorder:1")
        sender.wait()
    wait_until(lambda: frames_stored(cluster) >= SECONDS * FPS)
    cluster.kvod("capture", "stop", TITLE)
    # The feed has ended before its order, and only the operator knows that the other has no more.
    wait_until(lambda: "the disk of recorder:1" in cluster.kvod("status", "--json",
                                                                expect=None).stdout)
    cluster.kvod("capture", "disks-gone", TITLE)
    assert_it_is_a_whole_film(cluster)


def test_a_server_that_has_no_vote_in_a_recording_can_be_removed(cluster, feed):
    order(cluster, feed[1])
    with on_air(*feed, wraps_after_s=10):
        wait_until(lambda: len(list(cluster.folder.glob("server-*/*.recording"))) == 3)
        [other] = [n for n in range(4) if not list(cluster.folder.glob(f"server-{n}/*.recording"))]
        assert wait_until(lambda: listed(cluster))["state"] == "recording"
        cluster.kvod("drain", "--remove", f"server:{other}")


def test_recorders_that_are_restarted_in_turn_as_status_allows_lose_no_frame(cluster, feed):
    def troubles(node):
        return [trouble["kind"] for trouble in cluster.status(node).get("troubles", [])]

    order(cluster, feed[1])
    with on_air(*feed, wraps_after_s=10) as sender:
        wait_until(lambda: listed(cluster))
        for node in "recorder:0", "recorder:1":
            cluster.switch_off(node)
            cluster.switch_on_and_wait(node)
            wait_until(lambda: not troubles(node) or sender.poll() is not None)
        sender.wait()
    assert_it_becomes_a_whole_film(cluster)


def test_a_recorder_whose_clock_is_a_month_ahead_erases_no_kept_title(cluster, feed, tmp_path):
    order(cluster, feed[1], "--keep", 7)
    with on_air(*feed, wraps_after_s=10):
        wait_until(lambda: listed(cluster))
    cluster.kvod("capture", "stop", TITLE)
    wait_until(lambda: cluster.json("capture", "list")["captures"][0]["state"] == "recorded")
    shim = tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", ROOT / "tests" / "record_check" / "clock.c",
                    "-o", shim], check=True)
    wrong = {"LD_PRELOAD": str(shim), "CLOCK_SHIFT_S": str(30 * 86_400)}
    # A member that hangs holds up the date, but not the orders.
    for member in MEMBERS[:2]:
        cluster.switch_off("recorder:1")
        os.killpg(cluster.running[member].pid, signal.SIGSTOP)
        wait_until(lambda: cluster.kvod("capture", "list", expect=None).returncode == 0)
        with mock.patch.dict(cluster.environment, wrong):
            cluster.switch_on("recorder:1")
        wait_until(lambda: (status := cluster.status("recorder:1"))["healthy"]
                   and status["uptime_s"] > 3)
        os.killpg(cluster.running[member].pid, signal.SIGCONT)
        cluster.await_members()
        assert cluster.on_view() == [TITLE]


def test_renaming_a_rival_lists_it_and_purging_it_ends_its_order(cluster, feed):
    order(cluster, feed[1])
    cluster.add_film(TITLE)
    with on_air(*feed, wraps_after_s=10):
        wait_until(lambda: "recording_unlisted" in json.dumps(cluster.json("status", expect=None)))
        cluster.kvod("titles", "rename", TITLE, "Last year")
        assert wait_until(lambda: listed(cluster))["state"] == "recording"
        cluster.kvod("titles", "retire", TITLE)
        cluster.kvod("titles", "purge", TITLE)
        wait_until(lambda: not cluster.json("capture", "list")["captures"])
    cluster.wait_until_healthy()

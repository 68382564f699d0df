"""The store is lost, or will not start, while viewers watch: docs/on-call.md's procedures."""

import json
import os
import shutil
import subprocess
import time

import pytest

from harness import SMALL, history, wait_until
from machines import MEMBERS, STREAMING, Machines
from viewing import TITLE, Watcher


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path / "state") as running:
        running.add_film(TITLE, seconds=180)
        yield running


def await_more_film(output):
    """Some seconds' worth, which is more than a box has in hand."""
    for _ in range(5):
        size = output.stat().st_size
        time.sleep(1)
        wait_until(lambda: output.stat().st_size > size)


def events(watcher):
    return {notice["event"] for notice in watcher.notices}


def test_a_cold_start_with_one_member_off(machines, tmp_path):
    viewer = Watcher(machines, 1, tmp_path / "1.ts")
    mark = viewer.press("bookmark", "bookmarked")
    machines.await_copies_of_the_catalog(TITLE)
    machines.switch_off(*machines.running)

    machines.switch_on("store:0", "store:1", *STREAMING, "gateway:0")
    wait_until(lambda: all(machines.status(node).get("role") for node in STREAMING))
    wait_until(lambda: machines.json("sessions", 1, expect=None)["sessions"])
    await_more_film(tmp_path / "1.ts")
    Watcher(machines, 2, tmp_path / "2.ts", "--start", 100)
    await_more_film(tmp_path / "2.ts")
    said = machines.kvod("status", expect=1).stdout
    assert said.count("waits with a sound log") == 2
    assert "`kvod store --id 2` at the same address with an empty folder" in said

    since = len(viewer.notices)
    shutil.rmtree(machines.folder / "store-2")
    machines.switch_on("store:2")
    machines.wait_until_healthy()
    viewer.await_notice("saved", since)
    last = viewer.quit()
    again = Watcher(machines, 1, tmp_path / "1.ts").admission
    assert (again["frame"], again["bookmarks"]) == (last, [mark])


@pytest.mark.parametrize("lost", [[], ["store-0", "store-2"]], ids=["none", "two"])
def test_a_cold_start_in_the_worst_order_with_disks_lost(machines, tmp_path, lost):
    viewer = Watcher(machines, 1, tmp_path / "1.ts", "--start", 100)
    mark = viewer.press("bookmark", "bookmarked")
    last = viewer.quit()
    machines.stored_keys("store:1")  # a member answers only once it has every earlier write
    machines.switch_off(*machines.running)
    for folder in lost:
        shutil.rmtree(machines.folder / folder)

    machines.switch_on("gateway:0", *reversed(STREAMING), "store:0", "store:2")
    wait_until(lambda: machines.kvod("status", expect=1).stdout.count("  waits ") == 2)
    machines.switch_on("store:1")
    machines.wait_until_healthy()
    again = Watcher(machines, 1, tmp_path / "1.ts").admission
    assert (again["frame"], again["bookmarks"]) == (last, [mark])


def faults(machines):
    return {node["node"]: {each["kind"] for each in node.get("troubles", []) if each["fault"]}
            for node in machines.json("status", expect=1)["nodes"] if not node["healthy"]}


def test_a_restore_blanks_nobody_and_keeps_what_happened_since(machines, tmp_path):
    for name in "purged", "retired":
        machines.add_film(name)
    playing, resuming = (Watcher(machines, n, tmp_path / f"{n}.ts") for n in (1, 2))
    mark = playing.press("bookmark", "bookmarked")
    resuming.press("jump 2000", "playing")
    place = resuming.quit()
    machines.kvod("backup", tmp_path / "backup")

    machines.kvod("titles", "retire", "purged")
    machines.kvod("titles", "purge", "purged")
    machines.kvod("titles", "retire", "retired")
    machines.add_film("ingested")
    machines.await_copies_of_the_catalog("ingested")
    machines.empty_the_store()
    machines.switch_off("server:0")  # which must remember through a restart too
    machines.switch_on("server:0")

    wait_until(lambda: machines.kvod("status", expect=None).stdout.count("kvod restore FILE") == 6)
    wait_until(lambda: faults(machines) == {
        node: {"catalog_lost"} for node in (*STREAMING, "gateway:0")})
    assert "lost its catalog" in machines.kvod("backup", tmp_path / "backup", expect=1).stderr
    early = machines.spawn("watch", TITLE, "--subscriber", 2, "--json", "--output", os.devnull,
                           stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    playing.press("jump 1000", "playing")
    await_more_film(tmp_path / "1.ts")

    assert machines.json("restore", tmp_path / "backup") == {
        "titles": 3, "positions": 2, "bookmarks": 1,
        "ingested_since": ["ingested"], "retired_since": ["retired"], "purged_since": ["purged"]}
    assert machines.on_view() == [TITLE, "ingested"]
    assert machines.kvod("export", "ingested", "--output", tmp_path / "ingested.ts")
    admitted = next(n for n in map(json.loads, early.stderr) if n["event"] == "admitted")
    assert admitted["frame"] == place
    last = playing.quit()
    assert last > 1000 and not events(playing) & {"gap", "stall"}
    again = Watcher(machines, 1, tmp_path / "1.ts").admission
    assert (again["frame"], again["bookmarks"]) == (last, [mark])
    machines.wait_until_healthy()


def test_with_no_backup_the_catalog_comes_back_from_the_nodes(machines):
    before = machines.json("titles")
    machines.await_copies_of_the_catalog(TITLE)
    machines.empty_the_store()
    assert machines.json("restore", "--from-nodes")["ingested_since"] == [TITLE]
    assert machines.json("titles")["titles"][0]["id"] == before["titles"][0]["id"]
    assert machines.on_view() == [TITLE]


def test_a_restore_names_what_no_node_remembers(machines, tmp_path):
    machines.add_film("purged")
    machines.kvod("backup", tmp_path / "backup")
    machines.kvod("titles", "retire", "purged")
    machines.kvod("titles", "purge", "purged")
    wait_until(lambda: len(list(machines.folder.glob("server-*/*.asset"))) == 3)
    machines.add_film("ingested")
    ingested = machines.json("titles")["titles"][1]["id"]
    machines.switch_off(*STREAMING, "gateway:0", *MEMBERS)
    for file in machines.folder.glob("*/catalog"):
        file.write_text("damaged")
    for member in machines.folder.glob("store-*"):
        shutil.rmtree(member)
    machines.switch_on(*MEMBERS, *STREAMING, "gateway:0")
    machines.wait_until_healthy()

    restored = machines.json("restore", tmp_path / "backup")
    assert (restored["without_copies"], restored["without_keys"]) == (["purged"], [ingested])
    machines.await_copies_of_the_catalog(TITLE)


def test_a_crowd_touches_no_customer_and_leaves_nothing(machines, tmp_path):
    for subscriber in 1, 2:
        customer = Watcher(machines, subscriber, tmp_path / "seen.ts")
        customer.press("bookmark", "bookmarked")
        customer.quit()

    def viewings():
        stored = machines.stored_keys().items()
        return {key: value for key, value in stored if key.startswith((b"viewing/", b"crowd/"))}

    before = viewings()
    machines.kvod("crowd", SMALL, "--out", tmp_path / "crowd", "--set=measure_from_s=2",
                  "--set=duration_s=5", "--set=audience.0.save_every_s=0.5",
                  "--set=audience.0.titles.ranks=1", "--set=audience.0.viewers=10")
    assert len(history(tmp_path / "crowd", "saved")) > 20
    assert len(before) == 2 and viewings() == before

    reserved = 0xC0DEC0DE00000005
    assert "kept for `kvod crowd`" in machines.kvod("token", reserved, expect=2).stderr

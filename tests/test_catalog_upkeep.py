"""Backups, the nodes' own files and changes of key lose nothing, and hide nothing."""

import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from film_checks import ffmpeg, make_small_film
from harness import wait_until
from machines import MEMBERS, STREAMING, Machines
from viewing import Watcher, ingest_counter_film


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path / "state") as running:
        running.switch_off("gateway:0")
        yield running


def test_a_backup_is_written_where_its_link_leads(machines, tmp_path):
    (tmp_path / "far").mkdir()
    link = tmp_path / "link"
    link.symlink_to("far/backup")
    for titles in 1, 2:
        machines.add_film(f"film {titles}", 1)
        machines.kvod("backup", link)
        assert link.is_symlink()
        assert machines.json("restore", "--dry-run", tmp_path / "far/backup")["titles"] == titles


def test_a_node_leaves_anothers_catalog_alone_and_keeps_its_own_beside_it(machines):
    machines.switch_off(*STREAMING)
    notes = [machines.folder / node.replace(":", "-") / "catalog" for node in STREAMING]
    for file in notes:
        file.write_text("the operator's notes")
    machines.switch_on_and_wait(*STREAMING)
    machines.add_film("remembered", 1)
    machines.await_copies_of_the_catalog("remembered")
    assert {file.read_text() for file in notes} == {"the operator's notes"}

    machines.switch_off(*STREAMING)
    for file in notes:
        file.unlink()
    machines.empty_the_store()
    machines.switch_on_and_wait(*STREAMING)
    machines.kvod("restore", "--from-nodes")
    assert machines.on_view() == ["remembered"]


def test_an_access_node_that_cannot_keep_the_catalog_says_so(machines):
    def troubles():
        return [each["kind"] for each in machines.status("access:0").get("troubles", [])]

    folder = machines.folder / "access-0"
    machines.switch_off("access:0")
    shutil.rmtree(folder)
    folder.touch()  # which stops root too, as a mode would not
    machines.switch_on("access:0")
    wait_until(lambda: "catalog_not_kept" in troubles())
    assert f"cannot write in {folder}" in machines.kvod("doctor", expect=1).stdout
    folder.unlink()
    wait_until(lambda: (folder / "catalog").exists() and "catalog_not_kept" not in troubles())


def test_a_restore_from_the_nodes_undoes_no_change_that_is_made_while_it_waits(machines):
    machines.add_film("wanted", 1)
    machines.kvod("titles", "retire", "wanted")
    [heard] = [key.decode() for key in machines.stored_keys() if key.endswith(b"/access:1")]
    machines.ask_etcd("deleterange", key=heard)
    restore = machines.spawn("restore", "--from-nodes", "--json", stdout=subprocess.PIPE)
    time.sleep(4)  # into the 15 s for which it awaits that node
    restore.send_signal(signal.SIGSTOP)
    machines.kvod("titles", "unretire", "wanted")
    restore.send_signal(signal.SIGCONT)
    said = restore.communicate(timeout=60)[0]
    assert restore.returncode == 0 and b"wanted" not in said
    assert machines.on_view() == ["wanted"]


def test_a_replace_makes_a_film_anew_for_a_new_key_or_a_lower_rate(machines, tmp_path):
    film = make_small_film(tmp_path / "film.mp4", 1)
    machines.kvod("ingest", film)

    def is_made_anew(*flags):
        return machines.json("ingest", film, *flags)["work"] != "already there"

    assert not is_made_anew("--replace")
    for step in ["--rotate"], ["--drop-previous", "--force"]:  # the gateway is off
        machines.kvod("keys", *step)
        assert is_made_anew("--replace")  # though the members still have the keys that they had
        machines.switch_off(*MEMBERS, *STREAMING)
        machines.switch_on(*MEMBERS, *STREAMING)
        machines.await_members()
        wait_until(lambda: all(machines.status(node)["healthy"] for node in STREAMING))
        assert not is_made_anew()
        assert [is_made_anew("--replace") for _ in range(2)] == [True, False]

    text = machines.file.read_text()
    machines.file.write_text(re.sub(r"bitrate_kbps = \S+", "bitrate_kbps = 900", text))
    assert [is_made_anew("--replace") for _ in range(2)] == [True, False]


def test_no_title_changes_after_a_restore_that_heard_none_of_the_running_nodes(machines, tmp_path):
    machines.add_film("film", 1)
    machines.kvod("backup", tmp_path / "backup")
    machines.empty_the_store()
    wait_until(lambda: sum(key.startswith(b"heard/") for key in machines.stored_keys()) == 5)
    for prefix in "heard", "offer":  # as if they looked for the store elsewhere
        machines.ask_etcd("deleterange", key=f"{prefix}/", range_end=f"{prefix}0")
    assert machines.json("restore", tmp_path / "backup")["unheard"] == STREAMING
    assert "start them" in machines.kvod("titles", "rename", "film", "new", expect=1).stderr


def test_the_last_backup_of_the_positions_outlasts_a_restore_from_the_nodes(machines, tmp_path):
    def watch():
        viewer = Watcher(machines, 1, tmp_path / "seen.ts")
        viewer.await_notice("saved")
        viewer.quit()

    old, new = tmp_path / "old", tmp_path / "new"
    ingest_counter_film(machines)
    watch()
    machines.kvod("backup", old)
    machines.empty_the_store()
    machines.kvod("restore", "--from-nodes")
    assert "did not bring back" in machines.kvod("backup", old, expect=1).stderr
    assert machines.json("restore", "--dry-run", old)["positions"] == 1
    watch()
    for _ in range(2):
        assert machines.json("backup", new)["positions"] == 1


def test_an_older_backup_is_replaced_though_its_last_viewer_was_forgotten(machines, tmp_path):
    older, newer = tmp_path / "older", tmp_path / "newer"
    ingest_counter_film(machines)
    viewer = Watcher(machines, 1, tmp_path / "seen.ts")
    viewer.await_notice("saved")
    viewer.quit()
    machines.kvod("backup", older)
    machines.kvod("subscriber", "forget", 1)
    machines.kvod("backup", newer)
    machines.empty_the_store()
    machines.kvod("restore", newer)
    assert machines.json("backup", older)["positions"] == 0


def test_a_backup_is_restored_while_a_generated_film_is_watched(tmp_path):
    with Machines(tmp_path / "state", "--generated-titles", 2) as machines:
        machines.add_film("real")
        machines.await_copies_of_the_catalog("real")
        machines.kvod("backup", tmp_path / "backup")
        machines.empty_the_store()
        machines.spawn("watch", "film-1", "--subscriber", 1, "--start", 0, "--output", os.devnull,
                       stdin=subprocess.PIPE)
        wait_until(lambda: any(key.startswith(b"record/") for key in machines.stored_keys()))
        time.sleep(2)  # it saves at its first picture
        machines.kvod("restore", tmp_path / "backup")


def test_a_poster_that_was_taken_away_since_the_backup_stays_away(machines, tmp_path):
    film = make_small_film(tmp_path / "film.mp4", 1)
    ffmpeg("-i", film, "-frames:v", 1, tmp_path / "poster.png")
    film.with_suffix(".toml").write_text('poster = "poster.png"')
    machines.kvod("ingest", film)
    machines.kvod("backup", tmp_path / "backup")
    film.with_suffix(".toml").write_text('summary = "It has no poster."')
    machines.kvod("ingest", film)
    machines.await_copies_of_the_catalog("It has no poster.")
    machines.empty_the_store()
    machines.kvod("restore", tmp_path / "backup")
    machines.kvod("export", "film", "--poster", "--output", tmp_path / "poster.jpg", expect=1)


def test_a_newer_backup_outlasts_the_restore_of_an_older(machines, tmp_path):
    def watch(subscriber):
        viewer = Watcher(machines, subscriber, tmp_path / "seen.ts")
        viewer.await_notice("saved")
        viewer.quit()

    older, newer = tmp_path / "older", tmp_path / "newer"
    ingest_counter_film(machines)
    machines.kvod("backup", older)
    watch(1)
    machines.kvod("backup", newer)
    machines.empty_the_store()
    machines.kvod("restore", older)
    assert "has later places" in machines.kvod("backup", newer, expect=1).stderr
    watch(2)
    for _ in range(2):
        assert machines.json("backup", older)["positions"] == 1


def test_no_film_is_called_lost_before_its_servers_have_reached_a_new_store(machines, tmp_path):
    def state():
        [title] = machines.json("titles")["titles"]
        return title["state"], title["lost"]

    machines.add_film("film", 1)
    machines.kvod("backup", tmp_path / "backup")
    machines.switch_off(*STREAMING)
    machines.empty_the_store()
    machines.kvod("restore", tmp_path / "backup")
    assert state() == ("unknown", False)
    machines.switch_on(*STREAMING)
    wait_until(lambda: state() == ("on view", False))

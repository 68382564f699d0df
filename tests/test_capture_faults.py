"""Who records and who votes is checked, and a feed is heard whatever else is down."""

import contextlib
import json
import re
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from feeds import (CLOSED_GROUPS, figures, frames_stored, free_group, listed, make_feed, on_air,
                   order, two_paths)
from harness import wait_until
from machines import MEMBERS, Machines
from viewing import FPS, TITLE, Watcher, decode_numbers
from walled import Walled

SECONDS = 6
SENT = list(range(SECONDS * FPS))
RECORDERS = "recorder:0", "recorder:1"


@contextlib.contextmanager
def machines(tmp_path, recorders=2, servers=3):
    running = Machines(tmp_path / "cluster", "--recorders", recorders, "--servers", servers)
    try:
        yield running
    finally:
        running.switch_off(*running.running)


@pytest.fixture
def cluster(tmp_path):
    with machines(tmp_path) as running:
        yield running


@pytest.fixture
def film(tmp_path):
    return make_feed(tmp_path, SECONDS, CLOSED_GROUPS)


def send(film, *urls):
    with contextlib.ExitStack() as senders:
        for sender in [senders.enter_context(on_air(film, url, 100)) for url in urls]:
            sender.wait()


def record(cluster, film, *flags):
    """Returns once the whole film is stored. The order goes on."""
    url = f"udp://{free_group(cluster)}"
    order(cluster, url, *flags)
    cluster.kvod("backup", cluster.folder / "while-it-waited")
    send(film, url)
    wait_until(lambda: frames_stored(cluster) >= len(SENT) and listed(cluster))


def orders(cluster):
    return {one["name"]: one for one in cluster.json("capture", "list")["captures"]}


def pictures_of_the_film(cluster, name=TITLE, count=len(SENT)):
    wait_until(lambda: listed(cluster, name).get("state") == "on view")
    cluster.kvod("export", name, "--output", cluster.folder / f"{name}.ts")
    return decode_numbers("-i", cluster.folder / f"{name}.ts")[:count]


def await_trouble(cluster, words):
    wait_until(lambda: words in json.dumps(cluster.json("status", expect=None)))


@contextlib.contextmanager
def held_up(cluster, *nodes):
    for node in nodes:
        cluster.running[node].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            cluster.running[node].send_signal(signal.SIGCONT)


def logs(cluster):
    return sorted(cluster.folder.glob("server-*/*.recording"))


def test_voters_are_servers_that_answer_whatever_the_recorders_cluster_file_says(tmp_path, film):
    with machines(tmp_path, servers=5) as cluster:
        present = cluster.file.read_text()
        stale, found = re.subn(r"(\[\[server\]\]\n(?:\w.*\n)*id = )([01])\n", r"\g<1>1\2\n",
                               present)
        assert found == 2
        cluster.switch_off(*RECORDERS)
        cluster.file.write_text(stale)
        cluster.switch_on_and_wait(*RECORDERS)
        cluster.file.write_text(present)
        cluster.switch_off("server:3", "server:4")
        record(cluster, film)
        assert orders(cluster)[TITLE]["voters"] == [0, 1, 2]
        cluster.switch_off("server:2")
        wait_until(lambda: "server:2 " in json.dumps(cluster.status("recorder:0").get("troubles")))


def test_a_title_has_its_id_labels_and_protection_from_its_first_picture(cluster, film):
    url = f"udp://{free_group(cluster)}"
    order(cluster, url, "--id", "tv/news/1", "--label", "news", "--label", "basic", "--protect")

    def refuses_the_id():
        done = cluster.kvod("capture", url, "--name", "Other", "--id", "tv/news/1", expect=None)
        return "has the id 'tv/news/1' already" in done.stderr

    assert refuses_the_id()
    with on_air(film, url, 100) as sender:
        wait_until(lambda: listed(cluster))
        live = listed(cluster)
        sender.wait()
    cluster.kvod("capture", "stop", TITLE)
    wait_until(lambda: orders(cluster)[TITLE]["state"] == "recorded")
    for title in live, listed(cluster):
        assert (title["film_id"], title["labels"]) == ("tv/news/1", ["basic", "news"])
        assert title["protection"] == live["protection"] is not None
    assert refuses_the_id()


def test_the_next_programme_on_a_unicast_port_is_whole_and_both_let_go_of_it(cluster, film):
    addresses = [cluster.nodes[node]["address"].split(":")[0] + ":5004" for node in RECORDERS]
    urls = [f"udp://{address}" for address in addresses]
    cluster.switch_off("server:2")  # so that neither can become a film
    for name in "First", "Second":
        wait_until(lambda: cluster.kvod("capture", *urls, "--name", name,
                                        expect=None).returncode == 0)
        wait_until(lambda: all(name in figures(cluster, number, "blocks") for number in (0, 1)))
        send(film, *urls)
        wait_until(lambda: listed(cluster, name))
        cluster.kvod("capture", "stop", name)
    wait_until(lambda: addresses[0] not in subprocess.check_output(["ss", "-uan"], text=True))
    cluster.switch_on("server:2")
    assert pictures_of_the_film(cluster, "Second") == SENT


def test_a_programme_is_heard_while_the_store_is_down_and_then_empty(cluster, film, tmp_path):
    url, start = f"udp://{free_group(cluster)}", int(time.time()) + 14
    cluster.kvod("capture", url, "--name", TITLE,
                 "--from", time.strftime("%FT%TZ", time.gmtime(start)))
    cluster.kvod("backup", tmp_path / "backup")
    cluster.switch_off(*RECORDERS)
    cluster.switch_on_and_wait(*RECORDERS)  # so that both surely know the order
    cluster.switch_off(*MEMBERS)
    wait_until(lambda: time.time() > start)
    send(film, url)
    cluster.switch_on(*MEMBERS)
    cluster.empty_the_store()
    cluster.kvod("restore", tmp_path / "backup")
    wait_until(lambda: listed(cluster))
    cluster.kvod("capture", "stop", TITLE)
    assert pictures_of_the_film(cluster) == SENT


def test_stop_keeps_a_programme_that_only_the_recorders_have(cluster, film):
    cluster.switch_off("server:1", "server:2")
    url = f"udp://{free_group(cluster)}"
    order(cluster, url)
    send(film, url)
    wait_until(lambda: orders(cluster)[TITLE]["state"] == "held")
    cluster.kvod("capture", "stop", TITLE)
    cluster.switch_on("server:1", "server:2")
    assert pictures_of_the_film(cluster) == SENT


@pytest.mark.parametrize("disks", ["mounted late", "lost"])
def test_after_a_power_cut_empty_disks_vote_only_on_the_operators_word(cluster, film, disks):
    record(cluster, film)
    nodes = *RECORDERS, "server:0", "server:1", "server:2"
    cluster.switch_off(*nodes)
    cluster.kvod("capture", "stop", TITLE)
    by_size = sorted(logs(cluster), key=lambda log: log.stat().st_size)
    away = {log: log.rename(cluster.folder / f"disk-of-{log.parent.name}")
            for log in by_size[:2 if disks == "lost" else 3]}
    cluster.switch_on_and_wait(*nodes)
    await_trouble(cluster, "is without its log")
    if disks == "lost":
        cluster.kvod("capture", "disks-gone", TITLE)
    else:
        assert frames_stored(cluster) == 0
        for log, disk in away.items():
            disk.rename(log)
    assert pictures_of_the_film(cluster) == SENT


def test_a_recorder_that_restarts_waits_for_a_twin_that_is_held_up(cluster, tmp_path):
    seconds = 20
    film, url = make_feed(tmp_path, seconds, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order(cluster, url)
    with on_air(film, url, 100) as sender:
        wait_until(lambda: all(figures(cluster, number, "blocks")[TITLE] > 2 for number in (0, 1)))
        with held_up(cluster, "recorder:1"):
            cluster.switch_off("recorder:0")
            cluster.switch_on("recorder:0")
            time.sleep(10)
        sender.wait()
    cluster.kvod("capture", "stop", TITLE)
    assert pictures_of_the_film(cluster, count=seconds * FPS) == list(range(seconds * FPS))


@pytest.mark.parametrize("state", ["held", "recording"])
def test_a_backlog_outlasts_the_kill_of_both_recorders(cluster, tmp_path, state):
    seconds = 10
    film, url = make_feed(tmp_path, seconds + 2, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    if state == "held":
        cluster.switch_off("server:1", "server:2")
    order(cluster, url)
    with on_air(film, url, 100) as sender:
        wait_until(lambda: orders(cluster)[TITLE]["state"] == state)
        if state == "recording":
            wait_until(lambda: listed(cluster))
            cluster.switch_off("server:1", "server:2")
        sender.wait()
    cluster.switch_off(*RECORDERS)
    cluster.kvod("capture", "stop", TITLE)
    time.sleep(7)  # so that the recorders come back when the order needs its feed no more
    cluster.switch_on("server:1", "server:2", *RECORDERS)
    assert pictures_of_the_film(cluster, count=seconds * FPS) == list(range(seconds * FPS))
    wait_until(lambda: not list(cluster.folder.glob("recorder-*/*")))


def test_spares_write_no_slates_over_the_backlog_of_recorders_that_reboot(tmp_path):
    seconds = 10
    with machines(tmp_path, recorders=4) as cluster:
        film, url = make_feed(tmp_path, seconds + 2, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
        order(cluster, url)
        with on_air(film, url, 100) as sender:
            wait_until(lambda: listed(cluster))
            cluster.switch_off("server:1", "server:2")
            sender.wait()
        cluster.switch_off(*RECORDERS)
        cluster.switch_on("server:1", "server:2")
        wait_until(lambda: all(figures(cluster, number, "blocks").get(TITLE) for number in (2, 3)))
        time.sleep(5)  # in which they would have written some
        cluster.switch_on_and_wait(*RECORDERS)
        wait_until(lambda: figures(cluster, 2, "blocks")[TITLE] * 12 >= seconds * FPS
                   and not any(figures(cluster, number, "blocks") for number in (0, 1)))
        cluster.kvod("capture", "stop", TITLE)
        assert pictures_of_the_film(cluster, count=seconds * FPS) == list(range(seconds * FPS))


@pytest.mark.parametrize("spares", [0, 2])
def test_the_recorder_that_is_back_first_writes_no_slates_over_its_twins_backlog(tmp_path, spares):
    def is_missed(node):
        if spares:
            return node not in json.dumps(orders(cluster)[TITLE]["feeds"])
        return f"lacks {node}" in json.dumps(cluster.status("recorder:1"))

    seconds = 10
    with machines(tmp_path, recorders=2 + spares) as cluster:
        film, url = make_feed(tmp_path, seconds + 2, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
        order(cluster, url)
        with on_air(film, url, 100) as sender:
            wait_until(lambda: listed(cluster))
            cluster.switch_off("server:1", "server:2", "recorder:0")
            sender.wait()
        wait_until(lambda: is_missed("recorder:0"))
        wait_until(lambda: "no picture" in json.dumps(cluster.status("recorder:1")))
        cluster.switch_off("recorder:1")
        wait_until(lambda: not spares or is_missed("recorder:1"))
        cluster.kvod("capture", "stop", TITLE)
        cluster.switch_on_and_wait("server:1", "server:2", "recorder:0")
        time.sleep(8)  # in which it would have written some
        cluster.switch_on("recorder:1")
        assert pictures_of_the_film(cluster, count=seconds * FPS) == list(range(seconds * FPS))


def test_a_dropout_on_the_shorter_of_two_paths_costs_no_picture(cluster, tmp_path):
    seconds = 12
    film = make_feed(tmp_path, seconds + 1, CLOSED_GROUPS)
    addresses = [cluster.nodes[node]["address"].split(":")[0] + ":5004" for node in RECORDERS]
    cluster.kvod("capture", *(f"udp://{address}" for address in addresses), "--name", TITLE)
    wait_until(lambda: all(TITLE in figures(cluster, number, "blocks") for number in (0, 1)))
    with two_paths(*addresses, longer_by_s=4, dropout_s=(7, 9)) as url:
        send(film, url)
    cluster.kvod("capture", "stop", TITLE)
    assert pictures_of_the_film(cluster, count=seconds * FPS) == list(range(seconds * FPS))


@pytest.mark.parametrize("disk", ["back", "gone", "mounted late"])
def test_a_title_with_a_gap_waits_for_each_recorders_disk_and_says_what_it_lacks(
        cluster, tmp_path, disk):
    seconds = 12
    film, url = make_feed(tmp_path, seconds + 1, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order(cluster, url, "--keep", 7)
    with on_air(film, url, 100) as sender:
        wait_until(lambda: listed(cluster))
        # With the store away too, nobody else can know of the backlog.
        cluster.switch_off("server:1", "server:2", "recorder:0", *MEMBERS[1:])
        sender.wait()
    wait_until(lambda: "no picture" in json.dumps(cluster.status("recorder:1")))
    cluster.switch_off("recorder:1")
    cluster.switch_on(*MEMBERS[1:], "server:1", "server:2", "recorder:0")
    cluster.await_members()
    cluster.kvod("capture", "stop", TITLE)
    await_trouble(cluster, "the disk of recorder:1 may have some")
    wait_until(lambda: listed(cluster)["missing_s"] == orders(cluster)[TITLE]["missing_s"] > 1)
    assert orders(cluster)[TITLE]["state"] == "finishing"

    if disk == "mounted late":
        [spool] = cluster.folder.glob("recorder-1/*.feed")
        unmounted = spool.rename(cluster.folder / "unmounted")
        cluster.switch_on_and_wait("recorder:1")
        wait_until(lambda: "the disk of recorder:1" in json.dumps(cluster.status("recorder:1")))
        cluster.switch_off("recorder:1")
        shutil.rmtree(spool, ignore_errors=True)
        unmounted.rename(spool)
    if disk != "gone":
        cluster.switch_on("recorder:1")
    else:
        cluster.kvod("capture", "disks-gone", TITLE)
    found = pictures_of_the_film(cluster, count=None)
    missing_s = listed(cluster)["missing_s"]
    assert orders(cluster)[TITLE]["missing_s"] == missing_s
    if disk != "gone":
        assert found[:seconds * FPS] == list(range(seconds * FPS))
        assert round(missing_s * FPS) in range(len(found) - (seconds + 1) * FPS,
                                               len(found) - seconds * FPS + 1)
    else:
        viewer = Watcher(cluster, 10, tmp_path / "seen.ts", "--start", 0)
        viewer.press("pause", "paused")
        viewer.quit()
        wait_until(lambda: cluster.kvod("records").stdout)
        assert json.loads(cluster.kvod("records").stdout)["missing_s"] == pytest.approx(missing_s)


def test_stop_keeps_a_programme_that_only_replaced_recorders_have(tmp_path, film):
    with machines(tmp_path, recorders=4) as cluster:
        cluster.switch_off("server:1", "server:2")
        url = f"udp://{free_group(cluster)}"
        order(cluster, url)
        send(film, url)
        wait_until(lambda: all("no picture" in json.dumps(cluster.status(node))
                               for node in RECORDERS))
        cluster.switch_off(*RECORDERS)
        wait_until(lambda: all(TITLE in figures(cluster, number, "blocks") for number in (2, 3))
                   and orders(cluster)[TITLE]["state"] == "no feed")
        cluster.kvod("capture", "stop", TITLE)
        cluster.switch_on("server:1", "server:2", *RECORDERS)
        assert pictures_of_the_film(cluster) == SENT


def test_recorders_that_restart_while_the_store_is_down_go_on_recording(cluster, film):
    url = f"udp://{free_group(cluster)}"
    order(cluster, url)
    wait_until(lambda: len(list(cluster.folder.glob("recorder-*/orders.kvod"))) == 2)
    cluster.switch_off(*MEMBERS[1:], *RECORDERS)
    cluster.switch_on(*RECORDERS)
    wait_until(lambda: all(TITLE in figures(cluster, number, "blocks") for number in (0, 1)))
    send(film, url)
    cluster.switch_on(*MEMBERS[1:])
    wait_until(lambda: frames_stored(cluster) >= len(SENT))
    cluster.kvod("capture", "stop", TITLE)
    assert pictures_of_the_film(cluster) == SENT


def test_recorders_that_start_with_no_member_to_tell_the_date_lose_nothing(cluster, film):
    url = f"udp://{free_group(cluster)}"
    order(cluster, url)
    wait_until(lambda: len(list(cluster.folder.glob("recorder-*/orders.kvod"))) == 2)
    cluster.switch_off(*MEMBERS, *RECORDERS)
    cluster.switch_on(*RECORDERS)
    wait_until(lambda: all(TITLE in figures(cluster, number, "blocks") for number in (0, 1)))
    with on_air(film, url, 100) as sender:
        time.sleep(SECONDS / 2)
        cluster.switch_on(*MEMBERS)
        sender.wait()
    wait_until(lambda: frames_stored(cluster) >= len(SENT))
    cluster.await_members()
    cluster.kvod("capture", "stop", TITLE)
    assert pictures_of_the_film(cluster) == SENT


def test_a_programme_that_is_only_in_the_spools_is_recorded_after_its_end(cluster, film):
    url = f"udp://{free_group(cluster)}"
    order(cluster, url)
    cluster.switch_off(*MEMBERS)  # so that no recorder can note what it holds
    send(film, url)
    wait_until(lambda: all("no picture" in json.dumps(cluster.status(node)) for node in RECORDERS))
    cluster.switch_off(*RECORDERS)
    cluster.switch_on(*MEMBERS)
    cluster.await_members()
    cluster.kvod("capture", "stop", TITLE)
    time.sleep(7)  # so that the recorders come back when the order needs its feed no more
    cluster.switch_on(*RECORDERS)
    assert pictures_of_the_film(cluster) == SENT


def test_a_recorder_stops_when_it_is_told_to_though_every_other_node_hangs(cluster, film):
    url = f"udp://{free_group(cluster)}"
    for number in range(6):
        order(cluster, url, name=f"Programme {number}")
    with held_up(cluster, *MEMBERS, "server:0", "server:1", "server:2"):
        send(film, url)
        cluster.running["recorder:0"].terminate()
        assert cluster.running["recorder:0"].wait(timeout=20) == 0
        del cluster.running["recorder:0"]


def test_an_old_disk_and_one_that_was_away_wait_for_the_third_voter(cluster, tmp_path):
    seconds = 12
    film, url = make_feed(tmp_path, seconds, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order(cluster, url)
    with on_air(film, url, 100) as sender:
        wait_until(lambda: listed(cluster))
        cluster.switch_off("server:2")
        log = logs(cluster)[1]
        old = log.read_bytes()
        most_in_the_copy = frames_stored(cluster) + FPS
        sender.wait()
    wait_until(lambda: frames_stored(cluster) >= seconds * FPS)
    cluster.switch_off(*RECORDERS, "server:0", "server:1")
    cluster.kvod("capture", "stop", TITLE)
    log.write_bytes(old)
    cluster.switch_on_and_wait(*RECORDERS, "server:1", "server:2")
    await_trouble(cluster, "behind the air")
    assert frames_stored(cluster) <= most_in_the_copy
    cluster.switch_on("server:0")
    assert pictures_of_the_film(cluster, count=seconds * FPS) == list(range(seconds * FPS))


def test_a_voter_that_stays_away_is_replaced_and_drain_leaves_two_that_can_vote(tmp_path, film):
    with machines(tmp_path, servers=4) as cluster:
        record(cluster, film)
        first, second, third = orders(cluster)[TITLE]["voters"]
        cluster.switch_off(f"server:{first}")
        wait_until(lambda: first not in orders(cluster)[TITLE]["voters"])
        cluster.switch_on(f"server:{first}")
        cluster.switch_off(*RECORDERS, f"server:{second}")
        next(cluster.folder.glob(f"server-{second}/*.recording")).unlink()
        cluster.switch_on(f"server:{second}")
        wait_until(lambda: "would halt"
                   in cluster.kvod("drain", f"server:{third}", expect=1).stderr)


def test_a_spare_recorder_takes_an_order_and_status_fails_if_there_is_none(tmp_path):
    with machines(tmp_path, recorders=3) as cluster:
        cluster.kvod("capture", f"udp://{free_group(cluster)}", "--name", TITLE,
                     "--from", "2099-01-01T20:00+02:00")
        assert orders(cluster)[TITLE]["from"] == "2099-01-01T18:00:00Z"
        cluster.file.write_text(re.sub(r"\[\[recorder\]\]\n(?:\w.*\n)*id = 0\n", "",
                                       cluster.file.read_text()))
        await_trouble(cluster, "counts on recorder:0, which is not in the cluster file")
        cluster.switch_off("recorder:0")
        wait_until(lambda: "recorder:2" in json.dumps(orders(cluster)[TITLE]["feeds"]))
        wait_until(lambda: cluster.json("status", expect=None)["healthy"])
        cluster.switch_off("recorder:1")
        await_trouble(cluster, "lacks recorder:1, which is away")


def test_a_restore_undoes_neither_a_finished_order_nor_a_correction(cluster, film):
    later = "--name", "Later", "--from", "2099-01-01"
    cluster.kvod("capture", f"udp://{free_group(cluster)}", *later)
    record(cluster, film, "--keep", 7)
    cluster.kvod("capture", "stop", "Later")
    cluster.kvod("capture", f"rtp://{free_group(cluster)}", *later)
    cluster.kvod("capture", "stop", TITLE)
    wait_until(lambda: orders(cluster)[TITLE]["state"] == "recorded"
               and not any(figures(cluster, number, "blocks") for number in (0, 1)))
    before = orders(cluster)
    cluster.empty_the_store()
    cluster.kvod("restore", cluster.folder / "while-it-waited")
    wait_until(lambda: orders(cluster) == before)


def test_a_recording_is_replaced_whole_by_its_own_export(cluster, film):
    record(cluster, film)
    cluster.kvod("capture", "stop", TITLE)
    assert pictures_of_the_film(cluster) == SENT
    old = listed(cluster)
    master = (cluster.folder / f"{TITLE}.ts").rename(cluster.folder / "master.ts")
    assert "copied" in cluster.kvod("ingest", master, "--name", TITLE, "--replace").stdout
    cluster.kvod("titles", "purge", TITLE)
    (new,) = cluster.json("titles")["titles"]
    assert new["id"] != old["id"]
    assert all(new[key] == old[key] for key in ("film_id", "frames", "audio"))
    assert pictures_of_the_film(cluster) == SENT


def test_keep_outlasts_a_restore_that_no_recorder_saw(cluster, film):
    record(cluster, film, "--keep", 20 / 86_400)
    cluster.kvod("capture", "stop", TITLE)
    cluster.kvod("backup", cluster.folder / "before-it-was-a-film")
    wait_until(lambda: listed(cluster).get("state") != "recording")
    cluster.switch_off(*RECORDERS)
    cluster.empty_the_store()
    cluster.kvod("restore", cluster.folder / "before-it-was-a-film")
    cluster.switch_on(*RECORDERS)
    wait_until(lambda: not orders(cluster) and not listed(cluster))


@pytest.mark.parametrize("backup", ["while-it-waited", "while-it-ran"])
def test_keep_outlasts_a_restore_after_the_live_editions_purge(cluster, film, backup):
    record(cluster, film, "--keep", 7)
    cluster.kvod("backup", cluster.folder / "while-it-ran")
    cluster.kvod("capture", "stop", TITLE)
    wait_until(lambda: orders(cluster)[TITLE]["state"] == "recorded")
    cluster.kvod("titles", "purge", "--force", orders(cluster)[TITLE]["id"])
    cluster.switch_off(*RECORDERS)
    cluster.empty_the_store()
    cluster.kvod("restore", cluster.folder / backup)
    cluster.switch_on(*RECORDERS)
    wait_until(lambda: orders(cluster)[TITLE]["state"] == "recorded")
    assert orders(cluster)[TITLE]["keep_days"] == 7


def test_keep_lets_a_viewer_finish(cluster, film, tmp_path):
    record(cluster, film, "--keep", 0)
    viewer = Watcher(cluster, 10, tmp_path / "seen.ts", "--start", 0)
    viewer.press("pause", "paused")
    cluster.kvod("capture", "stop", TITLE)
    # The ordinary edition has no viewer, and goes first.
    wait_until(lambda: [title["retired"] for title in cluster.json("titles")["titles"]] == [True])
    viewer.press("play", "playing")
    assert viewer.await_notice("closed")["text"] == "The end"
    wait_until(lambda: not orders(cluster) and not cluster.json("titles")["titles"])


def test_keep_waits_for_a_viewer_who_is_cut_off(cluster, film, tmp_path):
    def retired():
        return [title["retired"] for title in cluster.json("titles")["titles"]]

    record(cluster, film, "--keep", 0)
    viewer = Watcher(cluster, 10, tmp_path / "seen.ts", "--start", 0)
    viewer.press("pause", "paused")
    wait_until(lambda: cluster.json("subscriber", "show", 10)["positions"])
    viewer.process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: not cluster.json("sessions", 10)["sessions"])
        cluster.kvod("capture", "stop", TITLE)
        wait_until(lambda: retired() in ([], [True]))
        time.sleep(6)  # in which each recorder tries again
        assert retired() == [True]
        viewer.process.send_signal(signal.SIGCONT)
        viewer.press("play", "playing")
        assert viewer.await_notice("closed")["text"] == "The end"
    finally:
        viewer.process.kill()
    wait_until(lambda: not orders(cluster) and not retired())


def test_commands_go_by_the_present_name_and_all_count_when_given_at_once(cluster, film):
    def at_once(*command):
        with ThreadPoolExecutor(8) as pool:
            done = pool.map(lambda _: cluster.kvod(*command, expect=None), range(8))
            return [each.returncode for each in done]

    assert at_once("capture", f"udp://{free_group(cluster)}", "--name", "Later",
                   "--from", "2099-01-01T00:00:00Z", "--for", 60).count(0) == 1
    assert at_once("capture", "extend", "Later", 60) == [0] * 8
    assert orders(cluster)["Later"]["until"] == "2099-01-01T00:09:00Z"

    record(cluster, film)
    cluster.kvod("titles", "rename", TITLE, "Final")
    cluster.kvod("capture", "stop", TITLE, expect=1)
    cluster.kvod("capture", "stop", "Final")
    assert pictures_of_the_film(cluster, "Final") == SENT


def test_a_block_that_is_damaged_on_every_disk_costs_only_its_own_pictures(cluster, film):
    record(cluster, film)
    for log in logs(cluster):
        with log.open("r+b") as file:
            while len(header := file.read(40)) == 40:
                block, size = struct.unpack_from(">iI", header, 8)
                if block == 2:
                    file.write(bytes(size))
                else:
                    file.seek(size, 1)
    cluster.kvod("capture", "stop", TITLE)
    found = pictures_of_the_film(cluster)
    assert found[:24] + found[36:] == SENT[:24] + SENT[36:]
    assert orders(cluster)[TITLE]["lost_blocks"] == 1


def test_a_group_is_heard_from_its_own_network_alone_also_once_that_is_made_anew(tmp_path, film):
    url = "udp://239.1.1.1:5000"
    with Walled(tmp_path, "--recorders", 2) as cluster:
        def make_the_network_anew():
            script = ("ip link del feeds; ip link add feeds up type veth peer name far && "
                      "ip link set far up && ip address add 10.9.0.1/24 dev feeds")
            subprocess.run([*cluster.enter, "sh", "-c", script], check=True)

        make_the_network_anew()
        cluster.kvod("capture", *["udp://0.0.0.0:5000"] * 2, "--name", "Unicast")
        order(cluster, f"{url}?localaddr=10.9.0.2", name="There")
        order(cluster, url, name="Here")
        make_the_network_anew()
        with on_air(film, url, 100, under=cluster.enter):
            wait_until(lambda: listed(cluster, "Here"))
        assert {orders(cluster)[name]["state"] for name in ("There", "Unicast")} == {"no feed"}
        with on_air(film, url, 100, under=cluster.enter, interface="10.9.0.1"):
            wait_until(lambda: listed(cluster, "There"))

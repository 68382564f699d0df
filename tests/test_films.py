"""Films stay on the air as servers and disks come and go, and the operator is told when not."""

import json
import re
import shutil
import signal
import subprocess
import unicodedata
from pathlib import Path

import pytest

from film_checks import SMALL_STREAMS, make_small_film
from harness import Cluster, wait_until
from players import Fetcher, hls_url
from viewing import TITLE, Watcher

SERVERS = ["server:0", "server:1", "server:2"]


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    return make_small_film(tmp_path_factory.mktemp("film") / "film.mp4", 90)


@pytest.fixture(scope="module")
def short(tmp_path_factory):
    return make_small_film(tmp_path_factory.mktemp("short") / "short.mp4", 1)


def titles(cluster):
    return {title["name"]: title for title in cluster.json("titles")["titles"]}


def folder(cluster, server):
    return Path(cluster.nodes[server]["folder"])


def files_of(cluster, title):
    return list(cluster.folder.glob(f"server-*/{title['id']}.*"))


def unlisted_files(cluster):
    listed = {title["id"] for title in cluster.json("titles")["titles"]}
    return [file for file in cluster.folder.glob("server-*/*.asset") if file.stem not in listed]


def plays(cluster, name):
    box = cluster.spawn("watch", name, "--start", 0, "--json", "--output", "/dev/null",
                        stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    events = [json.loads(line)["event"] for line in box.stderr if line.startswith("{")]
    return box.wait() == 0 and "admitted" in events and "gap" not in events


def complaint(cluster):
    """What `kvod status` prints, once it fails."""
    wait_until(lambda: cluster.kvod("status", expect=None).returncode == 1)
    return cluster.kvod("status", expect=1).stdout


def edit(cluster, pattern, replacement):
    text, changes = re.subn(pattern, replacement, cluster.file.read_text())
    assert changes
    cluster.file.write_text(text)


def test_nine_more_servers_take_no_film_off_the_air_and_copies_go_to_three_racks(tmp_path, short):
    with Cluster(tmp_path / "state") as cluster:
        names = [f"film {number}" for number in range(12)]
        for name in names:
            shutil.copy(short, tmp_path / f"{name}.mp4")
        cluster.kvod("ingest", *tmp_path.glob("*.mp4"))
        ip = cluster.nodes["server:0"]["address"].split(":")[0]
        added = range(3, 12)
        with cluster.file.open("a") as file:
            for id in added:
                file.write(f'\n[[server]]\nid = {id}\naddress = "{ip}:{7500 + 10 * id}"\n'
                           f'rack = "{id // 3}"\n')
        # A file in its folder's place keeps each new server empty for as long as we like.
        for id in added:
            (cluster.folder / f"server-{id}").touch()
            cluster.spawn("server", "--id", id, stderr=subprocess.DEVNULL)
        wait_until(lambda: cluster.status("access:0")["servers_up"] == 12)
        for name, title in titles(cluster).items():
            assert sorted(title["servers"]) == [0, 1, 2]
            assert plays(cluster, name), name

        for id in added:
            (cluster.folder / f"server-{id}").unlink()
        wait_until(lambda: not any(each["copies_under_way"] for each in titles(cluster).values()))
        moved = [title["servers"] for title in titles(cluster).values()]
        for servers in moved:
            assert len({id // 3 if id in added else -id for id in servers}) == 3
        assert len({id for servers in moved for id in servers}) > 6
        assert plays(cluster, names[0])


def test_a_film_in_demand_gets_more_copies_by_itself(tmp_path, film):
    with Cluster(tmp_path / "state", "--servers", 5, *SMALL_STREAMS) as cluster:
        cluster.kvod("ingest", film, "--name", TITLE)
        cluster.stop()
        edit(cluster, r"server_streams = .*", "server_streams = 6")
        edit(cluster, r"synch_buffer_s = .*", "synch_buffer_s = 20")
        edit(cluster, r"box_buffer_s = .*", "box_buffer_s = 4")
        cluster.start()
        assert titles(cluster)[TITLE]["copies"] == 3
        for seat in range(4):
            Watcher(cluster, seat + 1, tmp_path / f"{seat}.ts", "--start", 500 * seat)
        wait_until(lambda: titles(cluster)[TITLE]["copies"] > 3)
        assert titles(cluster)[TITLE]["least_copies"] == 3


def test_a_purge_waits_for_a_paused_player_that_has_no_session(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "paused.mp4", 90))
    url = hls_url(cluster, 31, title="paused")
    player = wait_until(lambda: (tried := Fetcher(url)).status == 200 and tried)
    player.read("0-0.ts", "0-1.ts")
    wait_until(lambda: cluster.json("subscriber", "show", 31)["positions"])
    player.connection.close()
    cluster.kvod("titles", "retire", "paused")
    wait_until(lambda: not cluster.json("sessions", "--title", "paused")["sessions"])
    assert "subscriber 31" in cluster.kvod("titles", "purge", "paused", expect=1).stderr
    player.read("0-2.ts")
    player.get(f"{player.folder}/leave?at=1")
    wait_until(lambda: cluster.kvod("titles", "purge", "paused", expect=None).returncode == 0)


def test_a_purge_waits_for_a_player_that_has_yet_to_take_film(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "advert.mp4", 9))
    url = hls_url(cluster, 32, title="advert")
    player = wait_until(lambda: (tried := Fetcher(url)).status == 200 and tried)
    player.connection.close()
    cluster.kvod("titles", "retire", "advert")
    wait_until(lambda: not cluster.json("sessions", "--title", "advert")["sessions"])
    assert "subscriber 32" in cluster.kvod("titles", "purge", "advert", expect=1).stderr
    player.read("0-0.ts")
    player.get(f"{player.folder}/leave?at=1")
    wait_until(lambda: cluster.kvod("titles", "purge", "advert", expect=None).returncode == 0)


def test_a_purge_takes_one_title_and_never_from_a_viewer(cluster, film, short, tmp_path):
    cluster.kvod("ingest", film, "--name", TITLE)
    cluster.kvod("ingest", short, "--name", "other")
    title = titles(cluster)[TITLE]
    viewer = Watcher(cluster, 1, tmp_path / "seen.ts")
    assert "retire it first" in cluster.kvod("titles", "purge", TITLE, expect=1).stderr
    for name in TITLE, "other":
        cluster.kvod("titles", "retire", name)
    assert len(cluster.json("sessions", "--title", TITLE)["sessions"]) == 1
    assert "still watching" in cluster.kvod("titles", "purge", TITLE, expect=1).stderr
    assert {TITLE, "other"} <= titles(cluster).keys()
    assert "still watching" in cluster.kvod("titles", "purge", expect=1).stderr
    assert "other" not in titles(cluster)
    viewer.press("jump 1500", "playing")

    cluster.signal("server:1", signal.SIGSTOP)
    cluster.kvod("titles", "purge", TITLE, "--force")
    cluster.signal("server:1")
    wait_until(lambda: not files_of(cluster, title))
    viewer.process.kill()


def test_a_lost_film_is_named_and_ingest_brings_it_back_with_its_positions(cluster, film, tmp_path):
    cluster.wait_until_healthy()
    cluster.kvod("ingest", film, "--name", TITLE)
    viewer = Watcher(cluster, 2, tmp_path / "seen.ts", "--start", 1000)
    viewer.press("bookmark", "bookmarked")
    left_at = viewer.quit()

    (tmp_path / "library").mkdir()
    shutil.copy(film, tmp_path / "library" / f"{TITLE}.mp4")
    for again, source in enumerate([(film, "--name", TITLE), (tmp_path / "library",)]):
        stranded = Watcher(cluster, 3 + again, tmp_path / "stranded.ts")
        for copy in files_of(cluster, titles(cluster)[TITLE]):
            copy.unlink()
        wait_until(lambda: titles(cluster)[TITLE]["lost"])
        assert titles(cluster)[TITLE]["copies"] == 0
        assert "no server has a whole copy" in complaint(cluster)
        assert "the picture stops" in cluster.kvod("sessions", 3 + again).stdout
        assert cluster.json("ingest", *source)["work"] != "already there"
        stranded.process.kill()
        cluster.wait_until_healthy()

    editions = [each for each in cluster.json("titles")["titles"] if each["name"] == TITLE]
    assert [each["retired"] for each in editions] == [True, True, False]
    title = editions[-1]
    assert (title["copies"], title["lost"]) == (3, False)
    assert cluster.json("ingest", film, "--name", TITLE)["work"] == "already there"
    back = Watcher(cluster, 2, tmp_path / "seen.ts")
    assert back.admission["frame"] == left_at and len(back.admission["bookmarks"]) == 1
    back.quit()


def test_disks_that_all_go_for_a_while_are_named_and_taken_up_again(cluster, short, tmp_path):
    cluster.wait_until_healthy()
    cluster.kvod("ingest", short, "--name", "unmounted")
    for server in SERVERS:
        folder(cluster, server).rename(tmp_path / server)
    wait_until(lambda: titles(cluster)["unmounted"]["lost"])
    complaint(cluster)
    for server in SERVERS:
        shutil.rmtree(folder(cluster, server), ignore_errors=True)
        (tmp_path / server).rename(folder(cluster, server))
    cluster.wait_until_healthy()
    assert plays(cluster, "unmounted")


def test_a_disk_that_takes_no_film_is_named_and_the_other_copies_go(cluster, short, tmp_path):
    cluster.wait_until_healthy()
    disk = folder(cluster, "server:2")
    disk.rename(tmp_path / "disk")
    disk.touch()
    for _ in range(2):
        refusal = cluster.kvod("ingest", short, "--name", "refused", expect=1).stderr
        assert f"cannot write to {disk}" in refusal
    assert f"cannot write to {disk}" in complaint(cluster)
    wait_until(lambda: not unlisted_files(cluster))
    disk.unlink()
    (tmp_path / "disk").rename(disk)
    cluster.wait_until_healthy()


def test_the_copies_of_an_ingest_that_was_killed_go_when_it_is_repeated(cluster, short):
    cluster.signal("server:2", signal.SIGSTOP)
    ingest = cluster.spawn("ingest", short, "--name", "killed")
    wait_until(lambda: unlisted_files(cluster))
    ingest.kill()
    cluster.signal("server:2", signal.SIGCONT)
    cluster.kvod("ingest", short, "--name", "killed")
    wait_until(lambda: not unlisted_files(cluster))


def test_two_files_never_race_for_a_name(cluster, tmp_path):
    for place in "A/café", "B/cafe\u0301", "B/single":
        (tmp_path / place).parent.mkdir(exist_ok=True)
        make_small_film(tmp_path / f"{place}.mp4", 1)
    refusals = cluster.kvod("ingest", tmp_path, tmp_path / "B", expect=1).stderr
    assert refusals.count("would be called") == 2
    assert titles(cluster).keys() & {"café", "cafe\u0301", "single"} == {"single"}


def test_a_name_from_macos_is_watched_and_retired_as_it_is_typed(cluster, tmp_path):
    typed = "Amélie"
    saved = unicodedata.normalize("NFD", typed)
    cluster.kvod("ingest", make_small_film(tmp_path / f"{saved}.mp4", 1))
    assert plays(cluster, typed) and plays(cluster, saved)
    cluster.kvod("titles", "retire", typed)
    cluster.kvod("titles", "purge", saved, "--force")


def test_a_stream_rate_below_the_films_is_named(tmp_path, short):
    with Cluster(tmp_path / "state", "--servers", 1) as cluster:
        cluster.kvod("ingest", short)
        cluster.stop()
        edit(cluster, r"bitrate_kbps = .*", "bitrate_kbps = 100")
        cluster.start()
        assert "bitrate_kbps is 100, but its films need" in complaint(cluster)

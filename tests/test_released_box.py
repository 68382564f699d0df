"""A box of release 3.0.0 goes on against today's nodes, and so do the places that it stored.

The sample is a backup that commit f88545f made, beside what that program said of each subscriber.
It is never to be made again.
"""

import json
import subprocess

from film_checks import make_small_film
from harness import ROOT, Cluster, wait_until
from machines import Machines
from viewing import FPS, FRAMES, TITLE, Watcher, decode_numbers, ingest_counter_film, runs_of, token

BOX = ROOT / "build" / "tests" / "released_box" / "build" / "box_example"
SAMPLE = ROOT / "tests" / "samples" / "version-3.places"


def test_a_released_box_plays_moves_and_saves(tmp_path):
    with Machines(tmp_path) as cluster:
        def place():
            [position] = cluster.json("subscriber", "show", 1)["positions"]
            return position["screens"][0]

        def switch_on(node):
            with (tmp_path / "seen.ts").open("wb") as seen:
                cluster.children.append(subprocess.Popen(
                    [BOX, *cluster.status(node)["address"].split(":"),
                     token(cluster, 1, "--screen", 1), TITLE], stdout=seen))
            return cluster.children[-1]

        def serving():
            [session] = cluster.json("sessions", 1, expect=None)["sessions"]
            return session["node"]

        ingest_counter_film(cluster)
        start = Watcher(cluster, 1, tmp_path / "new.ts", "--start", 1000).quit()
        box = switch_on("access:0")
        wait_until(lambda: place()["screen"] == 1)
        cluster.switch_off(serving())
        before_the_move = place()["frame"]
        wait_until(lambda: place()["frame"] > before_the_move + 5 * FPS)
        wait_until(lambda: cluster.json("sessions", 1, expect=None)["sessions"])
        peer = serving()
        box.terminate()
        assert box.wait(30) == 0
        [seen] = runs_of(decode_numbers("-i", tmp_path / "seen.ts")[:-FPS])
        assert start - 2 * FPS < seen.start <= start
        assert place().items() >= {"frame": seen[-1] + FPS, "evidence": "shown"}.items()
        assert Watcher(cluster, 1, tmp_path / "new.ts").quit() >= seen[-1] + FPS

        Watcher(cluster, 1, tmp_path / "new.ts", "--start", FRAMES - 4 * FPS).quit()
        assert switch_on(peer).wait(30) == 0
        assert place().items() >= {"screen": 1, "finished": True}.items()
        cluster.switch_off(*cluster.running)


def test_a_released_box_is_told_that_it_cannot_play_hevc(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        cluster.kvod("ingest", "--codec", "hevc", make_small_film(tmp_path / "new.mp4", 1))
        box = subprocess.run(
            [BOX, *cluster.status("access:0")["address"].split(":"), token(cluster, 1), "new"],
            capture_output=True, text=True, timeout=60)
    assert box.returncode != 0 and "HEVC, which this player cannot show" in box.stderr


def test_a_released_box_plays_a_protected_film_with_a_boxs_token(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        cluster.kvod("ingest", "--protect", make_small_film(tmp_path / "new.mp4", 1))
        app, box = (subprocess.run(
            [BOX, *cluster.status("access:0")["address"].split(":"), token(cluster, *whose), "new"],
            capture_output=True, timeout=60) for whose in ([1], [2, "--box"]))
    assert not app.stdout and b"not a set-top box's" in app.stderr
    assert box.returncode == 0 and box.stdout


def test_the_places_and_bookmarks_that_it_stored_open_whole(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.kvod("restore", f"{SAMPLE}.backup")
        for subscriber, then in json.loads(SAMPLE.with_suffix(".places.json").read_text()).items():
            [position] = cluster.json("subscriber", "show", subscriber)["positions"]
            assert position.items() >= then["position"].items()
            assert {str(place["screen"]): place["frame"]
                    for place in position["screens"]} == then["screens"]
            unused_screen = token(cluster, subscriber, "--screen", 9)
            wait_until(lambda: then["unfinished"] == cluster.kvod(
                "watch", "--unfinished", "--token", unused_screen).stdout)

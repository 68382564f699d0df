"""The procedure for a leaked key in docs/access.md."""

import json
import os
import shutil
import subprocess
import threading
import tomllib

from film_checks import make_small_film
from harness import Cluster, kvod, wait_until, write_cluster_file
from players import CableBox, rtsp_url
from viewing import token

VIEWERS = 4


class Viewer:
    def __init__(self, cluster, subscriber, *options):
        self.process = cluster.spawn(
            "watch", "film", "--subscriber", subscriber, "--start", 500 * subscriber, "--json",
            "--output", os.devnull, *options,
            stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.lines = []
        threading.Thread(target=lambda: self.lines.extend(self.process.stderr), daemon=True).start()

    def told(self, *events):
        notices = (json.loads(line) for line in list(self.lines) if line.startswith("{"))
        return [notice for notice in notices if notice["event"] in events]

    def is_admitted(self):
        wait_until(lambda: self.told("admitted") or self.process.poll() is not None)
        return bool(self.told("admitted"))


def restart_one_at_a_time(cluster, passed_over=()):
    """A sole gateway is passed over while it has a player, which would be cut off."""
    rolled = cluster.json("drain", "--all", "--restart", "--timeout-s", 60)
    assert rolled["passed_over"] == list(passed_over)


def test_both_keys_change_with_nobody_thrown_out(tmp_path):
    film = tmp_path / "film.mp4"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=s=64x64:r=25:d=600",
                    "-c:v", "libx264", "-preset", "ultrafast", "-g", "12", film], check=True)
    with Cluster(tmp_path / "cluster", "--bitrate-kbps", 200) as cluster:
        cluster.kvod("ingest", film)
        viewers = [Viewer(cluster, number) for number in range(1, VIEWERS + 1)]
        assert all(viewer.is_admitted() for viewer in viewers)
        box = CableBox(rtsp_url(cluster, 7, title="film")).__enter__()
        assert box.ask("PLAY") == 200
        old_token = token(cluster, 9)
        old_password = {"Authorization": "Bearer " + token(cluster, "--admin")}
        leaked = tmp_path / "leaked"
        leaked.mkdir()
        for name in "cluster.toml", "keys.toml":
            shutil.copy(cluster.folder / name, leaked)

        cluster.kvod("keys", "--rotate")
        cluster.kvod("keys", "--rotate", "--billing")
        cluster.wait_until_healthy()
        restart_one_at_a_time(cluster, ["gateway:0"])
        for each in old_token, token(cluster, 8):
            assert Viewer(cluster, 0, "--token", each).is_admitted()

        # A retired title takes no newcomer, as a full cluster does not.
        cluster.kvod("titles", "retire", "film")
        cluster.kvod("keys", "--drop-previous")
        restart_one_at_a_time(cluster, ["gateway:0"])

        for viewer in viewers:
            moves, saves = len(viewer.told("moved")), len(viewer.told("bookmarked"))
            viewer.process.stdin.write("bookmark\n")
            viewer.process.stdin.flush()
            wait_until(lambda: len(viewer.told("bookmarked")) > saves)
            assert moves >= 2 and viewer.told("stall", "gap", "refused", "closed") == []
        assert box.ask("PLAY", Range="npt=500-") == 200 and not box.ended
        bearer = {"Authorization": f"Bearer {token(cluster, 6)}"}
        assert cluster.http("gateway:0", "/api/titles", headers=bearer)[0] == 200
        cluster.kvod("subscriber", "block", 6)
        wait_until(lambda: cluster.http("gateway:0", "/api/titles", headers=bearer)[0] == 403)
        assert cluster.http("gateway:0", "/api/console", headers=old_password)[0] == 401
        assert cluster.http("access:0", "/status", headers=old_password)[0] == 401
        thief = json.loads(kvod("status", "--json", "--cluster", leaked, expect=1).stdout)
        assert [node["node"] for node in thief["nodes"] if node["healthy"]] == ["gateway:0"]
        assert "cluster key" in kvod("drain", "access:0", "--cluster", leaked, expect=1).stderr


def test_a_leaked_billing_key_opens_and_plays_nothing_after_the_second_round(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 180))
        stolen = token(cluster, 9)
        cluster.kvod("keys", "--rotate", "--billing")
        restart_one_at_a_time(cluster)
        thief, customer = Viewer(cluster, 0, "--token", stolen), Viewer(cluster, 1)
        assert thief.is_admitted() and customer.is_admitted()

        cluster.kvod("keys", "--drop-previous", "--billing")
        restart_one_at_a_time(cluster)
        sessions = cluster.json("sessions", "--title", "film")["sessions"]
        assert [session["subscriber"] for session in sessions] == [1]
        assert not Viewer(cluster, 0, "--token", stolen).is_admitted()
        bearer = {"Authorization": f"Bearer {stolen}"}
        assert cluster.http("gateway:0", "/api/unfinished", headers=bearer)[0] == 401
        assert customer.told("stall", "gap", "refused", "closed") == []


def test_rotating_needs_no_node_and_keeps_the_file_as_it_was_set_up(tmp_path):
    write_cluster_file(tmp_path, "127.0.0.1")
    file = tmp_path / "keys.toml"

    def keys(*options, expect=0):
        kvod("keys", "--cluster", tmp_path, *options, expect=expect)
        return file.exists() and tomllib.loads(file.read_text())

    assert not keys("--rotate", expect=1)
    first = keys()
    assert keys("--drop-previous", expect=1) == keys("--billing", expect=2) == first
    file.write_text(file.read_text() + "# ask Ann\n")
    file.chmod(0o640)
    second = keys("--rotate")
    assert second == first | {"cluster": second["cluster"], "previous_cluster": first["cluster"]}
    assert keys("--rotate", "--billing")["previous_billing"] == first["billing"]
    keys("--drop-previous", "--billing")
    last = keys("--drop-previous")
    assert set(last) == {"billing", "cluster"} and not set(last.values()) & set(first.values())
    assert file.stat().st_mode & 0o777 == 0o640 and "# ask Ann" in file.read_text()
    assert sorted(os.listdir(tmp_path)) == ["cluster.toml", "keys.toml"]

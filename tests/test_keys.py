"""The procedure for a leaked key in docs/operating.md."""

import json
import os
import shutil
import signal
import subprocess
import threading
import tomllib
from pathlib import Path

from harness import Cluster, kvod, wait_until, write_cluster_file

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


def restart_one_at_a_time(cluster):
    cluster.kvod("drain", "--all", "--restart", "--timeout-s", 60)
    for node in "store:0", "store:1", "store:2", "gateway:0":
        old = cluster.pid(node)
        cluster.signal(node, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{old}").exists())
        cluster.wait_until_healthy()


def test_both_keys_change_with_nobody_thrown_out(tmp_path):
    film = tmp_path / "film.mp4"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=s=64x64:r=25:d=600",
                    "-c:v", "libx264", "-preset", "ultrafast", "-g", "12", film], check=True)
    with Cluster(tmp_path / "cluster", "--bitrate-kbps", 200) as cluster:
        cluster.kvod("ingest", film)
        viewers = [Viewer(cluster, number) for number in range(1, VIEWERS + 1)]
        assert all(viewer.is_admitted() for viewer in viewers)
        old_token = cluster.kvod("token", 9).stdout.strip()
        leaked = tmp_path / "leaked"
        leaked.mkdir()
        for name in "cluster.toml", "keys.toml":
            shutil.copy(cluster.folder / name, leaked)

        cluster.kvod("keys", "--rotate")
        cluster.kvod("keys", "--rotate", "--billing")
        cluster.wait_until_healthy()
        restart_one_at_a_time(cluster)
        for token in old_token, cluster.kvod("token", 8).stdout.strip():
            assert Viewer(cluster, 0, "--token", token).is_admitted()

        # A retired title takes no newcomer, as a full cluster does not.
        cluster.kvod("titles", "retire", "film")
        cluster.kvod("keys", "--drop-previous")
        restart_one_at_a_time(cluster)

        for viewer in viewers:
            moves, saves = len(viewer.told("moved")), len(viewer.told("bookmarked"))
            viewer.process.stdin.write("bookmark\n")
            viewer.process.stdin.flush()
            wait_until(lambda: len(viewer.told("bookmarked")) > saves)
            assert moves >= 2 and viewer.told("stall", "gap", "refused", "closed") == []
        thief = json.loads(kvod("status", "--json", "--cluster", leaked, expect=1).stdout)
        assert [node["node"] for node in thief["nodes"] if node["healthy"]] == ["gateway:0"]
        assert "credentials" in kvod("drain", "access:0", "--cluster", leaked, expect=1).stderr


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

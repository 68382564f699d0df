"""The cluster's level rises only when every node is ready, and is then a fence."""

import base64
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from formats import Reader
from harness import kvod, wait_until
from machines import MEMBERS
from players import hls_url, save_place, stored_place
from releases import NEW, OLD, Releases
from test_store_groups import add_groups
from viewing import TITLE

ONE_OF_EACH = ["store:1", "server:1", "access:1", "gateway:0", "recorder:0", "api:0"]
EVERY_ROLE = "--recorders", 2, "--api-nodes", 1
NEEDS_THE_TRIAL = re.compile(r"is at level 2, .*: install kvod \S+\+trial")


def levels_of_viewings(cluster, *members):
    """A value is its version, the mark of its key, a message and a checksum."""
    reader = Reader()
    return [reader.level_of("kvod.store.stored.Viewing", base64.b64decode(value)[7:-4])
            for member in members or ["store:0"]
            for key, value in cluster.stored_keys(member).items() if key.startswith(b"viewing/")]


def folder_of(cluster, node):
    return cluster.folder / node.replace(":", "-")


def test_finish_waits_for_every_node_and_then_shuts_the_old_release_out(tmp_path):
    with Releases(tmp_path / "state", *EVERY_ROLE, "--servers", 4, program=NEW) as cluster:
        def finish(**options):
            return cluster.kvod("upgrade", "finish", cwd=tmp_path, **options)

        cluster.add_film(TITLE, 100)
        place = save_place(cluster, 1, 500)
        for node in ONE_OF_EACH:
            cluster.install(node, OLD)
        cluster.wait_until_healthy()
        assert "different releases" in cluster.json("status")["upgrade"]
        assert not cluster.json("upgrade", "status")["can_finish"]
        assert {*re.findall(r"(\S+) runs kvod", finish(expect=1).stderr)} == {*ONE_OF_EACH}
        for node in ONE_OF_EACH:
            cluster.install(node, NEW)
        cluster.wait_until_healthy()
        cluster.switch_off("recorder:1")
        assert "recorder:1 gives no answer" in finish(expect=1).stderr
        cluster.switch_on("recorder:1")
        cluster.wait_until_healthy()
        assert not list(tmp_path.glob("*.backup"))
        assert levels_of_viewings(cluster) == [1]
        assert len(cluster.json("titles")["titles"][0]["servers"]) == 3
        for node in ONE_OF_EACH[1:4]:
            catalog = folder_of(cluster, node) / "catalog"
            wait_until(lambda: TITLE.encode() in catalog.read_bytes())
            shutil.copy(catalog, tmp_path / node)

        done = cluster.json("upgrade", "finish", cwd=tmp_path)
        assert done["raised"] and done["level"] == 2
        assert kvod("restore", "--dry-run", done["backup"], program=OLD)
        assert cluster.json("upgrade", "finish") == {"level": 2, "raised": False, "backup": None}
        assert levels_of_viewings(cluster) == [2]
        assert "upgrade" not in cluster.json("status", expect=None)
        wait_until(lambda: len(cluster.json("titles")["titles"][0]["servers"]) == 4)

        cluster.kvod("backup", tmp_path / "later")
        backup = Path(done["backup"]).read_bytes()
        for command in [("status",), ("titles",), ("titles", "retire", TITLE), ("records",),
                        ("ingest", cluster.folder / "0.mp4", "--name", "other"),
                        ("subscriber", "block", 1), ("subscriber", "forget", 1),
                        ("backup", done["backup"]), ("restore", "--from-nodes"),
                        ("restore", "--dry-run", tmp_path / "later"), ("drain", "access:0"),
                        ("drain", "--undo", "gateway:0"), ("api-key", "list"),
                        ("budget", "access:0", 1), ("capture", "list"), ("store", "rebalance"),
                        ("sessions", "--title", TITLE), ("upgrade", "finish")]:
            said = kvod(*command, env=cluster.environment, program=OLD, expect=1).stderr
            assert NEEDS_THE_TRIAL.search(said), (command, said)
        assert Path(done["backup"]).read_bytes() == backup

        # With no store to ask, a node goes by its own disk, or else by its peers.
        cut_off = cluster.folder / "cut-off.toml"
        text = cluster.file.read_text()
        for member in MEMBERS:
            address = cluster.nodes[member]["address"]
            text = text.replace(address, address.split(":")[0] + ":7900")
        cut_off.write_text(text)
        for node in ONE_OF_EACH:
            catalog = folder_of(cluster, node) / "catalog"
            if (tmp_path / node).exists():
                wait_until(lambda: b"level/00000002" in catalog.read_bytes())
            cluster.install(node, OLD)
            assert NEEDS_THE_TRIAL.search(cluster.last_words(node)), node
            if (tmp_path / node).exists():
                cluster.start_node(node, OLD, "--cluster", cut_off)
                assert str(catalog) in cluster.last_words(node)
                shutil.copy(tmp_path / node, catalog)
                cluster.start_node(node, OLD, "--cluster", cut_off)
                if node == "gateway:0":
                    player = "curl", "-sm5", "--noproxy", "*", "-o", os.devnull, hls_url(cluster, 2)
                    wait_until(lambda: subprocess.run(player) and cluster.running[node].poll())
                said = cluster.last_words(node)
                assert NEEDS_THE_TRIAL.search(said) and "by the word of" in said
            cluster.start_node(node, NEW)
        cluster.wait_until_healthy()
        assert cluster.on_view() == [TITLE]
        assert stored_place(cluster, 1) == place
        assert not cluster.json("subscriber", "show", 1)["blocked"]

        # The way back, as docs/upgrading.md has it.
        cluster.switch_off(*cluster.running)
        for member in MEMBERS:
            shutil.rmtree(folder_of(cluster, member))
        for catalog in cluster.folder.glob("*/catalog"):
            catalog.unlink()
        cluster.program = cluster.usual = OLD
        cluster.installed.clear()
        cluster.switch_on(*cluster.nodes)
        cluster.await_members()
        cluster.kvod("restore", done["backup"])
        cluster.wait_until_healthy()
        cluster.await_level(1)
        assert stored_place(cluster, 1) == place


def test_a_program_that_sleeps_through_the_raise_stops_when_it_wakes(tmp_path):
    with Releases(tmp_path / "state", *EVERY_ROLE, program=NEW) as cluster:
        for node in ONE_OF_EACH:
            cluster.install(node, OLD)
        cluster.wait_until_healthy()
        cluster.add_film(TITLE)
        film = cluster.folder / "0.mp4"
        subprocess.run(["ffmpeg", "-v", "error", "-stream_loop", "30", "-i", film, "-c", "copy",
                        tmp_path / "late.mp4"], check=True)
        ingest = subprocess.Popen([OLD, "ingest", tmp_path / "late.mp4"], text=True,
                                  env=cluster.environment, stderr=subprocess.PIPE)
        cluster.children.append(ingest)
        wait_until(lambda: any(os.readlink(file).startswith("socket:")
                               for file in Path(f"/proc/{ingest.pid}/fd").iterdir()))
        ingest.send_signal(signal.SIGSTOP)
        for node in ONE_OF_EACH:
            cluster.signal(node, signal.SIGSTOP)

        # `finish` would refuse. This is its write, as if they had been put back after its check.
        def raise_level():
            try:
                return cluster.ask_etcd("put", key="directory/level/00000002", value="raised")
            except subprocess.CalledProcessError:
                return None

        wait_until(raise_level)
        ingest.send_signal(signal.SIGCONT)
        assert "is at level 2" in ingest.communicate(timeout=120)[1] and ingest.returncode == 1
        for node in ONE_OF_EACH:
            cluster.signal(node, signal.SIGCONT)
            assert "is at level 2" in cluster.last_words(node), node
            cluster.start_node(node, NEW)
        cluster.wait_until_healthy()
        assert cluster.on_view() == [TITLE]
        assert not cluster.json("upgrade", "status")["migrated"]
        assert cluster.json("upgrade", "finish")["backup"] is None
        assert cluster.json("upgrade", "status")["migrated"]


def test_every_group_holds_the_level_and_a_restore_regains_it(tmp_path):
    with Releases(tmp_path / "state", program=NEW) as cluster:
        def groups():
            return [(group["level"], group["migrated"])
                    for group in cluster.json("upgrade", "status")["groups"]]

        cluster.add_film(TITLE, 100)
        add_groups(cluster)
        cluster.kvod("store", "rebalance")
        places = {viewer: save_place(cluster, viewer, 100 * viewer) for viewer in (1, 2, 3)}
        cluster.await_level(1)
        cluster.kvod("backup", tmp_path / "before")

        # A `finish` that was killed after its first write.
        cluster.ask_etcd("put", "store:6", key="directory/level/00000002", value="raised")
        assert groups() == [(1, True), (1, True), (2, False)]
        assert {node["level"] for node in cluster.json("upgrade", "status")["nodes"]} == {1}
        places[4] = save_place(cluster, 4, 400)
        assert levels_of_viewings(cluster, "store:3", "store:6") == [1] * 4
        cluster.kvod("upgrade", "finish")
        assert groups() == [(2, True)] * 3
        assert levels_of_viewings(cluster, "store:3", "store:6") == [2] * 4
        assert {viewer: stored_place(cluster, viewer) for viewer in places} == places

        members = [f"store:{number}" for number in range(7)]
        cluster.switch_off(*members)
        for member in members:
            shutil.rmtree(folder_of(cluster, member))
        cluster.switch_on(*members)
        wait_until(lambda: cluster.kvod("upgrade", "status", expect=None).returncode == 0
                   and groups() == [(1, True)] * 3)
        cluster.kvod("restore", tmp_path / "before")
        assert groups() == [(2, True)] * 3
        assert levels_of_viewings(cluster, "store:3", "store:6") == [2] * 3
        del places[4]
        assert {viewer: stored_place(cluster, viewer) for viewer in places} == places


def test_the_restore_of_one_group_raises_no_level(tmp_path):
    with Releases(tmp_path / "upgraded", program=NEW) as upgraded:
        upgraded.add_film(TITLE, 10)
        upgraded.await_level(1)
        upgraded.kvod("upgrade", "finish", "--backup", tmp_path / "before")
        upgraded.kvod("backup", tmp_path / "after")
    with Releases(tmp_path / "state") as cluster:
        cluster.add_film(TITLE, 10)
        add_groups(cluster)
        cluster.kvod("store", "rebalance")
        cluster.switch_off("store:6")
        shutil.rmtree(folder_of(cluster, "store:6"))
        cluster.switch_on("store:6")
        wait_until(lambda: "from before that upgrade" in cluster.kvod(
            "restore", tmp_path / "after", expect=1).stderr)
        cluster.await_level(1)

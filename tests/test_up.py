import signal
import subprocess
from pathlib import Path

from harness import SMALL, Cluster, history, kvod, wait_until


def processes_of(cluster):
    """Every live process whose command line names the cluster's folder."""
    found = []
    for entry in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if bytes(cluster.folder) + b"/" in entry.read_bytes():
                found.append(entry.parent.name)
        except OSError:
            pass
    return found


def test_stays_on_loopback_and_keeps_its_keys_private(cluster):
    assert all(node["address"].startswith("127.") for node in cluster.nodes.values())
    assert cluster.settings()["core"]["ttl"] == cluster.settings()["plant"]["ttl"] == 0
    assert (cluster.folder / "keys.toml").stat().st_mode & 0o077 == 0


def test_refuses_to_run_a_cluster_or_a_node_twice(cluster):
    assert "running already" in kvod("up", "--state", cluster.folder, expect=1).stderr
    assert "already in use" in cluster.kvod("access", "--id", 0, expect=1).stderr
    assert "has no server:9" in cluster.kvod("server", "--id", 9, expect=2).stderr


def test_starts_a_crashed_node_again(cluster):
    before = cluster.status("server:1")["incarnation"]
    cluster.signal("server:1")
    wait_until(lambda: cluster.status("server:1").get("incarnation", before) != before)
    cluster.wait_until_healthy()


def test_two_clusters_do_not_hear_each_other(cluster, tmp_path):
    with Cluster(tmp_path, "--servers", 1, "--access-nodes", 1) as other:
        assert other.status("access:0")["servers_up"] == 1
        wait_until(lambda: cluster.status("access:0")["servers_up"] == 3)
        for status in other.status("access:0"), other.status("server:0"):
            assert not {"link_rejected", "media_from_stranger"} & set(status["events"])
        ours, theirs = (each.settings()["plant"]["first_group"] for each in (cluster, other))
        assert ours != theirs


def test_keeps_films_and_addresses_across_a_restart_and_leaves_nothing_behind(tmp_path):
    film = tmp_path / "short.mp4"
    source = "testsrc2=size=320x180:rate=25:duration=3"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, film], check=True)
    with Cluster(tmp_path / "state") as cluster:
        cluster.kvod("ingest", film)
        titles, nodes = cluster.json("titles"), cluster.nodes
        assert cluster.stop() == 0
        assert processes_of(cluster) == []

        refusal = kvod("up", "--state", cluster.folder, "--servers", 5, expect=2)
        assert "--servers is for a new cluster" in refusal.stderr
        cluster.start()
        assert (cluster.json("titles"), cluster.nodes) == (titles, nodes)
        assert cluster.status("server:2")["films"]["held"] == 1

        assert len(processes_of(cluster)) >= len(nodes)
        cluster.up.send_signal(signal.SIGKILL)
        wait_until(lambda: processes_of(cluster) == [])


def test_commands_say_how_to_get_a_cluster(tmp_path):
    refusal = kvod("status", env={"HOME": str(tmp_path)}, expect=2)
    assert "kvod up" in refusal.stderr


def test_a_server_added_to_the_file_joins_the_running_cluster(tmp_path):
    with Cluster(tmp_path, "--servers", 1, "--access-nodes", 1) as cluster:
        ip = cluster.nodes["server:0"]["address"].split(":")[0]
        with cluster.file.open("a") as file:
            file.write(f'[[server]]\nid = 7\naddress = "{ip}:7500"\n')
        cluster.spawn("server", "--id", 7)
        wait_until(lambda: cluster.status("access:0")["servers_up"] == 2)


def test_a_crowd_that_comes_again_finds_its_new_saves_and_not_its_old_ones(tmp_path):
    with Cluster(tmp_path / "state", "--generated-titles", 5, "--bitrate-kbps", 200) as cluster:
        # The first crowd leaves many saves. The second makes few, and then reboots.
        crowd = ["crowd", SMALL, "--out", tmp_path / "crowd", "--set=measure_from_s=2"]
        audience = "--set=audience.0."
        cluster.kvod(*crowd, "--set=duration_s=5", audience + "save_every_s=0.5",
                     audience + "controls_per_hour=0")
        cluster.kvod(*crowd, "--set=duration_s=6", audience + "controls_per_hour=1000",
                     audience + 'controls=[{weight=1, kind="reboot"}]')
        assert len(history(tmp_path / "crowd", "admitted")) > 50

import json
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import KVOD, ROOT, Cluster, history, kvod, wait_until

VIEWERS = 60
EVENING = f"""
name = "evening"
seed = 1
duration_s = 600
measure_from_s = 0

[cluster]
servers = 3
access_nodes = 2

[catalog]
titles = 4
bitrate_kbps = 200

[[audience]]
name = "all"
viewers = {VIEWERS}
arrive_s = [0, 3]
titles = {{ ranks = [1, 4], zipf = 1.0 }}
start = {{ at_s = 60 }}
replace = false
controls_per_hour = 60
controls = [
  {{ weight = 1, kind = "skip", by_s = [-30, 30] }},
  {{ weight = 1, kind = "jump", to_s = [0, 600] }},
]
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder, "--generated-titles", 4, "--bitrate-kbps", 200) as running:
        yield running


def start_evening(cluster, folder, duration_s):
    scenario = folder / "evening.toml"
    scenario.write_text(EVENING)
    start = int(time.time()) + 2
    boxes = cluster.spawn(
        "boxes", scenario, "--out", folder, "--digest", folder / "digest", "--ip", "127.0.0.1",
        "--start", start, "--set", f"duration_s={duration_s}",
    )
    wait_until(lambda: time.time() > start + 4)  # or an earlier evening's sessions would count
    wait_until(lambda: cluster.json("status")["viewers"] == VIEWERS)
    return boxes


def test_a_rolling_restart_under_load_stalls_nobody(cluster, tmp_path):
    boxes = start_evening(cluster, tmp_path, duration_s=75)
    before = {node["node"]: cluster.pid(node["node"]) for node in cluster.json("status")["nodes"]}

    restarted = [node["node"] for node in cluster.json("drain", "--all", "--restart")["nodes"]]
    assert restarted[:8] == ["store:0", "store:1", "store:2", "server:0", "server:1", "server:2",
                             "access:0", "access:1"]
    assert sorted(restarted) == sorted(before)
    assert all(cluster.pid(node) != before[node] for node in restarted)
    assert boxes.poll() is None, "the viewers left before the restart was over"

    assert boxes.wait(300) == 0
    kvod("check", tmp_path)
    assert history(tmp_path, "stall", "gap", "refused") == []
    assert len({line["viewer"] for line in history(tmp_path, "moved")}) == VIEWERS


def test_status_sessions_and_metrics_show_the_audience(cluster, tmp_path):
    boxes = start_evening(cluster, tmp_path, duration_s=600)
    wait_until(lambda: 0 < cluster.json("status")["server_streams"] < VIEWERS)
    assert f"{VIEWERS} viewers" in cluster.kvod("status").stdout

    by_title = [cluster.json("sessions", "--title", f"film-{n}")["sessions"] for n in range(1, 5)]
    assert sum(map(len, by_title)) == VIEWERS
    subscriber = by_title[0][0]["subscriber"]
    [session] = cluster.json("sessions", subscriber)["sessions"]
    assert session["title"] == "film-1"
    assert "film-1" in cluster.kvod("sessions", subscriber).stdout
    assert cluster.kvod("sessions", 987654321).stdout == "no open session\n"
    assert "no title" in cluster.kvod("sessions", "--title", "a&b=c d", expect=1).stdout

    metrics = "".join(cluster.http(node, "/metrics")[1] for node in ("access:0", "access:1"))
    assert sum(map(float, re.findall(r"^kvod_sessions{.*} (\S+)", metrics, re.M))) == VIEWERS
    bounded_labels = {"role", "node", "purpose", "event", "kind", "cause", "wire_version", "le"}
    assert set(re.findall(r'(\w+)="', metrics)) <= bounded_labels
    boxes.kill()


def test_alert_rules_use_only_metrics_that_exist(cluster):
    served = "".join(cluster.http(node, "/metrics")[1] for node in ("server:0", "access:0"))
    rules = (ROOT / "packaging/prometheus/alerts.yml").read_text()
    used = set(re.findall(r"kvod_\w+", rules))
    assert len(used) > 10
    assert used <= set(re.findall(r"^(kvod_\w+){", served, re.M))


def test_the_dashboard_uses_only_metrics_that_exist(cluster):
    nodes = "server:0", "access:0", "gateway:0"
    served = "".join(cluster.http(node, "/metrics")[1] for node in nodes)
    dashboard = json.loads((ROOT / "packaging/grafana/dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    queries += [variable["query"] for variable in dashboard["templating"]["list"]]
    used = set(re.findall(r"kvod_\w+", " ".join(queries)))
    assert len(used) > 20
    assert used <= set(re.findall(r"^# TYPE (kvod_\w+)", served, re.M))


@pytest.mark.parametrize("authorization", [None, "Bearer ", "Bearer " + "0" * 32])
def test_administration_needs_the_credentials(cluster, authorization):
    headers = {} if authorization is None else {"Authorization": authorization}
    for node in "server:0", "access:0":
        for path in "/status", "/title?name=film-1", "/session?subscriber=1":
            assert cluster.http(node, path, headers=headers)[0] == 401
        for path in "/drain", "/undrain", "/leave", "/stop":
            assert cluster.http(node, path, headers=headers, method="POST")[0] == 401
        assert cluster.http(node, "/health")[0] == 200


def test_the_password_only_reads_and_no_command_sends_it(cluster, tmp_path):
    password = cluster.kvod("token", "--admin").stdout.strip()
    headers = {"Authorization": f"Bearer {password}"}
    assert cluster.http("access:0", "/status", headers=headers)[0] == 200
    for path in "/drain", "/undrain", "/leave", "/stop":
        status, body = cluster.http("access:0", path, headers=headers, method="POST")
        assert status == 401 and "only reads" in body
    host, port = cluster.nodes["server:0"]["address"].split(":")
    with socket.create_connection((host, int(port) + 2)) as films:
        request = f"GET /room/1 HTTP/1.1\r\nAuthorization: Bearer {password}\r\n\r\n"
        films.sendall(request.encode())
        assert b" 401 " in films.recv(100)

    with socket.create_server(("127.0.0.1", 0)) as impostor:
        address = f"127.0.0.1:{impostor.getsockname()[1] - 1}"
        listed = cluster.file.read_text().replace(cluster.nodes["access:0"]["address"], address)
        (tmp_path / "cluster.toml").write_text(listed)
        shutil.copy(cluster.folder / "keys.toml", tmp_path)
        cluster.kvod("sessions", 1, "--cluster", tmp_path, expect=1)
        with impostor.accept()[0] as connection:
            heard = connection.recv(65536)
    assert heard.startswith(b"\x16\x03") and password.encode() not in heard


@pytest.mark.parametrize("endless", [b"a line ", b"A: header\r\n"])
def test_a_request_with_no_end_is_cut_off(cluster, endless):
    films = cluster.nodes["server:0"]["address"].split(":")
    admin = cluster.nodes["access:0"]["second_address"].split(":")
    for address in (films[0], int(films[1]) + 2), (admin[0], int(admin[1])):
        with socket.create_connection(address) as connection, pytest.raises(ConnectionError):
            connection.sendall(endless * ((64 << 20) // len(endless)))
    assert cluster.http("access:0", "/health")[0] == 200


def test_ranges_do_not_multiply_an_open_answer(cluster):
    ranges = {"Range": "bytes=" + ",".join(["0-"] * 1000)}
    status, body = cluster.http("access:0", "/metrics", headers=ranges)
    assert status == 200 and body.count("# TYPE") == len(set(re.findall("# TYPE.*", body)))


def test_a_frozen_node_is_reported_and_its_peer_is_not_drained(cluster):
    cluster.signal("access:1", signal.SIGSTOP)
    try:
        assert "access:1 does not answer" in cluster.kvod("status", expect=1).stdout
        assert "access:1 is not healthy" in cluster.kvod("drain", "access:0", expect=1).stderr
        assert not cluster.status("access:0")["draining"]
    finally:
        cluster.signal("access:1", signal.SIGCONT)
    cluster.wait_until_healthy()


def test_one_running_nodes_budget_is_changed(cluster):
    for node, peer in ("access:0", "access:1"), ("server:0", "server:1"):
        usual = cluster.status(node)["budget"]["streams"]
        try:
            assert "37 streams" in cluster.kvod("budget", node, "37").stdout
            assert cluster.status(node)["budget"]["streams"] == 37
            assert cluster.status(peer)["budget"]["streams"] == usual
        finally:
            cluster.kvod("budget", node, str(usual))
    assert "only servers" in cluster.kvod("budget", "store:0", "5", expect=2).stderr
    cluster.kvod("budget", "access:0", "0", expect=2)


def test_logs_are_json(cluster):
    lines = [json.loads(line) for line in Path(cluster.nodes["access:0"]["log"]).open()]
    assert {line["node"] for line in lines} == {"access:0"}
    assert "healthy" in [line["message"] for line in lines]


@pytest.mark.parametrize("streams, verdict", [(1500, "ok"), (1600, "warning")])
def test_doctor_weighs_the_budget_against_the_link(tmp_path, streams, verdict):
    (tmp_path / "cluster.toml").write_text(
        'store = [{id = 0, address = "10.0.0.1"}]\nserver = [{id = 0, address = "10.0.0.2"}]\n'
        f'access = [{{id = 0, address = "10.0.0.3"}}]\nbudgets.access_streams = {streams}\n')
    # A veth says that it carries 10 Gbit/s.
    link = ("PATH=$PATH:/usr/sbin; ip link add name near type veth peer name far && "
            'ip address add 10.0.0.3 dev near && ip link set near up && exec "$@"')
    doctor = [KVOD, "doctor", "--json", "--cluster", tmp_path]
    done = subprocess.run(["unshare", "-rn", "sh", "-c", link, "sh", *doctor],
                          stdout=subprocess.PIPE, timeout=60)
    [finding] = (f for f in json.loads(done.stdout)["findings"] if f["check"] == "link speed")
    assert finding["verdict"] == verdict, finding


def test_doctor_passes_this_cluster_and_finds_planted_faults(cluster, tmp_path):
    def verdicts(report, check):
        return {finding["verdict"] for finding in report["findings"] if finding["check"] == check}

    report = cluster.json("doctor")
    assert report["fit"]
    assert verdicts(report, "beacon") == verdicts(report, "multicast") == {"ok"}

    broken = cluster.file.read_text().replace("interface = ''", "interface = 'nowhere0'")
    broken = re.sub(r"synch_buffer_s = .*", "synch_buffer_s = 1e9", broken)
    (tmp_path / "cluster.toml").write_text(broken)
    (tmp_path / "server-0").write_text("a file where its folder should be")
    report = cluster.json("doctor", "--cluster", tmp_path, expect=1)
    for check in "keys", "memory", "multicast", "MTU", "disk":
        assert "failure" in verdicts(report, check), check

"""What every TCP port owes its callers: docs/monitoring.md."""

import contextlib
import socket

from harness import wait_until
from machines import MEMBERS, Machines
from viewing import token
from walled import Walled


def test_strangers_on_the_guards_ports_hide_no_member(cluster):
    """Each guard gets more of them than it has threads or room for, and new ones keep coming."""
    with contextlib.ExitStack() as strangers:
        for said in b"", b"\x16\x03", b"GET /v1/sta":
            for member in MEMBERS:
                host, port = cluster.nodes[member]["address"].split(":")
                for _ in range(100):
                    line = socket.create_connection((host, int(port) + 2), timeout=10)
                    strangers.enter_context(line).sendall(said)
            assert [cluster.status(member)["healthy"] for member in MEMBERS] == [True] * 3


def test_head_is_answered_as_get_is(cluster):
    for node in "server:0", "access:0", "gateway:0":
        wait_until(lambda: cluster.http(node, "/health")[0] == 200)
        for path in "/health", "/metrics":
            assert cluster.http(node, path, method="HEAD") == (200, "")
    assert cluster.http("access:0", "/status", method="HEAD") == (401, "")


def test_the_admin_password_is_taken_through_no_proxy(cluster):
    password = {"Authorization": "Bearer " + token(cluster, "--admin")}
    assert [cluster.http("access:0", "/status", headers=password | more)[0]
            for more in ({}, {"X-Forwarded-For": "192.0.2.1"}, {"Host": "nodes.example"})] == [
                200, 403, 403]


def test_a_gateways_health_fails_while_its_hub_cannot_serve(tmp_path):
    hub, servers = ["access:0", "access:1"], ["server:0", "server:1", "server:2"]
    with Machines(tmp_path / "state") as machines:
        def await_health(status):
            wait_until(lambda: machines.http("gateway:0", "/health")[0] == status)

        machines.add_film("film")
        machines.await_copies_of_the_catalog("film")
        await_health(200)
        machines.switch_off(*servers)
        await_health(503)
        machines.switch_on(*servers)
        await_health(200)
        machines.switch_off(*hub, *MEMBERS)
        await_health(503)
        assert "no access node" in machines.http("gateway:0", "/health")[1]
        assert machines.status("gateway:0").get("trouble") != "does not answer"
        machines.switch_on(hub[1])  # one node is enough, even with no store
        await_health(200)


def test_an_idle_gateway_is_unhealthy_while_its_boxes_path_is_cut(tmp_path):
    with Walled(tmp_path) as cluster:
        nodes = ", ".join(cluster.ip(f"access:{number}") for number in range(2))
        cluster.drop(f"ip daddr {{ {nodes} }} ip saddr 127.0.0.1 meta l4proto udp")
        wait_until(lambda: cluster.metric("gateway:0", "healthy") == 0)
        cluster.drop(f"ip daddr {{ {nodes} }} meta l4proto tcp")  # as a firewall might
        wait_until(lambda: cluster.metric("gateway:0", "healthy") == 1)


def test_a_guard_outlives_a_want_of_descriptors(tmp_path):
    with Walled(tmp_path) as cluster:
        guard = cluster.pid("store:0")
        # With no descriptors it could neither find its key intact, nor write it anew.
        with (cluster.folder / "store-0" / "key.pem").open("a") as key:
            key.write("\n")
        (cluster.folder / "store-0" / "key.pem.new").mkdir()
        with cluster.tampering("store:0", "epoll_create1", "error=ENFILE"):
            wait_until(lambda: not cluster.status("store:0")["healthy"])
        cluster.wait_until_healthy()
        assert cluster.pid("store:0") == guard

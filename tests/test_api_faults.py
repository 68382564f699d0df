"""Billing follows the records, and refunds hold, while the store and the API's nodes fail."""

import http.client
import itertools
import json
import os
import signal
import subprocess
import threading
from pathlib import Path

from api_client import SCOPES, ApiNode, add_key
from harness import wait_until
from machines import MEMBERS, Machines
from test_store_groups import add_groups
from viewing import Watcher

API_NODES = "api:0", "api:1"
WATCH_THE_END = "watch", "film", "--output", os.devnull, "--start", 2490, "--subscriber"


class Billing:
    """Asks the nodes in turn, and keeps only its cursor between pages."""

    def __init__(self, cluster, key):
        self.nodes = itertools.cycle([ApiNode(cluster, node, key) for node in API_NODES])
        self.cursor = ""
        self.items = []

    def read_on(self):
        try:
            status, page = next(self.nodes).send("GET", "/v1/records",
                                                 query=f"?limit=3&after={self.cursor}")
        except (OSError, http.client.HTTPException):
            return None
        assert status in (200, 410, 503), page
        if status == 200:
            self.items += page["items"]
            self.cursor = page["next"]
        return status

    def await_more(self, count):
        wanted = len(self.items) + count
        wait_until(lambda: self.read_on() and len(self.items) >= wanted, 120)

    def versions_of(self, subscriber):
        self.read_on()
        return [(item["version"], item["reason"]) for item in self.items
                if item["subscriber"] == str(subscriber)]

    def has_what_the_command_shows(self, cluster):
        self.read_on()
        last = {item["id"]: item for item in self.items}.values()
        held = [{**{name: item[name] for name in item.keys() - {"id", "version"}},
                 "subscriber": int(item["subscriber"])} for item in last]
        shown = [json.loads(line) for line in cluster.kvod("records").stdout.splitlines()]
        return len(held) == len(shown) and all(record in held for record in shown)


def keep_watching(cluster, subscribers, enough):
    for subscriber in itertools.takewhile(lambda _: not enough.is_set(), subscribers):
        cluster.spawn(*WATCH_THE_END, subscriber, stderr=subprocess.DEVNULL).wait()


def test_a_reader_gets_each_version_once_through_kills_and_a_move(tmp_path):
    with Machines(tmp_path / "state", "--api-nodes", 2) as cluster:
        cluster.add_film("film", 100)
        billing = Billing(cluster, add_key(cluster, "billing", "records"))
        enough = threading.Event()
        viewers = [threading.Thread(target=keep_watching, daemon=True,
                                    args=(cluster, itertools.count(first, 4), enough))
                   for first in range(100, 104)]
        for viewer in viewers:
            viewer.start()
        try:
            absent = Watcher(cluster, 1, Path(os.devnull), title="film")
            absent.press("pause", "paused")
            absent.process.send_signal(signal.SIGSTOP)
            for member, node in zip(MEMBERS, itertools.cycle(API_NODES)):
                cluster.switch_off(member, node)
                billing.await_more(8)
                cluster.switch_on(member, node)
                cluster.await_members()
            wait_until(lambda: billing.versions_of(1) == [(1, "lost")], 240)
            add_groups(cluster)
            move = cluster.spawn("store", "rebalance")
            wait_until(lambda: billing.read_on() and move.poll() is not None, 120)
            assert move.returncode == 0
            billing.await_more(8)
        finally:
            enough.set()
        absent.process.send_signal(signal.SIGCONT)
        absent.press("play", "playing")
        absent.quit()
        for viewer in viewers:
            viewer.join()

        wait_until(lambda: billing.has_what_the_command_shows(cluster))
        assert billing.versions_of(1)[-1][1] == "quit"
        for record in {item["id"] for item in billing.items}:
            versions = [item["version"] for item in billing.items if item["id"] == record]
            assert versions == list(range(1, len(versions) + 1))


def test_a_refund_outlasts_a_restore_and_a_cursor_is_told_that_it_does_not(tmp_path):
    with Machines(tmp_path / "state", "--api-nodes", 2) as cluster:
        cluster.add_film("film", 100)
        [film] = cluster.json("titles")["titles"]
        key = add_key(cluster, "office", *SCOPES)
        billing = Billing(cluster, key)
        cluster.kvod(*WATCH_THE_END, 1)
        billing.await_more(1)
        cluster.kvod("backup", tmp_path / "backup")
        ApiNode(cluster, "api:0", key).ask(
            "PUT", "/v1/subscribers/{subscriber}/revoked/{film}", 2, film["film_id"])
        wait_until(lambda: "closed" in cluster.kvod(*WATCH_THE_END, 2, expect=None).stderr)

        cluster.empty_the_store()
        cluster.kvod("restore", tmp_path / "backup")
        wait_until(lambda: cluster.json("subscriber", "show", 2)["revoked"])
        assert "closed" in cluster.kvod(*WATCH_THE_END, 2, expect=1).stderr

        key = add_key(cluster, "office", *SCOPES)
        afresh = Billing(cluster, key)
        for node in API_NODES:
            api = ApiNode(cluster, node, key).wait_until_ready()
            api.ask("GET", "/v1/records", query=f"?after={billing.cursor}", expect=[410])
        wait_until(lambda: afresh.has_what_the_command_shows(cluster))
        assert billing.items[0]["id"] in {item["id"] for item in afresh.items}

"""A cluster whose nodes the test switches on and off."""

import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading

from film_checks import make_small_film
from harness import Cluster, wait_until

MEMBERS = ["store:0", "store:1", "store:2"]
STREAMING = ["server:0", "server:1", "server:2", "access:0", "access:1"]


class Machines(Cluster):
    """A cluster whose nodes are started one by one, and stay off when they are killed."""

    def __init__(self, folder, *flags):
        super().__init__(folder, *flags)
        self.stop()
        self.claim = self.claim_addresses()
        self.running = {}
        self.switch_on(*self.nodes)
        self.wait_until_healthy()

    def switch_on(self, *nodes):
        for node in nodes:
            role, number = node.split(":")
            self.running[node] = self.spawn(role, "--id", number, start_new_session=True)

    def switch_off(self, *nodes):
        for node in nodes:
            os.killpg(self.running[node].pid, signal.SIGKILL)
        for node in nodes:
            self.running.pop(node).wait()

    @contextlib.contextmanager
    def supervised(self, but=()):
        """As under systemd, a node that exits is started again after a second."""
        def watch():
            while not over.wait(1):
                self.switch_on(*(node for node, process in self.running.items()
                                 if process.poll() is not None and node not in but))

        over = threading.Event()
        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield
        finally:
            over.set()
            watcher.join()

    def empty_the_store(self):
        self.switch_off(*MEMBERS)
        for member in MEMBERS:
            shutil.rmtree(self.folder / member.replace(":", "-"))
        self.switch_on(*MEMBERS)
        self.await_members()

    def await_members(self):
        wait_until(lambda: all(node["healthy"] for node in self.json("status", expect=None)["nodes"]
                               if node["node"] in MEMBERS))

    def switch_on_and_wait(self, *nodes):
        """Until they have read the store, whatever troubles they have."""
        self.switch_on(*nodes)
        wait_until(lambda: all("role" in node and node["trouble"] != "waiting for the store"
                               for node in self.json("status", expect=None)["nodes"]
                               if node["node"] in nodes))

    def add_film(self, name, seconds=2):
        film = self.folder / f"{len(list(self.folder.glob('*.mp4')))}.mp4"
        self.kvod("ingest", make_small_film(film, seconds), "--name", name)

    def on_view(self):
        return sorted(one["name"] for one in self.json("titles")["titles"] if not one["retired"])

    def await_copies_of_the_catalog(self, name):
        def has_it(folder):
            file = next(folder.glob("catalog.kvod"), folder / "catalog")
            return file.exists() and name.encode() in file.read_bytes()

        wait_until(lambda: all(has_it(self.folder / node.replace(":", "-")) for node in STREAMING))

    def ask_etcd(self, call, member="store:0", **fields):
        files = self.folder / member.replace(":", "-")
        certificate = files / "certificate.pem"
        request = {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}
        asked = ["curl", "-sf", "--http1.1", "--noproxy", "*", "--cacert", certificate, "--cert",
                 certificate, "--key", files / "key.pem", "-d", json.dumps(request),
                 f"https://{self.status(member)['address']}/v3/kv/{call}"]
        return json.loads(subprocess.run(asked, capture_output=True, check=True).stdout)

    def stored_keys(self, member="store:0"):
        pairs = self.ask_etcd("range", member, key="\0", range_end="\0")["kvs"]
        return {base64.b64decode(pair["key"]): pair.get("value") for pair in pairs}

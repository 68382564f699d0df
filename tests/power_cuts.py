"""Cuts the power of the store's members at the worst times, and looks for a lost write.

    sudo unshare --net --mount python3 tests/power_cuts.py SEED SECONDS

Each member has an ext4 disk of its own on a loop device, which is why this needs root and is not
part of `make test`. A cut shuts that file system down without writing its journal or any cache.
"""

import base64
import collections
import fcntl
import http.client
import json
import os
import random
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from harness import KVOD, kvod, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = struct.pack("I", 2)
FAR_BEHIND = 11_000  # writes: past a snapshot, so that the database is copied too


def run(*command):
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


class Machine:
    def __init__(self, root, index):
        self.root, self.index = root, index
        self.address = f"127.0.0.{index + 1}:7400"
        self.image, self.disk, self.log = (root / f"{index}.{x}" for x in ("img", "disk", "log"))
        self.folder = self.disk / "kvod" / "store"
        self.process = None
        self.disk.mkdir()
        self.replace_disk()

    def replace_disk(self):
        self.image.unlink(missing_ok=True)
        run("mkfs.ext4", "-q", self.image, "3G")

    def switch_on(self):
        # These options leave ext4 no reason to write what nobody has synced.
        run("mount", "-o", "loop,commit=600,noauto_da_alloc", self.image, self.disk)
        unsynced = self.disk / "unsynced"
        assert not unsynced.exists() or not unsynced.read_text(), "the cut dropped nothing"
        command = [KVOD, "store", "--cluster", self.root, "--id", str(self.index)]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def freeze(self):
        assert self.process.poll() is None, self.log.read_text()
        os.killpg(self.process.pid, signal.SIGSTOP)

    def switch_off(self):
        with (self.disk / "unsynced").open("wb", buffering=0) as unsynced:
            unsynced.write(b"lost")
            fcntl.ioctl(unsynced, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        unmount = ["umount", self.disk]  # fails until etcd has gone too
        wait_until(lambda: subprocess.run(unmount, capture_output=True).returncode == 0)

    def copying(self):
        log = self.log.read_text()
        return log.rfind("catching up with") > log.rfind("caught up to")

    def runs_etcd(self):
        return "starting etcd" in self.log.read_text()


def encoded(text):
    return base64.b64encode(text.encode()).decode()


class Writers:
    """Put new keys through any member, and remember those that were acknowledged."""

    def __init__(self, machines):
        certificate, key = (machines[0].folder / name for name in ("certificate.pem", "key.pem"))
        self.tls = ssl.create_default_context(cafile=certificate)
        self.tls.load_cert_chain(certificate, key)
        self.acknowledged = set()
        for number in range(9):
            address = machines[number % len(machines)].address
            threading.Thread(target=self.write, args=(number, address), daemon=True).start()

    def connect(self, address, timeout):
        return http.client.HTTPSConnection(address, context=self.tls, timeout=timeout)

    def write(self, number, address):
        connection = self.connect(address, 1)
        for sequence in range(sys.maxsize):
            key = encoded(f"test/{number}/{sequence}")
            if self.call(connection, "put", key=key, value=key):
                self.acknowledged.add(key)
            else:
                time.sleep(0.1)

    def call(self, connection, verb, **body):
        try:
            connection.request("POST", f"/v3/kv/{verb}", json.dumps(body))
            response = connection.getresponse()
            answer = json.loads(response.read())
            return answer if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            connection.close()
            return None

    def await_writes(self, count):
        goal = len(self.acknowledged) + count
        wait_until(lambda: len(self.acknowledged) >= goal, 120)

    def missing_from(self, machine):
        expected = set(self.acknowledged)
        connection = self.connect(machine.address, 60)
        keys = {"key": encoded("test/"), "range_end": encoded("test0")}
        held = wait_until(lambda: self.call(connection, "range", **keys)).get("kvs", [])
        return expected - {entry["key"] for entry in held if entry["value"] == entry["key"]}


def cut(machines, tally):
    for machine in machines:
        machine.freeze()
    for machine in machines:
        tally.update({"cuts": 1, "cuts during a copy": int(machine.copying())})
        machine.switch_off()


def restart(machines, tally):
    cut(machines, tally)
    for machine in machines:
        machine.switch_on()


def harass(machines, writers, tally):
    """One member falls behind. As it catches up, it or the whole store loses power again."""
    victim = random.choice(machines)
    absence = random.choice(["short", "short", "long", "new disk"])
    cut([victim], tally)
    writers.await_writes(FAR_BEHIND if absence == "long" else 300)
    if absence == "new disk":
        victim.replace_disk()
    victim.switch_on()
    for _ in range(random.randint(1, 3)):
        give_up = time.monotonic() + 2
        while not victim.copying() and time.monotonic() < give_up:
            time.sleep(0.001)
        time.sleep(random.random() ** 2 * (0.05 if absence == "short" else 0.5))
        restart(random.choice([[victim], machines]), tally)
    wait_until(lambda: all(machine.runs_etcd() for machine in machines))
    writers.await_writes(100)


def main(root, seconds):
    run("ip", "link", "set", "lo", "up")
    machines = [Machine(root, index) for index in range(3)]
    members = (f'{{id={m.index}, address="{m.address}", folder="{m.folder}"}}' for m in machines)
    unused = '[{id=0, address="127.0.0.9"}]'
    (root / "cluster.toml").write_text(
        f"store = [{', '.join(members)}]\nserver = {unused}\naccess = {unused}\n")
    kvod("keys", "--cluster", root)
    try:
        for machine in machines:
            machine.switch_on()
        wait_until(lambda: all(machine.runs_etcd() for machine in machines))
        writers = Writers(machines)
        writers.await_writes(100)
        tally = collections.Counter()
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            harass(machines, writers, tally)
        tally["writes acknowledged"] = len(writers.acknowledged)
        tally["lost"] = len(set().union(*map(writers.missing_from, machines)))
        print(", ".join(f"{count} {what}" for what, count in tally.items()))
        return tally["lost"] > 0
    finally:
        for machine in machines:
            if machine.process and machine.process.poll() is None:
                machine.switch_off()


if __name__ == "__main__":
    random.seed(int(sys.argv[1]))
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(main(Path(folder), float(sys.argv[2])))

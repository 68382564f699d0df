"""What befalls the households' cluster: blows, cuts from the store, a restore and a new key."""

import base64
import hmac
import struct
import time
import tomllib
from collections.abc import Callable, Sequence
from functools import partial

from harness import wait_until
from walled import Walled

from .record import Fault
from .shifts import ACCESS, STORES, Operator
from .vandal import Blow

BLOWS: list[Blow] = [
    (5, {"access:0": "kill"}),
    (6, {"access:1": "pause"}),
    (3, {"store:0": "wipe"}),
    (4, {"server:0": "kill"}),
    (5, {"store:1": "pause"}),
    (2, {"access:2": "wipe"}),
    (3, {"store:2": "rollback"}),
    (14, {"access:0": "pause"}),
    (6, {"store:0": "kill", "store:1": "kill", "store:2": "kill"}),
    (1, {"access:1": "kill"}),
]
CUT_S = 20  # longer than a box's patience, and than a node's entry in the store lasts
BACKUP_AGE_S = 12


class Site(Walled):
    """Asks for its status once a second, as the asking is dear and the machine may be small."""

    def wait_until_healthy(self, nodes: Sequence[str] = ()) -> None:
        def is_healthy() -> bool:
            time.sleep(1)
            status = self.json("status", expect=None)
            return bool(status["healthy"] or nodes and all(
                node["healthy"] for node in status["nodes"] if node["node"] in nodes))

        wait_until(is_healthy)


class Billing:
    """Makes tokens as docs/access.md says. All expire together, so only the key tells two apart."""

    def __init__(self, cluster: Site) -> None:
        self.file = cluster.folder / "keys.toml"
        self.expiry = int(time.time()) + 86_400
        self.keys: dict[str, bytes] = {}
        self.old_is_withdrawn = False
        self.take_key("old")

    def take_key(self, name: str) -> None:
        self.keys[name] = bytes.fromhex(tomllib.loads(self.file.read_text())["billing"])

    def token(self, key: str, subscriber: int, screen: int, screens: int) -> str:
        claim = struct.pack(">BQqBB", 2, subscriber, self.expiry, screen, screens)
        signed = claim + hmac.digest(self.keys[key], claim, "sha256")
        return base64.urlsafe_b64encode(signed).rstrip(b"=").decode()


class Caretaker(Operator):
    """Besides those of nodes, it notes faults of the whole `store`, the `backup` and the `key`."""

    cluster: Site

    def __init__(self, cluster: Site, clock: Callable[[], float], seed: int) -> None:
        super().__init__(cluster, clock, seed)
        self.billing = Billing(cluster)

    def troubles(self) -> list[Callable[[], None]]:
        one, two, _ = self.draw.sample(ACCESS, len(ACCESS))
        troubles: list[Callable[[], None]] = [
            *(partial(self.strike, blow) for blow in BLOWS), self.restore, self.change_key,
            partial(self.cut, [one, "server:1"]), partial(self.cut, [one, two], restarted=two),
            partial(self.cut, ACCESS, restarted=one)]
        return self.draw.sample(troubles, len(troubles))

    def cut(self, nodes: list[str], restarted: str | None = None) -> None:
        """From the store alone. They still reach their boxes, their peers and the servers."""
        these, members = (", ".join(map(self.cluster.ip, group)) for group in (nodes, STORES))
        start = self.clock()
        self.cluster.drop(f"ip saddr {{ {these} }} ip daddr {{ {members} }}",
                          f"ip saddr {{ {members} }} ip daddr {{ {these} }}")
        if restarted:
            self.strike((1, {restarted: "kill"}))
        self.at(start + CUT_S)
        self.cluster.drop()
        cut_off = ["store"] if nodes == ACCESS else nodes
        self.faults += (Fault(start, self.clock(), "cut", node) for node in cut_off)

    def restore(self) -> None:
        """As docs/store.md says."""
        self.cluster.wait_until_healthy()
        backup, backed_up = self.cluster.folder / "backup", self.clock()
        self.cluster.kvod("backup", backup)
        time.sleep(BACKUP_AGE_S)
        lost = self.clock()
        self.strike((1, dict.fromkeys(STORES, "wipe")))
        self.cluster.wait_until_healthy(STORES)
        self.cluster.kvod("restore", backup)
        self.faults += [Fault(backed_up, lost, "restore", "backup"),
                        Fault(lost, self.clock(), "wipe", "store")]
        self.copy_disks()  # a disk of the store that was lost would wait for the operator

    def change_key(self) -> None:
        """As docs/access.md says."""
        self.cluster.wait_until_healthy()
        self.cluster.kvod("keys", "--rotate", "--billing")
        self.restart_all()
        self.billing.take_key("new")
        time.sleep(15)
        start = self.clock()
        self.cluster.kvod("keys", "--drop-previous", "--billing")
        self.restart_all()
        self.faults.append(Fault(start, self.clock(), "withdraw", "key"))
        self.billing.old_is_withdrawn = True

    def restart_all(self) -> None:
        self.restart_in_turn()
        self.restart("gateway:0")

"""What every machine of a run is told: the folder of `kvod lay-out`, and two more files."""

import os
import time
import tomllib
from pathlib import Path
from typing import Any

KVOD = os.environ.get("KVOD", "kvod")
STORE_MEMBERS = 3


class Site:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.run = folder / "run"
        self.scenario_file = folder / "scenario.toml"
        self.scenario: dict[str, Any] = tomllib.loads(self.scenario_file.read_text())
        self.box_machines = (folder / "boxes.txt").read_text().split()
        self.nodes = [line.split() for line in (folder / "nodes.txt").read_text().splitlines()]

    def names_at(self, address: str) -> list[str]:
        """What a machine runs, such as ["access:3"]. "boxes:3" is the fourth machine of boxes."""
        if address in self.box_machines:
            return [f"boxes:{self.box_machines.index(address)}"]
        names = [f"{role}:{number}" for at, role, number in self.nodes if at == address]
        if not names:
            raise SystemExit(f"{address} is in neither nodes.txt nor boxes.txt of {self.folder}")
        return names


def fault_name(name: str) -> str:
    """What a scenario's faults call a node. "store:1" is the second member of every group."""
    role, number = name.split(":")
    return f"store:{int(number) % STORE_MEMBERS}" if role == "store" else name


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))

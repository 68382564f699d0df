"""One machine's part in a run: its nodes or boxes, their faults, and the record of its time."""

import contextlib
import csv
import json
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from . import profiler
from .sampler import Sampler
from .site import KVOD, Site, fault_name, sleep_until
from .waits import waits_in

MACHINE = Path(__file__).resolve().parents[2] / "scripts" / "machine"
KINDS = {"kill", "pause", "cut"}
AFTER_THE_END_S = 3  # in which nodes write their last second
# `kvod lay-out` deals ports from 7500 on, and every packet of a node has one at some end.
CUT = """table ip kvod_cut {{
  chain in {{ type filter hook input priority 0; iif lo accept; {0} }}
  chain out {{ type filter hook output priority 0; oif lo accept; {0} }}
}}
""".format("meta l4proto { tcp, udp } th sport 7500-7999 drop; "
           "meta l4proto { tcp, udp } th dport 7500-7999 drop;")


def machine(*arguments: object) -> subprocess.Popen[bytes]:
    return subprocess.Popen([MACHINE, *map(str, arguments)], env=os.environ | {"KVOD": KVOD},
                            start_new_session=True)


class Nodes:
    """This machine's, as one process group. Its number is in a file, for `make_faults`."""

    def __init__(self, site: Site, address: str) -> None:
        self.site, self.address = site, address
        self.group_file = site.folder / "nodes.pid"

    def start(self) -> None:
        self.group_file.write_text(str(machine("nodes", self.site.folder, self.address).pid))

    def signal(self, number: signal.Signals) -> None:
        os.killpg(int(self.group_file.read_text()), number)

    def inflict(self, kind: str) -> None:
        """A killed machine is silent too, as one that has lost its power closes no connection."""
        if kind == "pause":
            return self.signal(signal.SIGSTOP)
        subprocess.run(["nft", "--file", "-"], input=CUT, text=True, check=True)
        if kind == "kill":
            self.signal(signal.SIGKILL)

    def heal(self, kind: str) -> None:
        if kind == "pause":
            return self.signal(signal.SIGCONT)
        subprocess.run(["nft", "delete table ip kvod_cut"], check=True)
        if kind == "kill":
            self.start()


def play(site: Site, address: str, start: int, archive: Path) -> int:
    names, cores = site.names_at(address), len(os.sched_getaffinity(0))
    end = start + site.scenario["duration_s"]
    site.run.mkdir(exist_ok=True)
    sampler, profile = Sampler(address), site.folder / "perf.data"
    with contextlib.ExitStack() as running:
        boxes = None
        if address in site.box_machines:
            # One core is left for the kernel's network.
            boxes = machine("boxes", site.folder, site.box_machines.index(address),
                            len(site.box_machines), max(1, cores - 1), site.scenario_file,
                            "--start", start)
        else:
            nodes = Nodes(site, address)
            nodes.start()
            running.callback(nodes.signal, signal.SIGKILL)
        sleep_until(start - 5)
        with profiler.record(profile, end - start + 5):
            sampler.sample(start, end)
        sleep_until(end + AFTER_THE_END_S)
        status = boxes.wait() if boxes else 0
    account = {"names": names, "cores": cores, "start": start, "seconds": sampler.seconds,
               "profile": profiler.summarize(profile, sampler.kinds)}
    (site.run / "account.json").write_text(json.dumps(account))
    with (site.run / "waits.csv").open("w") as file:
        for history in site.folder.glob("histories/*/history/*.jsonl"):
            csv.writer(file).writerows(waits_in(history))
    return machine("pack", site.folder, archive).wait() or status


def find_targets(site: Site) -> list[str]:
    """The node that each of the scenario's faults would hit now."""
    answer = subprocess.run([KVOD, "status", "--json", "--cluster", site.folder],
                            stdout=subprocess.PIPE)
    nodes = json.loads(answer.stdout)["nodes"]

    def resolve(target: str) -> str:
        role, which = target.split(":")
        if which.isdigit():
            return target
        figure = "leads" if which == "leader" else "streams_sent"
        sums = Counter[str]()
        for node in nodes:
            if node["node"].startswith(role):
                sums[fault_name(node["node"])] += node.get(figure, 0)
        return sums.most_common(1)[0][0]

    return [resolve(fault["target"]) for fault in site.scenario.get("fault", [])]


def make_faults(site: Site, address: str, start: int, targets: list[str]) -> None:
    """Those that hit this machine, which must not overlap. A fault hits all of its nodes."""
    faults = site.scenario.get("fault", [])
    if len(targets) != len(faults) or not KINDS.issuperset(fault["kind"] for fault in faults):
        raise SystemExit(f"name a node for each of {len(faults)} faults: kills, pauses or cuts")
    nodes, names = Nodes(site, address), site.names_at(address)
    for fault, target in sorted(zip(faults, targets), key=lambda pair: float(pair[0]["at_s"])):
        if target not in map(fault_name, names):
            continue
        for event, act, after_s in ("fault", nodes.inflict, 0), ("healed", nodes.heal, 1):
            sleep_until(start + fault["at_s"] + after_s * fault["for_s"])
            began = time.time()
            act(fault["kind"])
            t = (began if event == "fault" else time.time()) - start
            if target not in names:
                continue  # The machine with group 0's member notes a fault of the store.
            with (site.run / "faults.jsonl").open("a") as file:
                line = dict(t=t, viewer=None, event=event, kind=fault["kind"], target=target)
                print(json.dumps(line), file=file)

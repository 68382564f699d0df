"""Rehearses a scenario across machines, with a network namespace standing in for each.

    sudo python3 tests/many_machines.py SCENARIO MACHINES OUT [MERGE FLAG]...

It follows docs/running.md: one node a machine, and box hosts on the rest. A router joins them
and carries no multicast, so relays do. The scenario's faults are made from outside, and a relay is
killed too. The machines share one kernel, its clock and its cores, and their links have no limit.
"""

import collections
import ipaddress
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from harness import KVOD, ROOT, kvod, wait_until

ROUTER = ipaddress.ip_address("10.9.0.1")
ROUTER_MAC, MACHINE_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
STORE_MEMBERS = 3
RELAYS = 13
HOSTS_EACH = 2
SCRIPT = ROOT / "scripts" / "machine"


def ip(*lines, namespace=None):
    inside = ["-netns", namespace] if namespace else []
    subprocess.run(["ip", *inside, "-batch", "-"], input="\n".join(lines), text=True, check=True)


def with_descendants(process):
    yield process
    for file in process.glob("task/*/children"):
        for child in file.read_text().split():
            yield from with_descendants(process.with_name(child))


class Machine:
    """Has one link, to the router. Neighbors are fixed, as all namespaces share one ARP table."""

    def __init__(self, number, role, index, out):
        self.role, self.index = role, index
        self.name, self.address = f"{role}-{index}", ROUTER + 1 + number
        self.site = out / "machines" / self.name
        self.process = None
        ip(f"netns add {self.name}",
           f"link add name {self.name} address {ROUTER_MAC} up type veth"
           f" peer name eth0 address {MACHINE_MAC} netns {self.name}",
           f"neighbor add {self.address} lladdr {MACHINE_MAC} dev {self.name}",
           f"route add {self.address} dev {self.name}")
        ip("link set lo up", "link set eth0 up", f"address add {self.address} dev eth0",
           f"neighbor add {ROUTER} lladdr {ROUTER_MAC} dev eth0",
           f"route add default via {ROUTER} dev eth0 onlink", namespace=self.name)

    def run(self, verb, *arguments):
        command = ["ip", "netns", "exec", self.name, SCRIPT, verb, self.site, *map(str, arguments)]
        return subprocess.Popen(command, env={**os.environ, "KVOD": KVOD}, start_new_session=True)

    def start(self):
        self.process = self.run("nodes", self.address)

    def inflict(self, kind):
        if kind == "kill":
            os.killpg(self.process.pid, signal.SIGKILL)
        elif kind == "pause":
            os.killpg(self.process.pid, signal.SIGSTOP)
        else:
            ip(f"rule add iif {self.name} blackhole", f"rule add to {self.address} blackhole")

    def heal(self, kind):
        if kind == "kill":
            self.start()
        elif kind == "pause":
            os.killpg(self.process.pid, signal.SIGCONT)
        else:
            ip(f"rule delete iif {self.name} blackhole", f"rule delete to {self.address} blackhole")

    def totals(self):
        """Its seconds of CPU so far, etcd's included, and the megabits it has sent and received."""
        process = Path(f"/proc/{self.process.pid}")
        stats = ((each / "stat").read_text().split() for each in with_descendants(process))
        ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats)
        link = (process / "net" / "dev").read_text().split("eth0:")[1].split()
        return ticks / os.sysconf("SC_CLK_TCK"), int(link[8]) * 8e-6, int(link[0]) * 8e-6


def build_machines(scenario, count, out):
    subprocess.run(["mount", "-t", "tmpfs", "netns", "/run"], check=True)
    ip("link set lo up", f"address add {ROUTER} dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    cluster = {"servers": 40, "access_nodes": 16} | scenario.get("cluster", {})
    roles = {"store": STORE_MEMBERS, "server": cluster["servers"],
             "access": cluster["access_nodes"], "relay": RELAYS}
    roles["boxes"] = count - sum(roles.values())
    assert roles["boxes"] > 0, f"the nodes alone need {count - roles['boxes']} machines"
    machines = collections.defaultdict(list)
    names = [(role, index) for role, many in roles.items() for index in range(many)]
    for number, (role, index) in enumerate(names):
        machines[role].append(Machine(number, role, index, out))
    return machines


def lay_out(scenario_file, machines, site):
    keys = {"store": "store", "servers": "server", "access": "access", "relays": "relay"}
    listing = site.with_name("machines.toml")
    listing.write_text("".join(
        f"{key} = {[str(machine.address) for machine in machines[role]]}\n"
        for key, role in keys.items()))
    nodes = kvod("lay-out", scenario_file, "--machines", listing, "--out", site).stdout
    (site / "nodes.txt").write_text(nodes)
    for machine in itertools.chain(*machines.values()):
        shutil.copytree(site, machine.site)


def fetch_results(machines, results):
    for role, some in machines.items():
        archives = [results / machine.name / "run.tar.xz" for machine in some]
        packers = []
        for machine, archive in zip(some, archives):
            archive.parent.mkdir(parents=True)
            packers.append(machine.run("pack", archive))
        for packer, archive in zip(packers, archives):
            assert packer.wait() == 0
            subprocess.run(["tar", "--extract", "--file", archive], cwd=archive.parent, check=True)
        sizes = [archive.stat().st_size // 1000 for archive in archives]
        print(f"{len(some)} x {role}: results of {sum(sizes)} kB in all; at most {max(sizes)} kB")


def find_target(target, machines):
    role, which = target.split(":")
    if which.isdigit():
        return machines[role][int(which)]
    nodes = json.loads(kvod("status", "--json", expect=None).stdout)["nodes"]
    chosen = max((node for node in nodes if node["node"].startswith(role)),
                 key=lambda node: node.get("leads" if which == "leader" else "streams_sent", 0))
    return find_target(chosen["node"], machines)


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def make_faults(faults, machines, start):
    """Yields the lines of the faults' file. The faults must not overlap."""
    for fault in sorted(faults, key=lambda fault: fault["at_s"]):
        sleep_until(start + fault["at_s"] - 2)
        machine = find_target(fault["target"], machines)
        for event, act, after_s in ("fault", machine.inflict, 0), ("healed", machine.heal, 1):
            sleep_until(start + fault["at_s"] + after_s * fault["for_s"])
            line = dict(t=time.time() - start, viewer=None, event=event, kind=fault["kind"],
                        target=f"{machine.role}:{machine.index}")
            act(fault["kind"])
            if machine.role != "relay":
                yield json.dumps(line) + "\n"


def show_load(machines, seconds):
    def totals():
        return {role: [machine.totals() for machine in some] for role, some in machines.items()}

    before, began = totals(), time.time()
    time.sleep(seconds)
    after, took = totals(), time.time() - began
    for role in machines:
        cores, sent, received = zip(*([(b - a) / took for a, b in zip(*pair)]
                                      for pair in zip(before[role], after[role])))
        print(f"{len(cores)} x {role}: {sum(cores):.2f} cores in all; at most {max(cores):.2f}"
              f" cores, {max(sent):.0f} Mbit/s sent and {max(received):.0f} received", flush=True)


def play(scenario_file, scenario, machines, out, merge_flags):
    site, results, hosts = out / "site", out / "results", machines["boxes"]
    os.environ["KVOD_CLUSTER"] = str(site)
    lay_out(scenario_file, machines, site)
    began = time.time()
    for role in "relay", "access", "server", "store":
        for machine in machines[role]:
            machine.start()
    wait_until(lambda: kvod("status", expect=None).returncode == 0)
    print(f"healthy {time.time() - began:.0f} s after a cold start", flush=True)

    start = int(time.time()) + 5 + len(hosts) // 20
    run = [scenario_file, "--start", start]
    for host in hosts:
        host.process = host.run("boxes", host.index, len(hosts), HOSTS_EACH, *run)

    measured_s = scenario["duration_s"] - scenario["measure_from_s"]
    sleep_until(start + scenario["measure_from_s"])
    show_load(machines, measured_s / 5)
    relay_fault = dict(at_s=scenario["measure_from_s"] + measured_s / 4, for_s=measured_s / 20,
                       kind="kill", target="relay:0")
    faults = out / "faults.jsonl"
    faults.write_text("".join(make_faults([relay_fault, *scenario["fault"]], machines, start)))
    for host in hosts:
        assert host.process.wait() == 0

    fetch_results(machines, results)
    merge = ["merge", *run, results, "--faults", faults, "--out", out / "merged"]
    return subprocess.run([KVOD, *map(str, merge), *merge_flags]).returncode


def main(scenario_file, count, out, *merge_flags):
    scenario, out = tomllib.loads(Path(scenario_file).read_text()), Path(out).absolute()
    out.mkdir(parents=True)
    machines = build_machines(scenario, int(count), out)
    return play(scenario_file, scenario, machines, out, merge_flags)


if __name__ == "__main__":
    if os.getpid() != 1:  # as the first of its own processes, its end is theirs
        private = ["--net", "--mount-proc", "--pid", "--kill-child"]
        os.execvp("unshare", ["unshare", *private, sys.executable, "-B", *sys.argv])
    sys.exit(main(*sys.argv[1:]))

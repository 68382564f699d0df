"""A cluster whose firewall and mounts the test sets, and what it must say of each trouble."""

import contextlib
import json
import os
import re
import shlex
import subprocess
import time
from pathlib import Path

from harness import KVOD, ROOT, Cluster, settings, wait_until

APART = ["unshare", "-rnm", "sh", "-c",
         'PATH=$PATH:/usr/sbin; ip link set lo up && exec "$@"', "sh"]
ADMIN_PATH = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}
RULES = ROOT / "packaging" / "prometheus" / "alerts.yml"


class Walled(Cluster):
    """It has network and mount namespaces of its own."""

    def __init__(self, folder, *flags):
        self.wrapper = folder / "kvod"
        super().__init__(folder / "state", *flags, under=APART)

    def start(self):
        self.program = KVOD
        super().start()
        self.enter = ["nsenter", "-t", str(self.up.pid), "-U", "-n", "-m", "--preserve-credentials"]
        self.wrapper.write_text(f'#!/bin/sh\nexec {shlex.join([*self.enter, KVOD])} "$@"\n')
        self.wrapper.chmod(0o755)
        self.program = str(self.wrapper)

    def restart_with(self, old, new):
        self.stop()
        self.file.write_text(self.file.read_text().replace(old, new, 1))
        self.flags = []
        self.start()

    def run(self, *command, **options):
        return subprocess.run([*self.enter, *map(str, command)], stdout=subprocess.PIPE, text=True,
                              check=True, env=ADMIN_PATH, **options).stdout

    def drop(self, *matches, hook="input"):
        rules = "".join(f"{match} drop; " for match in matches)
        table = f"table ip t {{ chain c {{ type filter hook {hook} priority 0; {rules}}}; }}"
        self.run("nft", "-f", "-", input=f"flush ruleset\n{table}\n")

    @contextlib.contextmanager
    def tampering(self, node, call, how, files=()):
        """Delays or fails one kind of system call, in the node and its children. With `files`, it
        touches only the calls on those."""
        pids = [str(self.pid(node))]
        for file in Path(f"/proc/{pids[0]}/task").glob("*/children"):
            pids += file.read_text().split()
        command = ["strace", "-f", "-p", ",".join(pids), "-o", os.devnull, "-e", call,
                   "-e", f"inject={call}:{how}", *(f"--trace-path={file}" for file in files)]
        with subprocess.Popen([*self.enter, *command]) as strace:
            try:
                yield
            finally:
                strace.terminate()

    def play_crowd(self, viewers, *more):
        """Each at a place of its own in the first title."""
        return self.spawn(
            "crowd", ROOT / "scenarios" / "demo.toml", "--out", self.folder / "crowd",
            *settings("duration_s=600", f"audience.0.viewers={viewers}", "network.plant.loss=0",
                      "audience.0.start=spread", "audience.0.arrive_s=[0, 3]", *more),
            stdout=subprocess.DEVNULL)

    def ip(self, node):
        return self.nodes[node]["address"].split(":")[0]

    def trouble(self, node, kind):
        return next((one for one in self.status(node).get("troubles", []) if one["kind"] == kind),
                    None)

    def scrape(self, node):
        return self.run("curl", "-sf", "--noproxy", "*",
                        f"http://{self.nodes[node]['second_address']}/metrics")

    def health(self, node):
        return int(self.run("curl", "-s", "-o", os.devnull, "-w", "%{http_code}", "--noproxy", "*",
                            f"http://{self.nodes[node]['second_address']}/health"))

    def metric(self, node, name, label=""):
        """A series that is missing is an error, and not a zero."""
        [value] = re.findall(rf"^kvod_{name}{{.*{label}.*}} (\S+)$", self.scrape(node), re.M)
        return float(value)

    def exports_a_fault(self, node):
        if node.startswith("store"):
            return self.metric("server:1", "store_member_faulty", node) > 0
        return self.metric(node, "faults") > 0

    def fires(self, alert, label, node):
        """Whether the real rules raise it, if the metrics that the nodes give now should last."""
        scraped = [other for other in self.nodes
                   if other.startswith("server") or other == node and label == "node"]
        lines = [line for other in scraped for line in self.scrape(other).splitlines()]
        series = [{"series": name, "values": f"{value}x10"}
                  for name, value in (line.rsplit(" ", 1) for line in lines
                                      if re.match(r"kvod_\w*fault", line))]
        query = f'count(ALERTS{{alertname="{alert}",alertstate="firing",{label}="{node}"}})'
        check = {"expr": query, "eval_time": "90s", "exp_samples": [{"value": 1}]}
        file = self.folder / "alert.yml"
        file.write_text(json.dumps({
            "rule_files": [str(RULES)], "evaluation_interval": "15s",
            "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [check]}]}))
        said = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
        assert said.returncode == 0 or "got: nil" in said.stderr, said
        return said.returncode == 0

    def pages(self, node):
        if node.startswith("store"):
            return self.fires("KvodStoreMemberFault", "member", node)
        return self.fires("KvodNodeFault", "node", node)

    def assert_lasting(self, node, kind, fault=True, polls=4):
        def is_named():
            trouble = self.trouble(node, kind)
            return trouble and trouble["fault"] == fault

        wait_until(is_named, 120)
        if fault and node.startswith("store"):  # servers ask the members only every 10 s
            wait_until(lambda: self.exports_a_fault(node))
        for _ in range(polls):
            time.sleep(1)
            assert is_named()
            assert not fault or self.exports_a_fault(node)
        if fault:
            wait_until(lambda: self.pages(node))
        self.kvod("status", expect=int(fault))

    def assert_clears(self, node, kind):
        is_quick = kind in ("cut_off", "store_unreachable", "member_down", "no_picture")
        wait_until(lambda: not self.trouble(node, kind), 60 if is_quick else 120)
        self.wait_until_healthy()
        wait_until(lambda: not self.exports_a_fault(node) and not self.pages(node))

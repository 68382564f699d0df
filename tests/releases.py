"""A cluster whose nodes each run this release or the trial of the next."""

import json
import os
import signal
import subprocess
from pathlib import Path

from harness import KVOD, wait_until
from machines import Machines

OLD = KVOD
NEW = str(Path(KVOD).with_name("kvod-trial"))


class Releases(Machines):
    def __init__(self, folder, *flags, program=OLD):
        self.installed = {}
        self.usual = program
        super().__init__(folder, *flags)
        self.program = NEW  # its commands work at either level

    def start_node(self, node, program, *flags):
        """Its log begins anew."""
        role, number = node.split(":")
        with self.log(node).open("w") as log:
            process = subprocess.Popen([program, role, "--id", number, *map(str, flags)],
                                       env=self.environment, stderr=log, start_new_session=True)
        self.children.append(process)
        self.running[node] = process

    def switch_on(self, *nodes):
        for node in nodes:
            self.start_node(node, self.installed.get(node, self.usual))

    def log(self, node):
        return self.folder / f"{node.replace(':', '-')}.log"

    def signal(self, node, number=signal.SIGKILL):
        os.killpg(self.running[node].pid, number)

    def install(self, node, program):
        """Stops the node as its supervisor would, and starts that program."""
        self.installed[node] = program
        self.running[node].terminate()
        self.running[node].wait(60)
        self.switch_on(node)

    def last_words(self, node):
        """Waits until the node has stopped by itself."""
        assert self.running[node].wait(60) == 1, node
        del self.running[node]
        lines = [json.loads(line) for line in self.log(node).read_text().splitlines()]
        return " ".join(line["message"] for line in lines if line["level"] == "error")

    def await_level(self, level):
        def all_are_there():
            status = self.json("upgrade", "status")
            return all(each["level"] == level for each in status["nodes"] + status["groups"])

        wait_until(all_are_there)

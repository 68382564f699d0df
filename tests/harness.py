"""Drives the built program the way an operator would."""

import json
import os
import signal
import socket
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any, Callable, Sequence, TypeVar

ROOT = Path(__file__).resolve().parent.parent
KVOD = os.environ.get("KVOD", str(ROOT / "build" / "kvod"))
SMALL = ROOT / "tests" / "small.toml"

Result = TypeVar("Result")


def kvod(
    *arguments: object, expect: int | None = 0, timeout: float = 300, program: str = KVOD,
    **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a command to its end, and checks its exit code unless `expect` is None."""
    command = [program, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert expect in (None, done.returncode), f"{command}: {done.stdout}{done.stderr}"
    return done


def wait_until(condition: Callable[[], Result], patience_s: float = 60) -> Result:
    """Returns the condition's first true value."""
    give_up = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < give_up, f"still {value!r} after {patience_s} s"
        time.sleep(0.1)
    return value


def settings(*pairs: str) -> list[str]:
    """The flags that override these KEY=VALUE pairs of a scenario."""
    return [f"--set={pair}" for pair in pairs]


def evening(viewers: int, buffer_s_each: int) -> list[str]:
    """The changes that make the small scenario one of 45 s, in which many streams are shared."""
    titles = viewers * 8 // 100
    return [
        "duration_s=45", "measure_from_s=15", f"catalog.titles={titles}",
        "catalog.bitrate_kbps=100", f"cluster.synch_buffer_s={buffer_s_each * viewers}",
        f"cluster.server_streams={viewers}", f"cluster.access_streams={viewers}",
        f"audience.0.titles.ranks=[1, {titles}]", f"audience.0.viewers={viewers}",
        "audience.0.arrive_s=[0, 10]", "audience.0.controls_per_hour=30"]


def report(out: Path) -> Any:
    return json.loads((out / "report.json").read_text())


def history(out: Path, *events: str) -> list[dict[str, Any]]:
    """The lines of a run's history that record one of `events`."""
    lines = (line for file in out.glob("history/*") for line in file.read_text().splitlines())
    return [line for line in map(json.loads, lines) if line["event"] in events]


def write_cluster_file(folder: Path, host: object) -> None:
    """The least cluster: a store member, a server and an access node, all on `host`."""
    (folder / "cluster.toml").write_text("".join(
        f'{role} = [{{id = 0, address = "{host}"}}]\n' for role in ("store", "server", "access")))


class Cluster:
    """A `kvod up` with its own state folder, and so its own addresses and groups."""

    def __init__(self, folder: Path, *flags: object, under: Sequence[str] = (),
                 program: str = KVOD) -> None:
        self.under = under
        self.program = program
        self.folder = folder
        self.file = folder / "cluster.toml"
        self.environment = {**os.environ, "KVOD_CLUSTER": str(self.file)}
        self.flags = [str(flag) for flag in flags]
        # Only their own tests need these, and earlier releases have none.
        for role in "--recorders", "--api-nodes":
            if program == KVOD and role not in flags and not self.file.exists():
                self.flags += [role, "0"]
        self.children: list[subprocess.Popen[Any]] = []
        self.start()

    def claim_addresses(self) -> socket.socket:
        """As `kvod up` does. Another test may have drawn them while this cluster was not up."""
        number = (int(self.settings()["core"]["first_group"].split(":")[1]) - 20_000) // 2
        claim = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        give_up = time.monotonic() + 400
        while True:
            try:
                claim.bind(f"\0kvod-loopback-slice-{number}".ljust(108, "\0"))
                return claim
            except OSError:
                assert time.monotonic() < give_up, f"slice {number} of loopback stays in use"
                time.sleep(0.1)

    def start(self) -> None:
        if self.file.exists() and not self.under:
            self.claim_addresses().close()
        command = [*self.under, self.program, "up", "--json", "--state", str(self.folder)]
        self.up = subprocess.Popen([*command, *self.flags], stdout=subprocess.PIPE, text=True)
        assert self.up.stdout
        with self.up.stdout as output:
            line = output.readline()
        assert line, f"kvod up exited with {self.up.wait()}"
        self.printed: dict[str, Any] = json.loads(line)
        self.nodes: dict[str, dict[str, str]] = self.printed["nodes"]

    def stop(self) -> int:
        """Ends whatever `spawn` started, then the cluster, and returns its exit code."""
        while self.children:
            with self.children.pop() as child:
                child.kill()
        self.up.terminate()
        return self.up.wait(60)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def kvod(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return kvod(*arguments, env=self.environment, program=self.program, **options)

    def json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.kvod(*arguments, "--json", **options).stdout)

    def spawn(self, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
        """Starts a command that runs beside the test."""
        command = [self.program, *map(str, arguments)]
        self.children.append(subprocess.Popen(command, env=self.environment, **options))
        return self.children[-1]

    def status(self, node: str) -> dict[str, Any]:
        nodes: list[dict[str, Any]] = self.json("status", expect=None)["nodes"]
        return next(status for status in nodes if status["node"] == node)

    def wait_until_healthy(self) -> None:
        try:
            wait_until(lambda: bool(self.json("status", expect=None)["healthy"]))
        except AssertionError as failure:
            failure.add_note(self.kvod("status", expect=None).stdout)
            raise

    def pid(self, node: str) -> int:
        return int(Path(self.nodes[node]["pid_file"]).read_text())

    def signal(self, node: str, number: int = signal.SIGKILL) -> None:
        """`kvod up` starts a node that has exited again within a second."""
        os.killpg(self.pid(node), number)

    def settings(self) -> dict[str, Any]:
        return tomllib.loads(self.file.read_text())

    def http(self, node: str, path: str, **request: Any) -> tuple[int, str]:
        """Asks a node's administration port, or a gateway's web site."""
        url = f"http://{self.nodes[node]['second_address']}{path}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(urllib.request.Request(url, **request), timeout=30) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()

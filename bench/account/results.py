"""The archives of all machines, brought together."""

import csv
import json
import shutil
import subprocess
import tarfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .site import KVOD, Site
from .waits import Wait


class Machine:
    def __init__(self, folder: Path) -> None:
        account = json.loads((folder / "account.json").read_text())
        self.folder = folder
        self.names: list[str] = account["names"]
        self.name, self.role = self.names[0], self.names[0].partition(":")[0]
        self.cores: int = account["cores"]
        self.start: int = account["start"]
        self.seconds: dict[int, Any] = {int(unix_s) - self.start: sample
                                        for unix_s, sample in account["seconds"].items()}
        self.profile = defaultdict[int, list[Any]](list)
        for unix_s, *row in account["profile"]:
            self.profile[unix_s - self.start].append(row)

    def mean(self, seconds: range, *keys: str | int) -> float:
        """Of one figure of its samples, such as "machine", "stolen". One that is absent is 0."""
        def figure(sample: Any) -> float:
            for key in keys:
                if isinstance(key, str) and key not in sample:
                    return 0
                sample = sample[key]
            return float(sample)

        return sum(figure(self.seconds.get(second, {})) for second in seconds) / len(seconds)

    def stolen(self, seconds: range) -> float:
        return self.mean(seconds, "machine", "stolen") / 1000 / self.cores

    def samples(self, seconds: range) -> Iterator[Any]:
        """Kind of thread, activity, function and count."""
        for second in seconds:
            yield from self.profile[second]


def read_machines(out: Path) -> list[Machine]:
    return [Machine(folder) for folder in sorted(out.glob("machines/*/run"))]


def gather(site: Site, archives: Path, out: Path) -> None:
    """Unpacks the archives and has kvod merge them, unless that was done before."""
    if (out / "merged/report.json").exists():
        return
    for number, archive in enumerate(sorted(archives.rglob("*.tar.xz"))):
        with tarfile.open(archive) as tar:
            tar.extractall(out / "machines" / str(number))
    machines = read_machines(out)
    missing = {name for address, *_ in [*site.nodes, *zip(site.box_machines)]
               for name in site.names_at(address)}.difference(*(each.names for each in machines))
    if missing:
        raise SystemExit(f"{archives} has no archive from {', '.join(sorted(missing))}")
    faults = [file.read_text() for file in out.glob("machines/*/run/faults.jsonl")]
    (out / "faults.jsonl").write_text("".join(faults))
    # The same layout as that of `kvod run`, for bench/timeline.
    (out / "run.log").write_text(f"The run starts at {machines[0].start}\n")
    logs = out / "cluster-under-test/run"
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    for file in [*out.glob("machines/*/run/*.log"), *out.glob("machines/*/run/*.usage.jsonl")]:
        (logs / file.name).hardlink_to(file)
    subprocess.run([KVOD, "merge", site.scenario_file, out / "machines", "--cluster", site.folder,
                    "--start", str(machines[0].start), "--faults", out / "faults.jsonl",
                    "--out", out / "merged"], stdout=subprocess.DEVNULL)


class Results:
    def __init__(self, out: Path) -> None:
        self.machines = read_machines(out)
        self.by_name = {name: machine for machine in self.machines for name in machine.names}
        self.report = json.loads((out / "merged/report.json").read_text())
        lines = map(json.loads, (out / "faults.jsonl").read_text().splitlines())
        self.faults = sorted((line for line in lines if line["event"] == "fault"),
                             key=lambda line: float(line["t"]))
        self.watching = Counter[int]()  # by second
        for log in out.glob("machines/*/run/boxes-*.log"):
            for text in log.read_text().splitlines():
                if '"lag_ms"' in text:
                    progress = json.loads(text)
                    self.watching[int(progress["t"])] += progress["viewers"]["watching"]
        # By kind, each with the name of its box's machine.
        self.waits = defaultdict[str, list[tuple[Wait, str]]](list)
        for machine in self.machines:
            with (machine.folder / "waits.csv").open() as file:
                for kind, t, *numbers in csv.reader(file):
                    wait = Wait(kind, float(t), *map(int, numbers))
                    self.waits[kind].append((wait, machine.name))

    def with_role(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == role]

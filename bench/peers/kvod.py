"""kvod's own side of the comparison: scenarios, run as a user would run them."""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator

ROOT = Path(__file__).resolve().parents[2]


class Run:
    def __init__(self, process: "subprocess.Popen[str]", out: Path) -> None:
        self.process = process
        self.out = out
        self._said: list[str] = []

    def wait_for(self, words: str) -> None:
        """Until a line of its progress begins with them, or it ends."""
        assert self.process.stdout
        for line in self.process.stdout:
            self._said.append(line)
            if line.strip().startswith(words):
                return

    def report(self) -> Any:
        """Of a run that kept every promise. Any other is no basis for a figure."""
        self.wait_for("Report:")
        if self.process.wait() != 0:
            raise SystemExit("".join(self._said) + "Try fewer --viewers, or an idle machine.")
        return json.loads((self.out / "report.json").read_text())


@contextlib.contextmanager
def running(scenario: Path, settings: dict[str, object]) -> Iterator[Run]:
    with tempfile.TemporaryDirectory() as out:
        command = [str(ROOT / "build" / "kvod"), "run", str(scenario), "--out", out]
        command += [f"--set={key}={json.dumps(value)}" for key, value in settings.items()]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            try:
                yield Run(process, Path(out))
            finally:
                process.terminate()


def run(scenario: Path, settings: dict[str, object]) -> Any:
    with running(scenario, settings) as started:
        return started.report()

"""Running a peer and reading its cost."""

import contextlib
import socket
import subprocess
import time
from typing import Iterator

import psutil  # type: ignore[import]

STREAM_BYTES_PER_S = 750_000


class Peer:
    def __init__(self, pid: int) -> None:
        self._process = psutil.Process(pid)

    def cpu_s(self) -> float:
        """User and system time so far, with that of its children."""
        family = [self._process, *self._process.children(recursive=True)]
        return float(sum(sum(member.cpu_times()[:2]) for member in family))


@contextlib.contextmanager
def serving(port: int, *command: object) -> Iterator[Peer]:
    """Runs a server, from when it takes connections."""
    with subprocess.Popen([*map(str, command)]) as child:
        try:
            while child.poll() is None and not _answers(port):
                time.sleep(0.1)
            if child.returncode is not None:
                raise SystemExit(f"{command[0]} exited with {child.returncode}")
            yield Peer(child.pid)
        finally:
            child.terminate()


def _answers(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0

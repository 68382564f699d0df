"""The processes of a `kvod run`, as /proc shows them."""

import contextlib
from collections import defaultdict
from pathlib import Path

ROLES = {"access", "server", "boxes", "store", "etcd"}
TICKS_PER_S = 100


def roles_under(parent: int) -> dict[int, str]:
    """The role of each descendant that has one."""
    roles: dict[int, str] = {}
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # a thread has ended meanwhile
            for pid in map(int, children.read_text().split()):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                roles |= {pid: role for role in ROLES & set(words[:3])} | roles_under(pid)
    return roles


def name_and_seconds(task: Path) -> tuple[str, float]:
    name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / TICKS_PER_S


def cpu_seconds(roles: dict[int, str]) -> defaultdict[str, float]:
    """So far, by role and kind of thread. The bare role has unnamed threads, and ended ones."""
    seconds = defaultdict[str, float](float)
    for pid, role in roles.items():
        with contextlib.suppress(OSError):
            seconds[role] += name_and_seconds(Path(f"/proc/{pid}"))[1]
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                name, used = name_and_seconds(thread)
                kind = "logic" if thread.name == str(pid) else name.partition("-")[2]
                if kind and role not in ("store", "etcd"):
                    seconds[f"{role} {kind}"] += used
                    seconds[role] -= used
    return seconds

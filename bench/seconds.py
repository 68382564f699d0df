"""What the boxes and nodes of a `kvod run` logged for each second."""

import json
from collections import Counter, defaultdict
from pathlib import Path

BySecond = defaultdict[int, Counter[str]]
LOGS = "cluster-under-test/run"


def origin_of(out: Path) -> int:
    return int((out / "run.log").read_text().partition("starts at ")[2].split()[0])


def read_boxes(out: Path, figures: BySecond) -> None:
    for log in (out / LOGS).glob("boxes-*.log"):
        before = Counter[str]()
        for text in log.read_text().splitlines():
            if '"lag_ms"' in text:
                line = json.loads(text)
                totals = Counter(line["viewers"], overflows=line["overflows"])
                second = figures[int(line["t"]) - 1]
                second.update(totals - before)
                second["lag_ms"] = max(second["lag_ms"], line["lag_ms"])
                before = totals


def read_nodes(out: Path, figures: BySecond, events: BySecond) -> None:
    origin = origin_of(out)
    for log in (out / LOGS).glob("*.usage.jsonl"):
        role = log.name.partition("-")[0]
        # A node that was killed may not have ended its last line.
        for line in map(json.loads, log.read_text().split("\n")[:-1]):
            second = line["unix_s"] - origin
            figures[second].update(line["state"], buffer_s=line["buffer_s"])
            figures[second][f"{role} repair_mb"] += line["payload_bytes"]["repair"] / 1e6
            figures[second][f"{role} sent_mb"] += line["bytes_sent"] / 1e6
            for name in ("cpu_s", "datagrams_sent", "feedback", "receive_overflows"):
                figures[second][f"{role} {name}"] += line[name]
            events[second].update({f"{role[0]}.{name}": n for name, n in line["events"].items()})


def read_waits(out: Path) -> Counter[str]:
    """The seconds that controls waited at the access nodes, by cause."""
    waits = Counter[str]()
    for log in (out / LOGS).glob("access*.usage.jsonl"):
        before = Counter[str]()
        for line in map(json.loads, log.read_text().splitlines()):
            totals = Counter(line.get("control_wait_s"))
            waits += totals - before
            before = totals
    return waits


def brief(number: float) -> str:
    for unit, size in (("M", 1e6), ("k", 1e3)):
        if number >= size:
            return f"{number / size:.3g}{unit}"
    return f"{number:.2g}" if number < 10 else f"{number:.0f}"

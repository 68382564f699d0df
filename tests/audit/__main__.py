"""Audits the promises. With no parts named, it does them all.

Exits 1 if a promise was broken. Exits 3 if only deadlines were missed, in real time, while this
machine was starving its processes: that proves nothing either way.
"""

import argparse
import collections
import dataclasses
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .households import Households
from .live import LONG, Evening
from .places import Places
from .record import Gap, Record, Shown, Stall
from .returns import RETURNS, Door, Encore
from .segments import Segments
from .shifts import SHIFTS, Shift
from .staged import ALL_SCENARIOS, Staging

STARVED_S = 0.25
EXAMPLES = 5

Part = Staging | Evening | Shift | Encore | Door | Households | Places | Segments
OTHERS: dict[str, Callable[[int], Part]] = {
    **RETURNS, "households": Households, "places": Places, "segments": Segments}


@dataclasses.dataclass
class Outcome:
    name: str
    seen: collections.Counter[str]
    findings: list[str]
    verdict: str


class Witness(threading.Thread):
    """Sleeps beside a real-time run, and notes how late the machine wakes it."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.latest_s = 0.0
        self.done = threading.Event()

    def run(self) -> None:
        asleep = time.monotonic()
        while not self.done.wait(0.02):
            self.latest_s = max(self.latest_s, time.monotonic() - asleep)
            asleep = time.monotonic()


def census(record: Record) -> collections.Counter[str]:
    """How much there was to check."""
    seen = collections.Counter(records=1, faults=len(record.faults))
    for session in record.sessions:
        seen.update(sessions=bool(session.stretches), refusals=session.refused,
                    resumes=bool(session.stretches) and session.asked is None,
                    commands=len(session.commands), moves=len(session.nodes[1:]),
                    acknowledged=sum(save.acknowledged for save in session.saves))
    for item in (item for _, stretch in record.stretches() for item in stretch.items):
        seen.update(frames=item.count if isinstance(item, Shown) else 0,
                    gap_frames=item.count if isinstance(item, Gap) else 0,
                    stalls=isinstance(item, Stall))
    return seen


def audit(part: Part, out: Path) -> Outcome:
    folder = out / str(part)
    shutil.rmtree(folder, ignore_errors=True)
    witness = Witness()
    # The part plays in a process of its own, so that its work cannot hold the witness up.
    with ProcessPoolExecutor(1) as apart:
        playing = apart.submit(part.play, folder)
        witness.start()
        playing.exception()
        witness.done.set()
        record, findings = playing.result()
    if not findings:
        shutil.rmtree(folder)
        return Outcome(str(part), census(record), [], "kept")
    real_time = not isinstance(part, Staging) or part.mode == "run"
    starved = real_time and witness.latest_s > STARVED_S and all(f.timed for f in findings)
    lines = [f"a sleeper woke up to {witness.latest_s:.2f} s late"] if real_time else []
    for promise, count in collections.Counter(f.promise for f in findings).items():
        lines += [str(f) for f in findings if f.promise == promise][:EXAMPLES]
        lines += [f"... {count} in all"] if count > EXAMPLES else []
    return Outcome(str(part), census(record), lines, "unproven" if starved else "BROKEN")


def part_named(name: str) -> Part:
    mode, *words, number = name.split("-")
    if mode == "live":
        return dataclasses.replace(LONG, seed=int(number))
    if mode in SHIFTS:
        return Shift(mode, int(number))
    if mode in OTHERS:
        return OTHERS[mode](int(number))
    files = {file.stem: file for file in ALL_SCENARIOS}
    if mode not in ("run", "simulate") or "-".join(words) not in files:
        raise ValueError(name)
    return Staging(mode, files["-".join(words)], int(number))


def audit_all(parts: list[Part], at_once: int, out: Path) -> list[Outcome]:
    with ProcessPoolExecutor(at_once) as pool:
        outcomes = list(pool.map(audit, parts, [out] * len(parts)))
    for outcome in outcomes:
        if outcome.findings:
            print(f"{outcome.name} {outcome.verdict}, see {out / outcome.name}", *outcome.findings,
                  sep="\n  ")
    for mode in sorted({outcome.name.partition("-")[0] for outcome in outcomes}):
        counts = (outcome.seen for outcome in outcomes if outcome.name.startswith(mode))
        seen = sum(counts, collections.Counter[str]())
        print(f"{mode}:", ", ".join(f"{n:,} {what}" for what, n in seen.items()), flush=True)
    return outcomes


def main() -> int:
    parser = argparse.ArgumentParser("audit", description=__doc__)
    parser.add_argument("parts", nargs="*", type=part_named,
                        help="simulate-SCENARIO-VARIANT, run-SCENARIO-VARIANT, live-SEED, or "
                        + ", ".join(f"{name}-SEED" for name in [*SHIFTS, *OTHERS]))
    parser.add_argument("--out", type=Path, default=Path("out/audit"), help="keeps what failed")
    parser.add_argument("--variants", type=int, default=30, help="of each scenario, simulated")
    parser.add_argument("--first-variant", type=int, default=0)
    options = parser.parse_args()
    cores, out = len(os.sched_getaffinity(0)), options.out.resolve()
    if options.parts:
        outcomes = audit_all(options.parts, max(1, cores // 4), out)
    else:
        variants = range(options.first_variant, options.first_variant + options.variants)
        outcomes = audit_all([Staging("simulate", file, variant) for file in ALL_SCENARIOS
                              for variant in variants], cores, out)
        shifts = [Shift(name) for name in SHIFTS if name != "upgrade"]
        runs = [Staging("run", file) for file in ALL_SCENARIOS]
        real: list[Part] = [LONG, Households(), Places(), Segments(), *shifts, Encore(), Door(),
                            *runs]
        outcomes += audit_all(real, max(1, cores // 4), out)
    verdicts = collections.Counter(outcome.verdict for outcome in outcomes)
    print(", ".join(f"{count} {verdict}" for verdict, count in verdicts.items()))
    return 1 if verdicts["BROKEN"] else 3 if verdicts["unproven"] else 0


if __name__ == "__main__":
    sys.exit(main())

"""The tables, in Markdown."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

from .profiler import ACTIVITIES, HERTZ
from .results import Machine, Results
from .sampler import OTHERS
from .waits import Wait

ROLES = "access", "server", "store", "relay", "boxes"
FELT_S = 1  # the requests that are made this soon after a fault are those that it holds up
MOVED_WITHIN_S = 15


@dataclass
class Phase:
    name: str
    begins: float
    waits: list[tuple[Wait, str]]  # each with the name of its box's machine

    def done_at(self, wait: Wait) -> float:
        return wait.t + wait.ms / 1000 - self.begins

    def until(self, share: float) -> range:
        """The seconds of the run until that share was done."""
        done = quantile([self.done_at(wait) for wait, _ in self.waits], share)
        return range(math.floor(self.begins), math.floor(self.begins + done) + 1)


def quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def spread(values: Sequence[float], form: str, shares: Iterable[float] = (0.5, 0.9, 1)) -> str:
    ordered = sorted(values)
    return "; ".join(format(quantile(ordered, share), form) for share in shares)


def table(title: str, heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n")
    for row in heads, ["---"] * len(heads), *rows:
        print("|", " | ".join(map(str, row)), "|")


def find_phases(scenario: dict[str, Any], results: Results) -> list[Phase]:
    def asked(name: str, kinds: str, begins: float, seconds: float) -> Phase:
        return Phase(name, begins, [pair for kind in kinds.split() for pair in results.waits[kind]
                                    if begins <= pair[0].t <= begins + seconds])

    gathered = max(audience["arrive_s"][1] for audience in scenario["audience"])
    phases = [asked("Gathering: starts", "start", 0, gathered)]
    for event in scenario.get("event", []):
        phases.append(asked(f"Storm at {event['at_s']} s: controls and starts", "control start",
                            event["at_s"], event["over_s"]))
    for fault in results.faults:
        name, (role, number) = f"{fault['kind']} of {fault['target']}", fault["target"].split(":")
        if role == "access":
            moves = asked(name, "move", fault["t"], MOVED_WITHIN_S).waits
            phases.append(Phase(f"{name}: its viewers' moves", fault["t"], [
                (wait._replace(t=fault["t"], ms=round(1000 * (wait.t - fault["t"]))), box)
                for wait, box in moves if wait.left == int(number)]))
        else:
            kinds = "save" if role == "store" else "control start"
            phases.append(asked(f"{name}: {kinds.replace(' ', 's and ')}s of the next second",
                                kinds, fault["t"], FELT_S))
    return sorted((phase for phase in phases if phase.waits), key=lambda phase: phase.begins)


def phase_row(phase: Phase) -> list[object]:
    last_by_node: dict[int, float] = {}
    last_by_box: dict[str, float] = {}
    for wait, box in phase.waits:
        done = phase.done_at(wait)
        last_by_node[wait.node] = max(last_by_node.get(wait.node, 0), done)
        last_by_box[box] = max(last_by_box.get(box, 0), done)
    return [phase.name, len(phase.waits),
            spread([wait.t - phase.begins for wait, _ in phase.waits], ".2f"),
            spread([phase.done_at(wait) for wait, _ in phase.waits], ".2f"),
            spread([*last_by_node.values()], ".2f"), spread([*last_by_box.values()], ".2f"),
            spread([wait.ms for wait, _ in phase.waits], ".0f", (0.5, 0.99, 1))]


def request_row(kind: str, waits: list[Wait]) -> list[object]:
    ordered = sorted(wait.ms for wait in waits)
    return [kind, len(waits), *(quantile(ordered, share) for share in (0.01, 0.5, 0.9, 0.99, 1))]


def shares_row(machines: list[Machine], seconds: range) -> list[object]:
    cores = Counter[str]()
    for machine in machines:
        for kind, activity, _, count in machine.samples(seconds):
            cores[OTHERS if kind == OTHERS else activity] += count
    used = [cores[name] / HERTZ / len(seconds) for name in ("computing", *ACTIVITIES, OTHERS)]

    def total(figure: str) -> float:
        return sum(machine.mean(seconds, "machine", figure) for machine in machines) / 1000

    all_cores = sum(machine.cores for machine in machines)
    unused = total("stolen"), total("iowait"), total("idle")
    return [f"{sum(used[:-1]):.2f} of {all_cores}",
            *(f"{each / all_cores:.1%}" for each in (*used, *unused)),
            f"{total('packets_out'):.0f}; {total('packets_in'):.0f}"]


def threads_row(machines: list[Machine], seconds: range) -> list[object]:
    def shares(kind: str, which: int) -> list[float]:
        return [machine.mean(seconds, "threads", kind, which) / 1000 for machine in machines]

    asleep = sum((Counter(machine.seconds[second]["asleep_in"]) for machine in machines
                  for second in seconds if second in machine.seconds), Counter[str]())
    places = ", ".join(f"{place} {count / asleep.total():.0%}"
                       for place, count in asleep.most_common(3))
    disks = [machine.mean(seconds, "machine", "disk_busy") / 1000 for machine in machines]
    return [*(spread(values, ".0%", (0.5, 1))
              for values in (shares("main", 0), shares("main", 1), shares(OTHERS, 0), disks)),
            places]


def describe(machine: Machine, peers: list[Machine], seconds: range) -> str:
    def against_peers(*keys: str) -> float:
        usual = statistics.median(peer.mean(seconds, *keys) for peer in peers)
        return machine.mean(seconds, *keys) / usual if usual else math.nan

    return (f"{machine.stolen(seconds):.0%} stolen, loop {against_peers('loop_us'):.2f}, "
            f"walk {against_peers('walk_us'):.2f}, "
            f"packets {against_peers('machine', 'packets_in'):.2f}")


def last_row(phase: Phase, results: Results) -> list[object]:
    """The slowest hundredth, and the machines that had the most of them."""
    slow = sorted(phase.waits, key=lambda pair: -pair[0].ms)[:1 + len(phase.waits) // 100]
    second, in_it = Counter(int(wait.t) for wait, _ in slow).most_common(1)[0]
    seconds = range(second, second + 2)
    row: list[object] = [phase.name, f"{len(slow)} of {slow[-1][0].ms} ms or more",
                         f"{in_it / len(slow):.0%} at {second} s"]
    for names in [f"access:{wait.node}" for wait, _ in slow], [box for _, box in slow]:
        name, count = Counter(names).most_common(1)[0]
        machine = results.by_name[name]
        row.append(f"{count / len(slow):.0%} on {name}: "
                   + describe(machine, results.with_role(machine.role), seconds))
    robbed = max(results.machines, key=lambda machine: machine.stolen(seconds))
    return [*row, f"{robbed.name}: {robbed.stolen(seconds):.0%}"]


def machine_rows(results: Results, seconds: range) -> Iterable[list[object]]:
    def names_of(wait: Wait, box: str) -> tuple[str, str]:
        return f"access:{wait.node}", box

    stalls = Counter(name for pair in results.waits["stall"] for name in names_of(*pair))
    for machine in sorted(results.machines, key=lambda one: (one.role, len(one.name), one.name)):
        waits = [wait.ms for wait, box in results.waits["control"]
                 if machine.name in names_of(wait, box) and wait.t >= seconds.start]
        worst = max(machine.stolen(range(second, second + 1)) for second in machine.seconds)
        yield [machine.name, f"{machine.stolen(seconds):.1%}; {worst:.0%}",
               f"{machine.mean(seconds, 'loop_us'):.0f}; {machine.mean(seconds, 'walk_us'):.0f}",
               f"{machine.mean(seconds, 'threads', 'main', 0) / 1000:.0%}",
               sum(sample["machine"].get("packets_dropped", 0)
                   for sample in machine.seconds.values()),
               *((spread(waits, ".0f", (0.5, 0.99)), stalls[machine.name]) if waits else ("", ""))]


def show(scenario: dict[str, Any], results: Results) -> None:
    figures = "viewers_mean", "sessions_refused", "stalls", "gap_frames", "violations"
    print(*(f"{name}: {results.report[name]}" for name in figures), sep="\n")
    # A refused viewer asks again as a newcomer, so the waits for starts leave those waits out.
    seats = sum(audience["viewers"] for audience in scenario["audience"])
    for share in 0.5, 0.9, 0.99, 0.999:
        full = [t for t, viewers in results.watching.items() if viewers >= share * seats]
        print(f"{share:.1%} of {seats} seats:", f"filled at {min(full)} s" if full else "never")
    phases = find_phases(scenario, results)
    table("Phases, in seconds from the beginning of each: half; 90%; the last",
          ["Phase", "Requests", "Asked", "Done", "Access nodes done", "Boxes' machines done",
           "Each one's wait in ms: half; 99%; longest"], map(phase_row, phases))

    measured = range(scenario.get("measure_from_s", 0), scenario["duration_s"])
    table(f"Requests from {measured.start} s on, in ms",
          ["Kind", "Count", "1%", "Half", "90%", "99%", "Longest"],
          (request_row(kind, waits) for kind in ("start", "control", "save")
           if (waits := [wait for wait, _ in results.waits[kind] if wait.t >= measured.start])))

    troubled_from = min([int(phase.begins) for phase in phases[1:]], default=measured.stop)
    windows = [(phase.name.split(": ")[0], phase.until(0.9)) for phase in phases]
    windows.insert(1, ("Steady play", range(min(measured.start, troubled_from - 1), troubled_from)))
    cells = [(f"{name}, {seconds.start} to {seconds.stop} s", role, seconds)
             for name, seconds in windows for role in ROLES if results.with_role(role)]
    table("Shares of a role's cores, until 90% were done",
          ["Phase", "Role", "kvod's cores", "computing", *ACTIVITIES, "other programs", "stolen",
           "awaiting the disk", "idle", "Thousands of packets a second: out; in"],
          ([name, role, *shares_row(results.with_role(role), seconds)]
           for name, role, seconds in cells))
    table("Single threads, on the middle machine and on the worst",
          ["Phase", "Role", "The main one runs", "It awaits a core", "Another program's busiest",
           "The disk is busy", "Where the main one sleeps"],
          ([name, role, *threads_row(results.with_role(role), seconds)]
           for name, role, seconds in cells))
    table("The slowest 1%, and their machines in that second, against the middle of their role",
          ["Phase", "Waits", "Their commonest second", "Access node", "Boxes' machine",
           "Most stolen from"], (last_row(phase, results) for phase in phases))
    table("Machines",
          ["Machine", "Stolen: mean; worst second", "A loop; a walk through memory, in µs",
           "Main thread", "Packets dropped", "Controls in ms: half; 99%", "Stalls"],
          machine_rows(results, measured))


def show_functions(machines: list[Machine], role: str, seconds: range) -> None:
    """`role` may also be the name of one machine."""
    by_kind: dict[str, Counter[str]] = {}
    for machine in machines:
        if role in (machine.role, *machine.names):
            for kind, activity, function, count in machine.samples(seconds):
                name = function if activity == "computing" and function else f"({activity})"
                by_kind.setdefault(kind, Counter())[name] += count
    for kind, counts in sorted(by_kind.items(), key=lambda pair: -pair[1].total()):
        print(f"{kind}: {counts.total() / HERTZ / len(seconds):.2f} cores")
        for name, count in counts.most_common(25):
            if count >= counts.total() / 100:
                print(f"  {count / counts.total():5.1%} {name}")

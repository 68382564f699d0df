"""Admitted viewers are never refused: `refusal`."""

from collections.abc import Iterator

from .excuses import WORST_LINE, stranded
from .record import Command, Finding, Findings, Record, Session

# A history's last line closes every session, so a command that was silently dropped would pass
# as overtaken unless waiting had a limit. This is the one that overload.toml is held to.
LONGEST_WAIT_S = 20
OVERDUE_S = 5
FAILOVER_S = 10
# From a node's decision to the box's note of it, with a retry or two.
ADMISSION_S = 0.5
NEARLY_FULL = 0.8
STREAMS_TO_START = 3


def waits(record: Record) -> Iterator[tuple[Session, Command, float]]:
    """Each command, and when it took effect or was overtaken."""
    for session in record.sessions:
        overtaken = [*(command.t for command in session.commands[1:]), session.closed]
        for command, until in zip(session.commands, overtaken):
            yield session, command, until if command.effect is None else min(until, command.effect)


def check_commands(record: Record) -> Findings:
    for session, command, until in waits(record):
        waited = until - command.t
        if command.kind == "pause":
            if command.effect is None or waited > record.slack:
                yield Finding("refusal", command.t, session, "a pause was not at once", True)
        elif waited > LONGEST_WAIT_S and not any(
                stranded(record, session, t) for t in range(int(command.t), int(until))):
            what = f"a {command.kind} waited {waited:.1f} s"
            yield Finding("refusal", command.t, session, what, timed=True)
    for session in record.sessions:
        for before, stretch in zip(session.stretches[1:], session.stretches[2:]):
            if stretch.command.t < before.command.t or stretch.command is before.command:
                yield Finding("refusal", stretch.start, session, "a dropped command took effect")


def returning(record: Record) -> Iterator[tuple[Session, bool]]:
    """Each session, and whether it is a rebooted box's that had been admitted before."""
    entitled: dict[int, bool] = {}
    for session in record.sessions:
        returns = entitled.get(session.viewer, False)
        yield session, returns
        entitled[session.viewer] = session.reason == "reboot" and (
            returns or bool(session.stretches))


def check_reboots(record: Record) -> Findings:
    for session, returns in returning(record):
        if session.refused and (returns or session.stretches):
            yield Finding("refusal", session.closed, session, "an admitted viewer was refused")
        settled = session.stretches[0].start if session.stretches else session.closed
        calm_since = max([session.opened, *(f.end for f in record.faults if f.start < settled)])
        if returns and settled - calm_since > LONGEST_WAIT_S and session.loss <= WORST_LINE:
            yield Finding("refusal", session.opened, session, "a rebooted box was not let in", True)


def check_queue_jumping(record: Record) -> Findings:
    newcomers = [session for session, returns in returning(record)
                 if session.stretches and not returns]
    for session, command, until in waits(record):
        overdue = command.t + OVERDUE_S + ADMISSION_S
        for newcomer in newcomers if until > overdue else ():
            t = newcomer.stretches[0].start
            if not overdue < t < until or stranded(record, session, t):
                continue
            if any(fault.start < t < fault.start + FAILOVER_S for fault in record.faults):
                continue
            if same_capacity(record, session, newcomer, t):
                what = f"viewer {newcomer.viewer} got in while a {command.kind} had waited 5 s"
                yield Finding("refusal", t, session, what, timed=True)
                break


def same_capacity(record: Record, waiter: Session, newcomer: Session, t: float) -> bool:
    nodes = waiter.nodes_between(t, t)
    if any(usage.node in nodes and usage.t <= t < usage.t + 1
           and (usage.streams >= NEARLY_FULL * record.budgets["access_streams"]
                if usage.room is None else usage.room < STREAMS_TO_START)
           for usage in record.usage):
        return nodes == newcomer.nodes_between(t, t)
    return set(record.holders[waiter.film.name]) == set(record.holders[newcomer.film.name])

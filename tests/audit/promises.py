"""Holds a record to every promise."""

from . import durability, order, refusal, timing
from .record import Finding, Findings, Record

ROUNDING = 1e-3


def check_budget(record: Record) -> Findings:
    for usage in record.usage:
        role = usage.node.partition(":")[0]
        buffer = {"access": "synch_buffer_s", "box": "box_buffer_s"}.get(role, "")
        for used, key in ((usage.streams, f"{role}_streams"), (usage.buffer_s, buffer)):
            budget = usage.memory_s or record.budgets.get(key)
            if budget is not None and used > budget + ROUNDING:
                what = f"{used} against {key} = {budget}"
                yield Finding("budget", usage.t, usage.node, what)


CHECKS = (
    order.check_order, order.check_content,
    timing.check_silence, timing.check_stall_budget, timing.check_pace, timing.check_isolation,
    timing.check_resume,
    refusal.check_commands, refusal.check_reboots, refusal.check_queue_jumping,
    durability.check_resumes, durability.check_saves, durability.check_quorum,
    check_budget,
)


def check(record: Record) -> list[Finding]:
    return sorted((finding for check in CHECKS for finding in check(record)), key=lambda f: f.t)

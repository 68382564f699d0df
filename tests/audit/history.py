"""Reads the history that `kvod run` and `kvod simulate` write."""

import collections
import json
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .record import (Command, Fault, Film, Gap, Record, Save, Session, Shown, Stall, Stretch,
                     Usage)

Line = dict[str, Any]
SLACK_S = 0.025


def read_lines(folder: Path) -> list[Line]:
    files = sorted(folder.glob("history/*.jsonl"))
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def to_record(lines: Iterable[Line], scenario: dict[str, Any],
              holders: dict[str, list[int]]) -> Record:
    cluster = scenario["cluster"]
    record = Record([], [], {film: [f"server:{n}" for n in ids] for film, ids in holders.items()},
                    [f"access:{n}" for n in range(cluster["access_nodes"])], SLACK_S,
                    budgets=cluster)
    viewers: dict[int, list[Line]] = collections.defaultdict(list)
    for line in sorted(lines, key=lambda line: float(line["t"])):
        t, event = line["t"], line["event"]
        if event == "usage":
            record.usage.append(Usage(t, line["node"], line["streams"], line["buffer_s"],
                                      line.get("titles"), line.get("room")))
        elif event == "box_usage":
            record.usage.append(Usage(t, f"box:{line['viewer']}", 0, line["buffer_s"],
                                      memory_s=line.get("memory_s")))
        elif event == "fault":
            record.faults.append(Fault(t, math.inf, line["kind"], line["target"]))
        elif event == "healed":
            next(fault for fault in record.faults if fault.end == math.inf
                 and (fault.kind, fault.node) == (line["kind"], line["target"])).end = t
        elif line["viewer"] is not None:
            viewers[line["viewer"]].append(line)
    for story in viewers.values():
        starts = [at for at, line in enumerate(story) if line["event"] == "open"]
        for start, end in zip(starts, [*starts[1:], len(story)]):
            record.sessions.append(to_session(story[start:end], scenario["duration_s"]))
    return record


def to_session(lines: list[Line], run_ends: float) -> Session:
    opening = lines[0]
    film = Film(opening["title"], opening["film_frames"],
                opening["rate_num"] / opening["rate_den"], opening["key_every"],
                opening.get("title_id"))
    session = Session(opening["viewer"], film, opening["t"], opening["frame"],
                      opening["line_loss"], closed=run_ends,
                      round_trip=opening.get("round_trip_ms", 0) / 1000)
    commands: dict[int, Command] = {}
    saves: dict[int, Save] = {}
    for line in lines[1:]:
        t = line["t"]
        match line["event"]:
            case "admitted":
                session.bookmarks = line["bookmarks"]
                session.nodes.append((t, line["node"]))
                session.stretches.append(Stretch(Command(t, "open", line["frame"]), t))
            case "refused":
                session.refused, session.closed = True, t
            case "moved":
                session.nodes.append((t, line["node"]))
            case "command":
                commands[line["id"]] = Command(t, line["kind"], line["frame"], line["speed"], t)
                session.commands.append(commands[line["id"]])
            case "effect":
                commands[line["id"]].effect = session.stretches[-1].end = t
                session.stretches.append(Stretch(commands[line["id"]], t))
            case "frames" | "gap" | "stall":
                session.stretches[-1].items.append(to_item(line))
            case "interrupted":
                session.stretches[-1].interrupted = t
            case "save":
                saves[line["id"]] = Save(t, line["kind"], line["frame"], t)
                session.saves.append(saves[line["id"]])
            case "saved":
                saves[line["id"]].answered = t
            case "close":
                session.closed, session.reason = t, line["reason"]
    if session.stretches:
        session.stretches[-1].end = session.closed
    return session


def to_item(line: Line) -> Shown | Gap | Stall:
    if line["event"] == "gap":
        return Gap(line["t"], line["first"], line["count"])
    if line["event"] == "stall":
        return Stall(line["t"], line["frame"], line["ms"] / 1000)
    return Shown(*(line[key] for key in ("t", "t_last", "first", "last", "count", "intact")))

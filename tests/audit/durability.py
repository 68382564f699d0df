"""What the store gives back: `durability`."""

import itertools
from dataclasses import dataclass, field

from .record import Finding, Findings, Record, Session

# From the note of a fault to its being in force.
STRIKING_S = 0.5


@dataclass
class Viewing:
    """What the store may hold for one viewer and film."""

    positions: set[int | None] = field(default_factory=lambda: {0})
    kept_bookmarks: set[int | None] = field(default_factory=set)
    sent_bookmarks: list[int | None] = field(default_factory=list)

    def recall(self, session: Session) -> Findings:
        given = session.stretches[0].command
        if given.frame not in self.positions:
            what = f"resumed at {given.frame}, neither the last acknowledged save nor a later one"
            yield Finding("durability", given.t, session, what)
        if lost := self.kept_bookmarks - set(session.bookmarks):
            yield Finding("durability", given.t, session, f"lost the bookmarks {lost}")
        strange = set(session.bookmarks).difference(self.sent_bookmarks)
        if len(strange) > self.sent_bookmarks.count(None):
            yield Finding("durability", given.t, session, f"never saved the bookmarks {strange}")
        # A read is linearizable and fences the sessions before it, so what it saw is settled.
        self.positions = {given.frame}
        self.kept_bookmarks = set(session.bookmarks)

    def note_saves(self, session: Session) -> None:
        for save in session.saves:
            if save.kind == "bookmark":
                self.sent_bookmarks.append(save.frame)
                self.kept_bookmarks |= {save.frame} if save.acknowledged else set()
            elif save.acknowledged:
                self.positions = {save.frame}
            else:
                self.positions.add(save.frame)


def check_resumes(record: Record) -> Findings:
    viewings: dict[tuple[int, str], Viewing] = {}
    for session in record.sessions:
        viewing = viewings.setdefault((session.viewer, session.film.name), Viewing())
        if session.stretches and session.asked is None:
            yield from viewing.recall(session)
        viewing.note_saves(session)


def check_saves(record: Record) -> Findings:
    """A store that keeps every save is no use if the box saves the wrong place."""
    for session in record.sessions:
        for save in session.saves:
            starts_over = session.reason == "end" and save.frame == 0
            if not save.acknowledged or save.on_trust or starts_over:
                continue
            if save.frame not in session.places(save.t - record.slack,
                                                save.heard_by + record.slack):
                what = f"saved a {save.kind} at {save.frame}, where the viewer was not"
                yield Finding("durability", save.t, session, what)


def check_quorum(record: Record) -> Findings:
    """A save is on two disks before it is acknowledged, which one member cannot bring about."""
    stopped = [f for f in record.faults if f.node.startswith("store") and f.kind != "cut"]
    for one, other in itertools.combinations(stopped, 2):
        start, end = max(one.start, other.start) + STRIKING_S, min(one.end, other.end) - STRIKING_S
        for session in record.sessions if one.node != other.node else ():
            for save in session.saves:
                if start < save.t and save.answered < end:
                    what = f"a save was acknowledged with {one.node} and {other.node} down"
                    yield Finding("durability", save.answered, session, what)

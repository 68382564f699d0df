"""Which frames a viewer got: `order` and `content`."""

from collections.abc import Iterator

from .record import Finding, Findings, Record, Session, Stretch

Complaints = Iterator[tuple[float, str]]


def check_content(record: Record) -> Findings:
    for session, stretch in record.stretches():
        for run in stretch.shown:
            if not run.intact:
                yield Finding("content", run.t, session, f"frame {run.first} on is not the film's")


def check_order(record: Record) -> Findings:
    for session in record.sessions:
        complaints = [*opening(session), *ending(session)]
        for before, stretch in zip(session.stretches, session.stretches[1:]):
            complaints += handover(record, session, before, stretch)
        for stretch in session.stretches:
            complaints += sequence(session, stretch)
        yield from (Finding("order", t, session, what) for t, what in complaints)


def opening(session: Session) -> Complaints:
    if session.stretches and session.asked is not None:
        given = session.stretches[0].command
        if given.frame != min(session.asked, session.film.frames - 1):
            yield given.t, f"asked to open at {session.asked}, but was put at {given.frame}"


def ending(session: Session) -> Complaints:
    if session.reason != "end":
        return
    last = session.stretches[-1]
    if last.scans:
        # How soon a scan may get there is a matter of its pace.
        reached = last.command.speed > 0
    else:
        reached = next_frame(last) == session.film.frames
    if not reached:
        yield session.closed, f"told that the film ended, at frame {next_frame(last)}"


def next_frame(stretch: Stretch) -> int:
    """Where play goes on from."""
    if stretch.scans:
        return stretch.shown[-1].last if stretch.shown else stretch.command.frame
    return stretch.accounted[-1].last + 1 if stretch.accounted else stretch.command.frame


def handover(record: Record, session: Session, before: Stretch, stretch: Stretch) -> Complaints:
    """The box names each command's frame itself, so that is checked against what was on screen."""
    command, film = stretch.command, session.film
    places = session.places(command.t - record.slack, command.heard_by + record.slack, stretch)
    if command.kind in ("play", "pause"):
        right = {next_frame(before)}
        if before.scans:
            right |= places | ({0} if before.command.speed < 0 else set())
        if command.frame not in right:
            yield stretch.start, f"{command.kind} at {command.frame}, from {next_frame(before)}"
    elif command.kind == "scan":
        last_key = (film.frames - 1) // film.key_every * film.key_every
        # It does not undo a seek that it has overtaken.
        overtaken = [seek.frame for seek in session.commands if seek.kind == "seek"
                     and seek.effect is None and before.command.t <= seek.t <= command.t]
        places = set(overtaken[-1:]) or places
        away = min(abs(command.frame - min(place, last_key)) for place in places)
        if away > film.key_every / 2 + 1:
            yield stretch.start, f"a scan began at {command.frame}, {away} from the picture"
    elif command.skip is not None:
        targets = {min(max(place + step + command.skip, 0), film.frames - 1)
                   for place in places for step in (0, 1)}
        if command.frame not in targets:
            yield stretch.start, f"a skip of {command.skip} frames landed on {command.frame}"


def sequence(session: Session, stretch: Stretch) -> Complaints:
    command, items = stretch.command, stretch.accounted
    if not items:
        return
    if command.kind == "pause":
        yield items[0].t, f"frame {items[0].first} came during a pause"
        return
    if items[0].first != command.frame:
        yield items[0].t, f"{command.kind} at {command.frame} began with {items[0].first}"
    for item in items:
        if not (0 <= item.first < session.film.frames and 0 <= item.last < session.film.frames):
            yield item.t, f"frames {item.first} to {item.last} are outside the film"
        if stretch.plays and item.last - item.first + 1 != item.count:
            yield item.t, f"{item.count} frames ran from {item.first} to {item.last}"
        if stretch.scans and (item.first % session.film.key_every
                              or item.last % session.film.key_every):
            yield item.t, f"a scan showed {item.first}, which is no key frame"
    for earlier, item in zip(items, items[1:]):
        step = item.first - earlier.last
        if step != 1 if stretch.plays else step * command.speed <= 0:
            yield item.t, f"frame {item.first} followed {earlier.last}"

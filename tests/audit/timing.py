"""When a viewer got each frame: `silence`, `pace`, `isolation` and `resume`."""

from collections.abc import Iterator

from .excuses import RECOVERY_S, SETTLING_S, excused, faults_of, stranded
from .record import Finding, Findings, Gap, Record, Session, Shown, Stall, Stretch

SILENCE_S = 2
STALL_WINDOW_S = 10
INTERRUPTION_S = 10
SCAN_PERIOD_S = 0.24


def clock_start(stretch: Stretch) -> float:
    """An opening has no effect to count from, so its clock starts with its first picture."""
    if stretch.command.kind != "open":
        return stretch.start
    return stretch.items[0].t if stretch.items else stretch.over


def schedule(session: Session, stretch: Stretch) -> Iterator[tuple[Shown | Gap | Stall, float]]:
    """Each item of normal play, with the time at which its first frame was due."""
    due = clock_start(stretch)
    for item in stretch.items:
        yield item, due
        due += item.seconds if isinstance(item, Stall) else item.count / session.film.fps


def plays(record: Record) -> Iterator[tuple[Session, Stretch]]:
    return ((session, stretch) for session, stretch in record.stretches() if stretch.plays)


def check_silence(record: Record) -> Findings:
    for session, stretch in record.stretches():
        for t, what in silences(record, session, stretch):
            yield Finding("silence", t, session, what, timed=True)


def waits_at_an_end(session: Session, stretch: Stretch, t: float) -> bool:
    """The picture has no film left to go on with, and a command has yet to take effect."""
    film, speed = session.film, stretch.command.speed
    step = film.key_every + speed * film.fps * SCAN_PERIOD_S if stretch.scans else 1
    last = stretch.accounted[-1].last if stretch.accounted else stretch.command.frame
    at_an_end = last == 0 if speed < 0 else last + step >= film.frames
    return at_an_end and any(stretch.command.t < command.t <= t for command in session.commands)


def silences(record: Record, session: Session, stretch: Stretch) -> Iterator[tuple[float, str]]:
    limit = SILENCE_S + record.slack
    if stretch.interrupted is not None:
        last_picture = stretch.shown[-1].t_last if stretch.shown else stretch.start
        if stretch.interrupted - last_picture < INTERRUPTION_S - record.slack:
            yield stretch.interrupted, "interrupted without 10 s of gap"
    if stretch.scans:
        times = [stretch.start, *(item.t for item in stretch.accounted)]
        times += [] if waits_at_an_end(session, stretch, times[-1] + limit) else [stretch.over]
        for earlier, later in zip(times, times[1:]):
            if later - earlier > limit and not excused(record, session, earlier + limit):
                yield earlier, f"a scan said nothing for {later - earlier:.2f} s"
    if not stretch.plays:
        return
    waited = clock_start(stretch) - stretch.start
    if waited > RECOVERY_S and not excused(record, session, stretch.start + RECOVERY_S):
        yield stretch.start, f"no picture for {waited:.2f} s after the admission"
    next_due, held = clock_start(stretch), 0.0
    for item, due in schedule(session, stretch):
        if isinstance(item, Stall):
            held += item.seconds
            continue
        if item.t - (due - held) > limit:
            yield item.t, f"frame {item.first} was {item.t - due + held:.2f} s overdue"
        next_due, held = due + item.count / session.film.fps, 0
    if stretch.over - next_due > limit and not waits_at_an_end(session, stretch, next_due + limit):
        yield next_due, f"neither a frame nor a gap for {stretch.over - next_due:.2f} s"


def check_stall_budget(record: Record) -> Findings:
    for session in record.sessions:
        stalls = [item for stretch in session.stretches for item in stretch.items
                  if isinstance(item, Stall)]
        for first in stalls:
            until = first.t + STALL_WINDOW_S
            held = sum(min(stall.seconds, until - stall.t) for stall in stalls
                       if first.t <= stall.t < until)
            if held > SILENCE_S + record.slack:
                yield Finding("silence", first.t, session, f"stalls of {held:.2f} s in 10 s", True)


def check_pace(record: Record) -> Findings:
    for session, stretch in record.stretches():
        drifts = scan_drifts(record, session, stretch) if stretch.scans else (
            play_drifts(record, session, stretch))
        for t, what in drifts:
            yield Finding("pace", t, session, what, timed=True)
            break


def play_drifts(record: Record, session: Session, stretch: Stretch) -> Iterator[tuple[float, str]]:
    for item, due in schedule(session, stretch):
        last_due = due if isinstance(item, Stall) else due + (item.count - 1) / session.film.fps
        if isinstance(item, Shown):
            off = max(item.t - due, item.t_last - last_due, key=abs)
            if abs(off) > record.slack:
                yield item.t, f"the run from frame {item.first} was {off:+.3f} s off its clock"
            if item.t_last > stretch.end + record.slack:
                yield stretch.end, f"frame {item.last} was shown after the next command's effect"
        elif isinstance(item, Gap) and item.t < due - record.slack:
            yield item.t, f"frame {item.first} was given up {due - item.t:.2f} s before it was due"


def scan_drifts(record: Record, session: Session, stretch: Stretch) -> Iterator[tuple[float, str]]:
    film, command = session.film, stretch.command
    rate = abs(command.speed) * film.fps
    marks = [(run.t, run.first) for run in stretch.shown]
    if (session.reason == "end" and stretch is session.stretches[-1]
            and not waits_at_an_end(session, stretch, stretch.end)):
        marks.append((stretch.end, film.frames - film.key_every))
    for t, frame in marks:
        ahead = abs(frame - command.frame) / rate - (t - stretch.start)
        give = film.key_every / rate + record.slack
        if ahead > give + 0.25 or (ahead < -give - 1 and not excused(record, session, t)):
            yield t, f"a scan at {command.speed}x was {ahead:+.2f} s off its speed"


def check_isolation(record: Record) -> Findings:
    for session, stretch in record.stretches():
        if stretch.interrupted is not None and not excused(record, session, stretch.end):
            what = f"interrupted for {stretch.end - stretch.interrupted:.2f} s"
            yield Finding("isolation", stretch.interrupted, session, what, timed=True)
    for session, stretch in plays(record):
        # Before a start has a lead, its own line's loss may hold it up.
        patience = 0.25 + 4 * session.round_trip
        for item, due in schedule(session, stretch):
            if isinstance(item, Shown):
                continue
            if isinstance(item, Stall) and due < clock_start(stretch) + SETTLING_S:
                patience -= item.seconds
                if patience >= 0 and session.loss:
                    continue
            if not excused(record, session, due):
                what = (f"a stall of {item.seconds:.3f} s at frame {item.frame}"
                        if isinstance(item, Stall) else f"a gap of {item.count} at {item.first}")
                yield Finding("isolation", due, session, what, timed=True)


def check_resume(record: Record) -> Findings:
    """The picture must be moving 5 s after a failure, however late the lead ran out."""
    for session, stretch in plays(record):
        faults = faults_of(record, session)
        for fault in faults:
            deadline = fault.last_struck + RECOVERY_S
            if not (clock_start(stretch) < deadline < stretch.end):
                continue
            if stranded(record, session, deadline) or any(
                    other.start <= deadline < other.last_struck + RECOVERY_S for other in faults):
                continue
            recent = deadline - 1 / session.film.fps - record.slack
            if not any(run.t <= deadline + record.slack and run.t_last >= recent
                       for run in stretch.shown):
                what = f"no picture 5 s after the {fault.kind} of {fault.node}"
                yield Finding("resume", deadline, session, what, timed=True)

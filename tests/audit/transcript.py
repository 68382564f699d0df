"""Turns a real box's tape and its decoded pictures into a session."""

import heapq
import math
import re

from .record import Command, Film, Gap, Save, Session, Shown, Stall, Stretch
from .viewer import DELAY_MS, EFFECTS, LOSS, Notice, Tape

# Two pipes, a splice and a Python reader lie between the box's clock and ours.
SLACK_S = 0.5
KINDS = {"playing": "play", "paused": "pause", "scanning": "scan"}
# A box that is killed may have saved a frame that it had not yet written out.
UNWRITTEN_FRAMES = 50


def to_session(tape: Tape, film: Film, pictures: list[Shown]) -> Session:
    session = Session(tape.subscriber, film, tape.opened, tape.asked, closed=tape.switched_off,
                      reason="reboot", loss=LOSS, round_trip=2 * DELAY_MS / 1000)
    waiting = [(t, line) for t, line in tape.presses if line != "bookmark"]
    for notice in tape.notices:
        note(session, notice, waiting)
    session.commands += (to_command(t, line, film) for t, line in waiting if t < session.closed)
    session.commands.sort(key=lambda command: command.t)
    if session.stretches:
        session.stretches[-1].end = session.closed
        deal([s for s in session.stretches if s.command.kind != "pause"], pictures, film.key_every)
        for before, stretch in zip(session.stretches, session.stretches[1:]):
            stretch.command.heard_by = drained(before)
        session.saves = [*positions(session, tape), *bookmarks(session, tape)]
        if tape.killed:
            cut_short(session)
    return session


def cut_short(session: Session) -> None:
    """A killed box's last pictures are missing, so what follows them cannot be held to them."""
    while len(session.stretches) > 1 and len(session.stretches[-1].shown) < 2:
        session.stretches.pop()
    last = session.stretches[-1]
    for save in session.saves:
        save.on_trust = save.heard_by >= last.start and save.frame not in session.places(
            save.t, save.heard_by)
    session.reason = "reboot"


def note(session: Session, notice: Notice, waiting: list[tuple[float, str]]) -> None:
    t, event = notice["t"], notice["event"]
    if event in ("admitted", "moved"):
        session.nodes.append((t, f"access:{notice['text'].split()[-1]}"))
    if event == "admitted":
        session.bookmarks = notice["bookmarks"]
        session.stretches.append(Stretch(Command(t, "open", notice["frame"]), t))
    elif event in KINDS:
        command = answered(notice, waiting, session.film)
        command.effect = session.stretches[-1].end = t
        session.commands.append(command)
        session.stretches.append(Stretch(command, t))
    elif event == "gap":
        session.stretches[-1].items.append(Gap(t, notice["frame"], notice["count"]))
    elif event == "stall":
        seconds = float(re.findall(r"[\d.]+", notice["text"])[0])
        session.stretches[-1].items.append(Stall(t - seconds, notice["frame"], seconds))
    elif event == "interrupted":
        session.stretches[-1].interrupted = t
    elif event == "closed":
        session.closed, session.reason = t, "end" if notice["text"] == "The end" else "quit"
    elif event == "error" and "cannot watch" in notice["text"]:
        session.refused = True


def to_command(t: float, line: str, film: Film) -> Command:
    """Its frame is the box's to choose, except for a jump."""
    button, _, text = line.partition(" ")
    amount = int(text or 0)
    return Command(t, "seek" if button in ("jump", "skip") else button,
                   amount if button == "jump" else -1, amount if button == "scan" else 1,
                   skip=round(amount * film.fps) if button == "skip" else None)


def answered(notice: Notice, waiting: list[tuple[float, str]], film: Film) -> Command:
    """The press that this effect answers, or else a command of the box's own."""
    for t, line in waiting:
        if t <= notice["t"] and EFFECTS[line.split()[0]] == notice["event"]:
            waiting.remove((t, line))
            command = to_command(t, line, film)
            command.frame = notice["frame"] if command.frame < 0 else command.frame
            return command
    return Command(notice["t"], KINDS[notice["event"]], notice["frame"], notice.get("speed", 1))


def deal(stretches: list[Stretch], pictures: list[Shown], key_every: int) -> None:
    """Pictures and notices come down different pipes, so times cannot say where a stretch begins.
    This takes the division with the fewest misfits, and leaves any that remain to the checks."""
    # For each count of stretches begun: the misfits, and where each began. Only the opening can be
    # overtaken before its first picture.
    best: list[tuple[float, tuple[int, ...]]] = [(0, ()), (0, (0,))]
    best += [(math.inf, ())] * (len(stretches) - 1)
    for at, picture in enumerate(pictures):
        step = picture.first - pictures[max(at - 1, 0)].first
        ahead: list[tuple[float, tuple[int, ...]]] = [(math.inf, ())]
        for stretch, (opened, starts), (stayed, kept) in zip(stretches, best, best[1:]):
            after_gap = any(isinstance(item, Gap) and item.last + 1 == picture.first
                            for item in stretch.items)
            follows = (step == 1 or after_gap) if stretch.plays else (
                step * stretch.command.speed > 0 and step % key_every == 0)
            opens = picture.first == stretch.command.frame and picture.t > stretch.start - SLACK_S
            ahead.append(min((stayed + (not follows), kept),
                             (opened + (not opens), (*starts, at))))
        best = ahead
    # A box that is switched off may not have written its last stretches.
    _, starts = min(reversed(best), key=lambda division: division[0])
    for stretch, start, end in zip(stretches, starts, [*starts[1:], len(pictures)]):
        sign = 1 if stretch.command.speed > 0 else -1
        stretch.items = list(heapq.merge(
            stretch.items, pictures[start:end],
            key=lambda item: sign * (item.frame if isinstance(item, Stall) else item.first)))


def drained(stretch: Stretch) -> float:
    """When the stretch was over and its last picture had come down the pipe."""
    return max([stretch.end, *(run.t for run in stretch.shown[-1:])])


def positions(session: Session, tape: Tape) -> list[Save]:
    """A box tells only of acknowledgements. Any place since the last may have been sent too."""
    trail = [frame for stretch in session.stretches
             for frame in (stretch.command.frame, *(run.first for run in stretch.shown))]
    unwritten = range(trail[-1], trail[-1] + UNWRITTEN_FRAMES) if tape.killed else ()
    trail += [*unwritten, *([0] if session.reason == "end" else [])]
    saves, at = [], 0
    end = drained(session.stretches[-1])
    for t, frame in ((n["t"], n["frame"]) for n in tape.notices if n["event"] == "saved"):
        at = trail.index(frame, at) if frame in trail[at:] else at
        saves.append(Save(session.opened, "position", frame, end, t))
    settled = saves and not tape.killed and all(n["event"] != "not_saved" for n in tape.notices)
    return saves + [Save(end, "position", frame, end) for frame in ([] if settled else trail[at:])]


def bookmarks(session: Session, tape: Tape) -> list[Save]:
    presses = [t for t, line in tape.presses if line == "bookmark"]
    answers = [notice for notice in tape.notices if notice["event"] == "bookmarked"]
    saves = [Save(t, "bookmark", None, t) for t in presses]
    for save, answer in zip(saves, answers):
        governing = [s for s in session.stretches if s.start <= answer["t"]][-1]
        save.frame, save.heard_by, save.answered = answer["frame"], drained(governing), answer["t"]
    return saves

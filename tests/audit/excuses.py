"""When a viewer may lose time. Nothing here excuses a wrong answer."""

from .record import Fault, Record, Session

RECOVERY_S = 5
WORST_LINE = 0.1


def faults_of(record: Record, session: Session) -> list[Fault]:
    """Failures of the film's servers, and of a node that the viewer was on or was moving to."""
    return [
        fault for fault in record.faults
        if fault.node in record.holders[session.film.name]
        or fault.node in session.nodes_between(fault.start, fault.last_struck + RECOVERY_S)
    ]


def blackouts(record: Record, session: Session) -> list[tuple[float, float]]:
    """The spans in which every copy of the film, or every access node, was out."""
    spans = []
    for nodes in (record.holders[session.film.name], record.access_nodes):
        faults = [fault for fault in record.faults if fault.node in nodes]
        for began in faults:
            out = [fault for fault in faults if fault.start <= began.start < fault.end]
            if {fault.node for fault in out} == set(nodes):
                spans.append((began.start, min(fault.end for fault in out)))
    return spans


def stranded(record: Record, session: Session, t: float) -> bool:
    """Whether the viewer had no usable path to the film, or has only just got one back."""
    return session.loss > WORST_LINE or any(
        start <= t <= end + RECOVERY_S for start, end in blackouts(record, session))


def excused(record: Record, session: Session, t: float) -> bool:
    return stranded(record, session, t) or any(
        fault.start <= t <= fault.last_struck + RECOVERY_S for fault in faults_of(record, session))

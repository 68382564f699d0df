"""When a viewer may lose time. Nothing here excuses a wrong answer."""

from .record import Fault, Record, Session

RECOVERY_S = 5
WORST_LINE = 0.1
SETTLING_S = 2
SENDING_S = 3


def was_serving(record: Record, session: Session, fault: Fault) -> bool:
    """Whether a server was sending the film as it failed, or may just have been asked to."""
    holds = fault.node in record.holders[session.film.name]
    sent = [usage.titles for usage in record.usage if usage.titles is not None
            and usage.node == fault.node
            and fault.start - SENDING_S - 1 < usage.t < fault.start + RECOVERY_S]
    if not sent:
        return holds
    return any(session.film.id in titles for titles in sent) or holds and any(
        abs(stretch.start - fault.start) < SETTLING_S for stretch in session.stretches)


def faults_of(record: Record, session: Session) -> list[Fault]:
    """Failures of the viewer's servers, and of a node that it was on or was moving to."""
    return [
        fault for fault in record.faults
        if was_serving(record, session, fault)
        or fault.node in session.nodes_between(fault.start, fault.last_struck + RECOVERY_S)
    ]


def hub_of(record: Record, session: Session) -> list[str]:
    size = int(record.budgets.get("hub_size", 0))
    if not size or not session.nodes:
        return record.access_nodes
    first = record.access_nodes.index(session.nodes[0][1]) // size * size
    return record.access_nodes[first:first + size]


def blackouts(record: Record, session: Session) -> list[tuple[float, float]]:
    """The spans in which every copy of the film, or every node of the hub, was out."""
    spans = []
    for nodes in (record.holders[session.film.name], hub_of(record, session)):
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

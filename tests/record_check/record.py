"""What the clients sent and got. Times are seconds since 1970, by the test's own clock."""

import time
from dataclasses import dataclass, field
from typing import Any

FPS = 25
Event = dict[str, Any]


@dataclass
class Sitting:
    """One viewer's time at one screen, from switching it on to switching it off."""

    kind: str  # box, page, hls or rtsp
    subscriber: int
    screen: int
    title: str
    start: int | None  # the frame that was asked for, or None for a resume
    began: float = field(default_factory=time.time)
    ended: float = 0
    ending: str = ""  # quit, power cut, or what went wrong
    # The product's notices, among events of the client's own: pressed, and lost for a connection.
    events: list[Event] = field(default_factory=list)
    runs: list[list[int]] = field(default_factory=list)  # first and last of the decoded pictures

    def note(self, event: str, **fields: Any) -> None:
        self.events.append({**fields, "event": event, "at": time.time()})

    def told(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["event"] in kinds]

    def __str__(self) -> str:
        return f"{self.kind} {self.subscriber}/{self.screen} of {self.began:.1f}"


@dataclass
class Record:
    sittings: list[Sitting] = field(default_factory=list)
    faults: list[Event] = field(default_factory=list)
    licence_ended: float = 0
    viewing_records: list[Event] = field(default_factory=list)  # from `kvod records`

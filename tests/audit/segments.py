"""HLS players fetch and jump about while nodes and the gateway fail. Every segment is decoded."""

import http.client
import random
import re
import threading
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster
from players import hls_url
from viewing import FRAMES, TITLE, decode_numbers, ingest_counter_film

from .live import FILM, FIRST_SUBSCRIBER
from .record import Command, Fault, Finding, Findings, Record, Session, Shown, Stretch
from .transcript import SLACK_S
from .vandal import Blow, Vandal, check_recovery

PLAYERS = 6
SEGMENT_FRAMES = 24
SEGMENTS = FRAMES // SEGMENT_FRAMES
CALM_S = 6
RESTART_S = 10
BLOWS: list[Blow] = [
    (4, {"access:0": "kill"}),
    (4, {"server:0": "wipe"}),
    (1, {"gateway:0": "kill"}),
    (4, {"access:1": "pause"}),
    (1, {"server:1": "corrupt"}),
    (4, {"gateway:0": "pause"}),
    (3, {"store:0": "kill", "server:2": "pause"}),
    (1, {"gateway:0": "kill"}),
]


@dataclass
class Fetch:
    asked: float
    answered: float
    segment: int
    status: int  # 0 if the connection failed
    body: bytes


class Player:
    """Asks for the master playlist once, so that its URLs must outlive the gateway."""

    def __init__(self, url: str, clock: Callable[[], float]) -> None:
        self.url, self.clock = urllib.parse.urlsplit(url), clock
        self.connection = http.client.HTTPConnection(self.url.netloc, timeout=60)
        _, master = self.get(f"index.m3u8?{self.url.query}")
        [self.folder] = re.findall(r"^(\S+)/0\.m3u8", master.decode(), re.MULTILINE)

    def get(self, name: str) -> tuple[int, bytes]:
        try:
            self.connection.request("GET", self.url.path.replace("index.m3u8", name))
            response = self.connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as failure:
            self.connection.close()
            return 0, str(failure).encode()

    def watch(self, draw: random.Random, bedtime: threading.Event) -> list[Fetch]:
        fetches, segment = [], draw.randrange(SEGMENTS)
        while not bedtime.wait(0.5):
            asked = self.clock()
            status, body = self.get(f"{self.folder}/0-{segment}.ts")
            fetches.append(Fetch(asked, self.clock(), segment, status, body))
            segment = draw.randrange(SEGMENTS) if draw.random() < 0.15 else (segment + 1) % SEGMENTS
        self.connection.close()
        return fetches


@dataclass
class Segments:
    seed: int = 1

    def __str__(self) -> str:
        return f"segments-{self.seed}"

    def play(self, out: Path) -> tuple[Record, list[Finding]]:
        with Cluster(out, "--access-nodes", 3, "--bitrate-kbps", 1000) as cluster:
            ingest_counter_film(cluster)
            origin = time.monotonic()
            vandal = Vandal(cluster, lambda: time.monotonic() - origin)
            viewings = self.watch(cluster, vandal)
            troubles = check_recovery(cluster)
        fetches = [fetch for viewing in viewings for fetch in viewing]
        sessions = [to_session(number, viewing) for number, viewing in enumerate(viewings)]
        return (Record(sessions, vandal.faults, {TITLE: []}, [], SLACK_S),
                [*check_pictures(fetches, out), *check_answers(fetches, vandal.faults), *troubles])

    def watch(self, cluster: Cluster, vandal: Vandal) -> list[list[Fetch]]:
        bedtime = threading.Event()
        players = [Player(hls_url(cluster, FIRST_SUBSCRIBER + n), vandal.clock)
                   for n in range(PLAYERS)]
        with ThreadPoolExecutor(PLAYERS) as pool:
            viewings = [pool.submit(player.watch, random.Random(f"{self.seed} {n}"), bedtime)
                        for n, player in enumerate(players)]
            try:
                for blow in random.Random(self.seed).sample(BLOWS, len(BLOWS)):
                    time.sleep(CALM_S)
                    vandal.strike(blow)
                time.sleep(CALM_S + RESTART_S)
            finally:
                bedtime.set()
            return [viewing.result() for viewing in viewings]


def frames_of(segment: int) -> range:
    return range(segment * SEGMENT_FRAMES, (segment + 1) * SEGMENT_FRAMES)


def to_session(viewer: int, fetches: list[Fetch]) -> Session:
    """Enough of one to be counted."""
    stretch = Stretch(Command(0, "open", 0), 0, items=[
        Shown(fetch.answered, fetch.answered, frames[0], frames[-1], len(frames))
        for fetch in fetches if fetch.status == 200 and (frames := frames_of(fetch.segment))])
    return Session(viewer, FILM, 0, 0, stretches=[stretch])


def check_pictures(fetches: list[Fetch], out: Path) -> Findings:
    file = out / "segment.ts"
    for (segment, body), t in {(fetch.segment, fetch.body): fetch.answered
                               for fetch in fetches if fetch.status == 200}.items():
        file.write_bytes(body)
        if (numbers := decode_numbers("-f", "mpegts", "-i", file)) != list(frames_of(segment)):
            yield Finding("order", t, f"segment {segment}", f"has the frames {numbers}")


def check_answers(fetches: list[Fetch], faults: list[Fault]) -> Findings:
    """Only the gateway's own failure may cost a segment."""
    for fetch in fetches:
        if fetch.status != 200 and not any(
                fault.node == "gateway:0" and fault.start <= fetch.answered
                and fetch.asked <= fault.end + RESTART_S for fault in faults):
            what = f"{fetch.status} after {fetch.answered - fetch.asked:.1f} s: {fetch.body!r}"
            yield Finding("isolation", fetch.asked, f"segment {fetch.segment}", what, timed=True)

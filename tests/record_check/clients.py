"""The four kinds of client. Each writes all that it sends and gets into a sitting."""

import contextlib
import http.client
import json
import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster
from players import CableBox, Fetcher, PageSocket, hls_url, rtsp_url
from record import FPS, Event, Sitting

PATIENCE_S = 30
RETRY_S = 0.3
SEGMENT_FRAMES = 24
LOST = (OSError, ValueError, IndexError, http.client.HTTPException)  # a broken connection's errors


class Unanswered(Exception):
    pass


class Remote:
    """A client with a remote control, whose saves are acknowledged."""

    def __init__(self, sitting: Sitting) -> None:
        self.sitting = sitting

    def send(self, line: str) -> None:
        raise NotImplementedError

    def awaits(self, since: int, *kinds: str) -> Event:
        """Returns the first such event, or the loss of the connection, which voids a key."""
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up:
            for event in self.sitting.events[since:]:
                if event["event"] in (*kinds, "lost"):
                    return event
                if event["event"] in ("refused", "closed"):
                    raise Unanswered(event["text"])
            time.sleep(0.02)
        raise Unanswered(f"no {kinds} in {PATIENCE_S} s")

    def press(self, line: str, *answers: str) -> Event:
        since = len(self.sitting.events)
        self.sitting.note("pressed", line=line)
        self.send(line)
        return self.awaits(since, *answers)


class Box(Remote):
    def __init__(self, cluster: Cluster, token: str, sitting: Sitting, film: Path) -> None:
        super().__init__(sitting)
        start = () if sitting.start is None else ("--start", sitting.start)
        self.process = cluster.spawn(
            "watch", sitting.title, "--token", token, "--json", "--loss", 0.01, "--output", film,
            *start, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self) -> None:
        for line in self.process.stderr:
            notice = json.loads(line) if line.startswith(b"{") else {}
            if "event" in notice:
                self.sitting.note(**notice)
            elif b"cannot watch" in line:
                self.sitting.note("refused", text=line.decode())

    def send(self, line: str) -> None:
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(f"{line}\n".encode())

    def quit(self) -> None:
        self.send("quit")
        self.listener.join(PATIENCE_S)

    def switch_off(self) -> None:
        self.process.kill()
        self.process.wait()
        self.listener.join()


class Page(Remote):
    """Speaks the page's protocol, and shows each frame as it comes."""

    def __init__(self, cluster: Cluster, token: str, sitting: Sitting, film: Path) -> None:
        super().__init__(sitting)
        self.cluster, self.film = cluster, film
        self.opening = {"token": token, "title": sitting.title, "frame": sitting.start}
        self.link: PageSocket | None = None
        self.shown = -1
        self.is_on = True
        self.is_paused = False
        self.listener = threading.Thread(target=self.stay_connected, daemon=True)
        self.listener.start()

    def stay_connected(self) -> None:
        with self.film.open("wb") as pictures:
            while self.is_on:
                with contextlib.suppress(*LOST):
                    self.link = PageSocket(self.cluster)
                    self.link.send(json.dumps(self.opening))
                    while self.is_on:
                        self.hear(*self.read(), pictures)
                if self.is_on:
                    self.sitting.note("lost")
                    self.shown = -1
                    time.sleep(RETRY_S)

    def read(self) -> tuple[Event, bytes]:
        while True:
            kind, size = self.link.input.read(2)
            if size >= 126:
                size = int.from_bytes(self.link.input.read(2 if size == 126 else 8), "big")
            message = self.link.input.read(size)
            if len(message) < size:
                raise ConnectionError
            if kind != 0x89:  # a ping, for which any message will do as an answer
                head, body = message.split(b"\n", 1)
                return json.loads(head), body
            self.send("")

    def hear(self, head: Event, body: bytes, pictures) -> None:
        if head["event"] != "frame":
            if "pass" in head:
                self.opening |= {"pass": head.pop("pass"), "reconnect": True}
            if head["event"] in ("admitted", "playing") and not head.get("automatic"):
                self.opening["frame"], self.shown = head["frame"], -1
            if head["event"] in ("paused", "playing"):
                self.is_paused = head["event"] == "paused"
            if head["event"] == "admitted" and self.is_paused:
                self.send("pause")  # a new session plays, and the viewer has not pressed Play
            self.sitting.note(**head)
            return
        pictures.write(body[:head["bytes"]])
        if head["role"] == "play":
            self.shown = head["frame"]
            self.opening["frame"] = self.shown + 1
            if self.shown % 5 == 0:
                self.send("")

    def send(self, line: str) -> None:
        with contextlib.suppress(*LOST):
            self.link.send(f"{self.shown} {line}")

    def quit(self) -> None:
        self.press("quit", "closed")
        time.sleep(1)  # for the closing save's answer

    def switch_off(self) -> None:
        self.is_on = False
        with contextlib.suppress(AttributeError, OSError):
            self.link.socket.shutdown(2)
        self.listener.join()


def play_hls(cluster: Cluster, token: str, sitting: Sitting, film: Path, until: float) -> None:
    """Asks for a segment again if there is no answer, as hls.js does."""
    player = Fetcher(hls_url(cluster, 0, title=sitting.title, secret=token) + "&start=0")
    if player.status != 200:
        raise Unanswered(player.master)
    sitting.note("admitted", frame=0)
    with film.open("wb") as segments:
        number = 0
        while time.time() < until:
            try:
                status, body = player.get(f"{player.folder}/0-{number}.ts")
            except LOST:
                player.connection.close()
                time.sleep(RETRY_S)
                continue
            if status != 200:
                raise Unanswered(f"{status} {body.decode()}")
            if "gap" in player.phrase:
                sitting.note("gap", frame=number * SEGMENT_FRAMES, count=SEGMENT_FRAMES)
            else:
                segments.write(body)
            number += 1


def play_rtsp(cluster: Cluster, token: str, sitting: Sitting, film: Path, until: float) -> None:
    """Connects again after a failure, a second before where it was."""
    url = rtsp_url(cluster, 0, title=sitting.title, secret=token)
    place = 0.0
    with film.open("wb") as stream:
        while time.time() < until:
            player = None
            with contextlib.suppress(*LOST):
                player = CableBox(url)
                status = player.ask("SETUP", Transport="RTP/AVP/TCP;unicast;interleaved=0-1")
                if status == 200:
                    status = player.ask("PLAY", Range=f"npt={max(0, place - 1):.2f}-")
                if status not in (200, 503):
                    raise Unanswered(f"{status} {player.phrase}")
                if status == 200:
                    sitting.note("admitted", frame=round(player.start_s() * FPS))
                while status == 200 and time.time() < until:
                    player.watch(0.5)
                    player.ask("GET_PARAMETER", "position")
                    place = float(player.body.split()[1])
            if player:
                stream.write(player.film[:len(player.film) // 188 * 188])
                player.__exit__()
            if time.time() < until:
                sitting.note("lost")
                time.sleep(RETRY_S)

"""A whole upgrade, with a change of mind in it, under boxes, an app and a live recording."""

import base64
import contextlib
import os
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from feeds import CLOSED_GROUPS, frames_stored, free_group, listed, make_feed, on_air, order
from formats import Reader
from harness import wait_until
from players import hls_url, records_of, stored_place
from proxy import Proxied
from releases import NEW, OLD, Releases
from viewing import FPS, TITLE, Watcher, decode_numbers

LIVE = "Live"
STORED_AS = {b"viewing/": "store.stored.Viewing", b"record/": "store.stored.Report",
             b"household/": "store.stored.Household", b"directory/film/": "store.stored.Film",
             b"directory/server/": "store.stored.Node", b"directory/access/": "store.stored.Node",
             b"disk/": "store.stored.Disk", b"capture/": "capture.Order"}
IP, UDP_PAYLOAD_AT, LINK, SIGNATURE_BYTES = 0x800, 28, b"\x06\x02", 17


class Site(Proxied, Releases):
    def roll(self, program):
        self.usual = program
        with self.supervised():
            self.kvod("drain", "--all", "--restart", "--timeout-s", 120, timeout=600)
        status = self.json("upgrade", "status")
        assert {"+trial" in node["version"] for node in status["nodes"]} == {program == NEW}
        assert status["level"] == 1 and status["can_finish"] == (program == NEW)


def stored_levels(cluster, reader):
    """A value is its version, the mark of its key, a message and a checksum."""
    return {reader.level_of(f"kvod.{kind}", base64.b64decode(value)[7:-4])
            for key, value in cluster.stored_keys().items()
            for prefix, kind in STORED_AS.items() if key.startswith(prefix)}


@contextlib.contextmanager
def sent_levels(cluster, reader):
    """Yields a set that gathers the levels of what is on the access nodes' links."""
    def listen():
        while not over.is_set():
            with contextlib.suppress(TimeoutError):
                packet = wire.recv(2048)
                datagram = packet[UDP_PAYLOAD_AT:]
                if packet[9] == socket.IPPROTO_UDP and datagram.startswith(LINK) \
                        and ours & {packet[12:16], packet[16:20]}:
                    frame = datagram[len(LINK):-SIGNATURE_BYTES]
                    levels.add(reader.level_of("kvod.wire.link.Frame", frame))

    ours = {socket.inet_aton(cluster.nodes[node]["address"].split(":")[0])
            for node in ("access:0", "access:1")}
    levels, over = set(), threading.Event()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as wire, ThreadPoolExecutor(1) as pool:
        wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        wire.bind(("lo", IP))
        wire.settimeout(0.1)
        listening = pool.submit(listen)
        try:
            yield levels
        finally:
            over.set()
        listening.result()


def test_forward_back_forward_and_finish_lose_nothing(tmp_path):
    feed = make_feed(tmp_path, 180, CLOSED_GROUPS)
    reader = Reader()
    with Site(tmp_path / "state", "--recorders", 2) as cluster, contextlib.ExitStack() as stack:
        cluster.add_film(TITLE, 900)
        url = f"udp://{free_group(cluster)}"
        order(cluster, url, name=LIVE)
        stack.enter_context(on_air(feed, url, 1000))
        wait_until(lambda: frames_stored(cluster, LIVE) > FPS and listed(cluster, LIVE))
        boxes = [Watcher(cluster, viewer, Path(os.devnull), "--node", viewer) for viewer in (0, 1)]
        film = cluster.public(hls_url(cluster, 7))
        wait_until(lambda: cluster.fetch(cluster.public(hls_url(cluster, 8)))[0] == 200)
        frames = tmp_path / "frames"
        app = subprocess.Popen(["ffmpeg", "-nostdin", "-v", "warning", "-re", "-i", film, "-an",
                                "-c", "copy", "-flush_packets", "1", "-f", "framecrc", frames],
                               stderr=subprocess.PIPE)
        cluster.children.append(app)
        bookmarks = []

        def mark():
            bookmarks.append(boxes[0].press("bookmark", "bookmarked"))

        sent = stack.enter_context(sent_levels(cluster, reader))
        for program in NEW, OLD, NEW:
            cluster.roll(program)
            mark()
            assert stored_levels(cluster, reader) == {1}
            assert sent == {1}

        with cluster.supervised():
            finish = cluster.spawn("upgrade", "finish", cwd=tmp_path)
            wait_until(lambda: list(tmp_path.glob("*.backup")))
            cluster.signal("store:1")
            cluster.signal("server:1")
            finish.wait(120)
            cluster.wait_until_healthy()
        cluster.kvod("upgrade", "finish", cwd=tmp_path)
        cluster.await_level(2)
        mark()
        assert stored_levels(cluster, reader) == {1, 2}
        wait_until(lambda: sent == {1, 2})

        assert app.poll() is None
        app.terminate()
        assert b"HTTP error" not in app.communicate()[1]
        rows = [line.split(",") for line in frames.read_text().splitlines() if line[0] != "#"]
        times = [int(row[1]) for row in rows]
        assert len({later - sooner for sooner, later in zip(times, times[1:])}) == 1
        for box in boxes:
            box.press("pause", "paused")
            box.quit()
            assert not [notice for notice in box.notices if notice["event"] == "gap"]
            saved = [notice["frame"] for notice in box.notices if notice["event"] == "saved"]
            assert stored_place(cluster, box.subscriber) == saved[-1]
        [position] = cluster.json("subscriber", "show", 0)["positions"]
        assert position["bookmarks"] == sorted(set(bookmarks))
        for viewer in 0, 1, 7:
            records = wait_until(lambda: records_of(cluster, viewer))
            assert len({record["session"] for record in records}) == 1

        enough = frames_stored(cluster, LIVE) - 6 * FPS
        cluster.kvod("export", LIVE, "--output", tmp_path / "live.ts")
    assert decode_numbers("-i", tmp_path / "live.ts")[:enough] == list(range(enough))

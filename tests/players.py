"""Players that are driven by hand, and ways to see what they left in the store."""

import contextlib
import ctypes
import ctypes.util
import fcntl
import http.client
import json
import os
import re
import signal
import socket
import struct
import subprocess
import termios
import threading
import time
import urllib.parse
from pathlib import Path

from harness import wait_until
from viewing import COUNTER_FILTER, FPS, TITLE, Watcher, decode_numbers, numbers_in, token


def hls_url(cluster, subscriber, scheme="http", title=TITLE, secret=None):
    site = f"{scheme}://{cluster.nodes['gateway:0']['second_address']}"
    secret = secret or token(cluster, subscriber)
    return f"{site}/hls/{urllib.parse.quote(title)}/index.m3u8?token={secret}"


def rtsp_url(cluster, subscriber, title=TITLE, secret=None):
    address = cluster.nodes["gateway:0"]["address"]
    secret = secret or token(cluster, subscriber)
    return f"rtsp://{address}/{urllib.parse.quote(title)}?token={secret}"


def connect(cluster, port="second_address"):
    host, number = cluster.nodes["gateway:0"][port].split(":")
    return socket.create_connection((host, int(number)), timeout=60)


def gateway_log(cluster):
    return Path(cluster.nodes["gateway:0"]["log"]).read_text()


def save_place(cluster, subscriber, frame, *flags):
    """Returns the frame that was saved, which is a little later."""
    watcher = Watcher(cluster, subscriber, Path(os.devnull), "--start", frame, *flags)
    watcher.await_notice("saved")  # there is no place before the first picture
    watcher.press("pause", "paused")
    watcher.quit()
    return [notice["frame"] for notice in watcher.notices if notice["event"] == "saved"][-1]


def saved_place(cluster, subscriber):
    watcher = Watcher(cluster, subscriber, Path(os.devnull))
    watcher.quit()
    return watcher.admission["frame"]


def stored_place(cluster, subscriber):
    """As the operator sees it, which opens no session. None if the household has none."""
    positions = cluster.json("subscriber", "show", subscriber)["positions"]
    return positions[0]["frame"] if positions else None


def unfinished(cluster, secret, query=""):
    """The names in a screen's list of films to continue."""
    status, text = cluster.http("gateway:0", f"/api/unfinished{query}",
                                headers={"Authorization": f"Bearer {secret}"})
    assert status == 200, text
    return [title["name"] for title in json.loads(text)["titles"]]


def records_of(cluster, subscriber):
    lines = cluster.kvod("records", "--subscriber", subscriber).stdout.splitlines()
    return [json.loads(line) for line in lines]


@contextlib.contextmanager
def frozen(cluster, role):
    nodes = [node for node in cluster.nodes if node.startswith(role)]
    try:
        for node in nodes:
            cluster.signal(node, signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)


def unplug(connection):
    """From now on its host hears nothing, and so acknowledges nothing."""
    # The filter stops only what comes in. Bytes left unacknowledged would be sent again and again,
    # and show that the host is there.
    give_up = time.monotonic() + 60
    while any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))):
        assert time.monotonic() < give_up
        time.sleep(0.001)
    attach_filter = 26
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, attach_filter,
                          struct.pack("HP", 1, ctypes.addressof(drop_all)))


def restart_gateway(cluster, ending=signal.SIGTERM):
    starts = gateway_log(cluster).count("web site at")
    cluster.signal("gateway:0", ending)
    wait_until(lambda: gateway_log(cluster).count("web site at") > starts)


def configure_gateway(cluster, lines):
    text = cluster.file.read_text()
    cluster.file.write_text(text.replace("[[gateway]]", f"[[gateway]]\n{lines}"))
    restart_gateway(cluster)
    cluster.wait_until_healthy()


class Cable:
    """A way to the gateway's web port that can stall."""

    def __init__(self, cluster):
        self.flowing = threading.Event()
        self.flowing.set()
        self.ends = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.site = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, args=[cluster], daemon=True).start()

    def accept(self, cluster):
        while True:
            ends = self.listener.accept()[0], connect(cluster)
            self.ends += ends
            for way in ends, ends[::-1]:
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def cut(self):
        """Breaks every connection. New ones stall until it is flowing again."""
        self.flowing.clear()
        while self.ends:
            with contextlib.suppress(OSError):
                self.ends.pop().shutdown(socket.SHUT_RDWR)

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.flowing.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


class Fetcher:
    """A player that only fetches, over one connection."""

    def __init__(self, url):
        self.url = urllib.parse.urlsplit(url)
        self.connection = http.client.HTTPConnection(self.url.netloc, timeout=60)
        self.status, master = self.get(f"index.m3u8?{self.url.query}")
        self.master = master.decode()
        self.folder = "".join(re.findall(r"^(\S+)/0\.m3u8", self.master, re.MULTILINE)[:1])

    def get(self, name):
        self.connection.request("GET", self.url.path.replace("index.m3u8", name))
        response = self.connection.getresponse()
        self.phrase = response.reason
        return response.status, response.read()

    def read(self, *names):
        answers = [self.get(f"{self.folder}/{name}") for name in names]
        assert {status for status, _ in answers} == {200}, answers[-1][1][:100]
        return b"".join(body for _, body in answers)


def frames_from_vlc(url, seconds, *options):
    nobody = {"user": 65534, "group": 65534} if os.geteuid() == 0 else {}  # it refuses root
    command = ["vlc", "-I", "dummy", "--no-plugins-cache", "--ignore-config", *options, url,
               "--sout", "#std{access=file,mux=ts,dst=-}"]
    decode = ["ffmpeg", "-v", "error", "-i", "-", "-vf", COUNTER_FILTER, "-fps_mode", "passthrough",
              "-frames", str(seconds * FPS), "-f", "rawvideo", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, **nobody) as vlc:
        try:
            return numbers_in(subprocess.check_output(decode, stdin=vlc.stdout, timeout=90))
        finally:
            vlc.kill()


class Mpv:
    def __init__(self, url, folder, *flags):
        self.shot = folder / "shot.png"
        self.socket, theirs = socket.socketpair()
        self.process = subprocess.Popen(
            ["mpv", "--no-config", "--no-terminal", "--vo=null", "--ao=null", "--cache=no", *flags,
             f"--input-ipc-client=fd://{theirs.fileno()}", url], pass_fds=[theirs.fileno()])
        theirs.close()
        self.answers = map(json.loads, self.socket.makefile())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def command(self, *words):
        self.socket.sendall(json.dumps({"command": words}).encode() + b"\n")
        return next(answer for answer in self.answers if "error" in answer)["error"] == "success"

    def frame(self):
        wait_until(lambda: self.command("screenshot-to-file", str(self.shot), "video"))
        return decode_numbers("-i", self.shot)[0]


def frames_from_mpv_across_a_pause(url, folder, transport):
    """Every frame that it shows. It sends no PAUSE, and only stops reading."""
    def shown():
        return len(list(folder.glob("0*.png")))

    with Mpv(url, folder, f"--rtsp-transport={transport}", "--vf=scale=160:90",
             "--vo=image", "--vo-image-format=png", f"--vo-image-outdir={folder}") as mpv:
        wait_until(lambda: shown() > FPS)
        assert mpv.command("set_property", "pause", True)
        time.sleep(15)
        before = shown()
        assert mpv.command("set_property", "pause", False)
        wait_until(lambda: shown() > before + 16 * FPS)
    return decode_numbers("-i", folder / "%08d.png", "-frames", before + 15 * FPS)


class Libavformat:
    """Reads and seeks as ffplay does, whose keys need a display."""

    def __init__(self, url):
        self.av = ctypes.CDLL(ctypes.util.find_library("avformat"))
        self.av.av_packet_alloc.restype = ctypes.c_void_p
        self.input, self.packet = ctypes.c_void_p(), ctypes.c_void_p(self.av.av_packet_alloc())
        assert self.av.avformat_open_input(ctypes.byref(self.input), url.encode(), None, None) == 0
        assert self.av.avformat_find_stream_info(self.input, None) >= 0

    def read_until(self, seconds):
        """Returns the first timestamp that is no earlier, on the player's clock."""
        while True:
            assert self.av.av_read_frame(self.input, self.packet) == 0
            pts = ctypes.c_int64.from_address(self.packet.value + ctypes.sizeof(self.packet)).value
            self.av.av_packet_unref(self.packet)
            if pts >= seconds * 90_000:
                return pts / 90_000

    def seek(self, seconds):
        assert self.av.av_seek_frame(self.input, -1, ctypes.c_int64(seconds * 1_000_000), 0) >= 0

    def close(self):
        self.av.avformat_close_input(ctypes.byref(self.input))


class PageSocket:
    """The web page's WebSocket, with no browser."""

    def __init__(self, cluster):
        self.socket = connect(cluster)
        self.socket.sendall(b"GET /api/play HTTP/1.1\r\nHost: kvod\r\nUpgrade: websocket\r\n"
                            b"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                            b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
        self.input = self.socket.makefile("rb")
        while self.input.readline().strip():
            pass

    @staticmethod
    def framed(text):
        """With a mask of zeros."""
        size = len(text.encode())
        length = bytes([0x80 | size]) if size < 126 else b"\xfe" + size.to_bytes(2, "big")
        return b"\x81" + length + bytes(4) + text.encode()

    def send(self, text):
        self.socket.sendall(self.framed(text))

    def receive(self):
        """The line of JSON that the next message begins with."""
        size = self.input.read(2)[1]
        if size >= 126:
            size = int.from_bytes(self.input.read(2 if size == 126 else 8), "big")
        return json.loads(self.input.read(size).split(b"\n")[0])

    def close(self):
        self.input.close()
        self.socket.close()


class CableBox:
    """Speaks RTSP by hand, over TCP, for what ordinary players never ask."""

    def __init__(self, url, **setup):
        self.url, self.setup = url, setup
        self.socket = socket.socket()
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.socket.settimeout(60)
        place = urllib.parse.urlsplit(url)
        self.socket.connect((place.hostname, place.port))
        self.input = self.socket.makefile("rb")
        self.headers = {}
        self.film = bytearray()
        self.reports = []
        self.ended = False

    def __enter__(self):
        transport = "RTP/AVP/TCP;unicast;interleaved=0-1"
        assert self.ask("SETUP", Transport=transport, **self.setup) == 200
        return self

    def __exit__(self, *_):
        self.input.close()
        self.socket.close()

    def read_packet(self):
        _, channel, high, low = self.input.read(4)
        packet = self.input.read(high << 8 | low)
        if channel == 0:
            self.film += packet[12:]
        else:
            self.reports.append(packet)
            self.ended = packet[52:54] == b"\x81\xcb"  # BYE, after a report and a name

    def watch(self, seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            self.read_packet()

    def ask(self, method, body="", **headers):
        if body:
            headers["Content-Length"] = len(body)
        headers.setdefault("CSeq", 1)
        if "Session" in self.headers:
            headers["Session"] = self.headers["Session"]
        lines = [f"{method} {self.url} RTSP/1.0", *(f"{k}: {v}" for k, v in headers.items())]
        return self.say("\r\n".join([*lines, "", body]))

    def say(self, request):
        self.socket.sendall(request.encode())
        while self.input.peek(1)[:1] == b"$":
            self.read_packet()
        status, *lines = iter(lambda: self.input.readline().decode().strip(), "")
        self.headers = dict(line.split(": ", 1) for line in lines)
        self.body = self.input.read(int(self.headers.get("Content-Length", 0)))
        self.phrase = status.split(maxsplit=2)[2]
        return int(status.split()[1])

    def frames_to_the_end(self, file):
        while not self.ended:
            self.read_packet()
        file.write_bytes(self.film)
        self.film, self.ended = bytearray(), False
        return decode_numbers("-i", file)

    def start_s(self):
        return float(self.headers["Range"][4:].split("-")[0])

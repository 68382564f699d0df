"""gst-rtsp-server sending a transport stream over UDP, with one pipeline for each viewer."""

import contextlib
import re
import selectors
import socket
import subprocess
import sys
import tempfile
import time

from .process import STREAM_BYTES_PER_S, serving

VIEWERS = 40
PORT = 8554
URL = f"rtsp://127.0.0.1:{PORT}/film"
RTP_HEADER_BYTES = 12

SERVER = """
import gi, sys
gi.require_versions({"Gst": "1.0", "GstRtspServer": "1.0"})
from gi.repository import GLib, Gst, GstRtspServer
Gst.init(None)
server = GstRtspServer.RTSPServer(address="127.0.0.1", service=sys.argv[1])
factory = GstRtspServer.RTSPMediaFactory()
factory.set_launch(
    f"( filesrc location={sys.argv[2]} blocksize=65536 ! tsparse set-timestamps=true alignment=7"
    " ! rtpmp2tpay name=pay0 )")
server.get_mount_points().add_factory("/film", factory)
server.attach(None)
GLib.MainLoop().run()
"""
MAKE_FILM = (
    "ffmpeg -v error -y -f lavfi -i testsrc2=s=640x360:d=60,noise=alls=30:allf=t -c:v libx264"
    " -preset ultrafast -b:v 5500k -maxrate 5500k -bufsize 2000k -muxrate 6000k -f mpegts"
)


def _play(control: socket.socket, port: int) -> None:
    def ask(request: str, header: str) -> str:
        control.sendall(f"{request} RTSP/1.0\r\nCSeq: 1\r\n{header}\r\n\r\n".encode())
        answer = control.recv(65536).decode()
        if not answer.startswith("RTSP/1.0 200"):
            raise SystemExit(f"gst-rtsp-server answered {answer!r}")
        return answer

    transport = f"Transport: RTP/AVP;unicast;client_port={port}-{port + 1}"
    ask(f"PLAY {URL}", re.findall(r"Session: [^;\r]+", ask(f"SETUP {URL}/stream=0", transport))[0])


def _receive(ears: selectors.BaseSelector, seconds: float) -> int:
    payload = 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.01)  # so that the server does not pay to wake us for each packet
        for key, _ in ears.select(0):
            with contextlib.suppress(BlockingIOError):
                while True:
                    payload += len(key.data.recv(2048, socket.MSG_DONTWAIT)) - RTP_HEADER_BYTES
    return payload


def measure() -> float:
    """Viewers a core, counted by the bytes that arrived."""
    with contextlib.ExitStack() as held:
        film = held.enter_context(tempfile.NamedTemporaryFile()).name
        subprocess.run([*MAKE_FILM.split(), film], check=True)
        server = held.enter_context(serving(PORT, sys.executable, "-c", SERVER, PORT, film))
        ears = held.enter_context(selectors.DefaultSelector())
        for port in range(20000, 20000 + 2 * VIEWERS, 2):
            ear = held.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            ear.bind(("127.0.0.1", port))
            ears.register(ear, selectors.EVENT_READ, ear)
            _play(held.enter_context(socket.create_connection(("127.0.0.1", PORT))), port)
        _receive(ears, 3)
        before = server.cpu_s()
        viewers_a_core = _receive(ears, 10) / STREAM_BYTES_PER_S / (server.cpu_s() - before)
    return viewers_a_core

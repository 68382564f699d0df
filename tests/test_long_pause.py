"""A player that stops reading is paused, however long that lasts."""

import http.client
import socket
import time

from film_checks import ffmpeg
from harness import wait_until
from players import Fetcher, hls_url


def test_a_pause_in_the_middle_of_a_segment_loses_nothing(cluster, tmp_path):
    """The segment must be far larger than the sockets' buffers."""
    ffmpeg("-f", "lavfi", "-i", "testsrc2=s=480x288:r=25:d=4,noise=alls=60:allf=t", "-preset",
           "ultrafast", "-qp", 10, tmp_path / "noise.mp4")
    cluster.kvod("ingest", tmp_path / "noise.mp4")
    url = hls_url(cluster, 1, title="noise")
    wait_until(lambda: Fetcher(url).status == 200)
    player = Fetcher(url)
    whole = player.read("0-1.ts")
    assert len(whole) > 300_000

    narrow = http.client.HTTPConnection(player.url.netloc)
    narrow.sock = socket.socket()
    narrow.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 12)
    narrow.sock.connect((player.url.hostname, player.url.port))
    narrow.request("GET", player.url.path.replace("index.m3u8", f"{player.folder}/0-1.ts"))
    answer = narrow.getresponse()
    time.sleep(123)
    assert answer.read() == whole

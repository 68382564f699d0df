"""Has stock players pass a block that no packet brings, and prints the frames that each showed.
It changes the firewall, so test_gaps.py runs it in a network of its own."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from apps import dash_url
from browsers import hls_js_in_chromium
from harness import Cluster, wait_until
from players import CableBox, Fetcher, frames_from_vlc, hls_url, rtsp_url
from viewing import COUNTER_FILTER, FPS, decode_numbers, ingest_counter_film, numbers_in

BLOCK = 20
SECONDS = 18
# By the kind of the datagram, and the block's number in the header of a packet of film.
DROP = ("table ip fault { chain in { type filter hook input priority 0; "
        f"meta l4proto udp @th,72,8 1 @th,96,32 {BLOCK} drop; }}; }}")


def in_ffmpeg(*source):
    """It may complain of the sound's continuity counters beside a slate."""
    return numbers_in(subprocess.check_output(
        ["ffmpeg", "-nostdin", "-v", "error", *source, "-an", "-vf", COUNTER_FILTER, "-fps_mode",
         "passthrough", "-frames", str(SECONDS * FPS), "-f", "rawvideo", "-"], timeout=90))


def in_browser(url, **settings):
    with hls_js_in_chromium("--no-sandbox") as player:
        player.play(url, **settings)
        wait_until(lambda: player.run(f"return seen.at(-1)?.[0] > {SECONDS * FPS}"), 90)
        return [number for number, _ in player.run("return seen")]


def over_rtsp(url, file):
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        while float(box.ask("GET_PARAMETER", "position") and box.body.split()[1]) < SECONDS + 1:
            box.watch(0.5)
        file.write_bytes(box.film)
    return in_ffmpeg("-i", file)


def main(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(folder / "cluster") as cluster, ThreadPoolExecutor() as pool:
        ingest_counter_film(cluster)
        subprocess.run(["nft", "-f", "-"], input=DROP, text=True, check=True)
        seen = {"hls.js": in_browser(hls_url(cluster, 1))}
        players = {
            "FFmpeg": pool.submit(in_ffmpeg, "-i", hls_url(cluster, 2)),
            "DASH": pool.submit(in_ffmpeg, "-i", dash_url(cluster, 7)),
            "VLC": pool.submit(frames_from_vlc, hls_url(cluster, 3), SECONDS),
            "Chromium": pool.submit(in_browser, hls_url(cluster, 4), native=True),
            "RTSP": pool.submit(over_rtsp, rtsp_url(cluster, 5), folder / "rtsp.ts")}
        seen.update({name: player.result() for name, player in players.items()})
        subprocess.run(["nft", "delete", "table", "ip", "fault"], check=True)
        later = Fetcher(hls_url(cluster, 6) + "&start=8")
        (folder / "later.ts").write_bytes(later.read(*(f"0-{n}.ts" for n in range(8, 12))))
        seen["later"] = decode_numbers("-i", folder / "later.ts")
    print(json.dumps(seen))


if __name__ == "__main__":
    main(Path(sys.argv[1]))

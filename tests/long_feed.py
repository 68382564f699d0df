"""Five minutes of a real feed, with every kind of viewer, through one fault after another.

`make test` leaves it out. After `make players`:

    scripts/timed-test /usr/bin/python3 -m pytest -s tests/long_feed.py
"""

import concurrent.futures
import os
import signal
import socket
import time
import traceback

import pytest

from browsers import Page, chromium, hls_js_in_chromium
from feeds import BROADCAST, CLOSED_GROUPS, free_group, listed, make_feed, on_air, order
from film_checks import assert_sound_in_step
from harness import wait_until
from machines import Machines
from players import hls_url
from viewing import FPS, TITLE, Watcher, decode_numbers, runs_of, sessions, token

SECONDS = 300
SENT = list(range(SECONDS * FPS))
LAST_SECOND = SENT[-FPS]
MOST_BEHIND_S = 5
KEY_FRAME_EVERY = 12


@pytest.fixture
def cluster(tmp_path):
    running = Machines(tmp_path / "cluster", "--recorders", 2)
    yield running
    running.switch_off(*running.running)


class Air:
    """The feed's own clock, which begins with its first datagram."""

    def __init__(self, group):
        address, port = group.split(":")
        self.ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.ear.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.ear.bind((address, int(port)))
        self.ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                            socket.inet_aton(address) + socket.inet_aton("127.0.0.1"))
        self.ear.settimeout(60)

    def await_start(self):
        with self.ear:
            self.ear.recv(1)
        self.began = time.monotonic()

    def now(self):
        return time.monotonic() - self.began

    def sleep_until(self, second):
        time.sleep(max(0, second - self.now()))


def writer(cluster):
    def written(node):
        return cluster.status(node)["recordings"]["written"][TITLE]

    before = {node: written(node) for node in ("recorder:0", "recorder:1")}
    time.sleep(2)
    return max(before, key=lambda node: written(node) - before[node])


def busiest(cluster, role, figure):
    nodes = [node for node in cluster.json("status", expect=None)["nodes"]
             if node["node"].startswith(role)]
    found = max(nodes, key=lambda node: node[figure])
    assert found[figure], f"no {role} has any {figure}"
    return found["node"]


def cause_faults(cluster, air):
    victims = (lambda: writer(cluster), lambda: busiest(cluster, "server", "streams_sent"),
               lambda: busiest(cluster, "access", "sessions"),
               lambda: busiest(cluster, "store", "leads"))
    for turn, victim in enumerate(2 * victims):
        air.sleep_until(60 + 28 * turn)
        cluster.wait_until_healthy()
        node, kills = victim(), turn < len(victims)
        print(f"at {air.now():.0f} s, {node} is {'killed' if kills else 'paused'}")
        if kills:
            cluster.switch_off(node)
            time.sleep(6)
            cluster.switch_on(node)
        else:
            os.killpg(cluster.running[node].pid, signal.SIGSTOP)
            time.sleep(6)
            os.killpg(cluster.running[node].pid, signal.SIGCONT)
    assert air.now() < SECONDS


def see_the_end(viewer, air):
    air.sleep_until(SECONDS)
    assert viewer.await_notice("closed")["text"] == "The end"
    assert viewer.process.wait(60) == 0
    assert not [one for one in viewer.notices if one["event"] in ("gap", "interrupted")]


def box_at_the_edge(cluster, air, folder):
    viewer = Watcher(cluster, 10, folder / "edge.ts", "--start", "live")
    lags = []
    for second in range(50, SECONDS, 20):
        air.sleep_until(second)
        lags.append(air.now() - viewer.press("bookmark", "bookmarked") / FPS)
    print(f"a box at the edge is {min(lags):.2f} to {max(lags):.2f} s behind the feed")
    see_the_end(viewer, air)
    expected = SENT[viewer.admission["frame"]:]
    assert decode_numbers("-i", folder / "edge.ts")[:len(expected)] == expected
    assert max(lags) <= MOST_BEHIND_S


def box_that_scans(cluster, air, folder, subscriber):
    film = folder / f"{subscriber}.ts"
    viewer = Watcher(cluster, subscriber, film, "--start", 0)
    time.sleep(3)
    landed = viewer.press("scan 8", "playing")
    assert air.now() - landed / FPS <= MOST_BEHIND_S
    see_the_end(viewer, air)
    seen = decode_numbers("-i", film)
    first, *scanned, last = runs_of(seen[:seen.index(SENT[-1]) + 1])
    assert first.start == 0 and last.start <= landed
    assert scanned and all(run.start % KEY_FRAME_EVERY == 0 for run in scanned)


def page_that_scans(cluster, air, folder):
    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", folder)
        page.open_film(token(cluster, 20), ".start")
        assert wait_until(lambda: page.shown()[1:])[0] < FPS
        time.sleep(3)
        page.press("#forward", "scanning")
        page.one("#player[data-state=playing]")
        time.sleep(2)
        page.shown()
        # Each look compares the number in the picture with the frame that the page names.
        wait_until(lambda: page.frame() > LAST_SECOND - FPS, SECONDS)
        page.one("#player[data-state=closed]")
        shown = page.shown()
        print(f"the page drew {len(shown)} of frames {shown[0]} to {shown[-1]}")
        assert shown == sorted(shown) and shown[-1] >= SENT[-1]
        assert not page.all("#notices .gap")


def hls_js_that_seeks(cluster, air, reordered):
    with hls_js_in_chromium() as player:
        player.play(hls_url(cluster, 21) + "&start=0")
        assert player.watch_past(3 * FPS, reordered)[0] < FPS
        player.run("video.currentTime = hls.liveSyncPosition")
        air.sleep_until(SECONDS)
        wait_until(lambda: player.run("return video.ended || failures.length"))
        player.run(f"seen = seen.filter(([, byTime]) => byTime < {SENT[-1]})")  # but the slates
        seen = player.watch_past(LAST_SECOND, reordered)
        leaps = [(one, later) for one, later in zip(seen, seen[1:]) if not 0 <= later - one < FPS]
        print(f"hls.js showed {len(seen)} frames, with the leaps {leaps}")
        assert len(leaps) == 1


@pytest.mark.parametrize("pictures, coding, reordered",
                         [("kept", CLOSED_GROUPS, 2), ("encoded", BROADCAST, 0)])
def test_every_frame_is_recorded_and_seen(cluster, tmp_path, pictures, coding, reordered):
    feed, group = make_feed(tmp_path, SECONDS, coding), free_group(cluster)
    order(cluster, f"udp://{group}", "--for", SECONDS + 8)
    air = Air(group)
    with (on_air(feed, f"udp://{group}", wraps_after_s=150),
          concurrent.futures.ThreadPoolExecutor(8) as pool):
        air.await_start()
        air.sleep_until(30)
        viewers = [pool.submit(box_at_the_edge, cluster, air, tmp_path),
                   *(pool.submit(box_that_scans, cluster, air, tmp_path, n) for n in (11, 12, 13)),
                   pool.submit(page_that_scans, cluster, air, tmp_path),
                   pool.submit(hls_js_that_seeks, cluster, air, reordered)]
        wait_until(lambda: len(sessions(cluster)) == len(viewers))
        cause_faults(cluster, air)
    failures = [viewer.exception() for viewer in viewers if viewer.exception()]
    for failure in failures:
        traceback.print_exception(failure)
    assert cluster.json("capture", "list")["captures"][0]["pictures"] == pictures
    wait_until(lambda: listed(cluster)["state"] == "on view")
    cluster.kvod("export", TITLE, "--output", tmp_path / "film.ts")
    assert decode_numbers("-i", tmp_path / "film.ts")[:len(SENT)] == SENT
    assert_sound_in_step(tmp_path / "film.ts", SECONDS)
    assert not failures

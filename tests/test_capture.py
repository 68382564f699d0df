"""`kvod capture`: a real feed, real recorders, and viewers of the programme while it grows."""

import signal
import time

import pytest

from browsers import Page, chromium, hls_js_in_chromium
from feeds import (BROADCAST, CLOSED_GROUPS, figures, frames_stored, free_group, listed, make_feed,
                   on_air, order, order_and_extend)
from film_checks import assert_sound_in_step, ffmpeg
from harness import Cluster, wait_until
from players import CableBox, hls_url, rtsp_url
from viewing import FPS, TITLE, Watcher, decode_numbers, runs_of, token


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--recorders", 2) as running:
        yield running


def exported_frames(cluster, film):
    cluster.kvod("export", TITLE, "--output", film, "--force")
    ffmpeg("-i", film, "-f", "null", "-")
    return decode_numbers("-i", film)


def test_no_frame_is_lost_with_a_recorder_or_a_server_and_it_becomes_a_film(cluster, tmp_path):
    seconds = 30
    feed, url = make_feed(tmp_path, seconds, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order_and_extend(cluster, url, 20)
    with on_air(feed, url, wraps_after_s=10) as sender:
        wait_until(lambda: frames_stored(cluster) > 6 * FPS and listed(cluster))
        assert listed(cluster)["state"] == "recording"
        behind = Watcher(cluster, 10, tmp_path / "behind.ts", "--start", 0)
        live = Watcher(cluster, 11, tmp_path / "live.ts", "--start", "live")
        marked = live.press("bookmark", "bookmarked")
        cluster.signal("recorder:0")
        wait_until(lambda: frames_stored(cluster) > 14 * FPS and figures(cluster, 0, "blocks"))
        cluster.signal("server:0")
        wait_until(lambda: frames_stored(cluster) > 22 * FPS)
        cluster.signal("recorder:1", signal.SIGSTOP)
        sender.wait()
        cluster.signal("recorder:1", signal.SIGCONT)
    cluster.kvod("capture", "stop", TITLE)
    assert cluster.json("capture", "list")["captures"][0]["pictures"] == "kept"

    sent = list(range(seconds * FPS))
    for viewer, output in (behind, "behind.ts"), (live, "live.ts"):
        assert viewer.await_notice("closed")["text"] == "The end"
        assert viewer.process.wait(60) == 0
        assert not [notice for notice in viewer.notices if notice["event"] == "gap"]
        first = viewer.admission["frame"]
        assert decode_numbers("-i", tmp_path / output)[:len(sent) - first] == sent[first:]
    assert live.admission["frame"] > FPS

    wait_until(lambda: listed(cluster)["state"] == "on view")
    assert exported_frames(cluster, tmp_path / "film.ts")[:len(sent)] == sent
    assert_sound_in_step(tmp_path / "film.ts", seconds)
    later = Watcher(cluster, 11, tmp_path / "later.ts")
    assert later.admission["bookmarks"] == [marked] and "live_edge" not in later.admission
    later.quit()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a start is granted on film that has yet to be stored")
def test_the_picture_goes_on_while_a_jump_waits_for_a_late_recording(cluster, tmp_path):
    feed, url = make_feed(tmp_path, 60, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    order(cluster, url)
    with on_air(feed, url, wraps_after_s=100):
        wait_until(lambda: frames_stored(cluster) > 20 * FPS and listed(cluster))
        stored = frames_stored(cluster)
        for recorder in "recorder:0", "recorder:1":
            cluster.signal(recorder, signal.SIGSTOP)
        try:
            time.sleep(6)  # until the live edge has passed all that is stored
            viewer = Watcher(cluster, 10, tmp_path / "seen.ts", "--start", 0)
            missing = viewer.press("live", "gap")
            viewer.process.kill()
        finally:
            for recorder in "recorder:0", "recorder:1":
                cluster.signal(recorder, signal.SIGCONT)
    if missing < stored:
        pytest.fail(f"frame {missing} was not shown, though {stored} were stored")


def test_a_broadcast_by_rtp_is_encoded_and_plays_in_the_page_and_by_hls(cluster, tmp_path):
    feed, url = make_feed(tmp_path, 120, BROADCAST), f"rtp://{free_group(cluster)}"
    site = f"http://{cluster.nodes['gateway:0']['second_address']}"
    order(cluster, url, "--keep", 0)
    with on_air(feed, url, wraps_after_s=5):
        with chromium() as driver:
            wait_until(lambda: frames_stored(cluster) > 10 * FPS and listed(cluster))
            page = Page(driver, site, tmp_path)
            page.open_film(token(cluster, 20), ".start")
            wait_until(lambda: page.text("#live")[0].endswith("behind"))
            page.press("#forward", "scanning")
            page.one("#player[data-state=playing]")
            page.press("#toggle", "paused")
            caught_up = page.still_frame()
            assert caught_up > 6 * FPS
            page.one("#live:enabled")
            page.press("#live", "playing")
            wait_until(lambda: page.frame() > caught_up + FPS)

        with hls_js_in_chromium() as player:
            player.play(hls_url(cluster, 21) + "&start=0")
            assert player.watch_past(2 * FPS)[0] < FPS
            player.play(hls_url(cluster, 22) + "&start=live")
            seen = player.watch_past(frames_stored(cluster) + FPS)
            assert seen[0] > caught_up and seen == sorted(seen)

        for subscriber, start in (23, "live"), (24, 600):
            with CableBox(f"{rtsp_url(cluster, subscriber)}&start={start}") as box:
                assert box.ask("PLAY") == 200
                wait_until(lambda: box.watch(0.5) or box.film)

        assert cluster.json("capture", "list")["captures"][0]["pictures"] == "encoded"
        so_far = exported_frames(cluster, tmp_path / "so-far.ts")
        assert runs_of(so_far) == [range(len(so_far))]
        assert_sound_in_step(tmp_path / "so-far.ts", len(so_far) // FPS)
        cluster.kvod("capture", "stop", TITLE)
        # The players that left without a word may only be paused, until their viewings are ended.
        for subscriber in range(20, 25):
            cluster.kvod("subscriber", "block", subscriber)
        wait_until(lambda: not cluster.json("capture", "list")["captures"])
    assert not cluster.json("titles")["titles"]
    wait_until(lambda: not list(cluster.folder.glob("server-*/*.recording")))


def test_an_order_outlasts_a_restore_and_a_feed_that_never_comes_is_a_fault(cluster, tmp_path):
    order(cluster, f"udp://{free_group(cluster)}", "--for", 3600)
    wait_until(lambda: "feed_missing" in cluster.http("recorder:0", "/metrics")[1])
    assert "has had no picture" in cluster.kvod("status", expect=1).stdout
    cluster.kvod("backup", tmp_path / "backup")
    with Cluster(tmp_path / "other") as other:
        other.kvod("restore", tmp_path / "backup")
        assert other.json("capture", "list") == cluster.json("capture", "list")
    cluster.kvod("capture", "stop", TITLE)
    cluster.wait_until_healthy()
    assert not cluster.json("titles")["titles"]

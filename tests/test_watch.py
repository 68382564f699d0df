import array
import os
import pty
import subprocess
import termios
import time
from pathlib import Path

import pytest

from film_checks import ffmpeg, picture_checksums
from harness import wait_until
from viewing import (FPS, FRAMES, TITLE, TONES_HZ, Watcher, decode_numbers,
                     ingest_counter_film, runs_of, share_a_stream, token)

NOWHERE = Path(os.devnull)


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


def test_a_merged_viewer_on_a_lossy_line_sees_the_assets_very_pictures(cluster, tmp_path):
    cluster.kvod("export", TITLE, "--output", tmp_path / "asset.ts")
    asset = picture_checksums(tmp_path / "asset.ts")
    frame_with = {digest: frame for frame, digest in enumerate(asset)}
    assert len(frame_with) == FRAMES

    leader = Watcher(cluster, 10, NOWHERE, "--start", 300)
    viewer = Watcher(cluster, 11, tmp_path / "seen.ts", "--start", 107, "--loss", 0.01)
    wait_until(lambda: share_a_stream(cluster, 10, 11))
    time.sleep(10)  # beyond the patch, into film that came by the shared stream
    paused = viewer.press("pause", "paused")
    time.sleep(2)
    assert viewer.press("play", "playing") == paused
    time.sleep(2)
    scanned_from = viewer.press("scan 8", "scanning")
    time.sleep(3)
    scanned_to = viewer.press("play", "playing")
    time.sleep(2)
    assert viewer.press("jump 1999", "playing") == 1999
    time.sleep(2)
    last = viewer.quit()
    leader.quit()

    ffmpeg("-i", tmp_path / "seen.ts", "-f", "null", "-")
    runs = runs_of([frame_with[digest] for digest in picture_checksums(tmp_path / "seen.ts")])
    before, *scan, after, jumped = runs
    assert before.start == 107 and before.stop > paused + FPS
    pictures = [picture.start for picture in scan]
    assert pictures == sorted(pictures) and len(pictures) > 10
    assert scanned_from <= pictures[0] and pictures[-1] == scanned_to
    assert after.start == scanned_to and len(after) > FPS
    assert jumped == range(1999, last + 1)
    assert not [notice for notice in viewer.notices + leader.notices if notice["event"] == "gap"]


def test_each_subscriber_resumes_from_their_own_place_and_bookmarks(cluster, tmp_path):
    first = Watcher(cluster, 20, NOWHERE, "--start", 1000)
    bookmark = first.press("bookmark", "bookmarked")
    first.press("goto 1:00", "playing")
    left_at = first.quit()

    again = Watcher(cluster, 20, tmp_path / "seen.ts")
    time.sleep(1)
    again.quit()
    assert again.admission["bookmarks"] == [bookmark]
    assert decode_numbers("-i", tmp_path / "seen.ts")[0] == left_at >= 60 * FPS

    neighbor = Watcher(cluster, 21, NOWHERE)
    neighbor.quit()
    assert (neighbor.admission["frame"], neighbor.admission["bookmarks"]) == (0, [])


@pytest.mark.parametrize("track", [0, 1])
def test_plays_the_chosen_audio_track_to_the_end(cluster, tmp_path, track):
    seen = tmp_path / "seen.ts"
    cluster.kvod("watch", TITLE, "--start", FRAMES - 50, "--audio", track, "--output", seen,
                 stdin=subprocess.DEVNULL)
    assert decode_numbers("-i", seen) == list(range(FRAMES - 50, FRAMES))
    second = array.array("h", ffmpeg("-i", seen, "-ss", 0.5, "-t", 1, "-ac", 1, "-f", "s16le", "-"))
    rises = sum(a < 0 <= b for a, b in zip(second, second[1:]))
    assert rises == pytest.approx(TONES_HZ[track], abs=5)


def test_a_slow_reader_misses_nothing(cluster, tmp_path):
    watch = cluster.spawn("watch", TITLE, "--subscriber", 30, "--start", FRAMES - 400, "--output",
                          "-", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE)
    assert any(line.startswith(b"Paused") for line in watch.stderr)
    (tmp_path / "seen.ts").write_bytes(watch.stdout.read())
    assert watch.wait(60) == 0
    assert decode_numbers("-i", tmp_path / "seen.ts") == list(range(FRAMES - 400, FRAMES))


def test_on_a_terminal_it_opens_a_player_and_takes_keys(cluster, tmp_path, monkeypatch):
    (tmp_path / "mpv.conf").write_text(f"vo=null\nao=null\nlog-file={tmp_path}/mpv.log\n")
    monkeypatch.setitem(cluster.environment, "MPV_HOME", str(tmp_path))
    keyboard, terminal = pty.openpty()
    watch = cluster.spawn("watch", TITLE, "--subscriber", 40, "--start", 0, stdin=terminal,
                          stderr=subprocess.PIPE, text=True)
    for key, notice in [("", "Playing"), ("5", "Playing from 0:01:00"), (" ", "Paused"),
                        ("\x1b[B", "Playing from 0:00:0"), ("f", "Fast-forward at 4x"),
                        ("f", "Fast-forward at 8x"), (" ", "Playing"), ("a", "Audio track 1")]:
        os.write(keyboard, key.encode())
        assert any(line.startswith(notice) for line in watch.stderr), notice
    log = tmp_path / "mpv.log"
    wait_until(lambda: log.exists() and "first video frame after restart shown" in log.read_text())
    os.write(keyboard, b"q")
    assert watch.wait(60) == 0
    assert termios.tcgetattr(terminal)[3] & termios.ECHO


def test_says_why_it_cannot_play(cluster):
    def complaint(*arguments, expect=1):
        return cluster.kvod("watch", *arguments, "--output", NOWHERE, expect=expect,
                            stdin=subprocess.DEVNULL).stderr

    assert "no such title" in complaint("Casablanca")
    assert "no audio track 2" in complaint(TITLE, "--audio", 2, expect=2)
    assert "malformed" in complaint(TITLE, "--token", "nonsense", expect=2)
    assert "expired" in complaint(TITLE, "--token", token(cluster, 50, "--hours", 0))
    genuine = token(cluster, 51)
    assert "billing key" in complaint(TITLE, "--token", genuine[:8] + "Z" + genuine[9:])


def test_a_session_outlives_its_token_even_through_a_failover(cluster, tmp_path):
    brief = token(cluster, 60, "--hours", 6 / 3600)
    viewer = Watcher(cluster, 60, tmp_path / "seen.ts", "--token", brief, "--start", 0, "--node", 0)
    time.sleep(7)
    cluster.signal("access:0")
    viewer.await_notice("moved")
    viewer.press("jump 2000", "playing")
    viewer.press("bookmark", "bookmarked")
    viewer.quit()
    cluster.wait_until_healthy()

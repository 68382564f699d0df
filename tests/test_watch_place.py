"""`kvod watch` saves only a place that its viewer reached, whatever its reader and its node do."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

import pytest

from audit.shifts import TOMORROW
from harness import wait_until
from machines import Machines
from viewing import FPS, FRAMES, TITLE, Watcher, decode_numbers, ingest_counter_film, runs_of, token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("cluster")) as running:
        ingest_counter_film(running)
        yield running
        running.switch_off(*running.running)


def place_of(cluster, subscriber):
    return cluster.json("subscriber", "show", subscriber)["positions"][0]


def await_event(watch, event):
    return next(notice for notice in map(json.loads, watch.stderr) if notice["event"] == event)


def watch_with_a_reader_that_waits(cluster, subscriber, *flags):
    """Returns it once it has paused for that reader."""
    watch = cluster.spawn("watch", TITLE, "--subscriber", subscriber, "--start", 0, "--json",
                          "--output", "-", *flags, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, bufsize=0)
    fcntl.fcntl(watch.stdout, fcntl.F_SETPIPE_SZ, 4096)
    await_event(watch, "paused")
    return watch


def test_a_paused_viewer_stays_on_its_node(cluster):
    watch = Watcher(cluster, 77, Path(os.devnull), "--start", 0)
    time.sleep(1)
    watch.press("pause", "paused")
    time.sleep(6)
    watch.quit()
    assert [notice for notice in watch.notices if notice["event"] == "moved"] == []


def test_film_that_the_reader_never_got_is_not_saved(cluster):
    watch = watch_with_a_reader_that_waits(cluster, 1)
    watch.stdout.close()
    assert watch.wait(60) == 0
    assert place_of(cluster, 1)["frame"] < FPS


def test_film_that_lies_in_the_pipe_is_not_saved(cluster):
    watch = cluster.spawn("watch", TITLE, "--subscriber", 12, "--start", 0, "--output", "-",
                          "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, bufsize=0)
    fcntl.fcntl(watch.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)
    assert watch.stdout.read(188)
    time.sleep(3)
    watch.stdout.close()
    assert watch.wait(60) == 0
    assert place_of(cluster, 12)["frame"] == 0
    assert b'"event":"closed","frame":0,' in watch.stderr.read()


def watch_in_mpv(cluster, folder, monkeypatch, subscriber, start, script=""):
    (folder / "viewer.lua").write_text(script)
    (folder / "mpv.conf").write_text(
        f"vo=null\nao=null\ndemuxer-readahead-secs=60\nscript={folder}/viewer.lua\n")
    monkeypatch.setitem(cluster.environment, "MPV_HOME", str(folder))
    cluster.kvod("watch", TITLE, "--subscriber", subscriber, "--start", start,
                 stdin=subprocess.DEVNULL)


def test_mpv_that_is_paused_in_its_window_is_saved_at_its_picture(cluster, tmp_path, monkeypatch):
    watch_in_mpv(cluster, tmp_path, monkeypatch, 13, 1000, f"""
        mp.observe_property("time-pos", "number", function(_, time)
            if not time or time < 2 or mp.get_property_bool("pause") then return end
            mp.set_property_bool("pause", true)
            mp.add_timeout(3, function()
                mp.commandv("screenshot-to-file", "{tmp_path}/picture.png", "video")
                mp.command("quit")
            end)
        end)""")
    [on_screen] = decode_numbers("-i", tmp_path / "picture.png")
    assert on_screen - 3 <= place_of(cluster, 13)["frame"] <= on_screen + 1


def test_a_film_that_mpv_has_played_out_is_finished(cluster, tmp_path, monkeypatch):
    watch_in_mpv(cluster, tmp_path, monkeypatch, 14, FRAMES - 2 * FPS)
    assert [place["finished"] for place in place_of(cluster, 14)["screens"]] == [True]


def test_a_tv_that_wakes_by_itself_leaves_the_phones_place(cluster, tmp_path):
    def switch_on(screen, *flags):
        return Watcher(cluster, 15, tmp_path / f"{screen}.ts", *flags,
                       "--token", token(cluster, 15, "--screen", screen, "--screens", 2))

    tv = switch_on(0, "--start", 100)
    tv.await_notice("saved")
    tv.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    phones = switch_on(1, "--start", 2000).quit()
    since = len(tv.notices)
    tv.process.send_signal(signal.SIGCONT)
    woke_at = tv.await_notice("playing", since)["frame"]
    wait_until(lambda: any(notice["event"] == "saved" and notice["frame"] > woke_at
                           for notice in tv.notices))
    tvs = tv.quit()
    phone = switch_on(1)
    phone.quit()
    assert phone.admission["frame"] == phones
    assert phone.admission["others"] == [{"screen": 0, "frame": tvs, "finished": False}]


def test_it_exits_though_its_reader_stays_paused(cluster):
    watch = watch_with_a_reader_that_waits(cluster, 11)
    watch.stdin.write(b"quit\n")
    assert watch.wait(30) == 0
    assert place_of(cluster, 11)["frame"] < FPS


def test_the_pause_for_a_slow_reader_cancels_no_skip(cluster, tmp_path):
    watch = watch_with_a_reader_that_waits(cluster, 2, "--delay-ms", 100)
    for _ in range(2):
        watch.stdin.write(b"skip 40\n")
        time.sleep(0.15)
    time.sleep(2)
    with (tmp_path / "seen.ts").open("wb") as film:
        reader = subprocess.Popen(["cat"], stdin=watch.stdout, stdout=film)
    time.sleep(3)
    watch.stdin.write(b"quit\n")
    assert watch.wait(60) == reader.wait(60) == 0
    first, *_, last = runs_of(decode_numbers("-i", tmp_path / "seen.ts"))
    assert last.start - first.stop >= 79 * FPS


@pytest.mark.parametrize("player", ["ffplay", "mpv"])
def test_with_no_display_it_fails_and_moves_no_place(cluster, tmp_path, monkeypatch, player):
    viewer = Watcher(cluster, 3, tmp_path / "seen.ts", "--start", 1000)
    viewer.await_notice("saved")
    viewer.quit()
    before = place_of(cluster, 3)["frame"]
    (tmp_path / player).symlink_to(shutil.which(player))
    monkeypatch.setattr(cluster, "environment",
                        {"KVOD_CLUSTER": str(cluster.file), "PATH": str(tmp_path)})
    done = cluster.kvod("watch", TITLE, "--subscriber", 3, "--start", 2900, expect=1,
                        stdin=subprocess.DEVNULL)
    assert "no display" in done.stderr
    assert place_of(cluster, 3)["frame"] == before


@pytest.mark.parametrize("fault, keys, status", [("exec 0<&-", "", 1), (":", "quit\n", 0)],
                         ids=["stops reading", "does not quit"])
def test_a_player_that_hangs_as_it_ends_is_killed(cluster, tmp_path, monkeypatch, fault, keys,
                                                  status):
    player = tmp_path / "mpv"
    player.write_text(f"#!/bin/sh\ntrap '' TERM\n{fault}\nexec /bin/sleep 100\n")
    player.chmod(0o755)
    monkeypatch.setattr(cluster, "environment",
                        {"KVOD_CLUSTER": str(cluster.file), "PATH": str(tmp_path)})
    done = cluster.kvod("watch", TITLE, "--subscriber", 30, expect=status, input=keys, timeout=60)
    assert ("the player failed" in done.stderr) == (status != 0)


@pytest.mark.parametrize("paused", ["false", "true"])
def test_at_the_films_end_mpv_is_waited_for_only_if_it_is_paused(cluster, tmp_path, monkeypatch,
                                                                 paused):
    player, ended = tmp_path / "mpv", tmp_path / "ended"
    player.write_text(f"""#!/bin/sh
exec >/dev/null 2>&1
/bin/cat
echo '{{"name": "pause", "data": {paused}}}' >&3
for _ in $(/usr/bin/seq {12 if paused == "true" else 100}); do /bin/sleep 1; done
: >{ended}
""")
    player.chmod(0o755)
    monkeypatch.setattr(cluster, "environment",
                        {"KVOD_CLUSTER": str(cluster.file), "PATH": str(tmp_path)})
    cluster.kvod("watch", TITLE, "--subscriber", 132, "--start", 2980, stdin=subprocess.DEVNULL)
    assert ended.exists() == (paused == "true")


def watch_in_ffplay(cluster, folder, monkeypatch, subscriber, start, script):
    """The script stands in for it."""
    (folder / "ffplay").write_text(f"#!/bin/sh\nexec 3>&2 >/dev/null 2>&1\n{script}\n")
    (folder / "ffplay").chmod(0o755)
    monkeypatch.setattr(cluster, "environment",
                        {"KVOD_CLUSTER": str(cluster.file), "PATH": str(folder)})
    cluster.kvod("watch", TITLE, "--subscriber", subscriber, "--start", start,
                 stdin=subprocess.DEVNULL)


class WaitedFor(AssertionError):
    pass


@pytest.mark.xfail(raises=WaitedFor, strict=True, reason="ffplay does not say that it is paused")
def test_an_ffplay_that_hangs_at_the_films_end_is_killed(cluster, tmp_path, monkeypatch):
    ended = tmp_path / "ended"
    watch_in_ffplay(cluster, tmp_path, monkeypatch, 133, 2980,
                    f"/bin/cat; for _ in $(/usr/bin/seq 12); do /bin/sleep 1; done; : >{ended}")
    if ended.exists():
        raise WaitedFor


def test_film_that_ffplay_has_only_read_is_not_saved(cluster, tmp_path, monkeypatch):
    watch_in_ffplay(cluster, tmp_path, monkeypatch, 134, 1000,
                    f"{shutil.which('ffmpeg')} -analyzeduration 200000 -f mpegts -i -"
                    f" -an -frames:v {2 * FPS} -f null -")
    assert all(place["frame"] <= 1000
               for place in cluster.json("subscriber", "show", 134)["positions"])


def test_ffplay_is_saved_at_its_clock_and_not_at_what_it_has_read(cluster, tmp_path, monkeypatch):
    """The real one shows two seconds. Its reader then takes four more, as a paused ffplay does."""
    watch_in_ffplay(cluster, tmp_path, monkeypatch, 135, 1000,
                    f'{shutil.which("ffmpeg")} -analyzeduration 200000 -f mpegts -i - -copyts'
                    f' -muxdelay 0 -c copy -frames:v {2 * FPS} -f mpegts - |'
                    f' SDL_VIDEODRIVER=dummy SDL_AUDIODRIVER=dummy {shutil.which("ffplay")} "$@"'
                    f' 2>&3; {shutil.which("timeout")} 4 /bin/cat; exit 0')
    assert 1000 + FPS < place_of(cluster, 135)["frame"] <= 1000 + 3 * FPS


def test_it_takes_the_longest_token_and_refuses_a_longer_line(cluster):
    labels = [word for n in range(31) for word in ("--allow", f"label-{n}")]
    longest = token(cluster, 4, *labels, "--film", TITLE)
    watch = cluster.spawn("watch", TITLE, "--subscriber", 4, "--output", os.devnull, text=True,
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert watch.stderr.readline().startswith("Playing")
    said = watch.communicate(f"token {longest}\njump 5{' ' * 2000}00\nquit\n", timeout=60)[1]
    assert [line for line in said.splitlines() if line.startswith("kvod:")] == [
        "kvod: a command has at most 1024 bytes"]


@pytest.fixture
def node_a_day_ahead(cluster, tmp_path, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", TOMORROW, "-o", tmp_path / "tomorrow.so"], check=True)
    cluster.switch_off("access:0")
    with monkeypatch.context() as patch:
        patch.setitem(cluster.environment, "LD_PRELOAD", str(tmp_path / "tomorrow.so"))
        cluster.switch_on("access:0")
    wait_until(lambda: cluster.status("access:0").get("serving"))
    yield 0
    cluster.switch_off("access:0")
    cluster.switch_on("access:0")
    cluster.wait_until_healthy()


def test_one_nodes_wrong_clock_dates_nothing(cluster, tmp_path, node_a_day_ahead):
    viewer = Watcher(cluster, 5, tmp_path / "seen.ts", "--start", 1000, "--node", node_a_day_ahead,
                     "--token", token(cluster, 5, "--hours", 72))
    viewer.await_notice("saved")
    viewer.quit()
    [record] = wait_until(lambda: cluster.kvod("records", "--subscriber", 5).stdout.splitlines())
    for date in place_of(cluster, 5)["saved_at"], json.loads(record)["began"]:
        assert abs(datetime.fromisoformat(date).timestamp() - time.time()) < 600


@contextlib.contextmanager
def on_a_member_a_day_ahead_while_another_is_down(cluster, tmp_path, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", TOMORROW, "-o", tmp_path / "tomorrow.so"], check=True)
    cluster.switch_off("store:0")
    try:
        with monkeypatch.context() as patch:
            patch.setitem(cluster.environment, "LD_PRELOAD", str(tmp_path / "tomorrow.so"))
            cluster.switch_on("store:0")
            cluster.wait_until_healthy()
            cluster.switch_off("store:1")
            yield
    finally:
        for member in "store:1", "store:0":
            if member in cluster.running:
                cluster.switch_off(member)
            cluster.switch_on(member)
            cluster.wait_until_healthy()


def test_forget_does_not_count_a_members_wrong_clock_twice(cluster, tmp_path, monkeypatch):
    with on_a_member_a_day_ahead_while_another_is_down(cluster, tmp_path, monkeypatch):
        refusal = cluster.kvod("subscriber", "forget", 31, expect=1).stderr
    assert "do not agree on the date" in refusal


def test_a_block_is_not_dated_by_a_members_wrong_clock(cluster, tmp_path, monkeypatch):
    with on_a_member_a_day_ahead_while_another_is_down(cluster, tmp_path, monkeypatch):
        cluster.kvod("subscriber", "block", 131)
    since = cluster.json("subscriber", "show", 131)["blocked_since"]
    assert datetime.fromisoformat(since).timestamp() <= time.time() + 600


class SilentTooLong(AssertionError):
    pass


@pytest.mark.xfail(raises=SilentTooLong, strict=True,
                   reason="a box that is not run cannot name its gap")
def test_a_box_that_is_held_up_at_the_end_of_a_stall_names_its_gap_in_time(cluster, tmp_path):
    film = tmp_path / "seen.ts"
    viewer = Watcher(cluster, 6, film, "--start", 0)
    viewer.await_notice("saved")
    nodes = [cluster.running[node] for node in ("access:0", "access:1")]
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: film.stat().st_size and time.time() - film.stat().st_mtime > 1.2)
        viewer.process.send_signal(signal.SIGSTOP)
        time.sleep(1.2)
        last_picture = film.stat().st_mtime
        viewer.process.send_signal(signal.SIGCONT)
        viewer.await_notice("gap")
    finally:
        for node in nodes:
            node.send_signal(signal.SIGCONT)
    if time.time() - last_picture > 2:
        raise SilentTooLong

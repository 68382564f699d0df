"""Operating flash at the access nodes."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from film_checks import SMALL_STREAMS, make_small_film
from harness import Cluster, wait_until
from machines import Machines
from viewing import TITLE, Watcher

HUB = ["access:0", "access:1"]


class Site(Cluster):
    """One short film, and two access nodes with a drive each."""

    def __init__(self, folder):
        super().__init__(folder, "--bitrate-kbps", 1000)
        with self:
            self.ingest("testsrc")
            assert "has flash" in self.kvod("flash", "pin", "film-1", expect=1).stderr
            forecast = self.kvod("ingest", folder / "film-1.mp4", "--expect-rank", 1, expect=1)
            assert "has flash" in forecast.stderr
        text = self.file.read_text()
        self.file.write_text(text.replace("[[access]]", "[[access]]\nflash = { size_gb = 0.1 }"))
        self.start()

    def ingest(self, picture, *flags):
        film = self.folder / "film-1.mp4"
        subprocess.run(["ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", f"{picture}=d=5",
                        "-pix_fmt", "yuv420p", film], check=True)
        self.kvod("ingest", film, *flags)

    def pin(self):
        self.kvod("flash", "pin", "film-1")
        self.wait_until_filled()

    def wait_until_filled(self):
        both = ["access:0", "access:1"]
        wait_until(lambda: [(title["nodes"], title["scan_track_nodes"])
                            for title in self.json("flash")["titles"]] == [(both, both)])

    def flash(self):
        return self.status("access:0").get("flash") or {}

    def tracks(self):
        return list(self.folder.glob("**/access-0/flash/*.play"))

    def watch(self):
        out = self.folder / "out.ts"
        command = ["watch", "film-1", "--node", 0, "--start", 0, "--output", out]
        assert self.spawn(*command, stdin=subprocess.PIPE).wait(60) == 0
        return out.read_bytes()


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as cluster:
        yield cluster


def test_a_title_with_renditions_counts_as_one(site):
    site.ingest("testsrc2", "--replace", "--renditions", "144p:300")
    site.pin()
    assert len(site.tracks()) == 2
    assert site.flash()["titles"] == 1


def test_a_title_that_is_expected_to_be_watched_is_written_before_it_is(site: Site) -> None:
    def listed() -> list[tuple[int, int]]:
        return [(row["expected_rank"], len(row["nodes"])) for row in site.json("flash")["titles"]]

    site.ingest("testsrc2", "--replace", "--expect-rank", 20)
    wait_until(lambda: listed() == [(20, 2)])
    site.kvod("flash", "expect", "film-1", 3)
    assert listed() == [(3, 2)]
    site.kvod("flash", "expect", "film-1", 0, expect=2)
    assert "no title" in site.kvod("flash", "expect", "film-3", 1, expect=1).stderr


def test_a_pinned_title_is_written_kept_over_a_restart_and_replaced_when_damaged(site):
    assert "no title" in site.kvod("flash", "pin", "film-3", expect=1).stderr
    from_servers = site.watch()
    site.pin()
    wait_until(lambda: "full with 1 titles" in site.kvod("status").stdout)
    assert "kvod_flash_titles{" in site.http("access:0", "/metrics")[1]
    findings = json.loads(site.kvod("doctor", "--json", expect=None).stdout)
    assert "it reads" in json.dumps(findings)

    site.signal("access:0")
    wait_until(lambda: site.flash().get("written_s") == 0 and site.flash().get("titles") == 1)
    site.wait_until_healthy()
    assert site.watch() == from_servers
    assert site.flash()["reads"] >= 10
    wait_until(lambda: site.json("flash")["titles"][0]["viewings"] > 0)

    [track] = site.tracks()
    with track.open("r+b") as file:
        file.seek(track.stat().st_size // 2)
        file.write(b"rot")
    assert site.watch() == from_servers
    assert site.status("access:0")["events"]["flash_tracks_lost"] == 1
    wait_until(lambda: site.flash()["written_s"] > 0 and site.flash()["titles"] == 1)

    site.kvod("titles", "retire", "film-1")
    wait_until(lambda: not list(site.folder.glob("**/flash/*.play")))


def test_a_replaced_title_is_never_played_from_the_old_copy_and_a_new_drive_fills(site):
    site.pin()
    old_film = site.watch()
    [old_track] = site.tracks()
    site.ingest("smptebars", "--replace")
    new_film = site.watch()
    assert new_film != old_film
    site.wait_until_filled()
    wait_until(lambda: not old_track.exists())
    reads = site.flash()["reads"]
    assert site.watch() == new_film
    assert site.flash()["reads"] >= reads + 10

    # A folder that cannot be opened stands for a dead drive.
    drive = old_track.parent
    dead = drive.with_name("dead")
    dead.touch()

    def kill_the_drive():
        drive.rename(drive.with_name(f"old-{len(list(drive.parent.iterdir()))}"))
        try:
            dead.rename(drive)
        except IsADirectoryError:  # the node has made itself a new folder in between
            return False
        return True

    wait_until(kill_the_drive)
    wait_until(lambda: "flash is out of use" in site.kvod("status", expect=None).stdout)
    assert site.watch() == new_film
    drive.unlink()
    wait_until(site.tracks)
    site.wait_until_healthy()


def test_a_node_is_not_drained_while_only_its_flash_can_feed_its_viewers(tmp_path):
    cluster = Cluster(tmp_path / "state", *SMALL_STREAMS, "--servers", 1)
    with cluster:
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 20), "--name", TITLE)
    text = cluster.file.read_text()
    cluster.file.write_text(text.replace("[[access]]", "[[access]]\nflash = { size_gb = 0.1 }", 1))
    cluster.start()
    with cluster:
        cluster.kvod("flash", "pin", TITLE)
        wait_until(lambda: cluster.json("flash")["titles"][0]["nodes"] == ["access:0"])
        for viewer in range(4):
            flags = ("--node", 0, "--start", 50 * viewer)
            Watcher(cluster, viewer, Path(os.devnull), *flags).press("pause", "paused")
        cluster.kvod("budget", "server:0", 1)
        wait_until(lambda: cluster.status("server:0")["load"]["capacity"] <= 1)
        assert "no room for its viewers" in cluster.kvod("drain", "access:0", expect=1).stderr
        cluster.kvod("budget", "server:0", 20)
        cluster.kvod("drain", "access:0")


def test_a_hub_that_is_cut_off_opens_what_is_on_flash_and_its_records_outlast_a_restart(tmp_path):
    with Machines(tmp_path) as site:
        site.add_film("kept")
        site.switch_off(*HUB)
        text = site.file.read_text()
        site.file.write_text(text.replace("[[access]]", "[[access]]\nflash = { size_gb = 0.1 }"))
        site.switch_on(*HUB)
        site.kvod("flash", "pin", "kept")
        wait_until(lambda: HUB in [title["nodes"] for title in site.json("flash")["titles"]])
        site.kvod("subscriber", "block", 13)
        site.await_copies_of_the_catalog("kept")
        core = [node for node in site.running if node not in HUB]
        site.switch_off(*core)

        def watch(subscriber, *where):
            out = tmp_path / f"{subscriber}.ts"
            watcher = site.spawn("watch", "kept", "--subscriber", subscriber, "--output", out,
                                 *where, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            watcher.wait(60)
            return watcher.stderr.read(), out.stat().st_size if out.exists() else 0

        def restart_the_hub():
            site.switch_off(*HUB)
            site.switch_on(*HUB)

        assert watch(11, "--start", 0)[1] > 0
        restart_the_hub()
        assert watch(12, "--start", 0)[1] > 0
        assert "blocked" in watch(13, "--start", 0)[0]
        restart_the_hub()

        site.switch_on(*core)
        site.await_members()
        wait_until(lambda: not list(tmp_path.glob("access-*/outbox/*")))
        records = [json.loads(line) for line in site.kvod("records").stdout.splitlines()]
        assert [(one["subscriber"], one["reason"]) for one in records] == [(11, "end"), (12, "end")]
        assert all(one["watched_s"] > 1.5 for one in records)

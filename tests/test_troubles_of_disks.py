"""Each trouble of a disk or a flash drive is named while it lasts, and then clears."""

import pytest

from film_checks import make_small_film
from harness import wait_until
from walled import Walled

SERVERS = ["server:0", "server:1", "server:2"]


@pytest.fixture
def cluster(tmp_path):
    with Walled(tmp_path) as running:
        running.kvod("ingest", make_small_film(tmp_path / "film.mp4", 20), "--name", "film")
        yield running


@pytest.fixture
def drive(cluster):
    """The folder of access:0's flash, which has the film."""
    cluster.restart_with("[[access]]", "[[access]]\nflash = { size_gb = 0.2 }")
    cluster.kvod("flash", "pin", "film")
    wait_until(lambda: cluster.json("flash")["titles"][0]["nodes"] == ["access:0"])
    return cluster.folder / "access-0" / "flash"


def test_disks_that_are_away_with_every_copy_of_a_film(cluster):
    folders = [cluster.folder / server.replace(":", "-") for server in SERVERS]
    for folder in folders:
        folder.rename(folder.with_suffix(".away"))
    cluster.assert_lasting("server:0", "disk")
    cluster.assert_lasting("server:0", "film_lost")
    assert cluster.health("server:0") == 503
    for folder in folders:
        folder.with_suffix(".away").rename(folder)
    cluster.assert_clears("server:0", "disk")
    cluster.assert_clears("server:0", "film_lost")


def test_a_disk_that_is_slow(cluster):
    files = list((cluster.folder / "server-0").iterdir())
    assert any(file.suffix == ".asset" for file in files)
    with cluster.tampering("server:0", "pread64", "delay_enter=1500ms", files):
        cluster.play_crowd(30)
        cluster.assert_lasting("server:0", "disk_slow")
    cluster.assert_clears("server:0", "disk_slow")


def test_a_bit_rate_below_the_films(cluster):
    cluster.restart_with("bitrate_kbps = 6000", "bitrate_kbps = 100")
    cluster.assert_lasting("server:0", "bitrate_too_low")
    cluster.restart_with("bitrate_kbps = 100", "bitrate_kbps = 6000")
    cluster.assert_clears("server:0", "bitrate_too_low")


def test_a_server_that_is_being_removed(cluster):
    address = cluster.ip("gateway:0")
    cluster.restart_with("[[store]]", f"[[server]]\nid = 3\naddress = '{address}'\n\n[[store]]")
    cluster.wait_until_healthy()
    cluster.kvod("drain", "--remove", "server:0")
    assert not cluster.trouble("server:0", "leaving")["fault"]
    cluster.kvod("drain", "--undo", "server:0")
    cluster.assert_clears("server:0", "leaving")


def test_a_drive_that_is_dead(cluster, drive):
    cluster.play_crowd(10)
    with cluster.tampering("access:0", "pread64,openat", "error=EIO"):
        cluster.assert_lasting("access:0", "flash_dead")
    cluster.assert_clears("access:0", "flash_dead")


def test_a_drive_that_is_slow(cluster, drive):
    cluster.play_crowd(10)
    with cluster.tampering("access:0", "pread64", "delay_enter=600ms", drive.iterdir()):
        cluster.assert_lasting("access:0", "flash_slow")
    cluster.assert_clears("access:0", "flash_slow")


def test_a_drive_that_is_read_only(cluster, drive, tmp_path):
    cluster.run("mount", "--bind", "-o", "ro", drive, drive)
    cluster.kvod("ingest", make_small_film(tmp_path / "other.mp4", 2), "--name", "other")
    cluster.kvod("flash", "pin", "other")
    cluster.assert_lasting("access:0", "flash_unwritable")
    cluster.run("mount", "-o", "remount,bind,rw", drive)
    cluster.assert_clears("access:0", "flash_unwritable")


def test_a_drive_that_is_too_small(cluster, drive):
    cluster.run("mount", "-t", "tmpfs", "-o", "size=60m", "none", drive)
    cluster.assert_lasting("access:0", "flash_full", fault=False)
    cluster.run("mount", "-o", "remount,size=400m", drive)
    cluster.assert_clears("access:0", "flash_full")


def test_a_file_on_flash_that_is_damaged(cluster, drive):
    [track] = drive.glob("*.play")
    with track.open("r+b") as file:
        file.write(bytes(track.stat().st_size // 2))
    cluster.play_crowd(10)
    cluster.assert_lasting("access:0", "flash_damaged", fault=False, polls=1)
    cluster.assert_clears("access:0", "flash_damaged")

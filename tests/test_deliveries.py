"""Sidecars, licence windows, and several ingests of one folder."""

import json
import os
import signal
import subprocess

import pytest

from film_checks import make_small_film
from harness import Cluster, kvod, wait_until
from known_films import KEPT, counter, ffprobe, make, source

pytestmark = pytest.mark.usefixtures("licensed_films_are_retired")

PACKAGE = """<?xml version="1.0" encoding="ISO-8859-1"?>
<!DOCTYPE ADI SYSTEM "ADI.DTD">
<ADI>
  <Metadata><AMS Asset_Class="package" Verb=""/></Metadata>
  <Asset>
    <Metadata>
      <AMS Asset_Class="title"/>
      <App_Data App="MOD" Name="Title" Value="{name}"/>
      <App_Data App="MOD" Name="Series_Name" Value="Rails &amp; Caf\xe9s"/>
      <App_Data App="MOD" Name="Season_Number" Value="2"/>
      <App_Data App="MOD" Name="Episode_ID" Value="7"/>
      <App_Data App="MOD" Name="Rating" Value="TV-PG "/>
      <App_Data App="MOD" Name="Category" Value="Series/Travel"/>
      <App_Data App="MOD" Name="Summary_Short" Value="By night."/>
      <App_Data App="MOD" Name="Licensing_Window_Start" Value="{opens}"/>
      <App_Data App="MOD" Name="Licensing_Window_End" Value="{closes}"/>
    </Metadata>
    <Asset>
      <Metadata>
        <AMS Asset_Class="movie"/>
        <App_Data App="MOD" Name="Content_FileSize" Value="{size}"/>
      </Metadata>
      <Content Value="KVC0001.TS"/>
    </Asset>
    <Asset><Metadata><AMS Asset_Class="preview"/></Metadata><Content Value="trailer.ts"/></Asset>
    <Asset><Metadata><AMS Asset_Class="poster"/></Metadata><Content Value="art.bmp"/></Asset>
  </Asset>
</ADI>
"""


def deliver(folder, name, opens="2020-01-01", closes="2999-12-31"):
    folder.mkdir(exist_ok=True)
    film = make(folder / "kvc0001.ts", *counter(1), *KEPT, "-metadata", f"title={name}")
    (folder / "trailer.ts").write_bytes(film.read_bytes())
    make(folder / "art.bmp", *source("testsrc2=s=1000x1000"), "-frames:v", 1)
    text = PACKAGE.format(name=name, opens=opens, closes=closes, size=film.stat().st_size)
    (folder / "ADI.XML").write_text(text, encoding="latin-1")
    return folder


def listed(cluster, name):
    titles = cluster.json("titles")["titles"]
    return next(title for title in titles if title["name"] == name and not title["retired"])


def poster_size(cluster, name, folder):
    cluster.kvod("export", name, "--poster", "--force", "--output", folder / "poster.jpg")
    [image] = ffprobe(folder / "poster.jpg", "-show_streams")["streams"]
    return image["codec_name"], image["width"], image["height"]


def test_a_package_names_and_describes_its_film(cluster, tmp_path, monkeypatch):
    zoned = cluster.file.with_name("zoned.toml")
    zoned.write_text('time_zone = "America/Denver"\n' + cluster.file.read_text())
    monkeypatch.setitem(cluster.environment, "KVOD_CLUSTER", str(zoned))
    assert cluster.json("ingest", "--label", "basic", deliver(tmp_path / "in", "Night Train"))[
        "title"] == "Night Train"
    assert listed(cluster, "Night Train").items() >= {
        "series": "Rails & Cafés", "season": 2, "episode": 7, "rating": "TV-PG",
        "summary": "By night.", "poster": True, "licence_opens": "2020-01-01T07:00:00Z",
        "licence_closes": "3000-01-01T07:00:00Z"}.items()
    assert listed(cluster, "Night Train")["labels"] == ["Series/Travel", "TV-PG", "basic"]
    assert poster_size(cluster, "Night Train", tmp_path) == ("mjpeg", 320, 320)
    assert cluster.json("ingest", tmp_path / "in" / "ADI.XML")["work"] == "already there"

    before = listed(cluster, "Night Train")
    corrected = make(tmp_path / "corrected.mp4", *counter(1, first=5), *KEPT)
    cluster.kvod("ingest", "--replace", "--name", "Night Train", corrected)
    for key in "series", "labels", "licence_closes":
        assert listed(cluster, "Night Train")[key] == before[key]
    assert poster_size(cluster, "Night Train", tmp_path) == ("mjpeg", 320, 320)


def test_latin_1_is_read_as_windows_1252(tmp_path):
    deliver(tmp_path, "It\x92s late\x85")
    assert json.loads(kvod("ingest", "--dry-run", "--json", tmp_path).stdout)["title"] == (
        "It\u2019s late\u2026")


def test_a_repeat_in_another_time_zone_undoes_nothing(cluster, tmp_path, monkeypatch):
    monkeypatch.setitem(cluster.environment, "TZ", "America/Chicago")
    folder = deliver(tmp_path / "delivery", "Zoned")
    cluster.json("ingest", folder)
    (tmp_path / "ended.toml").write_text("licence_closes = 2021-01-01T00:00:00Z")
    cluster.kvod("titles", "describe", "Zoned", tmp_path / "ended.toml")
    monkeypatch.setitem(cluster.environment, "TZ", "UTC")
    cluster.json("ingest", folder)
    assert listed(cluster, "Zoned")["licence_closes"] == "2021-01-01T00:00:00Z"


def test_outside_its_window_a_film_is_refused_and_the_viewer_is_told_why(cluster, tmp_path):
    def watching(expect):
        return cluster.kvod("watch", "Rental", "--output", os.devnull, expect=expect).stderr

    cluster.kvod("ingest", deliver(tmp_path, "Rental", opens="2998-05-01T20:00:00Z"))
    assert "the licence for this title begins at 2998-05-01 20:00:00 UTC" in watching(1)
    assert "coming" in cluster.kvod("titles").stdout

    (tmp_path / "ended.toml").write_text("licence_closes = 2021-03-04T05:06:07+01:00")
    assert "expired" in cluster.kvod("titles", "describe", "Rental", tmp_path / "ended.toml").stdout
    wait_until(lambda: "the licence for this title ended at 2021-03-04 04:06:07" in watching(1))

    assert cluster.json("ingest", deliver(tmp_path, "Rental"))["work"] == "already there"
    watching(0)


@pytest.mark.parametrize("old, new, reason", [
    ("</ADI>", "", "not sound XML"),
    ("2999-12-31", "2999-02-30", "'2999-02-30' is no time"),
    ("2999-12-31", "infinite-future", "is no time"),
    ("2999-12-31", "2019-12-31", "closes before it opens"),
    ("KVC0001.TS", "other.ts", "other.ts, is missing"),
    ("art.bmp", "trailer.ts", "its poster, trailer.ts, is no"),
    ("art.bmp", "../outside.bmp", "no such file"),
    ('FileSize" Value="', 'FileSize" Value="9', "bytes that its package gives"),
    ('Verb=""', 'Verb="DELETE"', "deletion"),
])
def test_a_film_whose_package_is_unsound_is_not_taken(tmp_path, old, new, reason):
    package = deliver(tmp_path / "in", "Unsound") / "ADI.XML"
    (tmp_path / "outside.bmp").write_bytes((tmp_path / "in" / "art.bmp").read_bytes())
    package.write_bytes(package.read_bytes().replace(old.encode(), new.encode()))
    lines = kvod("ingest", "--dry-run", "--json", tmp_path, expect=1).stdout.splitlines()
    assert lines and all(reason in json.loads(line)["error"] for line in lines)


def deliver_with_subfolder(folder, name):
    package = deliver(folder, name) / "ADI.XML"
    (folder / "media").mkdir()
    (folder / "kvc0001.ts").rename(folder / "media/film.ts")
    package.write_bytes(package.read_bytes().replace(b"KVC0001.TS", b"media/film.ts"))
    return package


def test_a_film_in_a_subfolder_has_its_package_in_whichever_order_they_are_named(tmp_path):
    paths = [tmp_path / "media", deliver_with_subfolder(tmp_path, "Below")]
    for named in paths, paths[::-1]:
        assert json.loads(kvod("ingest", "--dry-run", "--json", *named).stdout)["title"] == "Below"


def test_a_film_in_a_subfolder_of_an_unsound_package_is_not_taken(tmp_path):
    package = deliver_with_subfolder(tmp_path, "Below")
    package.write_bytes(package.read_bytes().replace(b"</ADI>", b""))
    lines = kvod("ingest", "--dry-run", "--json", tmp_path, expect=1).stdout.splitlines()
    assert lines and all("not sound XML" in json.loads(line).get("error", "") for line in lines)


def test_another_film_of_the_same_size_and_date_is_not_taken_for_the_first(cluster, tmp_path):
    films = [make(tmp_path / f"{first}.mp4", *counter(1, first=first), *KEPT) for first in (0, 50)]
    size = max(film.stat().st_size for film in films)
    for film in films:
        os.truncate(film, size)
        os.utime(film, (0, 0))
    cluster.kvod("ingest", films[0], "--name", "Alike")
    assert "another film" in cluster.kvod("ingest", films[1], "--name", "Alike", expect=1).stderr


def test_a_sidecar_of_toml_is_read_strictly_and_other_xml_is_passed_over(tmp_path):
    make(tmp_path / "reel.mp4", *counter(1), *KEPT)
    (tmp_path / "reel.xml").write_text("<movie><title>Other</title></movie>")
    (tmp_path / "reel.toml").write_text('title = "Pilot"\nlicence_opens = "2020-01-01"')
    assert json.loads(kvod("ingest", "--dry-run", "--json", tmp_path).stdout)["title"] == "Pilot"
    (tmp_path / "reel.toml").write_text("licence_ends = 2020-01-01")
    assert "reel.toml: licence_ends" in kvod("ingest", "--dry-run", tmp_path, expect=1).stderr


def test_a_backup_holds_posters_and_windows(cluster, tmp_path):
    cluster.kvod("ingest", deliver(tmp_path / "in", "Kept"))
    cluster.kvod("backup", tmp_path / "backup")
    with Cluster(tmp_path / "other") as other:
        other.kvod("restore", tmp_path / "backup")
        assert listed(other, "Kept")["licence_opens"] == listed(cluster, "Kept")["licence_opens"]
        assert poster_size(other, "Kept", tmp_path) == ("mjpeg", 320, 320)


def test_several_ingests_do_each_film_of_a_folder_once(cluster, tmp_path):
    names = [f"shared-{number}" for number in range(6)]
    for name in names:
        make_small_film(tmp_path / f"{name}.mp4", 1)
    ingests = [cluster.spawn("ingest", "--json", tmp_path, stdout=subprocess.PIPE)
               for _ in range(3)]
    lines = [json.loads(line) for each in ingests for line in each.communicate()[0].splitlines()]
    assert [each.returncode for each in ingests] == [0, 0, 0] and len(lines) == 18
    assert sorted(line["title"] for line in lines if line["work"] == "copied") == names


def test_an_ingest_takes_over_the_film_of_one_that_dies(cluster, tmp_path):
    film = make_small_film(tmp_path / "orphan.mp4", 1)
    held = cluster.status("server:0")["films"]["held"]
    cluster.signal("server:2", signal.SIGSTOP)
    try:
        first = cluster.spawn("ingest", film)
        wait_until(lambda: cluster.status("server:0")["films"]["held"] > held)
        second = cluster.spawn("ingest", film, stderr=subprocess.PIPE, text=True)
        assert "Waiting for 1 films" in second.stderr.readline()
        first.kill()
    finally:
        cluster.signal("server:2", signal.SIGCONT)
    assert second.wait(60) == 0 and listed(cluster, "orphan")["copies"] == 3

"""A film gets its sidecar however the delivery is laid out, or is refused."""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import time
import unicodedata
from pathlib import Path

import pytest

from harness import KVOD, kvod, wait_until
from known_films import KEPT, counter, make, source

pytestmark = pytest.mark.usefixtures("licensed_films_are_retired")

FILM = object()
TOML = 'title = "Named"\nlicence_opens = 2099-01-01\n'
LABELS = 'labels = ["basic"]\n'


def package(*movies, on_title="", on_movie="", fields=""):
    assets = "".join(f'<Asset><Metadata><AMS Asset_Class="movie" {on_movie}/>{fields}</Metadata>'
                     f'<Content Value="{movie}"/></Asset>' for movie in movies)
    return (f'<ADI><Metadata><AMS Asset_Class="package"/></Metadata><Asset><Metadata>'
            f'<AMS Asset_Class="title" {on_title}/><App_Data Name="Title" Value="Named"/>'
            f'<App_Data Name="Licensing_Window_Start" Value="2099-01-01"/></Metadata>'
            f'{assets}</Asset></ADI>')


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    return make(tmp_path_factory.mktemp("film") / "film.ts", *counter(1), *KEPT)


@pytest.fixture
def ingest(film, tmp_path):
    """Lays out files, links and films, and returns what a dry run says of each film."""
    def run(files, given="."):
        for name, content in files.items():
            path = tmp_path / name
            path.parent.mkdir(parents=True, exist_ok=True)
            if content is FILM:
                shutil.copy(film, path)
            elif isinstance(content, Path):
                path.symlink_to(content)
            else:
                path.write_text(content)
        done = subprocess.run([KVOD, "ingest", "--dry-run", "--json", tmp_path / given],
                              capture_output=True, text=True)
        lines = [json.loads(line) for line in done.stdout.splitlines()]
        assert done.returncode == any("error" in line for line in lines), done.stderr
        return {Path(line["file"]).name: line.get("title") or line["error"] for line in lines}
    return run


@pytest.mark.parametrize("files, given", [
    ({"ADI.XML": package("media/a.ts"), "media/a.ts": FILM}, "media"),
    ({"ADI.XML": package(r"x\y\a.ts"), "x/y/a.ts": FILM}, "x/y/a.ts"),
    ({"p/ADI.XML": package("media/a.ts"), "p/media": Path("../disk"), "disk/a.ts": FILM}, "p"),
    ({"ADI.XML": package("hd.ts", "sd.ts"), "hd.ts": FILM, "sd.ts": FILM}, "sd.ts"),
    ({"ADI.XML": package("hd.ts", "sd.ts"), "hd.ts": FILM, "sd.ts": FILM}, "."),
    ({"p/ADI.XML": package("a.ts"), "p/a.ts": Path("../m/real.ts"), "m/real.ts": FILM}, "."),
    ({"p/a.toml": TOML, "p/a.ts": Path("../m/real.ts"), "m/real.ts": FILM}, "."),
    ({"p/ADI.XML": package("a.ts"), "p/a.ts": FILM, "in/link.ts": Path("../p/a.ts")}, "in"),
    ({"p/a.toml": TOML, "p/a.ts": FILM, "in/link.ts": Path("../p/a.ts")}, "in"),
    ({"a.ts": FILM, "a.toml": 'title = "Named"', "meta": Path("."), "b.xml.bak": ""}, "."),
    ({"A.TS": FILM, "A.TOML": TOML}, "."),
    ({"a.ts": FILM, "a.ts.toml": TOML, "a.toml.bak": ""}, "."),
    ({unicodedata.normalize("NFD", "café.ts"): FILM, "café.toml": TOML}, "."),
])
def test_a_sidecar_is_found(ingest, files, given):
    assert list(ingest(files, given).values()) == ["Named"]


@pytest.mark.parametrize("files, given, reason", [
    ({"meta/ADI.XML": package("../media/a.ts")}, "media", "ADI.XML"),
    ({"other/p.xml": package("../media/a.ts")}, ".", "p.xml"),
    ({"meta/ADI.XML": ""}, ".", "ADI.XML"),
    ({"ADI.XML": package("media/a.ts")[:60]}, "media", "not sound XML"),
    ({"media/p.xml": package("a.ts").replace("ADI>", "a:ADI>")}, ".", "p.xml"),
    ({"media/p.xml": package("a.ts").replace("ADI>", "ADI3>")}, ".", "p.xml"),
    ({"media/p.xml": "<AD"}, ".", "p.xml"),
    ({"media/ADI.XML": Path("away/ADI.XML")}, ".", "ADI.XML"),
    ({"media/ADI.XML.part": "<ADI>"}, ".", "ADI.XML.part"),
    ({"media/a.xml.part": package("a.ts")}, ".", "a.xml.part"),
    ({"media/a.xml.txt": package("a.ts")}, ".", "a.xml.txt"),
    ({"media/meta/ADI.XML.part": package("a.ts")}, ".", "ADI.XML.part"),
    ({"media/a.toml": LABELS, "media/ADI.XML": package("a.ts")[:60]}, ".", "not sound XML"),
    ({"media/a.toml": LABELS, "media/p.xml": package("a.mpg")}, ".", "p.xml"),
    ({"package/ADI.XML": package("a.mpg")}, ".", "ADI.XML"),
    ({"media/meta/a.toml": TOML}, ".", "not beside it"),
    ({"p/ADI.XML": package("a.ts"), "media/meta": Path("../p")}, "media", "ADI.XML"),
    ({"p.xml": ""}, "media", "p.xml"),
    ({"media/a.toml": Path("away/a.toml")}, ".", "a.toml"),
    ({"media/a.toml.txt": TOML}, ".", "a.toml.txt"),
    ({"media/a.toml": TOML, "media/A.TOML": TOML}, ".", "both"),
    ({"media/a.toml": ""}, ".", "a.toml: it is empty"),
    ({"media/a.toml": "# The licence\n"}, ".", "a.toml: it is empty"),
    ({"ADI.XML": package("media/a.ts", on_title='Verb="DELETE"')}, ".", "deletion"),
    ({"ADI.XML": package("media/a.ts", on_movie='Verb="delete"'), "media/a.toml": TOML}, ".",
     "deletion"),
])
def test_what_may_be_a_sidecar_and_is_no_use_refuses_its_film(ingest, files, given, reason):
    assert reason in ingest({**files, "media/a.ts": FILM}, given)["a.ts"]


def test_other_films_sidecars_and_faults_are_their_own(ingest):
    said = ingest({"resume.ts": FILM, "résumé.ts": FILM, "resume.toml": TOML, "gone.ts": FILM,
                   "gone.xml": package("gone.ts", on_title='Verb="DELETE"'), "loop": Path("loop"),
                   "loop.ts": Path("loop.ts"), "lost+found/1.ts": "", "late/ADI.XML": ""})
    assert (said["resume.ts"], said["résumé.ts"]) == ("Named", "résumé")
    assert said.keys() == {"resume.ts", "résumé.ts", "gone.ts", "gone.xml", "loop.ts", "ADI.XML"}


@pytest.mark.parametrize("zone", ["CST6CDT,M3.2.0,M11.1.0", "UTC+6", "America/Chicgo"])
def test_a_zone_that_cannot_be_loaded_is_not_taken_for_utc(ingest, monkeypatch, zone):
    monkeypatch.setenv("TZ", zone)
    said = ingest({"a.ts": FILM, "a.toml": TOML, "b.ts": FILM,
                   "b.toml": "licence_opens = 2099-01-01T00:00:00-06:00"})
    assert zone in said["a.ts"] and said["b.ts"] == "b"


def test_a_packages_checksum_is_verified(ingest, film):
    def said(md5):
        fields = f'<App_Data Name="Content_CheckSum" Value="{md5}"/>'
        return ingest({"a.ts": FILM, "ADI.XML": package("a.ts", fields=fields)})["a.ts"]

    assert said(hashlib.md5(film.read_bytes()).hexdigest().upper()) == said("0" * 32) == "Named"
    assert "its checksum is" in said(hashlib.md5(b"another").hexdigest())


@pytest.mark.parametrize("kind", ["jpg", "png", "gif", "bmp"])
def test_half_a_poster_refuses_its_film(ingest, tmp_path, kind):
    poster = make(tmp_path / f"p.{kind}", *source("color=red:s=400x600,noise=alls=20"),
                  "-frames:v", 1)
    files = {"a.ts": FILM, "a.toml": f'poster = "p.{kind}"'}
    assert ingest(files) == {"a.ts": "a"}
    os.truncate(poster, poster.stat().st_size // 2)
    assert "its poster" in ingest(files)["a.ts"]


def child_of(parent):
    for status in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{parent}\n".encode() in status.read_bytes():
                return int(status.parent.name)
    return None


def test_a_film_whose_process_dies_stops_no_other(film, tmp_path):
    make(tmp_path / "a.mkv", *source("color=s=640x360:r=1/600:d=3600"), *KEPT)
    shutil.copy(film, tmp_path / "b.ts")
    with subprocess.Popen([KVOD, "ingest", "--dry-run", "--json", "--jobs", "1", tmp_path],
                          stdout=subprocess.PIPE) as command:
        try:
            os.kill(wait_until(lambda: child_of(command.pid)), signal.SIGKILL)
            first, second = map(json.loads, command.communicate()[0].splitlines())
        finally:
            command.kill()
    assert command.returncode == 1
    assert "ended by a signal" in first["error"] and second["title"] == "b"


def test_a_folder_with_no_film_stops_no_other(film, tmp_path):
    done = kvod("ingest", "--dry-run", tmp_path, film, expect=1)
    assert "there is no film" in done.stderr and "copied" in done.stdout


def listed(cluster, name):
    return next((each for each in cluster.json("titles")["titles"] if each["name"] == name), None)


def test_a_links_labels_do_not_hide_its_targets_window(cluster, film, tmp_path):
    (tmp_path / "p").mkdir()
    (tmp_path / "in").mkdir()
    shutil.copy(film, tmp_path / "p/a.ts")
    (tmp_path / "p/ADI.XML").write_text(package("a.ts"))
    (tmp_path / "in/link.ts").symlink_to("../p/a.ts")
    (tmp_path / "in/link.toml").write_text(LABELS)
    cluster.json("ingest", tmp_path / "in")
    title = listed(cluster, "link")
    assert title["licence_opens"] and title["labels"] == ["basic"]


def test_an_ingest_that_began_earlier_leaves_a_newer_window(cluster, tmp_path):
    later = make(tmp_path / "z.ts", *counter(2), *KEPT)
    later.with_suffix(".toml").write_text(LABELS)
    cluster.json("ingest", later)
    make(tmp_path / "a.mkv", *source("color=s=640x360:r=1/600:d=3600"), *KEPT)
    earlier = cluster.spawn("ingest", "--jobs", 1, tmp_path, stderr=subprocess.PIPE, text=True)
    busy = wait_until(lambda: child_of(earlier.pid))
    os.kill(busy, signal.SIGSTOP)
    try:
        later.with_suffix(".toml").write_text(LABELS + "licence_closes = 2020-01-01")
        cluster.json("ingest", later)
    finally:
        os.kill(busy, signal.SIGKILL)
    assert "its licence window changed" in earlier.communicate()[1]
    assert listed(cluster, "z")["licence_closes"]


def test_a_sidecar_that_arrives_while_the_copies_are_made_refuses_its_film(cluster, tmp_path):
    def copies():
        return {*cluster.file.parent.glob("server-*/*.partial"),
                *cluster.file.parent.glob("server-*/*.asset")}

    # On a busy machine the title may be on its way to the catalog before the ingest is paused.
    for seconds in range(20, 30):
        late = make(tmp_path / f"late-{seconds}.ts", *counter(seconds), *KEPT)
        before = copies()
        command = cluster.spawn("ingest", late, stderr=subprocess.PIPE, text=True)
        while command.poll() is None and copies() <= before:
            time.sleep(0.001)
        command.send_signal(signal.SIGSTOP)
        late.with_suffix(".toml").write_text("licence_closes = 2020-01-01")
        command.send_signal(signal.SIGCONT)
        said = command.communicate()[1]
        if command.returncode:
            break
    assert "its licence window changed" in said
    assert not listed(cluster, late.stem)

"""No ingest undoes what the operator did, before it or while it runs."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path
from unittest import mock

import pytest

from film_checks import make_film, make_small_film
from harness import wait_until

CLOSED = "2020-01-01T00:00:00Z"


def editions(cluster, *names):
    return [title for title in cluster.json("titles")["titles"] if title["name"] in names]


def on_view(cluster, *names):
    return [title for title in editions(cluster, *names) if not title["retired"]]


def close_licence(cluster, name, folder, more=""):
    (folder / "update.toml").write_text(f"licence_closes = {CLOSED}\n{more}")
    cluster.kvod("titles", "describe", name, folder / "update.toml")


def has_written_in(folder, process):
    with contextlib.suppress(OSError):
        return any(os.readlink(file).startswith(str(folder)) and file.stat().st_size > 0
                   for file in Path(f"/proc/{process.pid}/fd").iterdir())


def replace_during(cluster, name, master, change):
    """Makes the change while the new master is being encoded."""
    scratch = master.parent / "scratch"
    scratch.mkdir()
    with mock.patch.dict(cluster.environment, TMPDIR=str(scratch)):
        ingest = cluster.spawn("ingest", master, "--name", name, "--replace",
                               stderr=subprocess.PIPE, text=True)
    while not has_written_in(scratch, ingest):
        assert ingest.poll() is None
    ingest.send_signal(signal.SIGSTOP)
    change()
    ingest.send_signal(signal.SIGCONT)
    said = ingest.communicate(timeout=120)[1]
    return ingest.returncode, said


@pytest.fixture
def masters(tmp_path):
    """The second takes a while to encode."""
    return [make_small_film(tmp_path / "first.mp4", 1),
            make_film(tmp_path / "second.ts", "-c:v", "mpeg2video", picture="s=320x180:r=25:d=40")]


def test_a_replace_inherits_what_was_changed_while_it_ran(cluster, masters, tmp_path):
    cluster.kvod("ingest", masters[0], "--name", "changed", "--label", "basic")

    def change():
        close_licence(cluster, "changed", tmp_path, 'labels = ["premium"]')
        cluster.kvod("titles", "rename", "changed", "The Changed")

    assert replace_during(cluster, "changed", masters[1], change)[0] == 0
    [title] = on_view(cluster, "changed", "The Changed")
    assert (title["name"], title["licence_closes"], title["labels"]) == (
        "The Changed", CLOSED, ["premium"])
    assert len(editions(cluster, "The Changed")) == 2
    again = cluster.json("ingest", masters[1], "--name", "changed", "--replace")
    assert (again["work"], again["title"]) == ("already there", "The Changed")


def test_a_replace_fails_if_its_title_was_retired_meanwhile(cluster, masters):
    cluster.kvod("ingest", masters[0], "--name", "gone")
    code, said = replace_during(cluster, "gone", masters[1],
                                lambda: cluster.kvod("titles", "retire", "gone"))
    assert code == 1 and "retired" in said
    assert not on_view(cluster, "gone")


def test_ingesting_a_library_again_undoes_nothing(cluster, tmp_path):
    library = tmp_path / "library"
    library.mkdir()
    names = "described", "labelled", "retired", "renamed", "renamed and lost"
    for name in names:
        make_small_film(library / f"{name}.mp4", 1)
        (library / f"{name}.toml").write_text('licence_closes = 2999-12-31\nlabels = ["a"]\n')
    cluster.kvod("ingest", library, "--label", "b")
    close_licence(cluster, "described", tmp_path)
    cluster.kvod("titles", "label", "labelled", "adult")
    cluster.kvod("titles", "retire", "retired")
    for old, new in ("renamed", "Between"), ("Between", "New"), ("renamed and lost", "Lost"):
        cluster.kvod("titles", "rename", old, new)
    close_licence(cluster, "Lost", tmp_path)
    names += "Between", "New"
    before = editions(cluster, *names)
    [lost] = editions(cluster, "Lost")
    for copy in cluster.folder.glob(f"server-*/{lost['id']}.asset"):
        copy.unlink()
    wait_until(lambda: editions(cluster, "Lost")[0]["lost"])

    assert "it is retired, and stays so" in cluster.kvod("ingest", library, "--label", "b").stdout
    cluster.kvod("ingest", library, "--replace")
    assert editions(cluster, *names) == before
    [back] = on_view(cluster, "Lost")
    assert (back["lost"], back["licence_closes"]) == (False, CLOSED)

    (library / "described.toml").write_text("licence_closes = 2998-01-01T00:00:00Z\n")
    cluster.kvod("ingest", library)
    assert on_view(cluster, "described")[0]["licence_closes"] == "2998-01-01T00:00:00Z"


@pytest.mark.parametrize("by", ["ingest", "describe"])
@pytest.mark.parametrize("second, left", [("labels = []", []), ('rating = "R"', ["own"])])
def test_a_new_sidecar_takes_away_the_last_ones_labels(cluster, tmp_path, by, second, left):
    name = f"{by} {len(left)}"
    film, sidecar = make_small_film(tmp_path / f"{name}.mp4", 1), tmp_path / f"{name}.toml"
    sidecar.write_text('labels = ["kids"]')
    cluster.kvod("ingest", film, "--label", "own")
    sidecar.write_text(second)
    cluster.kvod(*(("ingest", film) if by == "ingest" else ("titles", "describe", name, sidecar)))
    assert on_view(cluster, name)[0]["labels"] == left


def test_a_sidecar_that_comes_later_describes_the_title_that_is_there(cluster, tmp_path):
    film = make_small_film(tmp_path / "reel9.mp4", 1)
    cluster.kvod("ingest", film)
    (tmp_path / "reel9.toml").write_text(f'title = "The Ninth"\nlicence_closes = {CLOSED}')
    assert cluster.json("ingest", film)["work"] == "already there"
    [title] = editions(cluster, "reel9", "The Ninth")
    assert title["licence_closes"] == CLOSED

"""No ingest undoes what the operator did, before it or while it runs."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path
from unittest import mock

import pytest

from film_checks import make_film, make_small_film
from harness import wait_until
from titles import CLOSED, editions, on_view

pytestmark = pytest.mark.usefixtures("licensed_films_are_retired")


def close_licence(cluster, name, folder, more=""):
    (folder / "update.toml").write_text(f"licence_closes = {CLOSED}\n{more}")
    cluster.kvod("titles", "describe", name, folder / "update.toml")


def lose(cluster, name):
    [title] = editions(cluster, name)
    for copy in cluster.folder.glob(f"server-*/{title['id']}.asset"):
        copy.unlink()
    wait_until(lambda: editions(cluster, name)[0]["lost"])


def has_written_in(folder, process):
    with contextlib.suppress(OSError):
        return any(os.readlink(file).startswith(str(folder)) and file.stat().st_size > 0
                   for file in Path(f"/proc/{process.pid}/fd").iterdir())


def replace_during(cluster, name, master, change, flags=("--replace",)):
    """Makes the change while the new master is being encoded."""
    scratch = master.parent / "scratch"
    scratch.mkdir()
    with mock.patch.dict(cluster.environment, TMPDIR=str(scratch)):
        ingest = cluster.spawn("ingest", master, "--name", name, *flags,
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
    lose(cluster, "Lost")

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


def test_a_description_gives_its_id_to_one_film_and_says_what_it_leaves_out(cluster, tmp_path):
    for name in "bulletin", "weather":
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 1), "--name", name)
    sidecar = tmp_path / "guide.toml"
    sidecar.write_text('id = "guide/9"\ntitle = "The News"\nepisode = 9')
    said = cluster.kvod("titles", "describe", "bulletin", sidecar).stderr
    assert "guide/9" in said and "The News" in said
    [title] = editions(cluster, "bulletin")
    assert (title["film_id"], title["aliases"]) == ("guide/9", ["bulletin"])
    refusal = cluster.kvod("titles", "describe", "weather", sidecar, expect=1).stderr
    assert "'bulletin' already has the id" in refusal


def test_a_sidecar_that_corrects_the_name_describes_the_title_that_is_there(cluster, tmp_path):
    for folder in "first", "second":
        (tmp_path / folder).mkdir()
    film = make_small_film(tmp_path / "first/movie.mp4", 1)
    film.with_suffix(".toml").write_text('title = "Night train"')
    cluster.kvod("ingest", film)
    film.with_suffix(".toml").write_text(f'title = "Night Train"\nlicence_closes = {CLOSED}')
    os.utime(film)
    assert '--id "Night train"' in cluster.kvod("ingest", film, expect=1).stderr
    assert cluster.json("ingest", film, "--id", "Night train")["work"] == "already there"
    assert cluster.json("ingest", film)["work"] == "already there"

    twin = Path(shutil.copy2(film, tmp_path / "second"))
    twin.with_suffix(".toml").write_text('title = "Night Train, free"\nlabels = ["free"]')
    assert 'master of "Night train"' in cluster.kvod("ingest", twin, expect=1).stderr
    cluster.kvod("ingest", twin, "--name", "Night Train, free")
    cluster.kvod("ingest", tmp_path)
    assert [(title["name"], title["licence_closes"])
            for title in editions(cluster, "Night train", "Night Train", "Night Train, free")] == [
                ("Night Train, free", None), ("Night train", CLOSED)]


def test_a_master_that_has_moved_and_has_a_new_name_is_no_second_title(cluster, tmp_path):
    film = make_small_film(tmp_path / "reel4.mp4", 1)
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "rename", "reel4", "The Fourth")
    moved = film.rename(tmp_path / "fourth (1999).mp4")
    os.utime(moved)
    again = cluster.json("ingest", moved)
    assert (again["work"], again["title"]) == ("already there", "The Fourth")

    moved = moved.rename(tmp_path / "fourth (cut).mp4")
    moved.with_suffix(".toml").write_text(f"licence_closes = {CLOSED}")
    cluster.kvod("ingest", moved)
    [title] = editions(cluster, "The Fourth", "fourth (1999)", "fourth (cut)")
    assert title["licence_closes"] == CLOSED


def test_a_master_that_is_corrected_in_place_replaces_its_renamed_title(cluster, tmp_path):
    names = "mended", "withdrawn"
    for name in names:
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 1), "--label", "premium")
    cluster.kvod("titles", "rename", "mended", "The Mended")
    cluster.kvod("titles", "retire", "withdrawn")
    for name in names:
        cluster.kvod("ingest", "--replace", make_small_film(tmp_path / f"{name}.mp4", 2))
    [title] = on_view(cluster, "The Mended", *names)
    assert (title["name"], title["labels"], title["frames"]) == ("The Mended", ["premium"], 50)


def test_a_replace_brings_no_retired_film_back_in_the_place_of_another(cluster, tmp_path):
    films = [make_small_film(tmp_path / f"{name}.mp4", 1) for name in ("Solaris", "remake")]
    cluster.kvod("ingest", *films)
    cluster.kvod("titles", "retire", "Solaris")
    cluster.kvod("titles", "rename", "remake", "Solaris")
    before = editions(cluster, "Solaris")
    for flags in [], ["--replace"]:
        cluster.kvod("ingest", *films, *flags)
    assert editions(cluster, "Solaris") == before


def test_a_lost_film_that_is_brought_back_by_name_is_still_known_by_its_contents(cluster, tmp_path):
    film = make_small_film(tmp_path / "reel5.mp4", 1)
    film.with_suffix(".toml").write_text('title = "Fifth"')
    cluster.kvod("ingest", film)
    lose(cluster, "Fifth")
    cluster.kvod("ingest", film, "--name", "Fifth")
    film.with_suffix(".toml").write_text(f'title = "The Fifth"\nlicence_closes = {CLOSED}')
    assert 'master of "Fifth"' in cluster.kvod("ingest", film, expect=1).stderr
    cluster.kvod("ingest", film, "--id", "Fifth")
    assert [title["licence_closes"] for title in on_view(cluster, "Fifth", "The Fifth")] == [CLOSED]


def test_a_master_that_was_given_a_name_is_known_in_its_library(cluster, tmp_path):
    film = make_small_film(tmp_path / "reel7.mp4", 1)
    cluster.kvod("ingest", film, "--name", "Reel Seven")
    cluster.kvod("titles", "retire", "Reel Seven")
    assert cluster.json("ingest", tmp_path)["work"] == "already there"
    assert not on_view(cluster, "reel7", "Reel Seven")


@pytest.mark.parametrize("change", [("retire",), ("rename", "Vertigo")])
def test_a_changed_master_is_no_new_title_without_replace(cluster, tmp_path, change):
    name = f"to-{change[0]}"
    make_small_film(tmp_path / f"{name}.mp4", 1)
    make_small_film(tmp_path / f"beside-{name}.mp4", 1)
    cluster.kvod("ingest", tmp_path)
    cluster.kvod("titles", change[0], name, *change[1:])
    make_small_film(tmp_path / f"{name}.mp4", 2)
    assert "--replace it" in cluster.kvod("ingest", tmp_path, expect=1).stderr
    assert not on_view(cluster, name)


def test_a_corrected_master_replaces_its_title_whatever_its_sidecar_calls_it(cluster, tmp_path):
    film = make_small_film(tmp_path / "r8.mp4", 1)
    cluster.kvod("ingest", film)
    film.with_suffix(".toml").write_text('title = "Eight"')
    assert "may be the next film's" in cluster.json("ingest", film)["changes"][0]
    cluster.kvod("ingest", film, "--id", "r8")
    make_small_film(film, 2)
    assert cluster.json("ingest", "--replace", film)["title"] == "Eight"
    assert [title["frames"] for title in on_view(cluster, "r8", "Eight")] == [50]


def test_a_library_does_not_put_back_a_master_that_was_replaced_from_elsewhere(cluster, tmp_path):
    (tmp_path / "fix").mkdir()
    faulty = make_small_film(tmp_path / "faulty.mp4", 1)
    cluster.kvod("ingest", faulty)
    cluster.kvod("ingest", "--replace", make_small_film(tmp_path / "fix/faulty.mp4", 2))
    corrected = on_view(cluster, "faulty")[0]["id"]
    assert cluster.json("ingest", "--replace", faulty)["work"] == "already there"
    assert on_view(cluster, "faulty")[0]["id"] == corrected
    faulty.with_suffix(".toml").write_text(f"licence_closes = {CLOSED}")
    cluster.kvod("ingest", faulty)
    [title] = on_view(cluster, "faulty")
    assert (title["id"], title["licence_closes"]) == (corrected, CLOSED)
    cluster.kvod("titles", "rename", "faulty", "mended")
    assert cluster.json("ingest", "--replace", faulty, "--name", "mended")["duration_s"] < 1.5
    cluster.kvod("ingest", "--replace", tmp_path / "fix/faulty.mp4", "--name", "mended")
    assert [title["frames"] for title in on_view(cluster, "faulty", "mended")] == [50]


def test_a_film_with_a_name_of_its_own_replaces_no_other_from_its_path(cluster, tmp_path):
    film = make_small_film(tmp_path / "drop.mp4", 1)
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "rename", "drop", "Aladdin")
    make_small_film(film, 2).with_suffix(".toml").write_text('title = "Amelie"')
    assert cluster.json("ingest", "--replace", film)["title"] == "Amelie"
    assert len(editions(cluster, "Aladdin")) == 1


def test_a_librarys_label_stays_off_a_second_title_of_its_master(cluster, tmp_path):
    film = make_small_film(tmp_path / "tiered.mp4", 1)
    cluster.kvod("ingest", film, "--label", "basic")
    cluster.kvod("ingest", film, "--label", "hotel", "--name", "In hotels")
    cluster.kvod("titles", "retire", "tiered")
    cluster.kvod("ingest", film, "--label", "basic")
    cluster.kvod("titles", "purge", "tiered", "--force")
    assert "--name" in cluster.kvod("ingest", film, "--label", "basic", expect=1).stderr
    assert on_view(cluster, "In hotels")[0]["labels"] == ["hotel"]


def test_a_sidecar_reaches_a_title_while_it_is_retired(cluster, tmp_path):
    film = make_small_film(tmp_path / "resting.mp4", 1)
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "retire", "resting")
    film.with_suffix(".toml").write_text(f"licence_closes = {CLOSED}")
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "unretire", "resting")
    assert on_view(cluster, "resting")[0]["licence_closes"] == CLOSED


def test_a_purge_takes_the_editions_from_before_a_rename(cluster, masters):
    for master in masters[:2]:
        cluster.kvod("ingest", master, "--name", "working title", "--replace")
    cluster.kvod("titles", "rename", "working title", "last title")
    cluster.kvod("titles", "retire", "last title")
    cluster.kvod("titles", "purge", "last title")
    assert not editions(cluster, "working title", "last title")


def test_a_corrected_master_finds_its_title_after_a_move_whoever_has_its_name(cluster, tmp_path):
    (tmp_path / "library").mkdir()
    for name in "Heat", "heat-1995":
        make_small_film(tmp_path / "library" / f"{name}.mp4", 1)
    cluster.kvod("ingest", tmp_path / "library")
    library = (tmp_path / "library").rename(tmp_path / "moved")
    cluster.kvod("ingest", library)
    for old, new in ("Heat", "Heat (1986)"), ("heat-1995", "Heat"):
        cluster.kvod("titles", "rename", old, new)
    cluster.kvod("ingest", "--replace", make_small_film(library / "Heat.mp4", 2))
    assert [on_view(cluster, name)[0]["frames"] for name in ("Heat (1986)", "Heat")] == [50, 25]


def test_ingest_guesses_neither_between_two_films_of_a_path_nor_two_tiers(cluster, tmp_path):
    film = tmp_path / "inbox.mp4"
    for name, seconds in ("Alien", 1), ("Brazil", 3):
        cluster.kvod("ingest", make_small_film(film, seconds), "--label", "premium",
                     *(["--name", "inbox"] if name == "Brazil" else []))
        cluster.kvod("titles", "rename", "inbox", name)
    second = film.rename(tmp_path / "classic.mp4")
    assert "--name" in cluster.kvod("ingest", second, "--label", "basic", expect=1).stderr
    assert "--name" in cluster.kvod("ingest", make_small_film(film, 2), "--replace",
                                    expect=1).stderr


def test_a_changed_sidecar_brings_back_no_label_of_an_unchanged_option(cluster, tmp_path):
    film = make_small_film(tmp_path / "nightly.mp4", 1)
    film.with_suffix(".toml").write_text('summary = "By nihgt."')
    cluster.kvod("ingest", film, "--label", "basic")
    cluster.kvod("titles", "label", "nightly", "premium")
    film.with_suffix(".toml").write_text('summary = "By night."')
    cluster.kvod("ingest", film, "--label", "basic")
    [title] = on_view(cluster, "nightly")
    assert (title["summary"], title["labels"]) == ("By night.", ["premium"])
    film.with_suffix(".toml").write_text("labels = []")
    cluster.kvod("ingest", film, "--label", "basic")
    assert on_view(cluster, "nightly")[0]["labels"] == []


@pytest.mark.parametrize("by", ["option", "command"])
def test_a_new_sidecars_labels_leave_the_operators_own(cluster, tmp_path, by):
    film, sidecar = make_small_film(tmp_path / f"{by}.mp4", 1), tmp_path / f"{by}.toml"
    sidecar.write_text('labels = ["PG"]')
    cluster.kvod("ingest", film, *(["--label", "premium"] if by == "option" else []))
    if by == "command":
        cluster.kvod("titles", "label", by, "PG", "premium")
    for label in "R", "premium", "G":
        sidecar.write_text(f'labels = ["{label}"]')
        cluster.kvod("ingest", film)
        assert on_view(cluster, by)[0]["labels"] == sorted({label, "premium"})


def test_a_lost_film_comes_back_in_its_own_place_whoever_takes_its_name(cluster, masters):
    cluster.kvod("ingest", masters[0], "--name", "stopgap")
    cluster.kvod("ingest", masters[1], "--name", "wanted")
    [stopgap] = editions(cluster, "stopgap")
    lose(cluster, "wanted")

    def change():
        cluster.kvod("titles", "rename", "wanted", "missing")
        cluster.kvod("titles", "rename", "stopgap", "wanted")

    assert replace_during(cluster, "wanted", masters[1], change, flags=())[0] == 0
    assert [title["id"] for title in on_view(cluster, "wanted")] == [stopgap["id"]]
    assert [title["lost"] for title in on_view(cluster, "missing")] == [False]


def test_a_purge_erases_only_what_was_named(cluster, tmp_path):
    ids = []
    for name in "Dune", "Dune", "++":
        cluster.kvod("ingest", make_small_film(tmp_path / f"{len(ids)}.mp4", 1), "--name", name)
        ids += [cluster.json("titles", "retire", name)["titles"][0]["id"]]
    asked = cluster.kvod("titles", "purge", "Dune", expect=1).stderr
    assert ids[0] in asked and ids[1] in asked
    cluster.kvod("titles", "purge", "", expect=1)
    for word, id in ("++", ids[2]), (ids[1], ids[1]), ("Dune", ids[0]):
        assert [title["id"] for title in cluster.json("titles", "purge", word)["titles"]] == [id]


def test_a_new_name_is_measured_as_it_is_stored(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "measured.mp4", 1))
    grows = "\u0958" * 60  # each is two letters in NFC
    assert "not 360" in cluster.kvod("titles", "rename", "measured", grows, expect=1).stderr
    assert "UTF-8" in cluster.kvod("titles", "rename", "measured", "\udcff", expect=1).stderr

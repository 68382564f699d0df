"""Ingest takes no file for another's title, and makes no second title of one film."""

import hashlib
import shutil

import pytest

from film_checks import make_small_film
from titles import CLOSED, editions, on_view


def test_a_copy_with_its_own_sidecar_is_a_second_title_whatever_its_file_name(cluster, tmp_path):
    for folder in "tv", "hotel":
        (tmp_path / folder).mkdir()
    film = make_small_film(tmp_path / "tv/Casablanca.mp4", 1)
    film.with_suffix(".toml").write_text(f"licence_closes = {CLOSED}")
    cluster.kvod("ingest", tmp_path)
    shutil.copy2(film, tmp_path / "hotel")
    (tmp_path / "hotel/Casablanca.toml").write_text('title = "Hotel"')
    for _ in range(2):
        cluster.kvod("ingest", tmp_path)
        assert [title["licence_closes"] for title in on_view(cluster, "Casablanca", "Hotel")] == [
            CLOSED, None]


class Undone(Exception):
    pass


def announce(drop, name, movie=None):
    """Writes the package of `drop/movie.mp4`, with the checksum of `movie` if that is given."""
    md5 = movie and hashlib.md5(movie.read_bytes()).hexdigest()
    checksum = f'<App_Data Name="Content_CheckSum" Value="{md5}"/>' if md5 else ""
    (drop / "ADI.XML").write_text(
        f'<ADI><Metadata><AMS Asset_Class="package"/></Metadata><Asset><Metadata>'
        f'<AMS Asset_Class="title"/><App_Data Name="Title" Value="{name}"/></Metadata><Asset>'
        f'<Metadata><AMS Asset_Class="movie"/>{checksum}'
        f'</Metadata><Content Value="movie.mp4"/></Asset></Asset></ADI>')


def test_a_package_that_comes_before_its_movie_does_not_describe_the_last(cluster, tmp_path):
    drop = tmp_path / "drop"
    drop.mkdir()
    announce(drop, "Aladdin", make_small_film(drop / "movie.mp4", 1))
    cluster.kvod("ingest", drop)
    announce(drop, "Alien", make_small_film(tmp_path / "next.mp4", 2))
    assert "its checksum is" in cluster.kvod("ingest", "--replace", drop, expect=1).stderr
    shutil.copy(tmp_path / "next.mp4", drop / "movie.mp4")
    cluster.kvod("ingest", "--replace", drop)
    assert [title["frames"] for title in editions(cluster, "Aladdin", "Alien")] == [25, 50]


@pytest.mark.xfail(raises=Undone, strict=True, reason="it looks like a correction of the last")
def test_a_package_with_no_checksum_that_comes_early_does_not_replace_the_last(cluster, tmp_path):
    make_small_film(tmp_path / "movie.mp4", 1)
    for name in "Bambi", "Brazil":
        announce(tmp_path, name)
        cluster.kvod("ingest", tmp_path, expect=None)
    make_small_film(tmp_path / "movie.mp4", 2)
    cluster.kvod("ingest", "--replace", tmp_path, expect=None)
    if [title["frames"] for title in on_view(cluster, "Bambi")] == [50]:
        raise Undone


def test_a_library_is_known_again_after_it_was_ingested_at_another_place(cluster, tmp_path):
    here, there = tmp_path / "here", tmp_path / "there"
    here.mkdir()
    make_small_film(here / "night.mp4", 1)
    cluster.kvod("ingest", here)
    cluster.kvod("titles", "rename", "night", "The Night")
    for old, new in (here, there), (there, here):
        cluster.kvod("ingest", old.rename(new))
    make_small_film(here / "night.mp4", 2)
    assert cluster.json("ingest", "--replace", here)["title"] == "The Night"


def test_a_correction_that_is_first_seen_at_another_place_needs_a_name(cluster, tmp_path):
    here, there = tmp_path / "here", tmp_path / "there"
    here.mkdir()
    cluster.kvod("ingest", make_small_film(here / "banned.mp4", 1))
    cluster.kvod("titles", "retire", "banned")
    film = make_small_film(here.rename(there) / "banned.mp4", 2)
    assert "--name" in cluster.kvod("ingest", "--replace", there, expect=1).stderr
    assert not on_view(cluster, "banned")
    cluster.kvod("ingest", film, "--name", "banned")
    assert cluster.json("ingest", there)["work"] == "already there"


def test_a_master_that_is_put_back_replaces_its_renamed_title(cluster, tmp_path):
    film = make_small_film(tmp_path / "r.mp4", 1)
    good = film.read_bytes()
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "rename", "r", "Rio")
    cluster.kvod("ingest", "--replace", make_small_film(film, 2))
    film.write_bytes(good)
    cluster.kvod("ingest", "--replace", film)
    assert [title["frames"] for title in on_view(cluster, "r", "Rio")] == [25]
    assert cluster.json("ingest", "--replace", film)["work"] == "already there"


def test_a_master_that_has_moved_replaces_no_other_film_that_has_its_name(cluster, tmp_path):
    for folder in "A", "B":
        (tmp_path / "old" / folder).mkdir(parents=True)
    cluster.kvod("ingest", make_small_film(tmp_path / "old/A/Pilot.mp4", 1))
    cluster.kvod("ingest", make_small_film(tmp_path / "old/B/Pilot.mp4", 2), "--name", "B Pilot")
    moved = (tmp_path / "old").rename(tmp_path / "new")
    assert "--name" in cluster.kvod("ingest", "--replace", moved / "B", expect=1).stderr
    cluster.kvod("ingest", "--replace", moved / "B/Pilot.mp4", "--name", "B Pilot")
    assert cluster.json("ingest", "--replace", moved / "B")["title"] == "B Pilot"
    assert [title["frames"] for title in editions(cluster, "Pilot")] == [25]


def deliver(folder, name, *windows):
    """One master in a folder for each licence end. All wait there before any is ingested."""
    master = make_small_film(folder / f"{name}.mp4", 1)
    deliveries = [folder / str(number) for number in range(len(windows))]
    for delivery, closes in zip(deliveries, windows):
        delivery.mkdir()
        shutil.copy(master, delivery)
        (delivery / f"{name}.toml").write_text(f"licence_closes = {closes}")
    return deliveries


def test_a_repeat_of_the_first_delivery_does_not_undo_a_later_one(cluster, tmp_path):
    first, second = deliver(tmp_path, "twice", "2999-01-01", CLOSED)
    cluster.kvod("ingest", first)
    cluster.kvod("ingest", second)
    assert "a later sidecar" in cluster.kvod("ingest", first, expect=1).stderr
    cluster.kvod("ingest", second)
    assert [title["licence_closes"] for title in editions(cluster, "twice")] == [CLOSED]


@pytest.mark.xfail(raises=Undone, strict=True, reason="only the first and last paths are noted")
def test_a_repeat_of_the_second_delivery_does_not_undo_a_third(cluster, tmp_path):
    deliveries = deliver(tmp_path, "thrice", "2998-01-01", "2999-01-01", CLOSED)
    for delivery in deliveries:
        cluster.kvod("ingest", delivery)
    cluster.kvod("ingest", deliveries[1], expect=None)
    if editions(cluster, "thrice")[0]["licence_closes"] != CLOSED:
        raise Undone


def test_a_copy_of_the_library_does_not_put_a_retired_film_on_view(cluster, tmp_path):
    for folder in "old", "new":
        (tmp_path / folder).mkdir()
    film = make_small_film(tmp_path / "old/reel3.mp4", 1)
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "retire", "reel3")
    shutil.copy(film, tmp_path / "new")
    (tmp_path / "new/reel3.toml").write_text('title = "Three"')
    assert "--name" in cluster.kvod("ingest", tmp_path / "new", expect=1).stderr


def test_a_repeat_undoes_nothing_after_the_first_edition_is_unretired(cluster, tmp_path):
    def go_back(name):
        cluster.kvod("titles", "retire", name)
        cluster.kvod("titles", "unretire", first["id"])

    (tmp_path / "fix").mkdir()
    film = make_small_film(tmp_path / "back.mp4", 1)
    cluster.kvod("ingest", film, "--label", "kids")
    [first] = editions(cluster, "back")
    cluster.kvod("ingest", make_small_film(tmp_path / "fix/back.mp4", 2), "--replace",
                 "--label", "basic")
    go_back("back")
    cluster.kvod("titles", "label", "back", "adult")
    cluster.kvod("ingest", film, "--label", "kids")
    assert on_view(cluster, "back")[0]["labels"] == ["adult"]

    cluster.kvod("titles", "rename", "back", "Back")
    cluster.kvod("ingest", "--replace", make_small_film(film, 3))
    go_back("Back")
    cluster.kvod("ingest", "--replace", film)
    assert [title["id"] for title in on_view(cluster, "back", "Back")] == [first["id"]]


def test_a_sidecar_reaches_a_retired_film_that_has_several_editions(cluster, tmp_path):
    film = make_small_film(tmp_path / "often.mp4", 1)
    good = film.read_bytes()
    for _ in range(3):
        cluster.kvod("ingest", "--replace", make_small_film(film, 2))
        film.write_bytes(good)
        cluster.kvod("ingest", "--replace", film)
    [last] = cluster.json("titles", "retire", "often")["titles"]
    film.with_suffix(".toml").write_text(f"licence_closes = {CLOSED}")
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "unretire", last["id"])
    assert on_view(cluster, "often")[0]["licence_closes"] == CLOSED

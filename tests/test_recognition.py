"""Ingest takes no file for another's title, and makes no second title of one film."""

import hashlib
import os
import shutil

import pytest

from film_checks import make_small_film
from harness import Cluster, wait_until
from titles import CLOSED, editions, on_view
from viewing import TITLE, Watcher

pytestmark = pytest.mark.usefixtures("licensed_films_are_retired")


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


def announce(drop, name, movie=None, asset="", minor=0, **fields):
    """Writes the package of `drop/movie.mp4`, with the checksum of `movie` if that is given."""
    def data(values):
        return "".join(f'<App_Data Name="{key}" Value="{value}"/>' for key, value in values.items())

    checksum = {"Content_CheckSum": hashlib.md5(movie.read_bytes()).hexdigest()} if movie else {}
    ids = asset and (f'Provider_ID="example.com" Asset_ID="{asset}" Version_Major="1" '
                     f'Version_Minor="{minor}"')
    (drop / "ADI.XML").write_text(
        f'<ADI><Metadata><AMS Asset_Class="package"/></Metadata><Asset><Metadata>'
        f'<AMS Asset_Class="title" {ids}/>{data({"Title": name, **fields})}</Metadata><Asset>'
        f'<Metadata><AMS Asset_Class="movie"/>{data(checksum)}'
        f'</Metadata><Content Value="movie.mp4"/></Asset></Asset></ADI>')


def package(folder, name, asset, **more):
    folder.mkdir(parents=True)
    make_small_film(folder / "movie.mp4", 1)
    announce(folder, name, asset=asset, **more)
    return folder


def test_a_package_that_comes_before_its_movie_does_not_describe_the_last(cluster, tmp_path):
    drop = tmp_path / "drop"
    drop.mkdir()
    announce(drop, "Aladdin", make_small_film(drop / "movie.mp4", 1))
    cluster.kvod("ingest", drop)
    announce(drop, "Alien", make_small_film(tmp_path / "next.mp4", 2))
    assert 'master of "Aladdin"' in cluster.kvod("ingest", "--replace", drop, expect=1).stderr
    announce(drop, "Alien", tmp_path / "next.mp4", asset="ALIE1")
    assert "its checksum is" in cluster.kvod("ingest", "--replace", drop, expect=1).stderr
    shutil.copy(tmp_path / "next.mp4", drop / "movie.mp4")
    cluster.kvod("ingest", "--replace", drop)
    assert [title["frames"] for title in editions(cluster, "Aladdin", "Alien")] == [25, 50]


def test_a_package_with_no_checksum_that_comes_early_does_not_replace_the_last(cluster, tmp_path):
    make_small_film(tmp_path / "movie.mp4", 1)
    for name in "Bambi", "Brazil":
        announce(tmp_path, name)
        cluster.kvod("ingest", tmp_path, expect=None)
    make_small_film(tmp_path / "movie.mp4", 2)
    cluster.kvod("ingest", "--replace", tmp_path, expect=None)
    assert [title["frames"] for title in editions(cluster, "Bambi", "Brazil")] == [25, 50]


def test_a_toml_sidecar_that_comes_before_its_movie_does_not_describe_the_last(cluster, tmp_path):
    film, sidecar = make_small_film(tmp_path / "movie.mp4", 1), tmp_path / "movie.toml"
    sidecar.write_text('title = "Psycho"\nlabels = ["adult"]')
    cluster.kvod("ingest", tmp_path)
    sidecar.write_text('title = "Dumbo"\nlabels = ["kids"]')
    assert 'master of "Psycho"' in cluster.kvod("ingest", tmp_path, expect=1).stderr
    cluster.kvod("ingest", make_small_film(film, 2))
    assert [(title["film_id"], title["frames"], title["labels"])
            for title in editions(cluster, "Dumbo", "Psycho")] == [
                ("Dumbo", 50, ["kids"]), ("Psycho", 25, ["adult"])]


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
    assert "it is retired, and stays so" in cluster.kvod("ingest", "--replace", there).stdout
    assert not on_view(cluster, "banned")
    cluster.kvod("ingest", film, "--name", "banned")
    assert cluster.json("ingest", there)["work"] == "already there"


def test_a_master_that_is_put_back_replaces_its_renamed_title_only_by_hand(cluster, tmp_path):
    film = make_small_film(tmp_path / "r.mp4", 1)
    good = film.read_bytes()
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "rename", "r", "Rio")
    cluster.kvod("ingest", "--replace", make_small_film(film, 2))
    film.write_bytes(good)
    assert '--id "r" --replace' in cluster.kvod("ingest", "--replace", film).stdout
    assert [title["frames"] for title in on_view(cluster, "r", "Rio")] == [50]
    cluster.kvod("ingest", "--replace", film, "--id", "r")
    assert [title["frames"] for title in on_view(cluster, "r", "Rio")] == [25]
    assert cluster.json("ingest", "--replace", film)["work"] == "already there"


def test_a_master_that_has_moved_replaces_no_other_film_that_has_its_name(cluster, tmp_path):
    for folder in "A", "B":
        (tmp_path / "old" / folder).mkdir(parents=True)
    cluster.kvod("ingest", make_small_film(tmp_path / "old/A/Pilot.mp4", 1))
    cluster.kvod("ingest", make_small_film(tmp_path / "old/B/Pilot.mp4", 2), "--name", "B Pilot")
    moved = (tmp_path / "old").rename(tmp_path / "new")
    assert cluster.json("ingest", "--replace", moved / "B")["title"] == "B Pilot"
    make_small_film(moved / "B/Pilot.mp4", 3)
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
    assert "has been superseded" in cluster.kvod("ingest", first.rename(tmp_path / "moved")).stdout
    cluster.kvod("ingest", second)
    assert [title["licence_closes"] for title in editions(cluster, "twice")] == [CLOSED]


def test_a_repeat_of_the_second_delivery_does_not_undo_a_third(cluster, tmp_path):
    deliveries = deliver(tmp_path, "thrice", "2998-01-01", "2999-01-01", CLOSED)
    for delivery in deliveries:
        cluster.kvod("ingest", delivery)
    cluster.kvod("ingest", deliveries[1], expect=None)
    assert editions(cluster, "thrice")[0]["licence_closes"] == CLOSED


def test_a_copy_of_the_library_does_not_put_a_retired_film_on_view(cluster, tmp_path):
    for folder in "old", "new":
        (tmp_path / folder).mkdir()
    film = make_small_film(tmp_path / "old/reel3.mp4", 1)
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "retire", "reel3")
    shutil.copy(film, tmp_path / "new")
    (tmp_path / "new/reel3.toml").write_text('title = "Three"')
    cluster.kvod("ingest", tmp_path / "new")
    assert [title["retired"] for title in editions(cluster, "reel3", "Three")] == [True]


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
        cluster.kvod("ingest", "--replace", make_small_film(film, 2), "--id", "often")
        film.write_bytes(good)
        cluster.kvod("ingest", "--replace", film, "--id", "often")
    [last] = cluster.json("titles", "retire", "often")["titles"]
    film.with_suffix(".toml").write_text(f"licence_closes = {CLOSED}")
    cluster.kvod("ingest", film)
    cluster.kvod("titles", "unretire", last["id"])
    assert on_view(cluster, "often")[0]["licence_closes"] == CLOSED


def test_a_movie_that_comes_before_its_package_does_not_replace_the_last(cluster, tmp_path):
    drop = package(tmp_path / "drop", "Fargo", "FARG1")
    assert cluster.json("ingest", drop)["film_id"] == "example.com/FARG1"
    make_small_film(drop / "movie.mp4", 2)
    assert "has not changed" in cluster.kvod("ingest", "--replace", drop, expect=1).stderr
    announce(drop, "Fame", asset="FAME1")
    cluster.kvod("ingest", "--replace", drop)
    assert [title["frames"] for title in editions(cluster, "Fame", "Fargo")] == [50, 25]


def test_only_the_latest_revision_of_a_package_counts(cluster, tmp_path):
    older = package(tmp_path / "b", "Revised", "REVI1", minor=9)
    package(tmp_path / "a", "Revised", "REVI1", minor=10, Licensing_Window_End=CLOSED)
    cluster.kvod("ingest", tmp_path)
    cluster.kvod("ingest", "--replace", older)
    assert [title["licence_closes"] for title in editions(cluster, "Revised")] == [CLOSED]


@pytest.mark.parametrize(("name", "old", "new"), [
    ("Deleted", 'Asset_Class="title"', 'Asset_Class="title" Verb="DELETE"'),
    ("Shortened", '<Content Value="movie.mp4"/>', "")], ids=["deleted", "with no movie"])
def test_a_later_revision_counts_though_it_is_refused(cluster, tmp_path, name, old, new):
    package(tmp_path / "a", name, name)
    later = package(tmp_path / "b", name, name, minor=1, Licensing_Window_End=CLOSED) / "ADI.XML"
    later.write_text(later.read_text().replace(old, new))
    assert "a later revision" in cluster.kvod("ingest", tmp_path, expect=1).stderr
    assert not editions(cluster, name)


def test_files_that_swap_names_do_not_replace_each_other(cluster, tmp_path):
    first = make_small_film(tmp_path / "part1.mp4", 1)
    second = make_small_film(tmp_path / "part2.mp4", 2)
    cluster.kvod("ingest", tmp_path)
    aside = first.rename(tmp_path / "aside")
    second.rename(first)
    aside.rename(second)
    assert 'master of "part1"' in cluster.kvod("ingest", "--replace", tmp_path, expect=1).stderr
    assert [title["frames"] for title in editions(cluster, "part1", "part2")] == [25, 50]


def test_a_sidecars_id_takes_a_film_over_and_follows_it(cluster, tmp_path):
    film = make_small_film(tmp_path / "reel1.mp4", 1)
    cluster.kvod("ingest", film)
    for name in "reel1", "fixed":
        (tmp_path / f"{name}.toml").write_text('id = "house/1"')
    assert "may be the next film's" in cluster.kvod("ingest", film).stdout
    cluster.kvod("ingest", film, "--id", "reel1")
    cluster.kvod("titles", "rename", "reel1", "First")
    cluster.kvod("ingest", "--replace", make_small_film(tmp_path / "fixed.mp4", 2))
    assert [(title["frames"], title["film_id"], title["aliases"])
            for title in editions(cluster, "First", "fixed")] == [
                (25, "house/1", ["reel1"]), (50, "house/1", ["reel1"])]


def test_a_first_sidecar_that_comes_early_names_only_its_own_movie(cluster, tmp_path):
    film = make_small_film(tmp_path / "drop.mp4", 1)
    cluster.kvod("ingest", film)
    film.with_suffix(".toml").write_text('title = "Next"\nid = "house/next"')
    cluster.kvod("ingest", film)
    make_small_film(film, 2)
    assert "may have had this sidecar" in cluster.kvod("ingest", film, expect=1).stderr
    cluster.kvod("ingest", film, "--id", "house/next")
    frames = {title["name"]: title["frames"] for title in on_view(cluster, "drop", "Next")}
    assert frames == {"drop": 25, "Next": 50}


def test_a_movie_with_no_sidecar_waits_where_others_have_windows(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "known.mp4", 1))
    package(tmp_path / "p", "Licensed", "LICE1", Licensing_Window_End=CLOSED)
    early = make_small_film(tmp_path / "early.mp4", 1)
    assert "wait for its sidecar" in cluster.kvod("ingest", tmp_path, expect=1).stderr
    assert "wait for its sidecar" in cluster.kvod("ingest", early, expect=1).stderr
    assert [title["name"] for title in editions(cluster, "Licensed", "early")] == ["Licensed"]
    cluster.kvod("ingest", early, "--name", "early")
    cluster.kvod("ingest", tmp_path)


def test_a_window_that_was_set_by_hand_makes_movies_wait_too(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "by hand.mp4", 1))
    for year, waits in (2001, False), (2099, True):
        (tmp_path / "terms.toml").write_text(f"licence_closes = {year}-01-01")
        cluster.kvod("titles", "describe", "by hand", tmp_path / "terms.toml")
        early = make_small_film(tmp_path / f"early {year}.mp4", 1)
        done = cluster.kvod("ingest", early, expect=int(waits))
        assert ("wait for its sidecar" in done.stderr) == waits


def test_a_master_that_is_changed_under_its_old_size_and_date_is_another(cluster, tmp_path):
    film = make_small_film(tmp_path / "patched.mp4", 1)
    padding = 4_000_000
    with film.open("ab") as file:
        file.write(padding.to_bytes(4, "big") + b"free" + bytes(padding - 8))
    cluster.kvod("ingest", film)
    before = film.stat()
    with film.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"x")
    os.utime(film, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert "--replace it" in cluster.kvod("ingest", film, expect=1).stderr


def test_films_of_one_name_get_their_year_or_series(cluster, tmp_path):
    for year in 1984, 2021:
        package(tmp_path / f"together/{year}", "Dune", f"DUNE{year}", Year=year)
    cluster.kvod("ingest", tmp_path / "together")
    for series in "Harbour", "Rails":
        cluster.kvod("ingest", package(tmp_path / series, "Opener", series, Series_Name=series))
    cluster.kvod("ingest", tmp_path, "--replace")
    names = ["Dune (1984)", "Dune (2021)", "Opener", "Rails: Opener"]
    listed = editions(cluster, *names, "Dune", "Harbour: Opener")
    assert [title["name"] for title in listed] == names


def test_a_package_that_asks_for_encryption_gets_it_unless_it_is_let_in_clear(cluster, tmp_path):
    for name, asks, flags in ("Asks", "Y", []), ("Waived", "Y", ["--clear"]), ("Plain", "N", []):
        delivery = package(tmp_path / name, name, name, Encryption=asks)
        cluster.kvod("ingest", delivery, *flags)
        cluster.kvod("ingest", delivery)
        assert bool(editions(cluster, name)[0]["protection"]) == (name == "Asks")


def test_a_package_that_asks_for_output_protection_needs_an_option(cluster, tmp_path):
    field = "Copy_Protection"
    cluster.kvod("ingest", package(tmp_path / "no", f"No {field}", f"NO{field}", **{field: "N"}))
    asking = package(tmp_path / "yes", field, field, **{field: "Y"})
    for flags in [], ["--dry-run"]:
        assert f"asks for {field}" in cluster.kvod("ingest", asking, *flags, expect=1).stderr
    assert not editions(cluster, field)
    cluster.kvod("ingest", asking, "--clear")
    assert cluster.json("ingest", asking)["work"] == "already there"


def test_no_label_can_pass_for_a_film(cluster, tmp_path):
    film = make_small_film(tmp_path / "labelled.mp4", 1)
    cluster.kvod("ingest", film)
    film.with_suffix(".toml").write_text('labels = ["film:Dune"]')
    for command in ("ingest", film), ("titles", "label", "labelled", "film:Dune"):
        assert "begins with film:" in cluster.kvod(*command, expect=1).stderr


def test_a_master_of_another_length_moves_places_only_as_it_is_told(cluster, tmp_path):
    def place():
        [position] = cluster.json("subscriber", "show", 1)["positions"]
        return position["frame"]

    cluster.kvod("ingest", make_small_film(tmp_path / "short.mp4", 30), "--name", TITLE)
    [first] = editions(cluster, TITLE)
    viewer = Watcher(cluster, 1, tmp_path / "seen.ts", "--start", 100)
    viewer.await_notice("saved")
    viewer.quit()
    before = wait_until(place)
    replace = "ingest", make_small_film(tmp_path / "long.mp4", 32), "--name", TITLE, "--replace"
    assert "--places keep" in cluster.kvod(*replace, expect=1).stderr
    cluster.kvod(*replace, "--places", "shift:nan", expect=2)
    cluster.kvod(*replace, "--places", "shift:-2")
    assert place() == before - 50
    for _ in range(2):
        cluster.kvod(*replace, "--id", TITLE, "--places", "shift:2")
        assert place() == before + 50
    cluster.kvod("ingest", make_small_film(tmp_path / "longer.mp4", 40), *replace[2:],
                 "--places", "keep")
    assert place() == before + 50
    cluster.kvod(*replace)
    assert place() == before + 50
    cluster.kvod("titles", "retire", TITLE)
    cluster.kvod("titles", "unretire", first["id"])
    assert place() == before


def test_a_rollback_to_another_length_that_nobody_was_asked_about_moves_no_place(cluster, tmp_path):
    again = "ingest", make_small_film(tmp_path / "uncut.mp4", 32), "--id", "cut", "--name", "cut"
    cluster.kvod(*again)
    [first] = editions(cluster, "cut")
    cluster.kvod("ingest", make_small_film(tmp_path / "cut.mp4", 20), *again[2:], "--replace")
    viewer = Watcher(cluster, 2, tmp_path / "seen.ts", "--start", 100, title="cut")
    viewer.await_notice("saved")
    viewer.quit()
    assert "--places keep" in cluster.kvod(*again, "--replace", expect=1).stderr
    cluster.kvod("titles", "retire", "cut")
    assert "--places" in cluster.kvod("titles", "unretire", first["id"], expect=1).stderr
    cluster.kvod("titles", "unretire", "cut")
    [before] = cluster.json("subscriber", "show", 2)["positions"]
    cluster.kvod(*again, "--replace", "--places", "shift:12")
    [after] = cluster.json("subscriber", "show", 2)["positions"]
    assert after["frame"] == before["frame"] + 300


def test_a_bookmark_beyond_a_shorter_masters_end_is_listed_only_after_a_rollback(cluster, tmp_path):
    def listed():
        return cluster.json("subscriber", "show", 3)["positions"][0]["bookmarks"]

    cluster.kvod("ingest", make_small_film(tmp_path / "whole.mp4", 33), "--name", "marked")
    [first] = editions(cluster, "marked")
    viewer = Watcher(cluster, 3, tmp_path / "seen.ts", "--start", 100, title="marked")
    mark = viewer.press("bookmark", "bookmarked")
    viewer.quit()
    cluster.kvod("ingest", make_small_film(tmp_path / "brief.mp4", 3), "--name", "marked",
                 "--id", "marked", "--replace", "--places", "keep")
    assert listed() == []
    cluster.kvod("titles", "retire", "marked")
    cluster.kvod("titles", "unretire", first["id"])
    assert listed() == [mark]


def test_the_first_ingests_zone_holds_on_every_machine_and_after_a_restore(tmp_path):
    def closing(cluster, name, zone):
        cluster.environment["TZ"] = zone
        (tmp_path / f"{name}.toml").write_text("licence_closes = 2030-01-01")
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 1))
        return editions(cluster, name)[0]["licence_closes"]

    in_denver = "2030-01-02T07:00:00Z"
    with Cluster(tmp_path / "first") as cluster:
        assert closing(cluster, "a", "America/Denver") == in_denver
        assert closing(cluster, "b", "Asia/Tokyo") == in_denver
        cluster.kvod("backup", tmp_path / "backup")
    with Cluster(tmp_path / "second") as cluster:
        cluster.kvod("restore", tmp_path / "backup")
        assert closing(cluster, "c", "UTC") == in_denver

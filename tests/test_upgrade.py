"""All that earlier releases stored opens whole.

Each sample is the folder of a `kvod up`, and is never to be made again: its cluster file, keys,
films and three store members, a backup, and in facts.json what that program said of it all. The
first is of commit 0885cc2, with a token that is good until 2037. The second is of feb41e4, and has
its library: 0885cc2 ingested news.ts, which is interlaced, and half of match.ts, and then feb41e4
ingested reel7.mp4 and renamed it. The third is of f88545f, and has its library too:

- a package with ids, whose licence was ended by hand;
- reel.mp4, which was replaced from fix/, watched, renamed, labelled and rolled back;
- terms.mp4, whose sidecar of january/ was superseded by that of june/;
- disputed.mp4, which was replaced, labelled and retired;
- one "Twin" that was retired, and another that is on view.

The fourth is of b783fc3, with its library: a film that was watched, a protected and a retired one.
The fifth is of 704a987. It also has a trial of protection, a purge, a recording, and an order for
2037. Its cluster file was then told to keep records for ten years.
"""

import json
import os
import shutil
import subprocess
import time
import tomllib

import pytest

from film_checks import make_small_film, picture_checksums
from harness import ROOT, Cluster, wait_until
from viewing import TITLE, Watcher

SAMPLE = ROOT / "tests" / "samples" / "version-1.cluster.tar.xz"
SECOND_SAMPLE = ROOT / "tests" / "samples" / "version-2.cluster.tar.xz"
THIRD_SAMPLE = ROOT / "tests" / "samples" / "version-3.cluster.tar.xz"
FOURTH_SAMPLE = ROOT / "tests" / "samples" / "version-4.cluster.tar.xz"
FIFTH_SAMPLE = ROOT / "tests" / "samples" / "version-5.cluster.tar.xz"
KEPT = "id", "name", "duration_s", "frames", "fps", "audio_tracks", "retired"


def unpack(sample, folder, positions_from="members"):
    subprocess.run(["tar", "-xf", sample, "--no-same-owner", "-C", folder], check=True)
    if positions_from == "backup":
        for member in folder.glob("store-*"):
            shutil.rmtree(member)
    return json.loads((folder / "facts.json").read_text())


def on_view(cluster):
    titles = cluster.json("titles")["titles"]
    return {title["name"]: title for title in titles if not title["retired"]}


def with_fields_of(then, now):
    """`now` without the fields that were added since, at any depth."""
    if isinstance(then, dict):
        return {key: with_fields_of(value, now[key]) for key, value in then.items()}
    if isinstance(then, list):
        return [with_fields_of(*pair) for pair in zip(then, now, strict=True)]
    return now


def assert_resumes_as_before(cluster, facts, folder):
    viewer = Watcher(cluster, 1, folder / "seen.ts")
    assert viewer.admission["frame"] == facts["position"]
    assert viewer.admission["bookmarks"] == facts["bookmarks"]


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_cluster_of_the_first_release_goes_on(tmp_path, positions_from):
    facts = unpack(SAMPLE, tmp_path, positions_from)
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            assert cluster.json("restore", tmp_path / "backup") == facts["backup"]
        assert cluster.json("backup", tmp_path / "new.backup") == facts["backup"]
        for now, then in zip(cluster.json("titles")["titles"], facts["titles"], strict=True):
            assert [now[key] for key in KEPT] == [then[key] for key in KEPT]
        cluster.kvod("export", TITLE, "--output", tmp_path / "whole.ts")
        assert picture_checksums(tmp_path / "whole.ts") == facts["pictures"]

        cluster.environment["KVOD_TOKEN"] = facts["token"]
        wait_until(lambda: cluster.status("access:0")["titles"] == 2)
        viewer = Watcher(cluster, 0, tmp_path / "seen.ts")  # the token names the subscriber
        assert viewer.admission["frame"] == facts["position"]
        assert viewer.admission["bookmarks"] == facts["bookmarks"]
        viewer.await_notice("closed")
        viewer.process.stdin.close()
        assert viewer.process.wait(60) == 0
        rest = facts["pictures"][facts["position"]:]
        assert picture_checksums(tmp_path / "seen.ts")[-len(rest):] == rest
        assert cluster.json("backup", tmp_path / "new.backup")["bookmarks"] == 2


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_cluster_of_the_second_release_goes_on(tmp_path, positions_from):
    facts = unpack(SECOND_SAMPLE, tmp_path, positions_from)
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            assert cluster.json("restore", tmp_path / "backup") == facts["backup"]
        cluster.wait_until_healthy()
        assert cluster.json("backup", tmp_path / "backup") == facts["backup"]
        for now, then in zip(on_view(cluster).values(), facts["titles"], strict=True):
            assert with_fields_of(then, now) == then
        cluster.kvod("export", "Night Train", "--output", tmp_path / "whole.ts")
        assert picture_checksums(tmp_path / "whole.ts") == facts["pictures"]
        cluster.kvod("export", "Night Train", "--poster", "--output", tmp_path / "poster.jpg")
        assert "The train is late." in cluster.kvod(
            "export", "Night Train", "--subtitles", 0, "--output", "-").stdout
        assert json.loads(cluster.kvod("records").stdout).items() >= json.loads(
            facts["records"]).items()
        assert cluster.json("subscriber", "show", 2).items() >= facts["blocked"].items()
        assert_resumes_as_before(cluster, facts, tmp_path)


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_cluster_of_the_third_release_goes_on_and_knows_its_library(tmp_path, positions_from):
    def assert_nothing_has_changed():
        now = {title["id"]: title for title in cluster.json("titles")["titles"]}
        assert now.keys() == {title["id"] for title in facts["titles"]}
        for then in facts["titles"]:
            keys = ("frames", "retired") if then["retired"] else (
                *KEPT, "labels", "licence_opens", "licence_closes", "summary", "poster")
            assert [now[then["id"]][key] for key in keys] == [then[key] for key in keys]

    facts = unpack(THIRD_SAMPLE, tmp_path, positions_from)
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            assert cluster.json("restore", tmp_path / "backup") == facts["backup"]
        cluster.wait_until_healthy()
        assert_nothing_has_changed()
        newcomer = Watcher(cluster, 2, tmp_path / "seen.ts")
        newcomer.await_notice("saved")
        newcomer.quit()
        assert all(title["film_id"] == name for name, title in on_view(cluster).items())

        # Once as it was, and once as a copy whose every file has a new date.
        shutil.copytree(tmp_path / "library", tmp_path / "copy", copy_function=shutil.copy)
        for folder in [*sorted(tmp_path.glob("copy/*")), *sorted(tmp_path.glob("library/*"))]:
            cluster.kvod("ingest", folder)
            assert_nothing_has_changed()
        packaged = on_view(cluster)["Packaged"]
        assert (packaged["film_id"], packaged["aliases"]) == ("example.com/PACK1", ["Packaged"])
        assert "rolled back" in cluster.kvod("ingest", "--replace", tmp_path / "library/fix").stdout
        assert cluster.json("backup", tmp_path / "backup") == facts["backup"] | {"positions": 2}
        assert_resumes_as_before(cluster, facts, tmp_path)

        assert "stays closed" in cluster.kvod("titles", "unretire", "disputed").stderr
        assert on_view(cluster)["disputed"]["state"] == "expired"
        cluster.kvod("titles", "describe", "disputed", tmp_path / "library/january/terms.toml")
        assert on_view(cluster)["disputed"]["state"] == "on view"
        cluster.wait_until_healthy()


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_cluster_of_the_fourth_release_goes_on(tmp_path, positions_from):
    def kept(titles):
        return [[title[key] for key in (*KEPT, "film_id", "labels")] +
                (title["protection"] or {}).get("key_ids", []) for title in titles]

    facts = unpack(FOURTH_SAMPLE, tmp_path, positions_from)
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            assert cluster.json("restore", tmp_path / "backup") == facts["backup"]
        cluster.wait_until_healthy()
        cluster.kvod("ingest", tmp_path / "library/locked.mp4", tmp_path / "library/gone.mp4")
        assert kept(cluster.json("titles")["titles"]) == kept(facts["titles"])
        assert cluster.json("backup", tmp_path / "backup") == facts["backup"]
        assert json.loads(cluster.kvod("records").stdout).items() >= json.loads(
            facts["records"]).items()
        assert cluster.json("subscriber", "show", 2)["blocked"]
        assert_resumes_as_before(cluster, facts, tmp_path)


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_cluster_of_the_fifth_release_goes_on(tmp_path, positions_from):
    def listed(titles):
        """A recorder erases a live edition 12 hours after its end."""
        return [title | {"servers": sorted(title["servers"])} for title in titles
                if (title["name"], title["retired"]) != ("News", True)]

    facts = unpack(FIFTH_SAMPLE, tmp_path, positions_from)
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            restored = cluster.json("restore", tmp_path / "backup")
            assert restored == facts["backup"] | {"orders_waiting": ["Final"]}
        cluster.wait_until_healthy()
        cluster.kvod("ingest", tmp_path / "library/locked.mp4")
        for then, now in [
                (listed(facts["titles"]), listed(cluster.json("titles")["titles"])),
                (facts["subscriber"], cluster.json("subscriber", "show", 1)),
                (facts["captures"][-1], cluster.json("capture", "list")["captures"][-1]),
                ([*map(json.loads, facts["records"].splitlines())],
                 [*map(json.loads, cluster.kvod("records").stdout.splitlines())])]:
            assert with_fields_of(then, now) == then
        cluster.kvod("export", "News", "--output", tmp_path / "whole.ts")
        assert picture_checksums(tmp_path / "whole.ts") == facts["pictures"]
        assert cluster.json("subscriber", "show", 2)["blocked"]
        assert_resumes_as_before(cluster, facts, tmp_path)


@pytest.mark.parametrize("sample, positions_from", [(SAMPLE, "backup"), (FOURTH_SAMPLE, "members")],
                         ids=["first", "fourth"])
def test_what_a_release_stored_goes_on_in_four_groups(tmp_path, sample, positions_from):
    facts = unpack(sample, tmp_path, positions_from)
    file = tmp_path / "cluster.toml"
    host = tomllib.loads(file.read_text())["store"][0]["address"].split(":")[0]
    file.write_text(file.read_text() + "".join(
        f'\n[[store]]\nid = {2 + group}\ngroup = {group}\naddress = "{host}:{7400 + 3 * group}"\n'
        for group in range(1, 5)))
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            assert cluster.json("restore", tmp_path / "backup") == facts["backup"]
        cluster.kvod("store", "rebalance")
        cluster.wait_until_healthy()
        shares = [group["slices"] for group in cluster.json("status")["store_groups"]]
        assert shares == [0, 64, 64, 64, 64]
        assert cluster.json("backup", tmp_path / "new.backup") == facts["backup"]
        if "token" in facts:
            cluster.environment["KVOD_TOKEN"] = facts["token"]
        assert_resumes_as_before(cluster, facts, tmp_path)


def test_a_mended_summary_undoes_nothing_that_was_set_by_hand_in_the_third_release(tmp_path):
    unpack(THIRD_SAMPLE, tmp_path)
    package = tmp_path / "library/package/ADI.XML"
    package.write_text(package.read_text().replace("In a box.", "In a crate."))
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        os.utime(package, (2**32, 2**32))  # later than the sample, whatever this machine's date
        assert '--id "Packaged"' in cluster.kvod("ingest", package.parent, expect=1).stderr
        cluster.kvod("ingest", package.with_name("movie.mp4"), "--id", "Packaged")
        cluster.kvod("ingest", package.parent)
        title = on_view(cluster)["Packaged"]
        assert [title[key] for key in ("film_id", "summary", "labels", "state")] == [
            "example.com/PACK1", "In a crate.", ["archive"], "expired"]


def test_the_films_of_earlier_releases_are_known_again_mended_and_brought_back(tmp_path):
    facts = unpack(SECOND_SAMPLE, tmp_path)
    library = tmp_path / "library"
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        cluster.kvod("titles", "label", "Night Train", "adult")
        cluster.kvod("ingest", library / "match.ts", library / "reel7.mp4")
        assert [title["id"] for title in on_view(cluster).values()] == [
            title["id"] for title in facts["titles"]]
        assert on_view(cluster)["Night Train"]["labels"] == ["adult"]

        for work in "transcoded", "already there":
            assert cluster.json("ingest", "--replace", library / "match.ts")["work"] == work
        assert on_view(cluster)["match"]["duration_s"] == pytest.approx(4, abs=0.2)

        for copy in tmp_path.glob(f"server-*/{on_view(cluster)[TITLE]['id']}.asset"):
            copy.unlink()
        wait_until(lambda: on_view(cluster)[TITLE]["lost"])
        assert cluster.json("ingest", library / "news.ts", "--name", TITLE)["frames"] == 150
        wait_until(lambda: cluster.status("access:0")["titles"] == 5)
        assert_resumes_as_before(cluster, facts, tmp_path)


def test_a_repeat_leaves_a_label_that_was_set_since_the_upgrade(tmp_path):
    unpack(SECOND_SAMPLE, tmp_path)
    sidecar = tmp_path / "library" / "reel7.toml"
    # The second release stored the same for `--label basic` as for a sidecar with that label.
    sidecar.write_text(sidecar.read_text().replace('labels = ["basic"]', ""))
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        cluster.kvod("titles", "label", "Night Train", "adult")
        cluster.kvod("ingest", sidecar.with_suffix(".mp4"), "--label", "basic")
        assert on_view(cluster)["Night Train"]["labels"] == ["adult"]


@pytest.mark.parametrize("flags", [[], ["--replace"], ["--label", "kids"]], ids=" ".join)
def test_a_repeat_leaves_a_label_that_was_set_before_the_upgrade(tmp_path, flags):
    unpack(SECOND_SAMPLE, tmp_path)
    sidecar = tmp_path / "library" / "reel7.toml"
    # It stored the same for this sidecar, followed by `titles label "Night Train" basic`.
    sidecar.write_text(sidecar.read_text().replace("basic", "kids"))
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        assert "it keeps its labels" in cluster.kvod(
            "ingest", sidecar.with_suffix(".mp4"), *flags).stdout
        cluster.kvod("ingest", sidecar.with_suffix(".mp4"), *flags)
        assert on_view(cluster)["Night Train"]["labels"] == ["basic"]


def test_a_repeat_leaves_a_window_that_was_set_before_the_upgrade(tmp_path):
    facts = unpack(SECOND_SAMPLE, tmp_path)
    [before] = [title for title in facts["titles"] if title["name"] == "Night Train"]
    sidecar = tmp_path / "library" / "reel7.toml"
    sidecar.write_text("licence_closes = 2998-01-01")
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        cluster.kvod("ingest", sidecar.with_suffix(".mp4"))
        assert with_fields_of(before, on_view(cluster)["Night Train"]) == before


def test_a_corrected_master_leaves_a_label_that_was_set_before_the_upgrade(tmp_path):
    unpack(SECOND_SAMPLE, tmp_path)
    sidecar = tmp_path / "library" / "reel7.toml"
    sidecar.write_text(sidecar.read_text().replace("basic", "kids"))
    film = make_small_film(sidecar.with_suffix(".mp4"), 2)
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        cluster.kvod("ingest", film, "--name", "Night Train", "--replace")
        assert on_view(cluster)["Night Train"]["labels"] == ["basic"]


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_sidecar_that_is_delivered_after_the_upgrade_is_applied(tmp_path, positions_from):
    unpack(SECOND_SAMPLE, tmp_path, positions_from)
    sidecar = tmp_path / "library" / "reel7.toml"
    with Cluster(tmp_path) as cluster:
        if positions_from == "backup":
            cluster.kvod("restore", tmp_path / "backup")
        cluster.wait_until_healthy()
        cluster.kvod("ingest", sidecar.with_suffix(".mp4"))  # so that its own sidecar is known
        sidecar.write_text(sidecar.read_text().replace("basic", "kids"))
        os.utime(sidecar, (time.time(), time.time()))  # the kernel's own date for it is coarse
        cluster.kvod("ingest", sidecar.with_suffix(".mp4"))
        assert on_view(cluster)["Night Train"]["labels"] == ["kids"]


def test_a_copy_of_the_library_brings_back_no_label_that_was_removed_before_the_upgrade(tmp_path):
    unpack(SECOND_SAMPLE, tmp_path)
    sidecar = tmp_path / "library" / "reel7.toml"
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        sidecar.write_text(sidecar.read_text().replace('"basic"', '"basic", "kids"'))
        os.utime(sidecar, (time.time(), time.time()))
        assert "it keeps its labels" in cluster.kvod("ingest", sidecar.with_suffix(".mp4")).stdout
        assert on_view(cluster)["Night Train"]["labels"] == ["basic"]


def test_a_master_that_an_earlier_release_had_under_another_name_is_no_second_title(tmp_path):
    unpack(SECOND_SAMPLE, tmp_path)
    film = tmp_path / "library" / "news.ts"
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        assert cluster.json("ingest", film)["title"] == TITLE


def correct_and_retire(cluster, folder):
    cluster.kvod("ingest", make_small_film(folder / "other.mp4", 1), "--name", "Night Train",
                 "--replace")
    cluster.kvod("titles", "label", "Night Train", "adult")
    return cluster.json("titles", "retire", "Night Train")["titles"][0]["id"]


def test_the_master_of_an_old_first_edition_undoes_nothing_of_a_later_one(tmp_path):
    unpack(SECOND_SAMPLE, tmp_path)
    (tmp_path / "library" / "reel7.toml").write_text('labels = ["kids"]')
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        last = correct_and_retire(cluster, tmp_path)
        cluster.kvod("ingest", tmp_path / "library" / "reel7.mp4")
        cluster.kvod("titles", "unretire", last)
        assert on_view(cluster)["Night Train"]["labels"] == ["adult"]


def test_a_film_that_an_earlier_release_retired_stays_so_when_its_master_changes(tmp_path):
    unpack(SECOND_SAMPLE, tmp_path)
    film = tmp_path / "library" / "reel7.mp4"
    with Cluster(tmp_path) as cluster:
        cluster.wait_until_healthy()
        last = correct_and_retire(cluster, tmp_path)
        # This leaves the first edition as that release's `titles retire` did.
        cluster.kvod("titles", "purge", last, "--force")
        assert len(cluster.json("titles")["titles"]) == 3
        cluster.kvod("ingest", film)
        cluster.kvod("ingest", make_small_film(film, 2), expect=1)
        assert len(on_view(cluster)) == 2

"""Every awkward film has its right outcome, and plays through the cluster with sound in step."""

import csv
import json
import subprocess
from pathlib import Path

import pytest

from film_checks import assert_sound_in_step, ffprobe, picture_checksums
from harness import ROOT

LONGEST_WATCHED_S = 20


@pytest.fixture(scope="module")
def films(cluster, tmp_path_factory):
    """Each row of expected.tsv, with what ingest printed for it."""
    folder = tmp_path_factory.mktemp("awkward")
    subprocess.run([ROOT / "tests" / "make-awkward-films", folder], check=True)
    lines = cluster.kvod("ingest", "--json", folder, expect=1, timeout=600).stdout.splitlines()
    printed = {Path(each["file"]).name: each for each in map(json.loads, lines)}
    with open(folder / "expected.tsv", encoding="utf-8") as table:
        return [(row, printed[row["file"]]) for row in csv.DictReader(table, delimiter="\t")]


def test_each_has_its_outcome(cluster, films):
    accepted = set()
    for row, printed in films:
        if row["outcome"] == "reject":
            assert printed["error"], row
            continue
        accepted.add(Path(row["file"]).stem)
        assert printed["duration_s"] == pytest.approx(float(row["duration_s"]), abs=0.5), row
        assert printed["audio_tracks"] == int(row["audio_tracks"]), row
    assert {title["name"] for title in cluster.json("titles")["titles"]} == accepted


def test_each_plays_with_every_track_in_step(cluster, films, tmp_path):
    """Of a long film, only the end is watched."""
    viewings = []
    for film in (printed for row, printed in films if row["outcome"] == "accept"):
        start = max(0, round(film["frames"] * (1 - LONGEST_WATCHED_S / film["duration_s"])))
        for track in range(max(1, film["audio_tracks"])):
            output = tmp_path / f"{len(viewings)}.ts"
            box = cluster.spawn("watch", "--subscriber", 1 + len(viewings), "--start", start,
                                "--audio", track, "--output", output, "--", film["title"],
                                stdin=subprocess.PIPE)
            viewings.append((film, start, track, output, box))
    assert [box.wait(120) for *_, box in viewings] == [0] * len(viewings)

    for film, start, track, output, _ in viewings:
        print(film["title"], "track", track)
        asset = tmp_path / "asset.ts"
        cluster.kvod("export", "--force", "--output", asset, "--", film["title"])
        pictures = picture_checksums(asset)
        assert len(pictures) == film["frames"]
        assert picture_checksums(output) == pictures[start:]
        if film["audio_tracks"]:
            assert_sound_in_step(output, film["duration_s"])
            sound = ffprobe(output, "-show_streams")["streams"][1]
            assert sound["tags"]["language"] == film["languages"][track]

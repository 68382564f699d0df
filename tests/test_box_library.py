"""The box library as firmware gets it: installed, and used from outside the tree."""

import shutil
import subprocess

from film_checks import make_film, picture_checksums
from harness import ROOT
from viewing import token


def test_the_example_builds_against_the_package_and_plays_a_film(cluster, tmp_path):
    example = shutil.copytree(ROOT / "packaging" / "box-example", tmp_path / "example")
    prefix = tmp_path / "prefix"
    for step in (["--install", ROOT / "build", "--prefix", prefix],
                 ["-S", example, "-B", example / "build", "-GNinja",
                  f"-DCMAKE_PREFIX_PATH={prefix}"],
                 ["--build", example / "build"]):
        subprocess.run(["cmake", *step], check=True)
    assert f"{ROOT}/src" not in (example / "build" / "build.ninja").read_text()

    cluster.kvod("ingest", make_film(tmp_path / "film.mp4", picture="s=160x90:r=25:d=3"))
    cluster.kvod("export", "film", "--output", tmp_path / "asset.ts")
    box = [example / "build" / "box_example", *cluster.nodes["access:0"]["address"].split(":"),
           token(cluster, 1)]
    with (tmp_path / "seen.ts").open("wb") as seen:
        subprocess.run([*box, "film"], stdout=seen, check=True, timeout=60)
    assert picture_checksums(tmp_path / "seen.ts") == picture_checksums(tmp_path / "asset.ts")
    assert cluster.json("records")["reason"] == "end"

    refused = subprocess.run([*box, "another"], capture_output=True, text=True, timeout=60)
    assert (refused.returncode, refused.stderr) == (1, "refused: no such title\n")

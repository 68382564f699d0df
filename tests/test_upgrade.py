"""All that the first release stored opens whole.

The sample is the folder of a `kvod up` of commit 0885cc2, and is never to be made again: its
cluster file, keys, films and three store members, a backup, and in facts.json a token that is good
until 2037 and what that program said of it all.
"""

import json
import shutil
import subprocess

import pytest

from film_checks import picture_checksums
from harness import ROOT, Cluster, wait_until
from viewing import TITLE, Watcher

SAMPLE = ROOT / "tests" / "samples" / "version-1.cluster.tar.xz"
KEPT = "id", "name", "duration_s", "frames", "fps", "audio_tracks", "retired"


@pytest.mark.parametrize("positions_from", ["members", "backup"])
def test_a_cluster_of_the_first_release_goes_on(tmp_path, positions_from):
    subprocess.run(["tar", "-xf", SAMPLE, "--no-same-owner", "-C", tmp_path], check=True)
    facts = json.loads((tmp_path / "facts.json").read_text())
    if positions_from == "backup":
        for member in tmp_path.glob("store-*"):
            shutil.rmtree(member)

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

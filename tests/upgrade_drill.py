"""Upgrades a running cluster of the last release by the changelog's steps, under its own boxes.

    KVOD=build/kvod scripts/timed-test python3 tests/upgrade_drill.py OLD-PROGRAM FOLDER

It needs that release's program, so `make test` has only its stored samples and its box library.
"""

import json
import shutil
import sys
from pathlib import Path

from film_checks import make_small_film
from harness import KVOD, Cluster, kvod, wait_until
from viewing import FRAMES, Watcher, counter_film, decode_numbers, runs_of

FILM = "counter"
KEPT = "id", "name", "frames", "retired", "labels", "licence_opens", "licence_closes"


def stored(cluster):
    """What the operator can see of the catalog, and of the subscribers who are not watching."""
    def of(subscriber):
        shown = cluster.json("subscriber", "show", subscriber)
        records = cluster.kvod("records", "--subscriber", subscriber).stdout.splitlines()
        return (shown["blocked"],
                [(each["frame"], each["bookmarks"]) for each in shown["positions"]],
                [(each["session"], each["watched_s"]) for each in map(json.loads, records)])

    titles = [[title[key] for key in KEPT] for title in cluster.json("titles")["titles"]]
    return sorted(titles), of(3), of(4)


def main(old_program, folder):
    library = folder / "library"
    library.mkdir(parents=True)
    shutil.copy(counter_film(), library / f"{FILM}{counter_film().suffix}")
    make_small_film(library / "short.mp4", 1)
    with Cluster(folder / "state", program=old_program) as cluster:
        cluster.kvod("ingest", library)
        cluster.kvod("titles", "rename", "short", "Renamed")
        cluster.kvod("titles", "label", "Renamed", "premium")
        cluster.kvod("subscriber", "block", 4)
        earlier = Watcher(cluster, 3, folder / "3.ts", "--start", 1000, title=FILM)
        bookmark = earlier.press("bookmark", "bookmarked")
        earlier.quit()
        wait_until(lambda: cluster.kvod("records", "--subscriber", 3).stdout)
        playing, paused = (Watcher(cluster, n, folder / f"{n}.ts", title=FILM) for n in (1, 2))
        playing.await_notice("saved")
        paused.press("pause", "paused")
        before = stored(cluster)

        cluster.kvod("backup", folder / "backup")
        cluster.up.terminate()
        cluster.up.wait(60)
        cluster.file.write_text('time_zone = "UTC"\n' + cluster.file.read_text())
        cluster.program = KVOD
        cluster.start()
        cluster.wait_until_healthy()
        assert stored(cluster) == before
        cluster.kvod("ingest", library)
        assert stored(cluster) == before

        paused.press("play", "playing")
        for box in playing, paused:
            assert box.process.wait(200) == 0
            box.listener.join()
            gaps = {told["frame"] + each for told in box.notices if told["event"] == "gap"
                    for each in range(told["count"])}
            seen = decode_numbers("-i", folder / f"{box.subscriber}.ts")
            assert runs_of(seen) == runs_of(sorted({*range(FRAMES)} - gaps))
            assert len(runs_of(sorted(gaps))) <= (box is playing), "only while the nodes were down"
            [position] = cluster.json("subscriber", "show", box.subscriber)["positions"]
            assert position["screens"][0]["finished"], position
        again = Watcher(cluster, 3, folder / "3.ts", title=FILM)
        assert again.admission["bookmarks"] == [bookmark]

        # 3.0.0 would stop at this key, before it met the fence.
        cluster.file.write_text(cluster.file.read_text().replace('time_zone = "UTC"\n', ""))
        backup = (folder / "backup").read_bytes()
        for command in [("backup", folder / "backup"), ("ingest", library, "--replace"),
                        ("titles", "retire", FILM), ("subscriber", "unblock", 4),
                        ("drain", "access:0"), ("status",)]:
            kvod(*command, env=cluster.environment, program=old_program, expect=1)
        assert (folder / "backup").read_bytes() == backup
        assert stored(cluster)[::2] == before[::2]
    assert "(level 1, of kvod" in kvod("store", "--id", 0, env=cluster.environment,
                                       program=old_program, expect=1).stderr
    print("Nothing was lost, and both old boxes played on to the end.")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]).resolve())

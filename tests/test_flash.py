"""Flash at the access nodes: planning it, and operating it."""

import json
import random
import subprocess
from datetime import datetime, timedelta

import pytest

from harness import ROOT, Cluster, kvod, report, settings, wait_until

NEIGHBORHOOD = ROOT / "scenarios" / "flash-neighborhood.toml"
ROOMY = settings("fault=[]", "cluster.synch_buffer_s=20000")


def test_a_rush_fits_the_buffer_and_a_dead_drive_keeps_no_control_waiting(tmp_path):
    kvod("plan", NEIGHBORHOOD, "--out", tmp_path, "--no-baselines")
    planned = report(tmp_path)
    assert planned["control_ms"]["max"] < 1000
    assert 700 < planned["moves"] < 950, "of the node's 1,000 viewers, only the drive's own move"


def test_a_sweep_prices_each_size_of_flash_beside_both_caches(tmp_path):
    small_servers = settings("fault=[]", "cluster.server_streams=100", "cluster.servers=20")
    kvod("plan", NEIGHBORHOOD, "--out", tmp_path, *small_servers, "--sweep-flash", "6000,12000",
         "--server-price", 1000, "--memory-price", 0, "--flash-price", 1e6)
    points = report(tmp_path)["sizing"]
    assert [point["flash_s"] for point in points] == [6000, 12000]
    assert points[0]["servers"] > points[1]["servers"]
    for point in points:
        fixed = point["fixed_cache"]["server_streams"]
        assert point["server_streams"] < fixed < point["lru_cache"]["server_streams"]
        assert point["cost"] == 1000 * point["servers"] + 2 * point["flash_s"] * 0.75


def sessions(when, separator=",", number=str):
    """An evening that runs past midnight, on a date that reads both ways."""
    draw = random.Random(1)
    rows = [["Title", "Began", "watched_s", "node"]]
    for _ in range(300):
        began = datetime(2027, 2, 1, 23, 55) + timedelta(seconds=draw.randrange(600))
        rows.append([f'"Amélie, {draw.randrange(9)}"', when(began),
                     number(draw.randrange(20, 400) / 2), draw.choice(["north", "south"])])
    return "".join(separator.join(row) + "\r\n" for row in rows)


def replayed(folder, text, encoding="utf-8", expect=0):
    (folder / "evening.csv").write_bytes(text.encode(encoding))
    return kvod("plan", NEIGHBORHOOD, "--sessions", folder / "evening.csv", "--out", folder, *ROOMY,
                *settings("audience.0.controls_per_hour=0"), expect=expect)


def test_an_evening_replays_alike_however_a_spreadsheet_has_saved_it(tmp_path):
    plain = sessions(datetime.isoformat)
    replayed(tmp_path, plain)
    expected = report(tmp_path)
    watched = sum(float(row.split(",")[-2]) for row in plain.splitlines()[1:])
    assert expected["viewers_mean"] * expected["duration_s"] == pytest.approx(watched, rel=0.01)

    for text, encoding in [
        ("Friday\r\n\r\n" + sessions(lambda t: t.strftime("%m/%d/%Y %I:%M:%S %p")), "utf-8-sig"),
        (sessions(lambda t: t.strftime("%d/%m/%y %H:%M:%S"), "\t"), "utf-16"),
        ("sep=;\r\n" + sessions(lambda t: t.strftime("%d.%m.%Y %H:%M:%S"), ";",
                                lambda n: str(n).replace(".", ",")) + ";;;\r\n", "cp1252"),
        (sessions(lambda t: str((t - datetime(1899, 12, 30)) / timedelta(days=1))), "utf-8"),
    ]:
        replayed(tmp_path, text, encoding)
        assert report(tmp_path) == expected, text[:200]


@pytest.mark.parametrize("text, complaint", [
    ("film,start\nx,1\n", "no row names the columns title and began"),
    ("title,began\nx,1\n", "ended or watched_s"),
    ("title,began,ended\n", "no sessions"),
    ("title,began,ended\n\nx,9,3\n", 'row 3: ended is "3"'),
    ("title;began;watched_s\nx;1;1.234\n", "thousands or a fraction"),
    ("title,began,watched_s\nx,1,2\nx,soon,2\n", 'row 3: began is "soon"'),
    ("title,began,watched_s\nx, y,1,2\n", "more cells than the header"),
    ("title,began,watched_s,node\nx,1,2,a\nx,1,2,b\nx,1,2,c\n", "access_nodes is only 2"),
])
def test_a_sheet_that_cannot_be_read_is_refused_with_the_cause(tmp_path, text, complaint):
    assert complaint in replayed(tmp_path, text, expect=2).stderr


def test_a_pinned_title_is_written_kept_over_a_restart_and_replaced_when_damaged(tmp_path):
    film = tmp_path / "film-1.mp4"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=d=5", "-pix_fmt",
                    "yuv420p", film], check=True)
    with Cluster(tmp_path, "--bitrate-kbps", 1000) as cluster:
        cluster.kvod("ingest", film)
        assert "has flash" in cluster.kvod("flash", "pin", "film-1", expect=1).stderr
    text = cluster.file.read_text()
    cluster.file.write_text(text.replace("[[access]]", "[[access]]\nflash = { size_gb = 0.1 }"))
    cluster.start()

    def holders():
        return [title["nodes"] for title in cluster.json("flash")["titles"]]

    def flash():
        return cluster.status("access:0").get("flash") or {}

    def watch():
        out = tmp_path / "out.ts"
        command = ["watch", "film-1", "--node", 0, "--start", 0, "--output", out]
        assert cluster.spawn(*command, stdin=subprocess.PIPE).wait(60) == 0
        return out.read_bytes()

    with cluster:
        assert "no title" in cluster.kvod("flash", "pin", "film-3", expect=1).stderr
        from_servers = watch()
        cluster.kvod("flash", "pin", "film-1")
        wait_until(lambda: holders() == [["access:0", "access:1"]] and not flash()["filling"])
        assert "full with 1 titles" in cluster.kvod("status").stdout
        assert "kvod_flash_titles{" in cluster.http("access:0", "/metrics")[1]
        findings = json.loads(cluster.kvod("doctor", "--json", expect=None).stdout)
        assert "it reads" in json.dumps(findings)

        cluster.signal("access:0")
        wait_until(lambda: flash().get("written_s") == 0 and flash().get("titles") == 1)
        cluster.wait_until_healthy()
        assert watch() == from_servers
        assert flash()["reads"] >= 10
        wait_until(lambda: cluster.json("flash")["titles"][0]["viewings"] > 0)

        [track] = tmp_path.glob("**/access-0/flash/*.play")
        with track.open("r+b") as file:
            file.seek(track.stat().st_size // 2)
            file.write(b"rot")
        assert watch() == from_servers
        assert cluster.status("access:0")["events"]["flash_tracks_lost"] == 1
        wait_until(lambda: flash()["written_s"] > 0 and flash()["titles"] == 1)

        cluster.kvod("titles", "retire", "film-1")
        wait_until(lambda: not list(tmp_path.glob("**/flash/*.play")))

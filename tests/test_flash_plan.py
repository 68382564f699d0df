"""Planning flash at the access nodes: sweeps, and replays of real evenings."""

import random
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from harness import ROOT, kvod, report, settings

NEIGHBORHOOD = ROOT / "scenarios" / "flash-neighborhood.toml"
SMALL_FRIDAY = ROOT / "tests" / "small-friday.toml"
ROOMY = settings("fault=[]", "cluster.synch_buffer_s=20000")


def test_a_rush_fits_the_buffer_and_a_dead_drive_keeps_no_control_waiting(tmp_path):
    kvod("plan", NEIGHBORHOOD, "--out", tmp_path, "--no-baselines")
    planned = report(tmp_path)
    assert planned["control_ms"]["max"] < 1000
    assert 700 < planned["moves"] < 950, "of the node's 1,000 viewers, only the drive's own move"


def test_a_sweep_prices_each_size_of_flash_and_each_beats_the_best_cache_by_a_fifth(tmp_path):
    kvod("plan", SMALL_FRIDAY, "--out", tmp_path, "--sweep", 1000, "--sweep-flash", "0,15000,60000",
         "--server-price", 1000, "--memory-price", 0, "--flash-price", 1e6)
    points = report(tmp_path)["sizing"]
    assert [point["flash_s"] for point in points] == [0, 15000, 60000]
    assert points[0]["servers"] > points[1]["servers"] > points[2]["servers"]
    for point in points:
        fixed = point["fixed_cache"]["server_streams"]
        assert point["server_streams"] < 0.8 * fixed < 0.8 * point["lru_cache"]["server_streams"]
        assert point["cost"] == 1000 * point["servers"] + 16 * point["flash_s"] * 0.75


def test_a_small_neighborhood_beats_the_best_cache_with_no_flash_and_by_a_fifth_with_it(tmp_path):
    small_servers = settings("fault=[]", "cluster.server_streams=100", "cluster.servers=20")
    kvod("plan", NEIGHBORHOOD, "--out", tmp_path, *small_servers, "--sweep-flash", "0,6000,12000")
    points = report(tmp_path)["sizing"]
    assert [point["flash_s"] for point in points] == [0, 6000, 12000]
    assert points[0]["servers"] > points[1]["servers"] > points[2]["servers"]
    for point, factor in zip(points, [1, 0.8, 0.8]):
        fixed = point["fixed_cache"]["server_streams"]
        assert point["server_streams"] / factor < fixed < point["lru_cache"]["server_streams"]


def test_a_forecast_puts_new_titles_on_flash_before_the_evening(tmp_path: Path) -> None:
    def streams(*more: str) -> float:
        kvod("plan", NEIGHBORHOOD, "--out", tmp_path, "--no-baselines",
             *settings("fault=[]", *more))
        return report(tmp_path)["server_streams_mean"]

    known = streams()
    unforeseen = streams("history.new_titles=0.5")
    foreseen = streams("history.new_titles=0.5", "history.forecast_error=1.5")
    assert foreseen < known + (unforeseen - known) / 3


def test_a_sweep_with_no_history_says_that_the_flash_starts_empty(tmp_path):
    few = settings("audience.0.viewers=20", "history.evenings=0")
    done = kvod("plan", SMALL_FRIDAY, "--out", tmp_path, *few, "--sweep-flash", 12000)
    assert "history.evenings=7" in done.stderr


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
        (sessions(lambda t: t.strftime("%I:%M:%S %p")), "utf-8"),
        (sessions(lambda t: t.strftime('"%A, %B %d, %Y at %H:%M:%S"')), "utf-8"),
        (sessions(lambda t: t.strftime("%s000")), "utf-8"),
        (sessions(lambda t: str((t - datetime(1899, 12, 30)) / timedelta(days=1))), "utf-8"),
    ]:
        replayed(tmp_path, text, encoding)
        assert report(tmp_path) == expected, text[:200]


@pytest.mark.parametrize("date", ["{}/1/2027", "{}.1.2027"])
def test_a_date_with_no_time_is_midnight(tmp_path, date):
    replayed(tmp_path, f"title;began;ended\nx;{date.format(8)} 23:59;{date.format(9)}\n")
    assert report(tmp_path)["duration_s"] == 60


@pytest.mark.parametrize("text, complaint", [
    ("film,start\nx,1\n", "no row names the columns title and began"),
    ("title,began\nx,1\n", "ended or watched_s"),
    ("title,began,ended\n", "no sessions"),
    ("title,began,ended\n\nx,9,3\n", 'row 3: ended is "3"'),
    ("title;began;watched_s\nx;1;1.234\n", "thousands or a fraction"),
    ("title,began,watched_s\nx,1,2\nx,soon,2\n", 'row 3: began is "soon"'),
    ("title,began,watched_s\nx,1.79945E+09,2\n", "lost digits"),
    ("title,began,watched_s\nx,1/8/27 20:00,2\nx,20:01,2\n", 'row 3: began is "20:01"'),
    ("title,began,watched_s\nx, y,1,2\n", "more cells than the header"),
    ("title,began,watched_s,node\nx,1,2,a\nx,1,2,b\nx,1,2,c\n", "access_nodes is only 2"),
])
def test_a_sheet_that_cannot_be_read_is_refused_with_the_cause(tmp_path, text, complaint):
    assert complaint in replayed(tmp_path, text, expect=2).stderr

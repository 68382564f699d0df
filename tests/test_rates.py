"""A real film costs what it sends."""

import pytest

from known_films import KEPT, RECODED, make, source

GRAIN = "testsrc2=s=320x180:r=25:d={},noise=alls=30:allf=t"


def at_rate(kbps):
    return ["-maxrate", f"{kbps}k", "-bufsize", f"{kbps // 4}k"]


def mean_kbps(film, seconds):
    return film.stat().st_size / 125 / seconds


@pytest.mark.parametrize("kbps", [700, 2800])
def test_the_catalog_has_the_rate_that_a_film_needs(bench, kbps):
    held = bench.ingest(make(bench / "a.mp4", *source(GRAIN.format(7.2)), *KEPT, *at_rate(kbps)))
    title = bench.listed()
    assert mean_kbps(held, 7.2) <= title["rate_kbps"] <= 1.15 * kbps
    assert (title["codec"], title["width"], title["height"]) == ("h264", 320, 180)


def test_a_lean_master_is_not_encoded_up(bench):
    bench.ingest(make(bench / "a.mp4", *source(GRAIN.format(8)), *RECODED, *at_rate(700)))
    assert bench.printed["work"] == "transcoded"
    assert 600 < bench.printed["rate_kbps"] < 850

"""A viewer can tell a film's tracks apart, and can have its closed captions."""

import re
import urllib.request

import pytest
from selenium.webdriver.support.select import Select

from browsers import Page, chromium
from harness import wait_until
from known_films import AAC, CAPTION, captioned, make, tones
from players import hls_url
from viewing import TITLE, token


@pytest.fixture(scope="module")
def page(cluster):
    master = make(cluster.folder / "film.mkv", "-i", make(
        cluster.folder / "silent.mp4", *captioned(cluster.folder, "25", 0, 19, 999), "-c", "copy"),
        *tones(19, 300, 500), "-map", 0, *["-map", 1] * 3, "-c:v", "copy", *AAC,
        "-metadata:s:a", "language=eng", "-metadata:s:a:0", "language=fra",
        "-disposition:a:1", "comment", "-metadata:s:a:2", "title=Cast commentary")
    cluster.kvod("ingest", master, "--name", TITLE)
    with chromium() as driver:
        host = cluster.nodes["gateway:0"]["second_address"]
        page = Page(driver, f"http://{host}", cluster.folder)
        page.open_film(token(cluster, 1), ".start")
        yield page


def test_the_page_names_each_track_and_shows_closed_captions(page):
    def entries(menu):
        return [each.get_property("text") for each in page.all(f"{menu} option")]

    assert wait_until(lambda: entries("#audio")) == [
        "French", "English, commentary", "English, commentary 2"]
    assert entries("#subtitles") == ["No subtitles", "Closed captions (CC1)"]
    Select(page.one("#subtitles")).select_by_index(1)
    page.seek(25)
    wait_until(lambda: page.text("#cues p") == [CAPTION])


@pytest.mark.usefixtures("page")
def test_hls_declares_captions_and_lets_no_player_take_a_commentary_unasked(cluster):
    with urllib.request.urlopen(hls_url(cluster, 2)) as answer:
        playlist = answer.read().decode()
    assert {name: "AUTOSELECT=YES" in rest
            for name, rest in re.findall(r'NAME="(.*?)"(.*)', playlist)} == {
        "French": True, "English (commentary)": False, "English (commentary) 3": False, "CC1": True}
    assert 'CLOSED-CAPTIONS="cc"' in playlist

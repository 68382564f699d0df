import os
import signal
import time
from pathlib import Path

import pytest

from browsers import Page, chromium
from film_checks import ffmpeg
from harness import wait_until
from players import Cable, records_of, saved_place
from viewing import FPS, FRAMES, TITLE, Watcher, ingest_counter_film, token


@pytest.fixture(scope="module")
def page(cluster):
    ingest_counter_film(cluster)
    with chromium() as driver:
        yield Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", cluster.folder)


def test_the_catalog_needs_a_token_and_can_be_searched(cluster, page):
    other = cluster.folder / "Another film.mp4"
    ffmpeg("-f", "lavfi", "-i", "testsrc=d=2", "-pix_fmt", "yuv420p", other)
    cluster.kvod("ingest", other)
    page.visit("/")
    wait_until(lambda: "needs a token" in page.one("#problem").text)

    page.shoot("sign-in")
    page.one("#token").send_keys(f"{page.site}/#token={token(cluster, 1)}\n")
    wait_until(lambda: len(page.all("#films h2")) == 2)

    page.visit(f"/#token={token(cluster, 1)}")
    wait_until(lambda: page.text("#films h2") == ["Another film", TITLE])
    assert "token" not in page.driver.current_url
    page.one("#search").send_keys("<B> CAFE count")
    wait_until(lambda: page.text("#films h2") == [TITLE])


def test_plays_pauses_scans_jumps_and_resumes(cluster, page):
    shown = page.shown
    page.open_film(token(cluster, 2), ".start")
    wait_until(lambda: page.frame() > FPS)
    page.press("#toggle", "paused")
    paused_at = page.still_frame()
    page.press("#toggle", "playing")
    wait_until(lambda: page.frame() > paused_at + FPS)
    played = [frame for frame in shown() if frame > 0]
    assert played == list(range(1, len(played) + 1))

    page.press("#forward", "scanning")
    wait_until(lambda: page.frame() > 20 * FPS)
    page.press("#toggle", "playing")
    assert len(shown()) < 10 * FPS

    page.seek(2003)
    wait_until(lambda: page.frame() > 2003 + FPS)
    assert next(frame for frame in shown() if frame > 1900) == 2003

    page.press("#toggle", "paused")
    left_at = page.still_frame()
    page.one("#bookmark").click()
    bookmark = page.one("#bookmarks .go").text
    page.one("#notices .saved")
    assert not page.one("#problem").is_displayed()
    page.shoot("player")

    page.open_film(token(cluster, 2), ".resume")
    wait_until(lambda: page.frame() > left_at + FPS)
    assert next(frame for frame in shown() if frame > 0) in (left_at, left_at + 1)
    assert page.text("#bookmarks .go") == [bookmark]


def test_after_a_stall_controls_act_on_the_frame_on_the_screen(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 5), ".start")
    page.seek(1000)
    wait_until(lambda: page.frame() > 1000 + FPS)
    page.shown()
    cable.flowing.clear()
    page.says("Buffering")
    page.shoot("buffering")
    time.sleep(5)
    stalled_at = page.frame()
    cable.flowing.set()
    wait_until(lambda: page.frame() > stalled_at + FPS)

    pressed_at = page.driver.execute_script(
        "for (const id of ['bookmark', 'toggle']) document.getElementById(id).click();"
        "return Number(document.getElementById('picture').dataset.frame)")
    assert page.still_frame() == pressed_at
    played = page.shown()
    assert played == list(range(played[0], pressed_at))
    page.press("#rewind", "scanning")
    wait_until(lambda: page.frame() < pressed_at - 2 * FPS)
    assert max(page.shown()) <= pressed_at + 6  # a scan begins at the nearest key frame
    page.press("#bookmarks .go", "playing")
    wait_until(lambda: page.frame() > pressed_at + 5)
    assert pressed_at in (seen := page.shown()) and pressed_at - 1 not in seen

    cable.flowing.clear()
    page.press("#toggle", "paused")
    left_at = page.still_frame()
    page.one("#toggle").click()
    page.says("Waiting")
    page.one("#back").click()
    cable.flowing.set()
    page.one("#films li")
    wait_until(lambda: records_of(cluster, 5))
    assert saved_place(cluster, 5) in (left_at, left_at + 1)


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_goes_on_from_the_same_frame_after_the_gateway_restarts(cluster, page, ending):
    page.open_film(token(cluster, 6), ".start")
    wait_until(lambda: page.frame() > 2 * FPS)
    cluster.signal("gateway:0", ending)
    page.says("Reconnecting")
    lost_at = page.frame()
    wait_until(lambda: page.frame() > lost_at + FPS)
    played = [frame for frame in dict.fromkeys(page.shown()) if frame > 0]
    assert played == list(range(1, len(played) + 1))


def test_a_reload_a_fresh_start_and_the_end_lose_nothing(cluster, page):
    page.open_film(token(cluster, 7), ".start")
    page.seek(1500)
    wait_until(lambda: page.frame() > 1500)
    page.one("#bookmark").click()
    bookmark = page.one("#bookmarks .go").text
    page.driver.refresh()
    page.one("#player[data-state=playing]")
    assert 1500 < wait_until(page.frame) < 2000

    page.one("#back").click()
    wait_until(lambda: page.text("#unfinished h2") == [TITLE])
    assert page.text("#unfinished span")[0].startswith("0:01:")
    page.shoot("continue-watching")
    page.press("#unfinished .start", "playing")
    wait_until(lambda: 0 < int(page.one("#picture").get_attribute("data-frame")) < 500)
    assert page.text("#bookmarks .go") == [bookmark]
    page.shoot("bookmark")
    page.one("#bookmarks .remove").click()
    wait_until(lambda: not page.all("#bookmarks .go"))

    page.seek(FRAMES - FPS)
    page.says("The end")
    page.press("#earlier", "playing")
    wait_until(lambda: FRAMES - 11 * FPS < page.frame() < FRAMES - 5 * FPS)


def test_a_gap_is_shown_as_it_happens(cluster, page):
    page.open_film(token(cluster, 3), ".start")
    with page.in_a_gap(cluster):
        page.one("#marks .gap")
        last_seen = page.frame()
    wait_until(lambda: page.frame() > last_seen + FPS)


def test_the_console_shows_viewers_sharing_and_splitting_off(cluster, page):
    page.visit("/console")
    wait_until(lambda: "admin password" in page.one("#problem").text)
    cluster.wait_until_healthy()
    watchers = [Watcher(cluster, 10 + n, Path(os.devnull), "--start", 500 - 50 * n)
                for n in range(3)]
    page.visit(f"/console#admin={token(cluster, '--admin')}")
    sharing = f"{TITLE}: 3 watching, 0 split off. Server streams reserved: 1."
    wait_until(lambda: page.text("#caption") == [sharing])
    assert page.text("#tiles strong")[0] == "3" and not page.all("#nodes .unwell")

    watchers[2].press("pause", "paused")
    page.one("#viewers .pause")
    watchers[2].press("play", "playing")
    wait_until(lambda: len(page.all("#viewers .riding")) == 3)
    try:
        cluster.signal("server:2", signal.SIGSTOP)
        page.one("#nodes .unwell")
    finally:
        cluster.signal("server:2", signal.SIGCONT)

    cluster.signal("server:1")
    page.one("#nodes .restarted")
    try:
        cluster.signal("gateway:0", signal.SIGSTOP)
        wait_until(page.one("#stale").is_displayed)
        page.shoot("stale-console")
    finally:
        cluster.signal("gateway:0", signal.SIGCONT)

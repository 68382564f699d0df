"""Only a viewer's own act moves a place or stops a screen, in clear films and protected ones."""

import itertools
import os
import time
from pathlib import Path

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select

from browsers import READ_PITCH, Page, chromium
from film_checks import make_small_film
from harness import wait_until
from players import Cable, frozen
from proxy import Proxied
from viewing import FPS, TONES_HZ, Watcher, counter_film, token

SUBSCRIBERS = itertools.count(1)
CLEAR, PROTECTED = "Clear", "Protected"
BOTH_KINDS = pytest.mark.parametrize("title", [CLEAR, PROTECTED], ids=["clear", "protected"])
BLOCK_PLAY = """
  HTMLMediaElement.prototype.play = () => Promise.reject(new DOMException('', 'NotAllowedError'));
  Object.defineProperty(HTMLMediaElement.prototype, 'autoplay', {set() {}});
"""


@pytest.fixture(scope="module")
def page(cluster):
    for title, *flags in [CLEAR], [PROTECTED, "--protect"]:
        cluster.kvod("ingest", counter_film(), "--name", title, "--id", title, *flags)
    with chromium("--window-size=1280,800") as driver:
        yield Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", cluster.folder)


@pytest.fixture
def subscriber():
    return next(SUBSCRIBERS)


def list_only(cluster, page, subscriber, title, *flags):
    page.visit(f"/#token={token(cluster, subscriber, '--film', title, *flags)}")
    # The gateway hears of a new film a moment after the command.
    wait_until(lambda: page.all("#films li")
               or page.all("#empty:not([hidden])") and page.driver.refresh())


def play(cluster, page, subscriber, title, *flags):
    list_only(cluster, page, subscriber, title, *flags)
    page.press("#films .start", "playing")
    wait_until(lambda: page.position() > FPS)


def second_screen(cluster, subscriber, title, *flags):
    secret = token(cluster, subscriber, "--screen", 1, "--box", *flags)
    return Watcher(cluster, subscriber, Path(os.devnull), "--token", secret, "--start", 2400,
                   title=title)


def watch_further_and_quit(cluster, subscriber, title, *flags):
    box = second_screen(cluster, subscriber, title, *flags)
    box.await_notice("saved")
    box.quit()


def household_place(cluster, subscriber, title):
    """Where a third screen goes on."""
    secret = token(cluster, subscriber, "--screen", 2, "--screens", 3, "--box")
    box = Watcher(cluster, subscriber, Path(os.devnull), "--token", secret, title=title)
    box.quit()
    return box.admission["frame"]


def leave(page):
    page.one("#back").click()
    page.one("#unfinished li")


@BOTH_KINDS
def test_a_seek_and_a_pause_that_came_late_leave_a_later_place(cluster, page, subscriber, title):
    play(cluster, page, subscriber, title, "--screens", 3)
    with frozen(cluster, "gateway"):
        page.seek(1000)
        page.press("#toggle", "paused")
        time.sleep(3)
        watch_further_and_quit(cluster, subscriber, title, "--screens", 3)
    if title == CLEAR:
        wait_until(lambda: page.frame() == 1000)
        page.one("#bookmark").click()
        page.one("#bookmarks .go")
    else:
        time.sleep(3)  # for any report that the page would make
    leave(page)
    assert household_place(cluster, subscriber, title) >= 2400


@BOTH_KINDS
def test_play_that_waited_for_the_gateway_stops_no_later_screen(cluster, page, subscriber, title):
    list_only(cluster, page, subscriber, title)
    with frozen(cluster, "gateway"):
        page.press("#films .start", "opening")
        time.sleep(4)
        box = second_screen(cluster, subscriber, title)
        box.await_notice("saved")
    page.says("Paused: this film went on at another screen")
    assert box.quit() >= 2400 and "displaced" not in str(box.notices)


def test_bookmarks_in_a_tab_at_rest_move_no_place(cluster, page, subscriber):
    def stored_bookmarks():
        return cluster.json("subscriber", "show", subscriber)["positions"][0]["bookmarks"]

    play(cluster, page, subscriber, CLEAR)
    page.press("#toggle", "paused")
    paused_at = page.still_frame()
    page.driver.refresh()
    watch_further_and_quit(cluster, subscriber, CLEAR)
    page.one("#bookmark").click()
    remove = page.one("#bookmarks .remove")
    assert stored_bookmarks() == [paused_at]
    remove.click()
    wait_until(lambda: not page.all("#bookmarks .go"))
    assert not stored_bookmarks() and page.text("#state") == ["Paused"]
    leave(page)
    assert household_place(cluster, subscriber, CLEAR) >= 2400


def test_reloads_of_a_protected_film_stop_no_other_screen(cluster, page, subscriber):
    """The browser will not play, as if it were saving its battery."""
    play(cluster, page, subscriber, PROTECTED)
    with page.with_script(BLOCK_PLAY):
        page.driver.refresh()
        page.says("Paused")
    box = second_screen(cluster, subscriber, PROTECTED)
    page.driver.refresh()
    page.says("Paused")
    assert not page.driver.execute_script(
        "return performance.getEntries().some(({name}) => name.includes('/hls/'))")
    box.quit()
    assert "displaced" not in str(box.notices)


def test_a_protected_film_is_as_a_clear_one_in_a_pause(cluster, page, subscriber):
    play(cluster, page, subscriber, PROTECTED)
    Select(page.one("#audio")).select_by_index(1)
    page.seek(1000)
    wait_until(lambda: page.position() > 1000)
    page.press("#toggle", "paused")
    clock = page.text("#clock")
    page.driver.refresh()
    assert page.text("#clock") == clock and page.text("#state") == ["Paused"]
    assert page.all_in_view()
    page.shoot("protected-reloaded")
    video = page.watch_video("plain")
    page.press("#toggle", "playing")
    wait_until(lambda: abs(video.run(READ_PITCH) - TONES_HZ[1]) < 50)
    page.shoot("protected")

    page.press("#toggle", "paused")
    paused_at = page.position()
    box = second_screen(cluster, subscriber, PROTECTED)
    time.sleep(3)  # for the page's session to be displaced
    page.one("#toggle").click()
    assert "displaced" in box.await_notice("closed")["text"]
    wait_until(lambda: page.position() > paused_at + 10 * FPS)
    assert page.position() < 2400
    Select(page.one("#audio")).select_by_index(0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="no script may copy a protected picture")
def test_a_paused_protected_film_keeps_its_picture_after_a_reload(cluster, page, subscriber):
    play(cluster, page, subscriber, PROTECTED)
    page.press("#toggle", "paused")
    page.driver.refresh()
    page.says("Paused")
    time.sleep(2)  # for any picture that the page would fetch
    canvas, video = page.one("#picture"), page.one("#plain")
    if not canvas.is_displayed() and not video.get_property("videoWidth"):
        pytest.fail("neither the canvas nor the video has a picture")


def test_a_protected_film_says_that_it_is_reconnecting(cluster, page, subscriber):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    play(cluster, page, subscriber, PROTECTED)
    cable.flowing.clear()
    page.says("Buffering")
    stalled_at = page.position()
    page.says("Reconnecting")
    page.shoot("protected-reconnecting")
    cable.flowing.set()
    assert wait_until(lambda: max(0, page.position() - stalled_at - FPS)) < 10 * FPS


@pytest.mark.parametrize("change", ["rename", "protect", "unprotect"])
def test_a_card_plays_though_its_film_has_changed(cluster, page, subscriber, tmp_path, change):
    flags = ["--protect"] if change == "unprotect" else []
    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 20), "--name", change,
                 "--id", change, *flags)
    list_only(cluster, page, subscriber, change)
    headers = {"Authorization": f"Bearer {token(cluster, subscriber, '--film', change)}"}
    listed = cluster.http("gateway:0", "/api/titles", headers=headers)
    cluster.kvod("titles", change, change, *["Renamed"] * (change == "rename"))
    wait_until(lambda: cluster.http("gateway:0", "/api/titles", headers=headers) != listed)
    page.press("#films .resume", "playing")
    wait_until(lambda: page.position() > FPS)


def test_a_seek_to_the_start_of_an_ended_film_is_not_shifted(cluster, page, subscriber, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "cut.mp4", 3), "--name", "Recut")
    list_only(cluster, page, subscriber, "Recut")
    page.press("#films .start", "closed")
    cluster.kvod("ingest", make_small_film(tmp_path / "uncut.mp4", 63), "--name", "Recut",
                 "--replace", "--places", "shift:40")
    cluster.kvod("titles", "purge", "Recut", "--force")
    time.sleep(1)  # for the nodes to hear of it
    page.seek(0)
    wait_until(lambda: page.text("#clock")[0].endswith("/ 0:01:03"))
    page.one("#player[data-state=playing]")
    assert wait_until(page.position) < 30 * FPS


def test_the_page_and_the_console_work_behind_a_proxy_with_a_prefix(tmp_path):
    trusting = "--ignore-certificate-errors"
    with Proxied(tmp_path / "cluster") as cluster, chromium(trusting) as driver:
        page = Page(driver, cluster.site, tmp_path)
        for seconds, (title, *flags) in enumerate([[CLEAR], [PROTECTED, "--protect"]], 30):
            cluster.kvod("ingest", make_small_film(tmp_path / f"{title}.mp4", seconds), *flags)
            play(cluster, page, seconds, title)
            page.one(".brand").click()
            wait_until(lambda: page.text("#unfinished h2") == [title])
        page.one("nav a:last-child").click()
        wait_until(page.one("#password").is_displayed)
        page.one("#password").send_keys(token(cluster, "--admin"), Keys.ENTER)
        page.one("#tiles strong")


def test_mute_outlasts_the_film_and_an_empty_list_says_why(cluster, page, subscriber):
    play(cluster, page, subscriber, CLEAR)
    page.one("#mute").click()
    leave(page)
    page.press("#films .start", "playing")
    assert page.text("#mute") == ["Unmute"]
    page.one("#mute").click()
    page.visit(f"/#token={token(cluster, subscriber, '--film', 'no such film')}")
    wait_until(page.one("#empty").is_displayed)
    assert page.text("#total") == [""]
    page.shoot("no-rights")


def test_the_console_tells_large_subscribers_apart_and_forgives_typing(cluster, page):
    page.visit("/console#admin=wrong")
    wait_until(lambda: "is not the cluster's admin password" in page.text("#problem")[0])
    boxes = [Watcher(cluster, 2 ** 63 + n, Path(os.devnull), title=PROTECTED) for n in range(3)]
    page.visit(f"/console#admin={token(cluster, '--admin')}")
    wait_until(page.one("#chosen").is_displayed)
    page.one("#chosen").send_keys(PROTECTED.upper())
    names = {f"subscriber {box.subscriber}" for box in boxes}
    wait_until(lambda: names <= set(page.text("#viewers title")))
    wait_until(lambda: page.text("#caption")[0].startswith(f"{PROTECTED}: "))
    page.shoot("console")
    for box in boxes:
        box.quit()

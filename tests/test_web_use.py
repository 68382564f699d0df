"""The web page under a real mouse and keyboard, and the browser's own buttons."""

import itertools
import os
import statistics
import subprocess
import time

import pytest
from selenium.webdriver import ActionChains, Keys

from browsers import Page, chromium
from film_checks import make_small_film, stock_film
from harness import wait_until
from players import Cable, frozen, save_place, stored_place
from viewing import FPS, FRAMES, TITLE, Watcher, ingest_counter_film, token

SUBSCRIBERS = itertools.count(1)
FILM = "#films li:last-child"  # the other films' names come before its own

# When each flash was painted, and when each beep was due to be heard, by the page's clock.
RECORD_FLASHES_AND_BEEPS = """
  Object.assign(window, {flashes: [], beeps: []});
  const draw = CanvasRenderingContext2D.prototype.drawImage;
  CanvasRenderingContext2D.prototype.drawImage = function (...picture) {
    draw.apply(this, picture);
    if (this.getImageData(8, 8, 1, 1).data[0] > 127) flashes.push(performance.now());
  };
  const start = AudioBufferSourceNode.prototype.start;
  AudioBufferSourceNode.prototype.start = function (when) {
    const loud = this.buffer.getChannelData(0).findIndex((sample) => sample > 0.3);
    const {contextTime, performanceTime} = this.context.getOutputTimestamp();
    const heard = performanceTime + 1000 * (when + loud / this.buffer.sampleRate - contextTime);
    if (loud >= 0 && !(heard < beeps.at(-1) + 500)) beeps.push(heard);
    start.call(this, when);
  };
"""


@pytest.fixture(scope="module")
def page(cluster):
    ingest_counter_film(cluster)
    address = cluster.nodes["gateway:0"]["second_address"]
    with chromium(f"--host-resolver-rules=MAP gateway.test {address}") as driver:
        yield Page(driver, f"http://{address}", cluster.folder)


@pytest.fixture
def subscriber():
    return next(SUBSCRIBERS)


@pytest.fixture
def playing(cluster, page, subscriber):
    page.open_film(token(cluster, subscriber), ".start")
    wait_until(lambda: page.frame() > 5)
    return page


def type_keys(page, *keys):
    ActionChains(page.driver).send_keys(*keys).perform()


def point_on(page, selector, along=0.5):
    return page.driver.execute_script(
        "const {left, top, width, height} = arguments[0].getBoundingClientRect();"
        "return {x: left + width * arguments[1], y: top + height / 2}", page.one(selector), along)


def mouse(page, point, *events, count=1):
    """`count` is 2 for the second half of a double click, however slow the machine."""
    for event in events or ("Pressed", "Released"):
        page.driver.execute_cdp_cmd("Input.dispatchMouseEvent", {
            "type": f"mouse{event}", "button": "left", "clickCount": count, **point})


def add_bookmark(page, frame):
    before = len(page.all("#notices .bookmarked"))
    page.seek(frame)
    wait_until(lambda: page.frame() > frame)
    page.one("#bookmark").click()
    wait_until(lambda: len(page.all("#notices .bookmarked")) > before)


def test_a_pause_keeps_a_seek_that_has_yet_to_take_effect(cluster, playing, subscriber):
    with frozen(cluster, "access"):
        mouse(playing, point_on(playing, "#seek", 0.8))
        type_keys(playing, " ")
        playing.one("#player[data-state=paused]")
        target = int(playing.one("#seek").get_attribute("value"))
    assert target > 0.75 * FRAMES
    wait_until(lambda: playing.frame() >= target)
    assert playing.still_frame() == target and playing.text("#state") == ["Paused"]
    wait_until(lambda: stored_place(cluster, subscriber) in (target, target + 1))
    cluster.wait_until_healthy()


def test_a_pause_keeps_a_seek_that_the_gateway_never_heard(cluster, page, subscriber):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, subscriber), ".start")
    wait_until(page.frame)
    cable.flowing.clear()
    page.seek(2000)
    page.press("#toggle", "paused")
    cable.cut()
    cable.flowing.set()
    page.shown()
    page.press("#toggle", "playing")
    wait_until(lambda: page.frame() > 2000, 30)
    assert page.shown()[1] == 2000


@pytest.mark.parametrize("link", [".brand", "nav a"])
def test_the_headers_links_lead_from_a_film_to_the_list(playing, link):
    playing.one(link).click()
    wait_until(lambda: playing.text("#unfinished h2") == [TITLE], 20)
    assert playing.one("#catalog").is_displayed() and not playing.one("#player").is_displayed()


def test_going_back_ends_full_screen(playing):
    playing.one("#full").click()
    playing.one("#stage:fullscreen")
    playing.driver.execute_script("history.back()")
    wait_until(lambda: not playing.all(":fullscreen"), 20)
    playing.press("#unfinished .resume", "playing")


def test_a_reload_in_a_pause_stays_on_that_picture(playing):
    add_bookmark(playing, 1500)
    playing.press("#toggle", "paused")
    paused_at = playing.still_frame()
    playing.driver.refresh()
    assert playing.text("#state") == ["Paused"] and len(playing.all("#bookmarks .go")) == 1
    wait_until(lambda: playing.driver.execute_script("return picture.width == 640"))
    assert playing.still_frame() == paused_at and not playing.all("#notices .admitted")
    playing.shoot("reloaded-in-a-pause")
    playing.press("#toggle", "playing")
    assert 0 < wait_until(lambda: playing.frame() - paused_at) < 10 * FPS


def test_the_page_says_that_a_film_was_saved_as_finished(playing):
    playing.seek(FRAMES - 5)
    playing.says("The end")
    wait_until(lambda: "Finished" in playing.text("#notices .saved"))


def test_a_reload_does_not_begin_a_finished_film_again(playing):
    playing.seek(FRAMES - 5)
    playing.says("The end")
    playing.driver.refresh()
    time.sleep(1)
    assert playing.all("#player[data-state=closed]") and not playing.all("#notices .admitted")


def test_a_reload_of_a_displaced_tab_stops_nobody(cluster, playing, subscriber, tmp_path):
    other = Watcher(cluster, subscriber, tmp_path / "film.ts")
    playing.one("#player[data-state=closed]")
    playing.driver.refresh()
    time.sleep(1)
    assert playing.all("#player[data-state=closed]") and not playing.all("#notices .admitted")
    assert "displaced" in playing.text("#state")[0]
    other.quit()
    playing.press("#toggle", "playing")


def test_a_bookmark_in_a_pause_with_no_connection_is_set_on_that_picture(playing):
    playing.press("#toggle", "paused")
    paused_at = playing.still_frame()
    playing.driver.refresh()
    playing.one("#bookmark").click()
    playing.one("#bookmarks .go")
    [marked] = playing.driver.execute_script("return history.state.bookmarks")
    assert abs(marked - paused_at) <= 1
    playing.says("Paused")


def test_the_list_returns_after_an_unblock(cluster, page, subscriber):
    cluster.kvod("subscriber", "block", subscriber)
    secret = token(cluster, subscriber)
    wait_until(lambda: cluster.http(
        "gateway:0", "/api/titles", headers={"Authorization": f"Bearer {secret}"})[0] == 403)
    page.visit(f"/#token={secret}")
    wait_until(lambda: "blocked" in page.text("#problem")[0])
    cluster.kvod("subscriber", "unblock", subscriber)
    page.one("#films li")


def test_live_on_a_list_that_is_out_of_date_keeps_the_place(cluster, page, subscriber):
    place = save_place(cluster, subscriber, 1000)
    page.visit(f"/#token={token(cluster, subscriber)}")
    page.one("#unfinished li")
    page.driver.execute_script("""
      const {text} = Response.prototype;
      Response.prototype.text = async function () {
        return (await text.call(this)).replaceAll('"recording":false', '"recording":true');
      };
      document.getElementById('search').oninput();""")
    page.press(f"{FILM} .live", "playing")
    assert place - 1 <= wait_until(page.frame) < 2000 and "is over" in page.text("#problem")[0]


def test_a_double_click_adds_or_removes_one_bookmark(playing):
    add = point_on(playing, "#bookmark")
    mouse(playing, add)
    playing.one("#bookmarks .go")
    added_by = playing.frame()
    wait_until(lambda: playing.frame() > added_by)
    mouse(playing, add, count=2)
    for frame in 2000, 2500:
        add_bookmark(playing, frame)
    _, *kept = playing.text("#bookmarks .go")
    assert len(kept) == 2

    remove = point_on(playing, "#bookmarks .remove")
    mouse(playing, remove)
    wait_until(lambda: playing.text("#bookmarks .go") == kept)
    mouse(playing, remove, count=2)
    assert len(playing.all("#notices .saving")) == 4


def test_a_held_key_adds_one_bookmark(playing):
    for repeat in False, True, True:
        playing.driver.execute_cdp_cmd(
            "Input.dispatchKeyEvent", {"type": "keyDown", "key": "b", "autoRepeat": repeat})
    assert len(playing.all("#notices .saving")) == 1


def test_a_double_click_on_play_plays(cluster, page, subscriber):
    page.visit(f"/#token={token(cluster, subscriber)}")
    play = point_on(page, f"{FILM} .resume")
    mouse(page, play)
    wait_until(page.frame)
    mouse(page, point_on(page, "#picture"), count=2)
    assert page.all("#player[data-state=playing]")


def test_quick_clicks_on_skip_all_count(playing):
    playing.press("#toggle", "paused")
    paused_at = playing.still_frame()
    for count in 1, 2, 3:
        mouse(playing, point_on(playing, "#later"), count=count)
    wait_until(lambda: playing.frame() > paused_at + 30 * FPS)
    assert len([frame for frame in playing.shown() if frame > paused_at]) < 10 * FPS


def test_dragging_the_bar_shows_the_time_under_it(playing):
    mouse(playing, point_on(playing, "#seek", 0.2), "Pressed")
    there = point_on(playing, "#seek", 0.88)
    mouse(playing, there, "Moved")
    held_at = playing.frame()
    wait_until(lambda: playing.frame() > held_at)
    clock = playing.text("#clock")[0]
    mouse(playing, there, "Released")
    assert clock.startswith("0:01:4")


def test_left_skips_after_a_language_is_chosen(playing):
    playing.seek(2000)
    wait_until(lambda: playing.frame() > 2000)
    playing.press("#toggle", "paused")
    paused_at = playing.still_frame()
    playing.one("#audio").send_keys(Keys.DOWN, Keys.LEFT)
    assert playing.one("#audio").get_attribute("value") == "1"
    wait_until(lambda: playing.frame() < paused_at)


def test_space_presses_a_button_that_was_tabbed_to_and_not_one_that_was_clicked(playing):
    playing.one("#full").send_keys(Keys.TAB)
    type_keys(playing, " ")
    assert playing.all("#player[data-state=playing]") and len(playing.all("#notices .saving")) == 1
    mouse(playing, point_on(playing, "#bookmark"))
    type_keys(playing, " ")
    assert playing.all("#player[data-state=paused]") and len(playing.all("#notices .saving")) == 2


def test_the_list_comes_back_with_the_gateway(cluster, page, subscriber):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, subscriber), ".start")
    page.seek(1000)
    wait_until(lambda: (stored_place(cluster, subscriber) or 0) >= 1000)
    cable.cut()
    page.one("#back").click()
    wait_until(lambda: cable.cut() or "does not answer" in page.one("#problem").text)
    cable.flowing.set()
    wait_until(lambda: not page.one("#problem").is_displayed(), 30)
    wait_until(lambda: page.text("#unfinished h2") == [TITLE])


def test_bookmarks_are_named_as_missing_and_come_with_the_store(cluster, playing):
    add_bookmark(playing, 1000)
    bookmarks = playing.text("#bookmarks .go")
    playing.one("#back").click()
    playing.one("#unfinished li")
    with frozen(cluster, "store"):
        playing.press("#unfinished .start", "playing")
        assert playing.one("#unrecalled").is_displayed()
        playing.shoot("bookmarks-unread")
    wait_until(lambda: playing.text("#bookmarks .go") == bookmarks)
    assert not playing.one("#unrecalled").is_displayed()
    assert len(playing.all("#notices .admitted")) == 1
    cluster.wait_until_healthy()


def test_continue_watching_is_named_as_missing_and_comes_with_the_store(cluster, page, subscriber):
    save_place(cluster, subscriber, 1000)
    with frozen(cluster, "store"):
        page.visit(f"/#token={token(cluster, subscriber)}")
        wait_until(page.one("#unread").is_displayed)
        page.shoot("list-unread")
    wait_until(lambda: page.text("#unfinished h2") == [TITLE])
    assert not page.one("#unread").is_displayed()
    cluster.wait_until_healthy()


def test_after_a_gap_the_way_back_to_the_last_picture_is_offered(cluster, playing):
    assert not playing.one("#missed").is_displayed()
    with playing.in_a_gap(cluster):
        last_seen = playing.still_frame()
    wait_until(playing.one("#missed").is_displayed)
    playing.shoot("after-a-gap")
    cluster.wait_until_healthy()
    playing.shown()
    playing.one("#missed").click()
    wait_until(lambda: not playing.one("#missed").is_displayed() and playing.frame() > last_seen)
    assert min(playing.shown()) == last_seen


def test_sound_keeps_time_with_the_picture(cluster, page, subscriber):
    """A flash and a beep begin each second. ITU-R BT.1359 puts what a viewer accepts at sound that
    is 90 ms early to 185 ms late."""
    graph = (f"color=s=160x90:r={FPS},geq='255*not(mod(N,{FPS}))':128:128;"
             "aevalsrc='sin(2*PI*1000*t)*lt(mod(t,1),0.04)':s=48000")
    cluster.kvod("ingest", stock_film("-filter_complex", graph, "-t", 60), "--name", "A clapper")
    page.visit(f"/#token={token(cluster, subscriber)}")
    wait_until(lambda: page.driver.refresh() or page.one("#films h2").text == "A clapper")
    page.driver.execute_script(RECORD_FLASHES_AND_BEEPS)
    page.press("#films .start", "playing")
    wait_until(lambda: page.driver.execute_script("return beeps.length > 7"))
    flashes, beeps = page.driver.execute_script("return [flashes, beeps]")
    lags = [min((beep - flash for flash in flashes), key=abs) for beep in beeps[:-1]]
    assert -90 < statistics.median(lags) < 185


def test_over_plain_http_from_another_host_the_browsers_own_player_plays(cluster, page, subscriber):
    page = Page(page.driver, "http://gateway.test", page.folder)
    run = page.driver.execute_script
    page.visit(f"/#token={token(cluster, subscriber)}")
    assert not run("return isSecureContext")
    page.one(f"{FILM} .start").click()
    wait_until(lambda: run("return plain.currentTime > 1"))
    run("plain.pause()")  # as a headset does
    page.says("Paused")
    page.driver.refresh()
    page.says("Paused")
    assert run("return plain.paused && !plain.src")
    assert not run("return performance.getEntries().some(({name}) => name.includes('/hls/'))")
    page.one("#toggle").click()
    wait_until(lambda: run("return !plain.paused && plain.currentTime > 1"))


def test_the_console_asks_for_its_password_follows_the_crowd_and_fits_a_phone(
        cluster, page, tmp_path):
    def watch(name):
        return cluster.spawn("watch", name, "--subscriber", next(SUBSCRIBERS), "--output",
                             os.devnull, stdin=subprocess.PIPE)

    for name in "Alone", "Busy":
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 180))
    page.visit("/console")
    wait_until(page.one("#password").is_displayed)
    page.shoot("console-sign-in")
    page.one("#password").send_keys(token(cluster, "--admin"), Keys.ENTER)
    boxes = []
    for name, viewers in ("Alone", 2), ("Busy", 3):
        boxes += [watch(name) for _ in range(viewers)]
        wait_until(lambda: page.text("#caption")[0].startswith(f"{name}: {viewers} watching"), 30)
    assert not page.one("#password").is_displayed()
    page.shoot("console")

    with page.on_a_phone():
        wait_until(lambda: page.driver.execute_script("""
          return document.documentElement.scrollWidth <= screen.width &&
            [...document.querySelectorAll('svg text')].every((label) => {
              const {left, right, height} = label.getBoundingClientRect();
              return height >= 11 && left >= 0 && right <= screen.width;
            })"""), 20)
        page.shoot("console-on-a-phone")
    for box in boxes:
        box.terminate()


def test_the_whole_player_fits_a_phone(playing):
    add_bookmark(playing, 1000)
    with playing.on_a_phone():
        wait_until(playing.all_in_view, 20)
        playing.shoot("player-on-a-phone")
        playing.one("#back").click()
        playing.one("#unfinished li")
        playing.shoot("list-on-a-phone")


def test_space_pauses_after_a_menu_was_left_by_escape(playing):
    playing.driver.execute_script("document.getElementById('subtitles').hidden = false")
    playing.driver.execute_script(
        "arguments[0].dispatchEvent(new Event('pointerdown', {bubbles: true}));"
        "arguments[0].focus()", playing.one("#subtitles"))
    type_keys(playing, Keys.ESCAPE, " ")
    playing.says("Paused")


def reload_until(page, condition):
    """The gateway hears of a change to the catalog a moment after the command."""
    wait_until(lambda: page.driver.refresh() or time.sleep(1) or condition())


def test_forward_does_not_go_on_in_another_film_that_has_taken_the_name(cluster, page, subscriber):
    ingest = ["ingest", "--name", "1 bulletin", "--id"]
    cluster.kvod(*ingest, "monday", make_small_film(cluster.folder / "monday.mp4", seconds=20))
    page.visit(f"/#token={token(cluster, subscriber)}")
    reload_until(page, lambda: page.text("#films h2")[:1] == ["1 bulletin"])
    page.press("#films li:first-child .start", "playing")
    page.press("#toggle", "paused")
    page.driver.back()
    cluster.kvod("titles", "rename", "1 bulletin", "2 bulletin")
    cluster.kvod(*ingest, "tuesday", make_small_film(cluster.folder / "tuesday.mp4", seconds=21))
    reload_until(page, lambda: page.text("#films h2")[:2] == ["1 bulletin", "2 bulletin"])
    page.driver.forward()
    page.press("#toggle", "playing")
    assert "of 0:00:20" in page.text("#notices .admitted")[0]


def test_a_reload_takes_the_player_that_the_films_protection_now_needs(cluster, playing):
    cluster.kvod("titles", "protect", TITLE)
    try:
        reload_until(playing, lambda: playing.all("#player.plain"))
    finally:
        cluster.kvod("titles", "unprotect", TITLE)
    reload_until(playing, lambda: not playing.all("#player.plain"))
    playing.one("#player[data-state=playing]")

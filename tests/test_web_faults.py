"""The web page through lost connections, other screens and hasty viewers."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from browsers import Page, asleep, chromium
from film_checks import make_small_film
from harness import wait_until
from players import (Cable, frozen, records_of, restart_gateway, save_place, saved_place,
                     stored_place)
from viewing import FPS, FRAMES, TITLE, Watcher, ingest_counter_film, token

# Runs a line of script in the very task in which the page hears of an event.
AT_NOTICE = """
  new MutationObserver((_, watch) => {
    if (!document.querySelector('#notices .%s:first-child')) return;
    watch.disconnect();
    %s;
  }).observe(document.getElementById('notices'), {childList: true});
"""
KEEP_SOCKET = """
  const send = WebSocket.prototype.send;
  WebSocket.prototype.send = function (text) { window.socket = this; send.call(this, text); };
"""
LONG_GONE = "const now = Date.now; Date.now = () => now() + 60000"


@pytest.fixture(scope="module")
def page(cluster):
    ingest_counter_film(cluster)
    with chromium() as driver:
        yield Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", cluster.folder)


def watch_elsewhere(cluster, subscriber):
    """Returns a box with the page's token, paused, and its saved place."""
    watcher = Watcher(cluster, subscriber, Path(os.devnull), "--start", 2000)
    watcher.press("jump 2400", "playing")
    place = watcher.press("pause", "paused")
    wait_until(lambda: stored_place(cluster, subscriber) == place)
    return watcher, place


def test_a_connection_that_is_lost_before_the_first_picture_keeps_the_place(cluster, page):
    place = save_place(cluster, 1, 1507)
    page.visit(f"/#token={token(cluster, 1)}")
    page.driver.execute_script(KEEP_SOCKET + AT_NOTICE % ("admitted", "socket.close()"))
    page.one("#films li:last-child .resume").click()
    wait_until(lambda: len(page.all("#notices .admitted")) == 2)
    assert wait_until(page.frame) >= place
    assert stored_place(cluster, 1) >= place


def test_a_paused_tab_waits_for_its_viewer_before_it_connects_again(cluster, page):
    page.open_film(token(cluster, 2), ".start")
    wait_until(lambda: page.frame() > FPS)
    page.press("#toggle", "paused")
    paused_at = page.still_frame()
    restart_gateway(cluster)
    time.sleep(4)
    assert len(page.all("#notices .admitted")) == 1 and page.text("#state") == ["Paused"]
    page.press("#toggle", "playing")
    assert wait_until(lambda: max(0, page.frame() - paused_at)) < 10 * FPS


def test_closing_a_tab_that_came_back_by_itself_gives_the_household_its_place(cluster, page):
    page.open_film(token(cluster, 41, "--screen", 1), ".start")
    wait_until(lambda: page.frame() > FPS)
    restart_gateway(cluster)
    wait_until(lambda: len(page.all("#notices .admitted")) == 2)
    left_after = wait_until(page.frame) + 4 * FPS
    wait_until(lambda: page.frame() > left_after + FPS)
    page.driver.get("about:blank")
    wait_until(lambda: len(records_of(cluster, 41)) == 1)
    assert saved_place(cluster, 41) > left_after


def test_a_playing_tab_that_was_cut_off_gives_way_to_another_screen(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 3), ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    watcher, place = watch_elsewhere(cluster, 3)
    time.sleep(10)
    cable.cut()
    cable.flowing.set()
    page.says("Paused: this film went on at another screen")
    page.shoot("gave-way")
    watcher.quit()
    assert stored_place(cluster, 3) in (place - 1, place)


def test_a_tab_that_could_not_start_gives_way_to_another_screen(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.visit(f"/#token={token(cluster, 18)}")
    start = page.one("#films li:last-child .start")
    cable.cut()
    start.click()
    wait_until(lambda: cable.cut() or page.text("#state") == ["Reconnecting"])
    time.sleep(10)
    watcher, place = watch_elsewhere(cluster, 18)
    cable.cut()
    cable.flowing.set()
    page.says("Paused: this film went on at another screen")
    watcher.quit()
    assert stored_place(cluster, 18) in (place - 1, place)


def test_a_tab_that_wakes_gives_way_to_another_screen(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 17), ".start")
    wait_until(lambda: page.frame() > FPS)
    with asleep(page.driver):
        cable.flowing.clear()
        watcher, place = watch_elsewhere(cluster, 17)
        time.sleep(10)
    wait_until(lambda: page.text("#state") != [""])
    cable.cut()
    cable.flowing.set()
    page.says("Paused: this film went on at another screen")
    watcher.quit()
    assert stored_place(cluster, 17) in (place - 1, place)


@pytest.mark.parametrize("subscriber, title, start, news", [
    (13, "Brief", 100, "another screen has been playing"),
    (14, TITLE, FRAMES - FPS, "this film went on at another screen")], ids=["other", "finished"])
def test_a_tab_that_was_cut_off_gives_way_to_another_film_or_to_its_own_end(
        cluster, page, tmp_path, subscriber, title, start, news):
    if title != TITLE:
        cluster.kvod("ingest", make_small_film(tmp_path / f"{title}.mp4", 60))
    save_place(cluster, subscriber, 1507)
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, subscriber), ".resume")
    page.one("#notices .saved")
    cable.cut()
    page.says("Reconnecting")
    cluster.spawn("watch", title, "--subscriber", subscriber, "--start", start, "--output",
                  os.devnull, stdin=subprocess.PIPE)
    time.sleep(10)
    unfinished = {title, TITLE} if title != TITLE else set()
    wait_until(lambda: unfinished == {
        place["title"] for place in cluster.json("subscriber", "show", subscriber)["positions"]
        if place["frame"]})
    cable.cut()
    cable.flowing.set()
    page.says(f"Paused: {news}")


def test_a_tab_gives_way_to_a_film_that_its_own_token_does_not_open(cluster, page, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "Adult.mp4", 60))
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    secret = token(cluster, 25, "--film", TITLE)
    page.open_film(secret, ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    cluster.spawn("watch", "Adult", "--subscriber", 25, "--start", 100, "--output", os.devnull,
                  stdin=subprocess.PIPE)
    wait_until(lambda: any(place["title"] == "Adult" and place["frame"] for place in
                           cluster.json("subscriber", "show", 25)["positions"]))
    assert "Adult" not in cluster.http("gateway:0", "/api/unfinished?others=1",
                                       headers={"Authorization": f"Bearer {secret}"})[1]
    time.sleep(10)
    cable.cut()
    cable.flowing.set()
    page.says("Paused: another screen has been playing")


def test_films_that_another_screen_played_earlier_do_not_pause_a_tab(cluster, page, tmp_path):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    names = "Before 1", "Before 2"
    for name in names:
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 60))
    page.open_film(token(cluster, 16, "--screens", 2), ".start")
    page.one("#notices .saved")
    other = token(cluster, 16, "--screens", 2, "--screen", 1)
    for name in names:
        cluster.spawn("watch", name, "--token", other, "--start", 100, "--output", os.devnull,
                      stdin=subprocess.PIPE)
        wait_until(lambda: any(place["title"] == name and place["frame"] for place in
                               cluster.json("subscriber", "show", 16)["positions"]))
    noted_at = page.frame()
    wait_until(lambda: page.frame() > noted_at + 6 * FPS)
    cable.cut()
    page.says("Reconnecting")
    time.sleep(10)
    cable.cut()
    cable.flowing.set()
    wait_until(lambda: len(page.all("#notices .admitted")) == 2)


def test_skips_and_a_pause_outlast_a_lost_connection(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 15), ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    lost_at = page.frame()
    for button in "#later", "#later", "#toggle", "#later":
        page.one(button).click()
    cable.flowing.set()
    wait_until(lambda: page.frame() > lost_at)
    assert page.still_frame() == lost_at + 30 * FPS and page.text("#state") == ["Paused"]


def test_a_bookmark_on_a_displaced_tab_does_not_take_the_film_back(cluster, page):
    page.open_film(token(cluster, 4), ".start")
    wait_until(lambda: page.frame() > FPS)
    watcher, place = watch_elsewhere(cluster, 4)
    page.one("#player[data-state=closed]")
    page.one("#bookmark").click()
    wait_until(lambda: any("press Play" in text for text in page.text("#notices .not_saved")))
    page.shoot("displaced")
    watcher.quit()
    assert stored_place(cluster, 4) in (place - 1, place)


def test_a_pause_that_overtakes_a_seeks_picture_shows_the_frame_that_it_saves(cluster, page):
    page.open_film(token(cluster, 5), ".start")
    wait_until(lambda: page.frame() > FPS)
    page.driver.execute_script(AT_NOTICE % ("playing", "document.querySelector('#toggle').click()"))
    page.seek(1203)
    wait_until(lambda: page.frame() >= 1203)
    assert page.still_frame() == 1203 and page.text("#state") == ["Paused"]
    wait_until(lambda: stored_place(cluster, 5) in (1203, 1204))
    page.shoot("seek-and-pause")


def test_a_gap_is_told_on_the_picture_itself(cluster, page):
    page.open_film(token(cluster, 6), ".start")
    with page.in_a_gap(cluster):
        page.says("Part of the film is missing")
        assert page.all("#stage #state")
        page.shoot("gap")
    cluster.wait_until_healthy()


def test_a_bookmark_and_a_seek_outlast_a_lost_connection(cluster, page):
    page.open_film(token(cluster, 7), ".start")
    wait_until(lambda: page.frame() > FPS)
    cluster.signal("gateway:0", signal.SIGSTOP)
    page.seek(2003)
    cluster.signal("gateway:0")
    page.says("Reconnecting")
    page.one("#bookmark").click()
    wait_until(lambda: page.frame() >= 2003, 30)
    assert page.one("#bookmarks .go").text == "0:01:20"


def test_a_bookmark_that_waits_for_the_connection_is_set_nowhere_else(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 19), ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    lost_at = page.frame()
    for button in "#bookmark", "#later":
        page.one(button).click()
    cable.flowing.set()
    wait_until(lambda: page.frame() > lost_at + 12 * FPS)
    assert page.all("#notices .not_saved") and not page.all("#bookmarks .go")


def test_a_tab_that_can_no_longer_see_other_screens_waits_for_its_viewer(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    secret = token(cluster, 20, "--hours", 0.006)
    page.open_film(secret, ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    time.sleep(10)
    bearer = {"Authorization": f"Bearer {secret}"}
    wait_until(lambda: cluster.http("gateway:0", "/api/titles", headers=bearer)[0] == 401)
    cable.cut()
    cable.flowing.set()
    page.says("Paused: press Play to go on")
    page.press("#toggle", "playing")


def test_a_tab_that_cannot_read_the_store_waits_for_it_or_for_its_viewer(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 21), ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    lost_at = page.frame()
    page.driver.execute_script(LONG_GONE)
    with frozen(cluster, "store"):
        cable.cut()
        cable.flowing.set()
        wait_until(lambda: page.frame() > lost_at + FPS or "press Play" in page.text("#state")[0])
        assert len(page.all("#notices .admitted")) == 1
        page.shoot("store-down")
        page.press("#toggle", "playing")
    assert wait_until(lambda: max(0, page.frame() - lost_at)) < 30 * FPS
    cluster.wait_until_healthy()


def test_a_skip_while_a_tab_reconnects_is_later_than_what_another_screen_did(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 22), ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    lost_at = page.frame()
    watch_elsewhere(cluster, 22)[0].quit()
    # The skip's own connection fails. The clock then stands, however slow the machine.
    page.driver.execute_script("""
      const later = Date.now() + 60000;
      Date.now = () => later;
      const Real = WebSocket;
      WebSocket = function () { WebSocket = Real; return new Real(`ws://${location.host}/none`); };
      document.getElementById('later').click();""")
    cable.flowing.set()
    wait_until(lambda: page.frame() > lost_at + FPS or "Paused" in page.text("#state")[0])
    assert lost_at + 10 * FPS <= page.frame() < 2000


def test_a_reload_goes_on_with_a_renamed_film_and_with_no_other_once_that_is_purged(
        cluster, page, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "Almanac.mp4", 120))
    page.visit(f"/#token={token(cluster, 23)}")
    wait_until(lambda: page.driver.refresh() or "Almanac" in wait_until(
        lambda: page.text("#films h2")))
    page.press(f"#films li:nth-child({page.text('#films h2').index('Almanac') + 1}) .start",
               "playing")
    cluster.kvod("titles", "rename", "Almanac", "Annals")
    bearer = {"Authorization": f"Bearer {token(cluster, 23)}"}
    wait_until(lambda: "Annals" in cluster.http("gateway:0", "/api/titles", headers=bearer)[1])
    page.driver.refresh()
    page.one("#player[data-state=playing], #player[data-state=closed]")
    assert page.all("#notices .admitted")

    cluster.kvod("ingest", make_small_film(tmp_path / "next.mp4", 30), "--name", "Almanac")
    with_pass = page.driver.execute_script("return history.state")
    cluster.kvod("titles", "retire", "Annals")
    cluster.kvod("titles", "purge", "Annals", "--force")
    page.one("#player[data-state=closed]")
    assert with_pass["memory"]["pass"]
    assert not page.driver.execute_script("return history.state.memory.pass")
    page.reload_with(with_pass)
    page.one("#player[data-state=closed]")
    page.seek(50)
    page.says("this film is no longer offered")
    assert not page.all("#notices .admitted")


def test_a_renamed_film_goes_on_after_a_reconnection(cluster, page):
    page.open_film(token(cluster, 8), ".start")
    wait_until(lambda: page.frame() > FPS)
    cluster.kvod("titles", "rename", TITLE, "Renamed")
    try:
        restart_gateway(cluster)
        wait_until(lambda: len(page.all("#notices .admitted")) == 2, 30)
        lost_at = page.frame()
        wait_until(lambda: page.frame() > lost_at + FPS)
    finally:
        cluster.kvod("titles", "rename", "Renamed", TITLE)


def test_a_tab_gives_way_in_a_film_that_was_renamed_while_it_was_cut_off(cluster, page):
    cable = Cable(cluster)
    page = Page(page.driver, cable.site, page.folder)
    page.open_film(token(cluster, 24, "--screens", 2), ".start")
    wait_until(lambda: page.frame() > FPS)
    cable.cut()
    page.says("Reconnecting")
    other = token(cluster, 24, "--screens", 2, "--screen", 1)
    save_place(cluster, 24, 2400, "--token", other)
    cluster.kvod("titles", "rename", TITLE, "Renamed")
    try:
        wait_until(lambda: "Renamed" in cluster.http(
            "gateway:0", "/api/unfinished", headers={"Authorization": f"Bearer {other}"})[1])
        page.driver.execute_script(LONG_GONE)
        cable.cut()
        cable.flowing.set()
        wait_until(lambda: page.text("#state") not in (["Reconnecting"], ["Starting"]))
        assert page.text("#state") == ["Paused: this film went on at another screen"]
    finally:
        cluster.kvod("titles", "rename", "Renamed", TITLE)


def test_every_unfinished_film_is_offered_with_the_one_just_left(cluster, page, tmp_path):
    names = [f"A{number}" for number in range(5)]
    for name in names:
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 20))
    page.visit(f"/#token={token(cluster, 9)}")
    for number in range(1, len(names) + 1):
        page.press(f"#films li:nth-child({number}) .start", "playing")
        wait_until(lambda: int(page.one("#picture").get_attribute("data-frame")) > 5)
        page.one("#back").click()
        wait_until(lambda: sorted(page.text("#unfinished h2")) == names[:number], 20)
    page.shoot("unfinished")


def test_a_token_that_was_mangled_on_its_way_is_taken_or_named_as_the_fault(cluster, page):
    secret = token(cluster, 10)
    page.visit(f"/#token={secret[:20]}…")
    wait_until(lambda: "token is not valid" in page.one("#problem").text)
    page.shoot("bad-token")
    page.one("#token").send_keys(f"“{secret}\u200b”\n")
    page.one("#films li")


def test_the_plain_player_says_when_it_leaves_and_why_it_was_stopped(cluster, page):
    def play(subscriber):
        page.visit(f"/#token={token(cluster, subscriber)}")
        page.one("#films li:last-child .resume").click()
        wait_until(lambda: page.driver.execute_script("return plain.currentTime > 1"))

    script = page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                         {"source": "delete window.VideoDecoder"})
    try:
        play(11)
        wait_until(lambda: (stored_place(cluster, 11) or 0) > FPS)
        left_at = page.driver.execute_script("plain.pause(); return plain.currentTime") * FPS
        page.one("#back").click()
        assert len(wait_until(lambda: records_of(cluster, 11))) == 1
        wait_until(lambda: abs((stored_place(cluster, 11) or 0) - left_at) < 3)
        play(12)
        cluster.kvod("subscriber", "block", 12)
        wait_until(lambda: "the account is blocked" in page.text("#state")[0])
        page.shoot("plain-blocked")
    finally:
        page.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)


def test_a_page_that_reconnects_by_itself_counts_only_for_its_own_screen(cluster, page):
    page.open_film(token(cluster, 60, "--screens", 2, "--screen", 1), ".start")
    page.driver.execute_script(KEEP_SOCKET)
    wait_until(lambda: page.frame() > 2 * FPS)
    page.driver.execute_script("socket.close()")
    wait_until(lambda: len(page.all("#notices .admitted")) == 2)
    reached = page.frame()

    def own_place():
        [position] = cluster.json("subscriber", "show", 60)["positions"]
        return [place for place in position["screens"] if place["frame"] > reached + FPS]

    assert wait_until(own_place)[0]["unattended"]


def test_a_page_that_wakes_counts_only_for_its_own_screen(cluster, page):
    page.open_film(token(cluster, 61), ".start")
    wait_until(lambda: page.frame() > FPS)
    with asleep(page.driver):
        time.sleep(11)
    reached = page.frame()

    def own_place():
        [position] = cluster.json("subscriber", "show", 61)["positions"]
        return [place for place in position["screens"] if place["frame"] > reached + 4 * FPS]

    assert wait_until(own_place)[0]["unattended"]


def test_play_after_the_end_opens_the_master_that_replaced_a_purged_one(cluster, page, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "first.mp4", 3), "--name", "Redone")
    page.visit(f"/#token={token(cluster, 163, '--film', 'Redone')}")
    page.press("#films li:last-child .start", "closed")
    cluster.kvod("ingest", make_small_film(tmp_path / "second.mp4", 37), "--name", "Redone",
                 "--replace", "--places", "keep")
    cluster.kvod("titles", "purge", "Redone", "--force")
    time.sleep(1)  # for the nodes to hear of it
    page.one("#toggle").click()
    wait_until(lambda: page.text("#clock")[0].endswith("/ 0:00:37"))


def test_from_start_is_not_shifted_though_the_list_is_older_than_the_master(cluster, page,
                                                                            tmp_path):
    def shown():
        return int(page.one("#picture").get_attribute("data-frame") or 0)

    cluster.kvod("ingest", make_small_film(tmp_path / "cut.mp4", 23), "--name", "Third cut")
    page.visit(f"/#token={token(cluster, 162, '--film', 'Third cut')}")
    page.one("#films li:last-child .start")
    cluster.kvod("ingest", make_small_film(tmp_path / "uncut.mp4", 63), "--name", "Third cut",
                 "--replace", "--places", "shift:40")
    page.press("#films li:last-child .start", "playing")
    assert wait_until(shown) < 40 * FPS


def test_a_page_that_was_left_paused_follows_a_shift_of_places(cluster, page, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "cut.mp4", 20), "--name", "Another cut")
    page.visit(f"/#token={token(cluster, 62, '--film', 'Another cut')}")
    page.press("#films li:last-child .start", "playing")
    page.press("#toggle", "paused")
    page.one("#back").click()
    cluster.kvod("ingest", make_small_film(tmp_path / "uncut.mp4", 60), "--name", "Another cut",
                 "--replace", "--places", "shift:40")
    time.sleep(1)  # for the nodes to hear of it
    page.driver.forward()
    page.press("#toggle", "playing")
    wait_until(lambda: int(page.one("#picture").get_attribute("data-frame") or 0) >= 40 * FPS, 20)

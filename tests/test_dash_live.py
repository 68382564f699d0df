"""DASH players, and the page by EME, on a protected programme that is being recorded."""

import pytest

from apps import APPS, app_in_chromium, dash_url
from browsers import Page, chromium
from feeds import CLOSED_GROUPS, frames_stored, free_group, listed, make_feed, on_air, order
from harness import Cluster, wait_until
from players import save_place
from viewing import FPS, TITLE, token

IS_RECORDING = """
  return fetch('/api/titles', {headers: {Authorization: `Bearer ${arguments[0]}`}})
    .then((answer) => answer.json()).then(({titles}) => titles[0].recording)"""


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--recorders", 2) as running:
        feed, url = make_feed(tmp_path, 120, CLOSED_GROUPS), f"udp://{free_group(running)}"
        order(running, url)
        with on_air(feed, url, wraps_after_s=5):
            wait_until(lambda: listed(running))
            running.kvod("titles", "protect", TITLE)
            wait_until(lambda: frames_stored(running) > 12 * FPS)
            yield running


def assert_it_plays_from_the_edge_to_the_end(cluster, player):
    stored = frames_stored(cluster)
    assert player.watch_past(stored + FPS)[0] > 4 * FPS
    cluster.kvod("capture", "stop", TITLE)
    trouble = "failures.join() + (document.getElementById('problem')?.textContent ?? '')"
    wait_until(lambda: player.run(f"return video.ended || window.ended || {trouble}"))
    assert player.run(f"return [video.played.length, {trouble}]") == [1, ""]
    frames = listed(cluster)["frames"]
    assert round(player.run("return video.played.end(0)") * FPS) == frames
    # When dash.js ends a film by itself, it may step back half a second as it pauses.
    player.run(f"if (!video.ended) video.currentTime = {(frames - 0.5) / FPS}")
    assert player.pause_and_look() == frames - 1


@pytest.mark.parametrize("name", APPS)
def test_an_app_plays_on_while_it_becomes_a_film(cluster, name):
    with app_in_chromium(name) as app:
        app.play(dash_url(cluster, 1) + "&start=live", reports=True)
        assert_it_plays_from_the_edge_to_the_end(cluster, app)


def test_the_page_plays_on_while_it_becomes_a_film(cluster, tmp_path):
    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", tmp_path)
        page.visit(f"/#token={token(cluster, 1)}")
        video = page.watch_video("plain")
        page.one("#films .live").click()
        assert_it_plays_from_the_edge_to_the_end(cluster, video)


def test_a_stale_live_button_keeps_the_saved_place(cluster, tmp_path):
    cluster.kvod("titles", "unprotect", TITLE)
    save_place(cluster, 1, 4 * FPS)
    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", tmp_path)
        page.visit(f"/#token={token(cluster, 1)}")
        live = page.one("#films .live")
        cluster.kvod("capture", "stop", TITLE)
        wait_until(lambda: not driver.execute_script(IS_RECORDING, token(cluster, 1)))
        live.click()
        wait_until(lambda: "programme is over" in page.text("#problem")[0])
        page.one("#player[data-state=playing]")
        assert 4 * FPS <= wait_until(page.frame) < listed(cluster)["frames"] - 1


def test_a_paused_page_follows_the_programme_and_its_live_button_keeps_the_place(cluster, tmp_path):
    """In a protected film and a clear one. The button is pressed as by a page that has yet to
    hear of the end."""
    def pause_and_reload(subscriber):
        driver.switch_to.new_window("window")
        page.visit(f"/#token={token(cluster, subscriber)}")
        page.press("#films .start", "playing")
        wait_until(lambda: page.position() > FPS)
        page.press("#toggle", "paused")
        place = page.position()
        driver.refresh()
        wait_until(page.one("#live").is_displayed)
        return driver.current_window_handle, place

    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", tmp_path)
        window, _ = pause_and_reload(1)
        page.press("#live", "playing")
        wait_until(lambda: page.position() > 8 * FPS)
        page.seek(FPS)
        wait_until(lambda: page.position() < 4 * FPS)
        page.press("#toggle", "paused")
        windows = [(window, page.position())]
        cluster.kvod("titles", "unprotect", TITLE)
        wait_until(lambda: not driver.execute_script(
            IS_RECORDING.replace(".recording", ".protected"), token(cluster, 1)))
        windows.append(pause_and_reload(2))
        page.shoot("paused-in-a-programme")
        cluster.kvod("capture", "stop", TITLE)
        wait_until(lambda: not driver.execute_script(IS_RECORDING, token(cluster, 1)))
        for window, place in windows:
            driver.switch_to.window(window)
            wait_until(lambda: int(page.one("#seek").get_attribute("max")) + 1
                       == listed(cluster)["frames"] and not page.one("#live").is_displayed())
            driver.execute_script("live.hidden = false; live.disabled = false; live.click()")
            wait_until(lambda: "programme is over" in page.text("#problem")[0])
            page.one("#player[data-state=playing]")
            assert abs(wait_until(lambda: page.position() - place)) < 4 * FPS

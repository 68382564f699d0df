import contextlib
import os
import signal
import socket
import threading
import time
from pathlib import Path

import pytest
from pytest import approx
from selenium.webdriver.common.by import By

from film_checks import ffmpeg
from harness import wait_until
from players import chromium, connect, saved_place
from viewing import BITS, FPS, FRAMES, TITLE, TONES_HZ, Watcher, ingest_counter_film, token

# The number in the picture and the frame that the page believes it shows, read in one step.
READ_PICTURE = f"""
  const canvas = document.getElementById('picture');
  const row = canvas.getContext('2d').getImageData(0, canvas.height * 0.95, canvas.width, 1).data;
  let number = 0;
  for (let bit = 0; bit < {BITS}; bit++) {{
    number |= (row[4 * Math.floor(canvas.width * (bit + 0.5) / {BITS})] > 127) << bit;
  }}
  return [number, Number(canvas.dataset.frame)];
"""
RECORD_FRAMES = """
  window.shown = [];
  new MutationObserver((changes) => shown.push(...changes.map(({oldValue}) => Number(oldValue))))
    .observe(document.getElementById('picture'),
             {attributeFilter: ['data-frame'], attributeOldValue: true});
"""
# The pitch of the last piece of sound that was handed to the loudspeaker.
RECORD_PITCH = """
  const start = AudioBufferSourceNode.prototype.start;
  AudioBufferSourceNode.prototype.start = function (when) {
    const wave = this.buffer.getChannelData(0);
    const rises = wave.filter((sample, n) => wave[n - 1] < 0 && sample >= 0).length;
    window.pitch = rises / this.buffer.duration;
    start.call(this, when);
  };
"""


class Page:
    def __init__(self, driver, site, folder):
        self.folder = folder
        self.driver = driver
        self.site = site

    def visit(self, path):
        self.driver.get("about:blank")
        self.driver.get(self.site + path)

    def shoot(self, name):
        self.driver.save_screenshot(str(self.folder / f"{name}.png"))

    def shown(self):
        """The frames that have left the screen since the last call."""
        return self.driver.execute_script("return shown.splice(0)")

    def seek(self, frame):
        self.driver.execute_script("const bar = document.getElementById('seek');"
                                   f"bar.value = {frame}; bar.dispatchEvent(new Event('change'))")

    def says(self, label):
        wait_until(lambda: self.text("#state") == [label])

    def all(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def one(self, selector):
        return wait_until(lambda: self.all(selector))[0]

    def text(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.driver.execute_script(script, selector)

    def press(self, button, state):
        self.one(button).click()
        self.one(f"#player[data-state={state}]")

    def open_film(self, secret, button):
        self.visit(f"/#token={secret}")
        self.driver.execute_script(RECORD_FRAMES)
        self.press(f"#films li:last-child {button}", "playing")

    def frame(self):
        in_picture, believed = self.driver.execute_script(READ_PICTURE)
        assert in_picture == believed
        return in_picture

    def still_frame(self):
        def settled():
            before = self.frame()
            time.sleep(1)
            return self.frame() == before and [before]

        return wait_until(settled)[0]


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
    wait_until(lambda: "needs a current token" in page.one("#problem").text)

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


class Cable:
    """A way to the gateway's web port that can stall."""

    def __init__(self, cluster):
        self.flowing = threading.Event()
        self.flowing.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.site = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, args=[cluster], daemon=True).start()

    def accept(self, cluster):
        while True:
            ends = self.listener.accept()[0], connect(cluster)
            for way in ends, ends[::-1]:
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.flowing.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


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
    time.sleep(1)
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


def test_the_controls_are_in_view_on_a_phone_in_a_short_window_and_in_full_screen(cluster, page):
    def all_in_view():
        return page.driver.execute_script("""
          const parts = document.querySelectorAll('#picture, #seek, #remote :is(button, input)');
          return [...parts].every((part) => {
            const {left, top, width, height, right, bottom} = part.getBoundingClientRect();
            return left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight &&
                   document.elementFromPoint(left + width / 2, top + height / 2) === part;
          })""")

    page.open_film(token(cluster, 8), ".start")
    wait_until(page.frame)
    for name, width, height in ("phone", 360, 640), ("sideways", 740, 360), ("short", 1300, 560):
        page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 1000})
        page.shoot(name)
        assert all_in_view(), name
    page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    page.one("#full").click()
    page.one(":fullscreen")
    wait_until(all_in_view)
    page.shoot("full-screen")


def test_plays_the_chosen_audio_track(cluster, page):
    page.open_film(token(cluster, 4), ".start")
    page.driver.execute_script(RECORD_PITCH)
    for option, tone in zip(page.all("#audio option"), TONES_HZ, strict=True):
        option.click()
        wait_until(lambda: page.driver.execute_script("return window.pitch")
                   == approx(tone, abs=50))


def test_a_gap_is_shown_as_it_happens(cluster, page):
    page.open_film(token(cluster, 3), ".start")
    nodes = [node for node in cluster.nodes if node.startswith("access")]
    try:
        for node in nodes:
            cluster.signal(node, signal.SIGSTOP)
        page.one("#notices .gap")
        page.one("#marks .gap")
        last_seen = page.frame()
    finally:
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)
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

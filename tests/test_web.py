import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from pytest import approx
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from film_checks import ffmpeg
from harness import wait_until
from viewing import BITS, FPS, TITLE, TONES_HZ, Watcher, ingest_counter_film, token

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
    def __init__(self, driver, site):
        self.driver = driver
        self.site = site

    def visit(self, path):
        self.driver.get("about:blank")
        self.driver.get(self.site + path)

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
    options = webdriver.ChromeOptions()
    for flag in ("--headless", "--disable-gpu", "--disable-background-networking",
                 "--disable-component-update", "--no-proxy-server", "--window-size=1320,1000"):
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}")


def test_the_catalog_needs_a_token_and_can_be_searched(cluster, page):
    other = cluster.folder / "Another film.mp4"
    ffmpeg("-f", "lavfi", "-i", "testsrc=d=2", "-pix_fmt", "yuv420p", other)
    cluster.kvod("ingest", other)
    page.visit("/")
    wait_until(lambda: "needs a current token" in page.one("#problem").text)

    page.visit(f"/#token={token(cluster, 1)}")
    wait_until(lambda: page.text("#films h2") == ["Another film", TITLE])
    assert "token" not in page.driver.current_url
    page.one("#search").send_keys("<B> count")
    wait_until(lambda: page.text("#films h2") == [TITLE])


def test_plays_pauses_scans_jumps_and_resumes(cluster, page):
    def shown():
        return page.driver.execute_script("return shown.splice(0)")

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

    page.driver.execute_script("const bar = document.getElementById('seek');"
                               "bar.value = 2003; bar.dispatchEvent(new Event('change'))")
    wait_until(lambda: page.frame() > 2003 + FPS)
    assert next(frame for frame in shown() if frame > 1900) == 2003

    page.press("#toggle", "paused")
    left_at = page.still_frame()
    page.one("#bookmark").click()
    bookmark = page.one("#bookmarks button").text
    page.one("#notices .saved")
    assert not page.one("#problem").is_displayed()
    page.driver.save_screenshot(str(cluster.folder / "player.png"))

    page.open_film(token(cluster, 2), ".resume")
    wait_until(lambda: page.frame() > left_at + FPS)
    assert next(frame for frame in shown() if frame > 0) in (left_at, left_at + 1)
    assert page.text("#bookmarks button") == [bookmark]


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

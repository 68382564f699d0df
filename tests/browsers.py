"""Chromium, with the gateway's page or hls.js in it."""

import contextlib
import functools
import http.server
import os
import shutil
import signal
import tempfile
import threading
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import ROOT, wait_until
from players import frozen
from viewing import BITS, FPS, decode_numbers, runs_of

WEB_PLAYERS = ROOT / "build" / "web-players" / "node_modules"  # by `make players`


def chromium(*flags):
    options = webdriver.ChromeOptions()
    for flag in ("--headless", "--disable-gpu", "--disable-background-networking",
                 "--disable-component-update", "--no-proxy-server", "--window-size=1320,1000",
                 *flags):
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def descendants(ancestor):
    parents = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb") as stat:
            parents[int(pid)] = int(stat.read().rsplit(b")", 1)[1].split()[1])
    family = [ancestor]
    for member in family:
        family += [pid for pid, parent in parents.items() if parent == member]
    return family[1:]


@contextlib.contextmanager
def asleep(driver, service=""):
    """As when a laptop's lid is closed, or when one of the browser's services gets no processor."""
    def runs_it(pid):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as command:
            return service in command.read()

    def tell(number):
        for pid in browser:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    browser = list(filter(runs_it, descendants(driver.service.process.pid)))
    assert browser
    tell(signal.SIGSTOP)
    try:
        yield
    finally:
        tell(signal.SIGCONT)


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

    def reload_with(self, entry):
        """As if the tab had been closed when that was in its history."""
        self.driver.execute_script("history.replaceState(arguments[0], '');"
                                   "history.replaceState = () => {}", entry)
        self.driver.refresh()

    @contextlib.contextmanager
    def with_script(self, source):
        """It runs in each page that is loaded, before the page's own."""
        added = self.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                            {"source": source})
        try:
            yield
        finally:
            self.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", added)

    def position(self):
        """The frame that the page believes it shows, in any kind of film."""
        return int(self.one("#picture").get_attribute("data-frame") or 0)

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

    def watch_video(self, name):
        self.driver.execute_script(f"window.video = document.getElementById('{name}');"
                                   + NOTE_PICTURES)
        return WebPlayer(self.driver)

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

    @contextlib.contextmanager
    def in_a_gap(self, cluster):
        """Stops the access nodes under a moving picture. A busy browser falls behind, and while its
        box waits for it an outage costs no film. The page then says so, and it is done again."""
        for _ in range(8):
            before = self.frame()
            wait_until(lambda: self.frame() > before + FPS)
            gaps = len(self.all("#notices .gap"))
            self.shown()
            with frozen(cluster, "access"):
                wait_until(lambda: len(self.all("#notices .gap")) > gaps
                           or self.text("#state") == ["No service"])
                if len(self.all("#notices .gap")) > gaps:
                    yield
                    return
                stopped_at = self.frame()
            wait_until(lambda: self.frame() > stopped_at + 1)
            assert len(runs_of(self.shown())) == 1 or len(self.all("#notices .gap")) > gaps
        raise AssertionError("the page never kept up with its film")

    @contextlib.contextmanager
    def on_a_phone(self):
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True})
        try:
            yield
        finally:
            self.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})

    def all_in_view(self):
        return self.driver.execute_script("""
          const parts = document.querySelectorAll(
            '#player:not(.plain) #picture, .plain #plain, #seek, ' +
            '#remote :is(button:not(#live[hidden], .plain .needs-box), input, ' +
            'select:not([hidden]))');
          return [...parts].every((part) => {
            const {left, top, width, height, right, bottom} = part.getBoundingClientRect();
            return left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight &&
                   document.elementFromPoint(left + width / 2, top + height / 2) === part;
          })""")


# Notes the number in each picture that reaches the screen, and the frame that its time says it is.
NOTE_PICTURES = f"""
  const video = window.video ?? document.body.appendChild(document.createElement('video'));
  video.controls = true;
  // Chromium calls a host with only loopback offline, and players then retry nothing.
  Object.defineProperty(navigator, 'onLine', {{value: true}});
  Object.assign(window, {{video, seen: [], failures: []}});
  const row = new OffscreenCanvas({BITS}, 1).getContext('2d', {{willReadFrequently: true}});
  video.requestVideoFrameCallback(function note(_, {{mediaTime}}) {{
    video.requestVideoFrameCallback(note);
    // No script may read a protected picture, so only `pause_and_look` checks those.
    if (video.mediaKeys) return seen.push(Array(2).fill(Math.round(mediaTime * {FPS})));
    const picture = new VideoFrame(video);
    const scale = picture.displayWidth / 640;
    row.drawImage(picture, 0, 340 * scale, 640 * scale, 4 * scale, 0, 0, {BITS}, 1);
    const cells = row.getImageData(0, 0, {BITS}, 1).data.filter((_, n) => n % 4 === 0);
    seen.push([[...cells].reduce((sum, cell, bit) => sum | (cell > 127) << bit, 0),
               Math.round(picture.timestamp / 1e6 * {FPS})]);
    picture.close();
  }});
"""
PLAY_WITH_HLS_JS = NOTE_PICTURES + """
  window.hls = new Hls(arguments[1]);
  hls.on(Hls.Events.ERROR, (_, error) => error.fatal && failures.push(error.details));
  window.reporter = window.reportToKvod?.(video, hls);
  if (arguments[1].native) {
    Object.assign(video, {crossOrigin: 'anonymous', src: arguments[0]});
  } else {
    hls.loadSource(arguments[0]);
    hls.attachMedia(video);
  }
  video.play();
"""
READ_PITCH = """
  if (!window.analyser) {
    const sound = new AudioContext({sampleRate: 48000});
    window.analyser = sound.createMediaElementSource(video).connect(sound.createAnalyser());
    analyser.connect(sound.destination);
  }
  const levels = new Float32Array(analyser.frequencyBinCount);
  analyser.getFloatFrequencyData(levels);
  return levels.indexOf(Math.max(...levels)) * 48000 / analyser.fftSize;
"""


class WebPlayer:
    def __init__(self, driver, library="", script="", site=""):
        self.driver, self.library, self.script, self.site = driver, library, script, site
        self.run = driver.execute_script

    def play(self, url, reports=False, **settings):
        """With `reports`, the page has the gateway's report.js."""
        self.driver.get(self.site)
        if reports:
            self.run("document.head.appendChild(document.createElement('script')).src ="
                     " new URL('/report.js', arguments[0])", url)
            wait_until(lambda: self.run("return 'reportToKvod' in window"))
        self.run(self.library)
        self.run(self.script, url, settings)

    def watch_past(self, frame, reordered=0):
        """The frames that were seen since the last call, each of them at its own time. hls.js
        counts time from the first decoding, which B-frames put `reordered` frames early."""
        wait_until(lambda: self.run(f"return failures.length || seen.at(-1)?.[0] > {frame}"))
        assert not (failures := self.run("return failures")), failures
        seen = self.run("return seen.splice(0)")
        assert all(abs(number + reordered - by_time) <= 1 for number, by_time in seen), seen
        return [number for number, _ in seen]

    def pause_and_look(self):
        """The number in the picture on the screen, once that is the one of its time."""
        def shows_its_time():
            with tempfile.NamedTemporaryFile(suffix=".png") as shot:
                self.run("return video").screenshot(shot.name)
                numbers = decode_numbers("-i", shot.name)
            return abs(numbers[0] - self.run("return video.currentTime") * FPS) <= 2 and numbers

        self.run("video.controls = false; video.pause()")
        return wait_until(shows_its_time)[0]


@contextlib.contextmanager
def empty_page():
    """A file would not do, since EME needs an origin."""
    files = functools.partial(http.server.SimpleHTTPRequestHandler,
                              directory=ROOT / "tests" / "web-players")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), files) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/page.html"
        finally:
            server.shutdown()


@contextlib.contextmanager
def player_in_chromium(page, library, script, *flags):
    flags += ("--autoplay-policy=no-user-gesture-required",)
    with page as site, chromium(*flags) as driver:
        yield WebPlayer(driver, (WEB_PLAYERS / library).read_text(), script, site)


def hls_js_in_chromium(*flags):
    page = contextlib.nullcontext((ROOT / "tests" / "web-players" / "page.html").as_uri())
    return player_in_chromium(page, "hls.js/dist/hls.min.js", PLAY_WITH_HLS_JS, *flags)

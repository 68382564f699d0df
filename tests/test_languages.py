"""A master with B-frames, Dolby sound, subtitles and a poster, in each player."""

import time

import pytest
from pytest import approx
from selenium.webdriver.support.select import Select

from browsers import READ_PITCH, RECORD_PITCH, Page, chromium, hls_js_in_chromium
from film_checks import ffmpeg
from harness import wait_until
from players import Fetcher, frames_from_vlc, frozen, hls_url, rtsp_url, save_place
from viewing import COUNTER_GRAPH, FPS, TITLE, TONES_HZ, decode_numbers, runs_of, token

FRAMES = 30 * FPS
SUBTITLES = {"eng": "Who is <i>there</i>?\nFish & chips", "fre": "Qui est là ?", "forced": "EXIT"}


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    folder = cluster.folder
    for name, text in SUBTITLES.items():
        (folder / f"{name}.srt").write_text(f"1\n00:00:10,000 --> 00:00:14,000\n{text}\n")
    ffmpeg(*(word for name in SUBTITLES for word in ("-i", folder / f"{name}.srt")),
           "-filter_complex", COUNTER_GRAPH, "-map", 0, "-map", 1, "-map", 2, "-t", FRAMES / FPS,
           "-preset", "superfast", "-x264-params", "keyint=25:scenecut=0:bframes=3:b-adapt=0",
           "-c:a:0", "eac3", "-ac:a:0", 6, "-c:a:1", "aac", "-metadata:s:a:0", "language=eng",
           "-metadata:s:a:1", "language=fre", "-metadata:s:s", "language=eng",
           "-metadata:s:s:1", "language=fre", "-disposition:s:2", "forced", folder / "film.mkv")
    ffmpeg("-f", "lavfi", "-i", "mandelbrot=s=200x300", "-frames", 1, folder / "poster.png")
    (folder / "film.toml").write_text(
        'series = "Numbers"\nseason = 2\nepisode = 7\nrating = "TV-G"\nposter = "poster.png"\n')
    assert cluster.json("ingest", folder / "film.mkv", "--name", TITLE)["work"] == "copied"


@pytest.fixture(scope="module")
def page(cluster):
    host = cluster.nodes["gateway:0"]["second_address"]
    with chromium(f"--host-resolver-rules=MAP gateway.test {host}") as driver:
        yield Page(driver, f"http://{host}", cluster.folder)


def choose(page, menu, name):
    Select(page.one(menu)).select_by_visible_text(name)


def test_the_page_shows_the_poster_and_every_frame_in_order(cluster, page):
    page.visit(f"/#token={token(cluster, 1)}")
    wait_until(lambda: page.one("#films img").get_property("naturalWidth") == 200)
    assert page.text("#films span") == ["Numbers · Season 2 · Episode 7 · TV-G · 0:00:30"]
    page.shoot("catalog")

    page.open_film(token(cluster, 1), ".start")
    wait_until(page.frame)
    page.press("#forward", "scanning")
    wait_until(lambda: page.frame() > 4 * FPS)
    page.seek(FRAMES - 68)
    wait_until(lambda: page.frame() == FRAMES - 1)
    assert runs_of(page.shown())[-1] == range(FRAMES - 68, FRAMES - 1)


def test_the_page_skips_no_frame_after_the_gateway_has_stood_still(cluster, page):
    page.open_film(token(cluster, 15), ".start")
    for _ in range(2):
        before = page.frame()
        wait_until(lambda: page.frame() > before + FPS)
        with frozen(cluster, "gateway"):
            page.says("Buffering")
            time.sleep(3)
            before = page.frame()
        wait_until(lambda: page.frame() > before + 5)
    assert len(runs_of([frame for frame in page.shown() if frame > 0])) == 1


def test_the_page_plays_each_language_and_its_subtitles(cluster, page):
    page.open_film(token(cluster, 2), ".start")
    page.driver.execute_script(RECORD_PITCH)
    page.seek(9 * FPS)
    wait_until(lambda: page.text("#cues p") == ["EXIT"] and page.frame() >= 10 * FPS)
    page.press("#toggle", "paused")
    choose(page, "#audio", "French")
    assert not page.all("#cues p")
    choose(page, "#subtitles", "French subtitles")
    wait_until(lambda: page.text("#cues p") == [SUBTITLES["fre"]])
    choose(page, "#subtitles", "English subtitles")
    wait_until(lambda: page.text("#cues p") == ["Who is there?\nFish & chips"])
    assert page.text("#cues i") == ["there"]

    for name, width, height in [("phone", 360, 640), ("sideways", 740, 360), ("short", 1300, 560),
                                ("small", 920, 540)]:
        page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 1000})
        page.shoot(name)
        assert page.all_in_view(), name
    page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    page.one("#full").click()
    page.one(":fullscreen")
    wait_until(page.all_in_view)
    page.shoot("full-screen")

    page.press("#toggle", "playing")
    for name, tone in ("French", TONES_HZ[1]), ("English", TONES_HZ[0]):
        choose(page, "#audio", name)
        wait_until(lambda: page.driver.execute_script("return window.pitch")
                   == approx(tone, abs=50))
    wait_until(lambda: not page.all("#cues p"))
    assert 14 * FPS <= page.frame()
    page.driver.refresh()
    assert page.one("#subtitles :checked").text == "English subtitles"


def test_without_https_the_page_resumes_in_the_browsers_own_player(cluster, page):
    place = save_place(cluster, 3, 300)
    page = Page(page.driver, "http://gateway.test", page.folder)
    page.visit(f"/#token={token(cluster, 3)}")
    page.one("#films .resume").click()
    video = page.one("#plain")
    wait_until(lambda: video.get_property("currentTime") > place / FPS + 1)
    page.shoot("plain")
    assert page.driver.execute_script("return plain.played.start(0)") == approx(place / FPS, abs=1)
    assert page.text("#subtitles option") == [
        "No subtitles", "English subtitles", "French subtitles"]
    page.seek(9 * FPS)
    wait_until(lambda: page.text("#cues p") == ["EXIT"])


def test_with_b_frames_the_script_gives_hls_js_the_films_clock(cluster, tmp_path):
    with hls_js_in_chromium() as hls_js:
        hls_js.play(hls_url(cluster, 14) + "&start=8", reports=True)
        number, by_time = wait_until(lambda: hls_js.run("return seen.at(-1)"))
        ahead_s = hls_js.run("video.pause(); return video.currentTime - reporter.filmTime()")
    assert by_time - round(ahead_s * FPS) == number < by_time


def test_hls_js_takes_the_aac_twin_and_times_subtitles_by_the_picture(cluster, tmp_path):
    with hls_js_in_chromium() as hls_js:
        hls_js.play(hls_url(cluster, 4) + "&start=8")
        seen = hls_js.watch_past(9 * FPS, reordered=2)
        assert seen == sorted(seen)
        wait_until(lambda: abs(hls_js.run(READ_PITCH) - TONES_HZ[0]) < 50)
        assert hls_js.run("return hls.subtitleTracks.map((track) => track.name)") == [
            "English", "French", "English (forced)"]
        hls_js.run("hls.subtitleTrack = 1")
        [(text, start)] = wait_until(lambda: hls_js.run(
            "return [...video.textTracks].filter((track) => track.label == 'French')"
            ".flatMap((track) => [...track.cues ?? []]).map((cue) => [cue.text, cue.startTime])"))
    assert (text, start) == (SUBTITLES["fre"], approx(10 + 2 / FPS, abs=1 / FPS))


def test_ffmpeg_and_vlc_play_it_and_can_have_the_dolby_sound(cluster, tmp_path):
    url = hls_url(cluster, 5)
    assert decode_numbers("-ss", 20, "-i", url, "-t", 2) == list(range(20 * FPS, 22 * FPS))
    [seen] = runs_of(frames_from_vlc(f"{url}&start=5&trim=1", 2))
    assert abs(seen.start - 5 * FPS) <= FPS

    player = Fetcher(url)
    (tmp_path / "dolby.ts").write_bytes(player.read("2-0.ts", "2-1.ts"))
    raw = "-map", "a:0", "-c", "copy", "-f", "eac3", "-"
    sound = ffmpeg("-i", tmp_path / "dolby.ts", *raw)
    assert len(sound) > 50_000 and sound in ffmpeg("-i", cluster.folder / "film.mkv", *raw)

    over_rtsp = "-rtsp_transport", "tcp", "-i", rtsp_url(cluster, 5) + "&start=20", "-t", 2
    assert decode_numbers(*over_rtsp)[:FPS] == list(range(20 * FPS, 21 * FPS))

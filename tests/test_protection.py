"""Common encryption, its licences, and the doors that it closes."""

import base64
import itertools
import re
import signal
import struct
import subprocess
import uuid

import pytest

from apps import APPS, Manifest, app_in_chromium, ask_for_key, boxes, cmaf_url, dash_url, fetch
from browsers import READ_PITCH, Page, chromium
from film_checks import ffmpeg, make_film, make_small_film
from harness import wait_until
from players import (Fetcher, connect, hls_url, restart_gateway, rtsp_url, save_place,
                     stored_place)
from test_recognition import package
from viewing import FPS, FRAMES, TITLE, TONES_HZ, Watcher, counter_film, token

WIDEVINE = uuid.UUID("edef8ba9-79d6-4ace-a3c8-27dcd51d21ed")
CLEAR_KEY = uuid.UUID("e2719d58-a985-b3c9-781a-b030af78d30e")
subscribers = itertools.count(1)


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    cluster.kvod("ingest", counter_film(), "--name", TITLE, "--protect")


def protection_of(cluster, name):
    return next(title["protection"] for title in cluster.json("titles")["titles"]
                if title["name"] == name and title["state"] == "on view")


def with_key(key, file):
    """In a file that it can seek in, FFmpeg 5 takes one fragment's senc box for another's."""
    return "-decryption_key", key, "-seekable", 0, "-i", file


def pictures_of(*source):
    command = ["ffmpeg", "-nostdin", "-v", "quiet", *map(str, source), "-map", "0:v:0", "-fps_mode",
               "passthrough", "-f", "framemd5", "-"]
    return re.findall(rb", (\w{32})\n", subprocess.run(command, capture_output=True).stdout)


def clear_bytes_of_slices(file, is_slice):
    """Of each slice, by the senc boxes."""
    data = file.read_bytes()
    for entries, film in zip(boxes(data, "moof", "traf", "senc"), boxes(data, "mdat")):
        entries, at, next_unit = entries[8:], 0, 0
        while entries:
            end = 2 + 6 * int.from_bytes(entries[:2], "big")
            for clear, encrypted in struct.iter_unpack(">HI", entries[2:end]):
                while next_unit < at + clear:
                    unit = next_unit + 4
                    next_unit = unit + int.from_bytes(film[next_unit:unit], "big")
                    if is_slice(film[unit]):
                        header = film[unit:min(at + clear, next_unit)]
                        yield len(header.replace(b"\0\0\3", b"\0\0"))
                at += clear + encrypted
                assert at == next_unit
            entries = entries[end:]


def header_bytes_of_slices(film):
    """By FFmpeg's own parser."""
    command = ["ffmpeg", "-i", film, *"-an -c copy -bsf trace_headers -f null -".split()]
    trace = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    for fields in re.findall(r"Slice (?:Segment )?Header\n((?:.* = -?\d+\n)+)", trace):
        place, bits = re.findall(r"\] (\d+) .* ([01]+) = ", fields)[-1]
        yield (int(place) + len(bits) + 7) // 8


X264 = "-c:v libx264 -x264-params keyint=12:scenecut=0:"
X265 = "-c:v libx265 -x265-params log-level=none:keyint=12:scenecut=0:open-gop=0:"
ENCODINGS = {
    "weighted": X264 + "bframes=2:b-pyramid=none:ref=4:weightp=2:slices=3:cqm=jvt",
    "pyramid": X264 + "bframes=3:b-pyramid=strict:b-adapt=0:deblock=2,-1",
    "baseline": X264 + "cabac=0:bframes=0:weightp=0:8x8dct=0:no-deblock=1:slice-max-mbs=4",
    "hevc": X265 + "bframes=2:b-pyramid=0:weightb=1:slices=2:ctu=16",
    "plain-hevc": X265 + "bframes=0:wpp=0:sao=0:temporal-mvp=0:deblock=1,1:scaling-list=default",
}


@pytest.mark.parametrize("kind", ENCODINGS)
def test_ffmpeg_is_exact_with_the_key_and_wrong_without(cluster, tmp_path, kind):
    master = make_film(tmp_path / f"{kind}.mp4", "-vf", "fade=in:0:40", *ENCODINGS[kind].split(),
                       picture="s=320x180:r=25:d=2.88")
    assert cluster.json("ingest", master)["work"] == "copied"
    exact = pictures_of("-i", master)
    sound = ffmpeg("-i", Manifest(dash_url(cluster, next(subscribers), title=kind)).save(
        tmp_path / "clear.mp4", 1, range(3)), "-f", "s16le", "-")
    for scheme in "cenc", "cbcs":
        cluster.kvod("titles", "protect", kind, "--scheme", scheme)
        secret = token(cluster, next(subscribers))
        url = dash_url(cluster, 0, title=kind, secret=secret)
        manifest = wait_until(lambda: f'"{scheme}"' in (read := Manifest(url)).text and read)
        key = ask_for_key(cluster, secret, manifest.key_id(0))[1].hex()
        pictures = manifest.save(tmp_path / "pictures.mp4", 0, range(3))
        sounds = manifest.save(tmp_path / "sounds.mp4", 1, range(3))
        assert ffmpeg(*with_key(key, sounds), "-f", "s16le", "-") == sound
        assert not {*boxes(sounds.read_bytes(), "mdat")} & {
            *boxes((tmp_path / "clear.mp4").read_bytes(), "mdat")}
        assert not {*pictures_of("-i", pictures)} & {*exact[1:]}
        assert pictures_of("-cenc_decryption_key", key, "-i", url) == exact
    clear = clear_bytes_of_slices(
        pictures, lambda head: head >> 1 < 22 if "hevc" in kind else head % 32 in (1, 5))
    assert [*clear] == [*header_bytes_of_slices(master)] != []


@pytest.mark.parametrize("name, scheme", list(zip(APPS, ["cbcs", "cenc"])))
def test_an_app_resumes_seeks_and_outlives_the_gateway(cluster, name, scheme):
    cluster.kvod("titles", "protect", TITLE, "--scheme", scheme)
    subscriber = next(subscribers)
    place = save_place(cluster, subscriber, 1507)
    with app_in_chromium(name) as app:
        app.play(dash_url(cluster, subscriber), reports=True)
        assert app.watch_past(place + FPS)[0] >= place - 1
        app.run("video.currentTime = 20")
        wait_until(lambda: app.run("return seen.at(-1)?.[0] < 1000"))
        seen = app.watch_past(21 * FPS)[-1:]
        restart_gateway(cluster, signal.SIGKILL)
        seen += app.watch_past(33 * FPS)
        assert seen == sorted(seen) and app.run("return video.played.length") == 2
        app.run("chooseSound(1)")
        wait_until(lambda: abs(app.run(READ_PITCH) - TONES_HZ[1]) < 50)
        shown = app.pause_and_look()
        wait_until(lambda: abs(stored_place(cluster, subscriber) - shown) <= 2)


def test_shaka_player_takes_its_key_from_an_hls_playlist(cluster):
    with app_in_chromium("Shaka Player") as app:
        app.play(cmaf_url(cluster, next(subscribers)) + "&start=30")
        assert app.watch_past(32 * FPS)[0] >= 30 * FPS - 1
        assert app.pause_and_look() > 32 * FPS


def test_the_page_plays_it_by_eme(cluster, tmp_path):
    subscriber = next(subscribers)
    place = save_place(cluster, subscriber, 1507)
    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", tmp_path)
        page.visit(f"/#token={token(cluster, subscriber)}")
        video = page.watch_video("plain")
        page.one("#unfinished .resume").click()
        assert video.watch_past(place + FPS)[0] >= place - 1
        assert video.run("return Boolean(video.mediaKeys)")
        page.all("#audio option")[1].click()
        wait_until(lambda: abs(video.run(READ_PITCH) - TONES_HZ[1]) < 50)
        video.run("video.currentTime = 108")
        video.watch_past(109 * FPS)
        restart_gateway(cluster, signal.SIGKILL)
        wait_until(lambda: video.run("return video.ended"))
        assert video.pause_and_look() == FRAMES - 1 and page.text("#problem") == [""]


def test_a_reload_goes_on_with_a_renamed_film_whose_name_another_has_taken(cluster, tmp_path):
    def publish(seconds):
        cluster.kvod("ingest", make_small_film(tmp_path / f"{seconds}.mp4", seconds),
                     "--name", "Almanac", "--id", f"almanac-{seconds}", "--protect")
        wait_until(lambda: f"PT{seconds}.".encode() in fetch(newcomer)[1])

    def length():
        return wait_until(lambda: driver.execute_script(
            "return document.getElementById('plain').duration || 0"))

    newcomer = dash_url(cluster, next(subscribers), title="Almanac")
    publish(12)
    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", tmp_path)
        page.visit(f"/#token={token(cluster, next(subscribers), '--film', 'almanac-12')}")
        page.one("#films .resume").click()
        assert round(length()) == 12
        page.one("#player[data-state=playing]")
        playing = driver.execute_script(
            "dispatchEvent(new Event('beforeunload')); return history.state")
        page.press("#toggle", "paused")  # or the film would end meanwhile
        cluster.kvod("titles", "rename", "Almanac", "Annals")
        publish(4)
        page.reload_with(playing)
        page.one("#player[data-state=playing]")
        assert round(length()) == 12


def test_a_licence_needs_a_viewing_of_that_film_and_a_subscriber_who_is_not_blocked(
        cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "other.mp4", 4), "--protect")
    subscriber = next(subscribers)
    secret = token(cluster, subscriber)
    [own], [other] = (protection_of(cluster, name)["key_ids"] for name in ("other", TITLE))
    assert ask_for_key(cluster, secret, own)[0] == 403
    manifest = Manifest(dash_url(cluster, 0, title="other", secret=secret))
    key_file = manifest.names(0, [])[0].replace(".mp4", ".key")
    assert ask_for_key(cluster, secret, own) == manifest.get(key_file)
    assert ask_for_key(cluster, secret, other)[0] == 403
    assert ask_for_key(cluster, token(cluster, next(subscribers)), own)[0] == 403
    cluster.kvod("subscriber", "block", subscriber)
    wait_until(lambda: ask_for_key(cluster, secret, own)[0] == manifest.get(key_file)[0] == 403)
    assert fetch(manifest.root.find(".//{*}Laurl").text, b'{"kids": []}')[0] == 403


def test_only_a_box_gets_it_without_encryption(cluster, tmp_path):
    assert Fetcher(hls_url(cluster, next(subscribers))).status == 403
    manifest = Manifest(dash_url(cluster, next(subscribers)))
    folder = manifest.names(0, [])[0].split("/")[0]
    for restart in False, True:
        if restart:
            restart_gateway(cluster)
        for name in "0-0.ts", "key-0.ts", "cmaf0_0-0.m4s", "0-1.ts":
            assert manifest.get(f"{folder}/{name}")[0] == 403
    probe = ["ffprobe", "-rtsp_transport", "tcp", rtsp_url(cluster, next(subscribers))]
    assert b"is protected" in subprocess.run(probe, capture_output=True).stderr
    with connect(cluster, "address") as line:
        line.sendall(f"SETUP {probe[-1]} RTSP/1.0\r\nCSeq: 1\r\n"
                     "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n\r\n".encode())
        assert line.recv(4096).startswith(b"RTSP/1.0 403")
    with chromium() as driver:
        driver.get(f"http://{cluster.nodes['gateway:0']['second_address']}/")
        assert "is protected" in driver.execute_async_script("""
          const socket = new WebSocket(`ws://${location.host}/api/play`);
          socket.onopen = () => socket.send(JSON.stringify(arguments[0]));
          socket.onmessage = ({data}) => data.text().then(arguments[1]);""", {
            "token": token(cluster, next(subscribers)), "title": TITLE})
    Watcher(cluster, next(subscribers), tmp_path / "box.ts").quit()
    assert (tmp_path / "box.ts").stat().st_size > 0


def test_only_a_token_that_is_marked_as_a_boxs_gets_the_titles_key(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "marked.mp4", 1), "--protect", "--label", "a")
    for flags, refusal in [([], "not a set-top box's"), (["--allow", "a"], "not a set-top box's"),
                           (["--box", "--allow", "b"], "does not allow"),
                           (["--box"], ""), (["--box", "--allow", "a"], "")]:
        subscriber = next(subscribers)
        copy = tmp_path / f"{subscriber}.ts"
        done = cluster.kvod("watch", "marked", "--token", token(cluster, subscriber, *flags),
                            "--output", copy, expect=1 if refusal else 0)
        assert refusal in done.stderr
        assert (copy.exists() and copy.stat().st_size > 0) == (not refusal)


def write_cpix(file, system, times=1):
    """With the key for sound first. Each key's bytes are so many times its number."""
    def coded(data):
        return base64.encodebytes(data).decode()

    pssh = b"\0\0\0\x22pssh\0\0\0\0" + system.bytes + b"\0\0\0\2hi"
    tag = b'#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="data:,hi",KEYFORMAT="vendor"\n'
    parts = [f"""
      <c:ContentKey kid="{uuid.UUID(int=number)}" commonEncryptionScheme="cenc"><c:Data><p:Secret>
        <p:PlainValue>{coded(bytes([times * number] * 16))}</p:PlainValue>
      </p:Secret></c:Data></c:ContentKey>
      <c:DRMSystem kid="{uuid.UUID(int=number)}" systemId="{str(system).upper()}">
        <c:PSSH>{coded(pssh)}</c:PSSH>
        <c:HLSSignalingData playlist="media">{coded(tag)}</c:HLSSignalingData></c:DRMSystem>
      <c:ContentKeyUsageRule kid="{uuid.UUID(int=number)}"><c:{kind}Filter/></c:ContentKeyUsageRule>
      """ for number, kind in ((1, "Audio"), (2, "Video"))]
    file.write_text('<c:CPIX xmlns:c="urn:dashif:org:cpix" xmlns:p="urn:ietf:params:xml:ns:keyprov'
                    f':pskc">{"".join(parts)}</c:CPIX>', encoding="utf-16")
    return pssh


@pytest.mark.parametrize("system", [WIDEVINE, CLEAR_KEY], ids=["vendor", "trial"])
def test_a_vendors_keys_are_used_and_given_out_only_if_its_file_names_clearkey(
        cluster, tmp_path, system):
    name, secret = str(system), token(cluster, next(subscribers))
    master = make_small_film(tmp_path / f"{name}.mp4", 4)
    pssh = write_cpix(tmp_path / "keys.cpix", system)
    for _ in range(2):
        cluster.kvod("ingest", master, "--protect", "--cpix", tmp_path / "keys.cpix")
    manifest = Manifest(dash_url(cluster, 0, title=name, secret=secret))
    for track, number in (0, 2), (1, 1):
        key = bytes([number] * 16)
        part = manifest.save(tmp_path / "part.mp4", track, [0])
        ffmpeg(*with_key(key.hex(), part), "-f", "null", "-")
        assert ask_for_key(cluster, secret, manifest.key_id(track)) == (
            (403, None) if system == WIDEVINE else (200, key))
    if system == WIDEVINE:
        header = manifest.names(0, [])[0]
        assert pssh in part.read_bytes() and base64.b64encode(pssh).decode() in manifest.text
        playlist = manifest.get(header[:-3] + "m3u8")[1]
        assert re.findall(rb'KEYFORMAT="(.*)"', playlist) == [b"vendor"]
        assert manifest.get(header[:-3] + "key")[0] == 403


def test_a_key_that_is_corrected_under_its_id_opens_the_film(cluster, tmp_path):
    def is_exact_with(key):
        manifest = Manifest(dash_url(cluster, next(subscribers), title="corrected"))
        part = manifest.save(tmp_path / "part.mp4", 0, [0])
        return pictures_of(*with_key(key.hex(), part)) == pictures_of("-i", master)[:24]

    master = make_small_film(tmp_path / "corrected.mp4", 4)
    cluster.kvod("ingest", master)
    for times in 1, 3:
        write_cpix(tmp_path / "keys.cpix", CLEAR_KEY, times)
        cluster.kvod("titles", "protect", "corrected", "--cpix", tmp_path / "keys.cpix")
        wait_until(lambda: is_exact_with(bytes([2 * times] * 16)))


def test_new_viewers_get_the_new_systems_of_the_same_key(cluster, tmp_path):
    def names_the_vendor():
        return str(WIDEVINE) in Manifest(dash_url(cluster, next(subscribers), title="tried")).text

    keys = tmp_path / "keys.cpix"
    write_cpix(keys, CLEAR_KEY)
    cluster.kvod("ingest", make_small_film(tmp_path / "tried.mp4", 4), "--protect", "--cpix", keys)
    assert not names_the_vendor()
    write_cpix(keys, WIDEVINE)
    cluster.kvod("titles", "protect", "tried", "--cpix", keys)
    wait_until(names_the_vendor)


FEED_PAST_THE_END = """
const done = arguments[0];
const film = { start: 20, length: 60, grows: true };
window.fetch = async (url) => {
  if (url === 'initialization') return new Response('header');
  Object.assign(film, { length: 10, grows: false });
  return new Response('no such segment', { status: 404 });
};
const track = { getAttribute: (name) => ({ duration: 1, timescale: 1 })[name] ?? name,
                querySelector: () => track };
const source = { addSourceBuffer: () => ({ appendBuffer() { this.onupdateend(); } }) };
import('/feeder.js').then(async ({ Feeder }) => {
  const { ProtectedLink } = await import('/protected_link.js');
  const stop = new AbortController();
  const link = Object.assign(Object.create(ProtectedLink.prototype), { closed: stop });
  const fetchBytes = (name, signal) =>
    link.persist(async () => (await link.fetch(name, { signal })).arrayBuffer(), signal);
  const feeder = new Feeder({}, source, track, film, fetchBytes);
  await feeder.run(stop.signal, () => feeder.hasAll && stop.abort());
}).then(() => done('ended'), (error) => done(error.message));
"""


def test_the_page_ends_a_programme_that_was_over_before_the_segment_it_asked_for(cluster):
    with chromium() as driver:
        driver.get(f"http://{cluster.nodes['gateway:0']['second_address']}")
        assert driver.execute_async_script(FEED_PAST_THE_END) == "ended"


def test_the_track_of_subtitles_that_the_page_asks_for_stays_readable(cluster, tmp_path):
    (tmp_path / "words.srt").write_text("1\n00:00:01,000 --> 00:00:03,000\nBonjour\n")
    ffmpeg("-i", make_small_film(tmp_path / "bare.mp4", 4), "-i", tmp_path / "words.srt", "-c",
           "copy", tmp_path / "subtitled.mkv")
    cluster.kvod("ingest", tmp_path / "subtitled.mkv", "--protect")
    manifest = Manifest(dash_url(cluster, next(subscribers), title="subtitled"))
    folder = manifest.names(0, [])[0].split("/")[0]
    assert b"Bonjour" in manifest.get(f"{folder}/text0.vtt")[1]


def test_no_ingest_takes_protection_away_or_changes_its_keys(cluster, tmp_path):
    master = make_small_film(tmp_path / "kept.mp4", 1)
    cluster.kvod("ingest", master, "--protect")
    before = protection_of(cluster, "kept")
    write_cpix(tmp_path / "keys.cpix", WIDEVINE)
    cluster.kvod("ingest", master, "--protect", "--cpix", tmp_path / "keys.cpix", expect=1)
    for flags in [], ["--protect"], ["--clear"]:
        cluster.kvod("ingest", master, *flags)
    cluster.kvod("ingest", make_small_film(tmp_path / "new.mp4", 1), "--name", "kept", "--replace")
    assert protection_of(cluster, "kept") == before
    cluster.kvod("titles", "unprotect", "kept")
    wait_until(lambda: Fetcher(hls_url(cluster, next(subscribers), title="kept")).status == 200)


def test_a_package_that_asks_for_encryption_gets_no_clearkey_licence(cluster, tmp_path):
    cluster.kvod("ingest", package(tmp_path / "Studio", "Studio", "STUDIO", Encryption="Y"))
    secret = token(cluster, next(subscribers))
    manifest = Manifest(dash_url(cluster, 0, title="Studio", secret=secret))
    assert ask_for_key(cluster, secret, manifest.key_id(0))[0] == 403
    assert manifest.get(manifest.names(0, [])[0].replace(".mp4", ".key"))[0] == 403
    cluster.kvod("titles", "protect", "Studio")
    assert protection_of(cluster, "Studio")["clearkey"]


def coded_element(name, text):
    return f"<{name}>{base64.b64encode(text.encode()).decode()}</{name}>"


@pytest.mark.parametrize("name, signals, scheme, tag", [
    ("no-system", None, "cbcs", None),
    ("no-tag", "", "cbcs", None),
    ("speke", coded_element("URIExtXKey", "skd://1") + coded_element("KeyFormat", "f"), "cbcs",
     b'METHOD=SAMPLE-AES,URI="skd://1",KEYFORMAT="f",KEYFORMATVERSIONS="1"'),
    ("counter", coded_element("HLSSignalingData", '#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="a"'),
     "cenc", b'METHOD=SAMPLE-AES-CTR,URI="a"'),
], ids=["no-system", "no-tag", "speke", "counter"])
def test_hls_names_the_right_key_and_cipher_or_is_refused(
        cluster, tmp_path, name, signals, scheme, tag):
    kid = f'kid="{uuid.UUID(int=1)}"'
    parts = f"<ContentKey {kid}>{coded_element('PlainValue', 16 * 'k')}</ContentKey>"
    if signals is not None:
        parts += f'<DRMSystem {kid} systemId="{WIDEVINE}">{signals}</DRMSystem>'
    (tmp_path / "keys.xml").write_text(f"<CPIX>{parts}</CPIX>")
    keys = "--cpix", tmp_path / "keys.xml"
    cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 1), "--protect", *keys)
    protection = protection_of(cluster, name)
    assert (protection["scheme"], protection["clearkey"]) == (scheme, False)
    manifest = Manifest(dash_url(cluster, next(subscribers), title=name))
    assert fetch(cmaf_url(cluster, next(subscribers), title=name))[0] == (200 if tag else 403)
    if tag:
        playlist = manifest.get(manifest.names(0, [])[0][:-3] + "m3u8")[1]
        assert re.findall(rb"#EXT-X-KEY:(.*)", playlist) == [tag]
    if scheme == "cenc":
        refused = cluster.kvod("titles", "protect", name, *keys, "--scheme", "cbcs", expect=1)
        assert "is for cenc" in refused.stderr


def test_a_refused_hls_playlist_stops_no_other_film(cluster, tmp_path):
    (tmp_path / "keys.xml").write_text(
        f'<CPIX><ContentKey kid="{uuid.UUID(int=2)}">{coded_element("PlainValue", 16 * "k")}'
        "</ContentKey></CPIX>")
    cluster.kvod("ingest", make_small_film(tmp_path / "untagged.mp4", 2), "--protect",
                 "--cpix", tmp_path / "keys.xml")
    secret = token(cluster, next(subscribers))
    playing = Manifest(dash_url(cluster, 0, secret=secret))
    playing.save(tmp_path / "before.mp4", 0, [0])
    assert fetch(cmaf_url(cluster, 0, title="untagged", secret=secret))[0] == 403
    playing.save(tmp_path / "after.mp4", 0, range(1, 10))


def test_a_paused_viewing_goes_on_under_the_protection_that_it_began_with(cluster, tmp_path):
    changes = {"shut": ([], "protect"), "rekeyed": (["--protect"], "protect"),
               "opened": (["--protect"], "unprotect")}
    for name, (flags, _) in changes.items():
        cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 2), *flags)
    viewings = []
    for name, (_, verb) in changes.items():
        subscriber = next(subscribers)
        manifest = Manifest(dash_url(cluster, subscriber, title=name))
        segment = manifest.names(0, [0])[-1]
        viewings.append((subscriber, manifest, segment, manifest.get(segment)))
        cluster.kvod("titles", verb, name)
    for subscriber, manifest, segment, before in viewings:
        wait_until(lambda: not cluster.json("sessions", subscriber)["sessions"])
        assert before[0] == 200 and manifest.get(segment) == before


def test_protect_names_an_access_node_that_has_not_heard_of_it(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "unheard.mp4", 3))
    cluster.signal("access:0", signal.SIGSTOP)
    try:
        done = cluster.kvod("titles", "protect", "unheard")
    finally:
        cluster.signal("access:0", signal.SIGCONT)
    assert "has not reached access:0, which" in done.stderr
    assert protection_of(cluster, "unheard")


def test_protect_fails_if_a_server_has_not_heard_of_it_either(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "unsafe.mp4", 4))
    deaf = "access:0", "server:0"
    for node in deaf:
        cluster.signal(node, signal.SIGSTOP)
    try:
        done = cluster.kvod("titles", "protect", "unsafe", expect=1)
    finally:
        for node in deaf:
            cluster.signal(node, signal.SIGCONT)
        cluster.wait_until_healthy()
    assert all(word in done.stderr for word in (*deaf, "in the clear"))
    assert protection_of(cluster, "unsafe")

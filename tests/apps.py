"""DASH and fragmented MP4: fetched by hand, and played by Shaka Player and dash.js."""

import base64
import json
import struct
import urllib.error
import urllib.parse
import urllib.request
import uuid
from xml.etree import ElementTree

from browsers import NOTE_PICTURES, empty_page, player_in_chromium
from players import hls_url


def dash_url(cluster, subscriber, **what):
    url = hls_url(cluster, subscriber, **what)
    return url.replace("/hls/", "/dash/").replace("index.m3u8", "manifest.mpd")


def cmaf_url(cluster, subscriber, **what):
    return hls_url(cluster, subscriber, **what).replace("index.m3u8", "cmaf.m3u8")


def fetch(url, body=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, body, timeout=60) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def ask_for_key(cluster, secret, key_id):
    """The status, and the key if it was given."""
    kid = base64.urlsafe_b64encode(uuid.UUID(key_id).bytes).decode().rstrip("=")
    status, text = cluster.http("gateway:0", f"/licence/clearkey?token={secret}",
                                data=json.dumps({"kids": [kid], "type": "temporary"}).encode())
    if status != 200:
        return status, None
    [key] = json.loads(text)["keys"]
    assert key["kid"] == kid
    return status, base64.urlsafe_b64decode(key["k"] + "==")


def boxes(data, *path):
    """The bodies of all boxes at that path."""
    while data:
        size, kind = struct.unpack_from(">I4s", data)
        if kind.decode() == path[0]:
            yield from boxes(data[8:size], *path[1:]) if path[1:] else [data[8:size]]
        data = data[size:]


class Manifest:
    def __init__(self, url):
        status, text = fetch(url)
        assert status == 200, text
        self.url, self.text, self.root = url, text.decode(), ElementTree.fromstring(text)
        self.sets = self.root.findall(".//{*}AdaptationSet")

    def get(self, name):
        return fetch(urllib.parse.urljoin(self.url, name))

    def names(self, track, segments, variant=0):
        template = self.sets[track].findall(".//{*}SegmentTemplate")[variant]
        return [template.get("initialization"),
                *(template.get("media").replace("$Number$", str(each)) for each in segments)]

    def save(self, file, track, segments, variant=0):
        answers = [self.get(name) for name in self.names(track, segments, variant)]
        assert {status for status, _ in answers} == {200}, [body[:100] for _, body in answers]
        file.write_bytes(b"".join(body for _, body in answers))
        return file

    def key_id(self, track):
        return self.sets[track].find("{*}ContentProtection").get("{urn:mpeg:cenc:2013}default_KID")


# As the manual says to.
OPEN = NOTE_PICTURES + """
  async function open(url) {
    if (!url.includes('.mpd')) return {url};
    const answer = await fetch(url);
    const film = readKvodManifest(await answer.text(), answer.url);
    window.reporter = reportToKvod(video, null, film.url);
    return film;
  }
"""
APPS = {
    "Shaka Player": ("shaka-player/dist/shaka-player.compiled.js", OPEN + """
      window.player = new shaka.Player();
      player.configure({streaming: {retryParameters: {maxAttempts: 30, backoffFactor: 1}}});
      player.configure('streaming.stallSkip', 0);
      const fail = ({code, data}) => failures.push(`${code} ${JSON.stringify(data)}`);
      player.addEventListener('error', ({detail}) => detail.severity === 2 && fail(detail));
      window.chooseSound = (track) => player.selectAudioTrack(player.getAudioTracks()[track]);
      player.attach(video).then(() => open(arguments[0]))
        .then(({url, start}) => player.load(url, start)).then(() => video.play(), fail);"""),
    "dash.js": ("dashjs/dist/modern/umd/dash.all.min.js", OPEN + """
      window.player = dashjs.MediaPlayer().create();
      player.updateSettings({streaming: {retryAttempts: {MediaSegment: 30, MPD: 30}}});
      player.on('error', ({error}) => failures.push(JSON.stringify(error)));
      // If its own timer sees the end first, dash.js pauses, and the video element never ends.
      player.on('playbackEnded', ({isLast}) => { window.ended = isLast; });
      window.chooseSound = (track) => player.setCurrentTrack(player.getTracksFor('audio')[track]);
      open(arguments[0]).then(({url, start}) => player.initialize(video, url, true, start));"""),
}


def app_in_chromium(name, *flags):
    return player_in_chromium(empty_page(), *APPS[name], *flags)

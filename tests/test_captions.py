"""Closed captions, subtitles and the flags of tracks come through ingest as they were meant."""

import array
import re

import pytest

from film_checks import ffmpeg
from known_films import (AAC, CAPTION, KEPT, RECODED, assert_in_step, beeps, captioned, counter,
                         flashes, make, source, tones)


def captions(film):
    text = ffmpeg(*source(f"movie={film}[out0+subcc]"), "-map", "0:s", "-f", "srt", "-").decode()
    return [re.sub(r"<.*?>|\{.*?\}", "", line) for line in text.splitlines()
            if re.search("[A-Z]", line)]


FIELDS = ["-vf", "setfield=tff", "-flags", "+ilme+ildct"]


@pytest.mark.parametrize("rate, options", [
    ("30000/1001", [*FIELDS, "-c:v", "mpeg2video", "-bf", 2]),
    ("30000/1001", [*FIELDS, *RECODED]),
    ("120", RECODED),
    ("25", ["-vf", "setpts=PTS+gt(N\\,12)*5", "-fps_mode", "vfr", *RECODED]),
], ids=["fields-mpeg2", "fields-h264", "dropped", "repeated"])
def test_captions_are_sent_once_whatever_becomes_of_their_pictures(bench, rate, options):
    film = make(bench / "a.ts", *captioned(bench.folder, rate, 19), *options, "-a53cc", 1)
    assert captions(film) == [CAPTION]
    assert captions(bench.ingest(film)) == [CAPTION]
    assert bench.printed["work"] == "transcoded"
    assert bench.listed()["captions"] == ["CC1"]
    assert [words for _, words in cues(bench)] == [CAPTION]


def cues(bench):
    text = bench.cluster.kvod("export", bench.folder.name, "--subtitles", 0, "--output", "-").stdout
    return [(round(float(at)), words) for at, words in re.findall(r"00:00:(\S+) -->.*\n(.*)", text)]


@pytest.mark.parametrize("layers", [1, 3])
def test_notes_in_ass_stay_hidden_and_styles_give_italics(bench, layers):
    lines = [("Default", "Hello.{remember to ask}"), ("Default", r"Good{*\c&HFF&}bye."),
             ("Thought", r"Late {\i0}again{\r}."), ("Default", r"Oh {\rThought}no{i0}.")]
    (bench / "a.ass").write_text(
        "[Script Info]\nScriptType: v4.00+\n[V4+ Styles]\nFormat: Name, Fontsize, Bold, Italic\n"
        "Style: Default,20,-1,0\nStyle: Thought,20,0,-1\n[Events]\n"
        "Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
        + "".join(f"Dialogue: {layer},0:00:0{n}.00,0:00:0{n}.50,{style},,0,0,0,,{text}\n"
                  for n, (style, text) in enumerate(lines) for layer in range(layers)))
    bench.ingest(make(bench / "a.mkv", *counter(4), "-i", bench / "a.ass", *KEPT, "-c:s", "copy"))
    assert [words for _, words in cues(bench)] == [
        "Hello.", "Goodbye.", "<i>Late </i>again<i>.</i>", "Oh <i>no</i><i>.</i>"]


def test_subtitles_go_with_their_reel(bench):
    reels = []
    for name, seconds in ("first", 5), ("second", 6):
        (bench / "a.srt").write_text(f"1\n00:00:02,000 --> 00:00:04,000\n{name}\n")
        reels.append(make(bench / f"{name}.mkv", *counter(seconds), "-i", bench / "a.srt", *KEPT,
                          "-c:s", "srt", "-live", 1).read_bytes())
    cluster_id = bytes.fromhex("1f43b675")
    (bench / "a.mkv").write_bytes(reels[0] + reels[1][reels[1].index(cluster_id):])
    bench.ingest(bench / "a.mkv")
    assert cues(bench) == [(2, "first"), (7, "second")]


def test_subtitles_that_are_dropped_are_named_and_the_rest_are_kept(bench):
    (bench / "a.scc").write_text("Scenarist_SCC V1.0\n\n00:00:00:10\t9420 9470 c849 942f\n\n")
    (bench / "a.srt").write_text("1\n00:00:01,000 --> 00:00:02,000\nAll aboard.\n")
    bench.ingest(make(bench / "a.mov", *counter(3), "-i", bench / "a.scc", "-i", bench / "a.srt",
                      "-map", 0, "-map", 1, "-map", 2, *KEPT, "-c:s:0", "copy",
                      "-c:s:1", "mov_text"))
    assert bench.named("dropped stream 1 (subtitle, eia_608")
    assert cues(bench) == [(1, "All aboard.")]


@pytest.mark.parametrize("name, codec, tag", [("a.mkv", "srt", "title"),
                                              ("a.mp4", "mov_text", "handler_name")])
def test_a_name_flags_a_track_unless_it_denies_the_flag(bench, name, codec, tag):
    names = {"English (forced)": (True, False), "eng_SDH": (False, True),
             "English (non-forced)": (False, False), "Unforced": (False, False),
             "Forced, Non-SDH": (True, False), "SDH removed": (False, False)}
    (bench / "a.srt").write_text("1\n00:00:00,000 --> 00:00:01,000\nAll aboard.\n")
    named = [word for number, each in enumerate(names)
             for word in ("-map", 2, f"-metadata:s:s:{number}", f"{tag}={each}")]
    bench.ingest(make(bench / name, *counter(1), *tones(1, 400), "-i", bench / "a.srt", "-map", 0,
                      "-map", 1, "-map", 1, *named, "-metadata:s:a:1", f"{tag}=Audio Description",
                      *KEPT, *AAC, "-c:s", codec))
    title = bench.listed()
    assert [(each["forced"], each["hearing_impaired"]) for each in title["subtitles"]] == list(
        names.values())
    assert [each["described"] for each in title["audio"]] == [False, True]


def test_channels_that_are_mixed_do_not_clip(bench):
    loud = source("aevalsrc='0.7*sin(2*PI*400*t)':s=48000:d=2,pan=7.1|"
                  + "|".join(f"c{channel}=c0" for channel in range(8)))
    held = bench.ingest(make(bench / "a.mkv", *counter(2), *loud, *KEPT, "-c:a", "flac"))
    samples = array.array("f", ffmpeg("-i", held, "-ss", 0.5, "-t", 1, "-f", "f32le", "-"))
    assert 0.7 < max(samples) <= 1


def test_channels_that_are_mixed_stay_in_step(bench):
    wide = ",pan=7.1|" + "|".join(f"c{channel}=c0" for channel in range(8))
    film = make(bench / "a.mkv", *flashes(6), *beeps(6, more=wide), *KEPT, "-c:a", "flac")
    assert_in_step(bench.ingest(film), 3, slack=0.02)

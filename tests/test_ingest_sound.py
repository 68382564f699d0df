"""Ingest gives each channel of a master its speaker, its track and its level, or asks."""

import array
import struct

import pytest

from film_checks import ffmpeg
from harness import kvod
from known_films import AAC, KEPT, SIX, assert_in_step, beeps, counter, flashes, loudness, make
from known_films import source, tones, tracks
from players import Fetcher, hls_url

STUDIO = ["-c:v", "mpeg2video", "-c:a", "pcm_s24le"]
PITCHES = *SIX, 1700, 1900
SURROUND = [[pitch] for pitch in SIX]
STEREO = [[300], [500]]


def master(path, *streams, options=()):
    """Each stream is an input, or the pitches of its channels."""
    inputs = [each if isinstance(each, list) else tones(2, *each) for each in streams]
    return make(path, *counter(2), *(word for each in inputs for word in each),
                *(word for number in range(len(inputs) + 1) for word in ("-map", number)),
                *STUDIO, *options)


def monos(*pitches):
    return [(pitch,) for pitch in pitches]


def channels(film, track=0):
    count = tracks(film)[track]["channels"]
    samples = array.array("h", ffmpeg("-i", film, "-map", f"0:a:{track}", "-ar", 8000, "-f",
                                      "s16le", "-"))
    return [samples[channel::count] for channel in range(count)]


def heard(film):
    """The pitches in each channel of each track."""
    return [[[pitch for pitch in PITCHES if loudness(channel, pitch, 1) > 0.1]
             for channel in channels(film, track)] for track in range(len(tracks(film)))]


def labelled(path, speakers, pitches):
    return master(path, *(tones(2, pitch, layout=speaker)
                          for speaker, pitch in zip(speakers.split(), pitches)))


@pytest.mark.parametrize("speakers, pitches, wanted", [
    ("FL FR", (300, 500), [STEREO]),
    ("FL FR FC LFE BL BR", SIX, [SURROUND]),
    ("FL FC FR SL SR LFE", (300, 700, 500, 1100, 1300, 90), [SURROUND]),
    ("FL FR FC LFE BL BR DL DR", PITCHES, [SURROUND, [[1700], [1900]]]),
    ("FL FR FL FR FC LFE BL BR", (1700, 1900, *SIX), [[[1700], [1900]], SURROUND]),
    ("FL FR FC LFE BL BR SL SR", PITCHES, [[*SURROUND[:4], [1100, 1700], [1300, 1900]]]),
])
def test_a_labelled_track_for_each_speaker(bench, speakers, pitches, wanted):
    assert heard(bench.ingest(labelled(bench / "a.mov", speakers, pitches))) == wanted
    assert bench.named("as labelled")


@pytest.mark.parametrize("first, second, codec, wanted", [
    ("Right", "L", "pcm_s24le", [STEREO]), ("FR", "FL", "flac", [STEREO]),
    ("English 2.0 Right", "English 2.0 Left", "aac", [STEREO]),
    ("FR", "EN", "aac", [[[500]], [[300]]])])
def test_tracks_that_are_named_for_their_speakers(bench, first, second, codec, wanted):
    film = master(bench / "a.mkv", *monos(500, 300), options=[
        "-c:a", codec, "-metadata:s:a:0", f"title={first}", "-metadata:s:a:1", f"title={second}"])
    assert heard(bench.ingest(film)) == wanted


def in_order(order):
    """The streams of 5.1 that is laid out as in "L+R C+0", where 0 is a silent channel."""
    pitches = dict(zip("L R C LFE Ls Rs Lt Rt 0".split(), (*PITCHES, 0)))
    return [tuple(pitches[name] for name in stream.split("+")) for stream in order.split()]


@pytest.mark.parametrize("order, names, codec", [
    ("L+R Ls+Rs C+LFE", ["L/R", "Ls/Rs", "C/LFE"], "pcm_s16le"),
    ("L+C R+Ls Rs+LFE", ["English L+C", "English R+Ls", "English Rs+LFE (5.1)"], "flac"),
    ("L+C+R+Ls+Rs+LFE", ["5.1 (L, C, R, Ls, Rs, LFE)"], "pcm_s16le"),
    ("L C R LFE Ls Rs", [f"{each} channel" for each in "Left Center Right LFE Ls Rs".split()],
     "pcm_s16le"),
    ("L C R LFE Ls Rs", [f"{each} (5.1 English)" for each in
                         ("Front L", "C", "Front R", "LFE", "Surround L", "R surround")], "aac"),
])
def test_a_name_gives_the_speakers_of_all_its_channels(bench, order, names, codec):
    titles = [word for at, name in enumerate(names)
              for word in (f"-metadata:s:a:{at}", f"title={name}")]
    film = master(bench / "a.mkv", *in_order(order), options=["-c:a", codec, *titles])
    assert heard(bench.ingest(film)) == [SURROUND]


@pytest.mark.parametrize("name", ["Lt/Rt", "Stereo L/R", "Read by C. L. Moore", "The Right Stuff"])
def test_other_names_leave_stereo_as_it_is(bench, name):
    held = bench.ingest(master(bench / "a.mkv", (300, 500), options=[
        "-c:a", "ac3", "-metadata:s:a", f"title={name}"]))
    assert heard(held) == [STEREO] and tracks(held)[0]["codec_name"] == "ac3"


@pytest.mark.parametrize("name, codec, order", [
    ("a.mxf", "pcm_s24le", "L+R C+0 Ls+Rs"),
    ("a.mxf", "pcm_s24le", "L+R Ls+Rs C+LFE"),
    ("a.mxf", "pcm_s24le", "L+R Ls+Rs C+LFE Lt+Rt"),
    ("a.mxf", "pcm_s24le", "L+R C+0 0+0"),
    ("a.mxf", "pcm_s24le", "L+R C+LFE"),
    ("a.mov", "pcm_s24le", "L+R C Ls+Rs"),
    ("a.ts", "s302m", "L+R C+0 Ls+Rs"),
    ("a.ts", "mp2", "L+R C+0 Ls+Rs"),
    ("a.mp4", "aac", "L C R Ls Rs LFE"),
    ("a.mp4", "aac", "L R C 0 Ls Rs 0 0"),
    ("a.mkv", "flac", "L+C R+Ls Rs+LFE"),
    ("a.mkv", "flac", "L+C+R+Ls+Rs+LFE"),
    ("a.mkv", "pcm_s16le", "L+C+R+Ls+Rs+LFE"),
    ("a.mkv", "pcm_s16le", "L+C+R+Ls+Rs+0"),
    ("a.mkv", "pcm_s16le", "Lt+Rt+L+R+C+LFE+Ls+Rs"),
    ("a.mkv", "pcm_s16le", "L+R+C"),
    ("a.mkv", "pcm_s16le", "L R C"),
])
def test_what_may_be_a_part_of_a_mix_is_not_played_as_all_of_it(tmp_path, name, codec, order):
    film = master(tmp_path / name, *in_order(order), options=["-c:a", codec, "-strict", -2])
    assert "--sound" in kvod("ingest", "--dry-run", film, expect=1).stderr


@pytest.mark.parametrize("name, order", [("a.mxf", "L C L LFE Ls Rs"),
                                         ("a.mxf", "L+C+L+0+0+0"),
                                         ("a.mkv", "L+C+L+LFE+Ls+Rs")])
def test_sides_that_are_first_and_third_are_not_in_the_usual_order(tmp_path, name, order):
    """Left and right have the same music, and the centre between them has none of it."""
    film = master(tmp_path / name, *in_order(order))
    assert "--sound" in kvod("ingest", "--dry-run", film, expect=1).stderr


@pytest.mark.parametrize("codec, order", [
    ("pcm_s24le", "L+R C"), ("pcm_s24le", "C L+R"), ("aac", "L R C"), ("aac", "L R C Ls Rs"),
    ("aac", "L+R C Ls+Rs")])
def test_a_spread_mix_with_no_effects_is_refused(tmp_path, codec, order):
    film = master(tmp_path / "a.mov", *in_order(order), options=["-c:a", codec])
    assert "--sound" in kvod("ingest", "--dry-run", film, expect=1).stderr


def test_more_tracks_than_a_box_could_be_told_of_are_refused(tmp_path):
    film = make(tmp_path / "a.mkv", *counter(1), *tones(1, 400), *KEPT, *AAC)
    kvod("ingest", "--dry-run", film, *["--sound=1"] * 40)
    assert "may have 40" in kvod("ingest", "--dry-run", film, *["--sound=1"] * 41, expect=1).stderr


def test_one_track_in_the_cinemas_order(bench):
    film = master(bench / "a.mov", tones(2, 300, 700, 500, 1100, 1300, 90, layout="5.1"))
    data = bytearray(film.read_bytes())
    struct.pack_into(">HHI", data, data.rindex(b"chan") + 8, 123, 6, 0)
    film.write_bytes(data)
    assert heard(bench.ingest(film)) == [SURROUND]


def test_channels_of_several_tracks_stay_in_step(bench):
    film = make(bench / "a.mov", *flashes(6), *beeps(6), "-filter_complex",
                "[0]null;[1]pan=7.1|FC=c0,channelsplit=channel_layout=7.1", *STUDIO)
    assert_in_step(bench.ingest(film), 3, slack=0.02)


def sides_with_speech():
    return [source(f"aevalsrc='0.1*sin(2*PI*{pitch}*t)+0.2*sin(2*PI*700*t)':s=48000:d=2")
            for pitch in (300, 500)]


def mix_with_speech(pitch):
    sides = "|".join(f"0.1*sin(2*PI*{side}*t)+0.2*sin(2*PI*{pitch}*t)" for side in (300, 500))
    return source(f"aevalsrc='{sides}':s=48000:d=2")


def with_music(*streams):
    """Left and right also share a sound, at a pitch that `heard` passes over."""
    def wave(pitch):
        return f"0.2*sin(2*PI*{pitch}*t)" + "+0.2*sin(2*PI*2300*t)" * (pitch in (300, 500))

    return [source(f"aevalsrc='{'|'.join(map(wave, each))}':s=48000:d=2") for each in streams]


@pytest.mark.parametrize("name, streams, wanted", [
    ("a.mxf", [mix_with_speech(pitch) for pitch in (700, 1100, 1300)],
     [[[300, pitch], [500, pitch]] for pitch in (700, 1100, 1300)]),
    ("a.mxf", [mix_with_speech(700), *with_music(*in_order("L+R C+LFE Ls+Rs"))],
     [[[300, 700], [500, 700]], SURROUND]),
    ("a.mxf", [(1700, 1900), *with_music(SIX)], [[[1700], [1900]], SURROUND]),
    ("a.mxf", with_music(*in_order("L+R C+LFE Ls+Rs Lt+Rt")), [SURROUND, [[1700], [1900]]]),
    ("a.mxf", [mix_with_speech(700), mix_with_speech(1100), (0, 0), (0, 0)],
     [[[300, 700], [500, 700]], [[300, 1100], [500, 1100]], [[], []], [[], []]]),
    ("a.mkv", [SIX], [SURROUND]),
    ("a.mkv", monos(300, 500), [[[300]], [[500]]]),
    ("a.mkv", sides_with_speech(), [[[300, 700], [500, 700]]]),
    ("a.mxf", with_music(*monos(*SIX, 0, 0)), [SURROUND]),
    ("a.mov", with_music(*monos(*SIX)), [SURROUND]),
    ("a.mxf", with_music(SIX), [SURROUND]),
    ("a.mxf", with_music((*SIX[:3], 0, 0, 0)), [[*SURROUND[:3], [], [], []]]),
    ("a.mxf", with_music(SIX[:2], SIX[2:4], SIX[4:]), [SURROUND]),
    ("a.mxf", [(300, 500, 0, 0)], [STEREO]),
    ("a.mxf", [*sides_with_speech(), *monos(0, 0)], [[[300, 700], [500, 700]]]),
    ("a.mxf", monos(0, 300), [[[300]]]),
    ("a.mxf", [(0, 0), (300, 500)], [STEREO, [[], []]]),
    ("a.mov", [mix_with_speech(700), (700,)], [[[300, 700], [500, 700]], [[700]]]),
])
def test_channels_with_no_labels_whose_sound_leaves_no_doubt(bench, name, streams, wanted):
    assert heard(bench.ingest(master(bench / name, *streams))) == wanted


@pytest.mark.parametrize("streams, choices, wanted", [
    (monos(300, 500), ["1,2"], [STEREO]),
    (monos(300, 500), ["2:eng", "1:fr"], [[[500]], [[300]]]),
    (monos(300, 700, 500, 1100, 1300, 90), ["1,3,2,6,4-5"], [SURROUND]),
    ([(300, 700, 500, 1100, 1300, 90)], ["1,3,2,6,4,5"], [SURROUND]),
    ([(1700, 1900, 300, 500)], ["3-4"], [STEREO]),
])
def test_other_channels_with_no_labels_need_a_choice(bench, streams, choices, wanted):
    film = master(bench / "a.mxf", *streams)
    assert "--sound" in bench.refusal(film)
    assert heard(bench.ingest(film, *(f"--sound={each}" for each in choices))) == wanted
    assert bench.printed["languages"] == (["eng", "fra"] if len(choices) == 2 else ["und"])


@pytest.mark.parametrize("codec, choices", [
    ("aac", []), ("pcm_s24le", ["--sound=1,2", "--sound=3"])])
def test_stereo_and_an_unrelated_mono_track_stay_apart(bench, codec, choices):
    film = master(bench / "a.mov", (300, 500), (700,), options=["-c:a", codec])
    assert heard(bench.ingest(film, *choices)) == [STEREO, [[700]]]


def test_mono_tracks_in_two_languages_stay_apart(bench):
    film = master(bench / "a.mov", *monos(300, 500), options=[
        "-metadata:s:a:0", "language=eng", "-metadata:s:a:1", "language=fra"])
    assert heard(bench.ingest(film)) == [[[300]], [[500]]]


@pytest.mark.parametrize("choice, code, words", [
    ("0", 2, "from 1"), ("1-3", 2, "1, 2, 6 or 8"), ("1:12", 2, "no language"),
    ("2,3", 1, "only 2")])
def test_an_impossible_choice_is_refused(tmp_path, choice, code, words):
    film = master(tmp_path / "a.mxf", (300, 500))
    assert words in kvod("ingest", "--dry-run", "--sound", choice, film, expect=code).stderr


def as_pcm(folder, *options):
    raw = make(folder / "data", *tones(2, *SIX, layout="5.1(side)"), *options)
    return ["-f", "s16le", "-ar", 48000, "-ac", 2, "-i", raw]


BURSTS = "-c:a", "ac3", "-f", "spdif"


@pytest.mark.parametrize("name, coding, graph", [
    ("a.mxf", BURSTS, "[1]anull;[2]anull"),
    ("a.mxf", BURSTS, "[1]channelsplit;[2]anull"),
    ("a.mxf", BURSTS, "[1][2]amerge"),
    ("a.ts", BURSTS, "[1][2]amerge"),
    ("a.mov", (*BURSTS, "-spdif_flags", "be"), "[1]anull;[2]anull"),
    ("a.mov", ("-c:a", "dca", "-strict", -2, "-f", "dts"), "[1]anull;[2]anull"),
])
def test_data_in_pcm_is_never_played(bench, name, coding, graph):
    coded = as_pcm(bench.folder, *coding)
    if "dca" in coding:
        coded[1] = "s16be"
    film = make(bench / name, *counter(2), *coded, *tones(2, 300, 500), "-filter_complex",
                f"[0]null;{graph}", *STUDIO,
                *(["-c:a", "s302m", "-strict", -2] if name == "a.ts" else []))
    assert heard(bench.ingest(film)) == [STEREO]
    assert bench.named("dropped audio channels 1,2: data")


@pytest.mark.parametrize("bits, sync", [(20, (0x6F872, 0x54E1F)), (24, (0x96F872, 0xA54E1F))])
def test_a_master_whose_only_sound_is_data_is_refused(bench, bits, sync):
    burst = struct.pack("<2I", *(word << 32 - bits for word in sync)) + bytes(range(256)) * 50
    (bench / "data").write_bytes(burst.ljust(8 * 1920, b"\0") * 50)
    film = master(bench / "a.mxf", ["-f", "s32le", "-ar", 48000, "-ac", 2, "-i", bench / "data"],
                  (0, 0))
    assert "its only sound, in audio channels 1,2, is data" in bench.refusal(film)


DUAL = ["-c:a", "libtwolame", "-mode", "dual_channel"]


@pytest.mark.parametrize("pitches, options, tag, wanted, languages", [
    ((300, 500), DUAL, "deu,eng", [[[300]], [[500]]], ["deu", "eng"]),
    ((300, 500), DUAL, "deu", [[[300]], [[500]]], ["deu", "und"]),
    ((300, 500), AAC, "jpn,eng", [[[300]], [[500]]], ["jpn", "eng"]),
    ((300, 300), DUAL, "deu", [[[300], [300]]], ["deu"]),
    ((300, 500), AAC, "deu,deu", [STEREO], ["deu"]),
])
def test_dual_mono_is_two_tracks(bench, pitches, options, tag, wanted, languages):
    film = master(bench / "a.ts", pitches, options=[*options, "-metadata:s:a", f"language={tag}"])
    assert heard(bench.ingest(film)) == wanted
    assert bench.printed["languages"] == languages


@pytest.mark.parametrize("codec", ["ac3", "eac3"])
def test_dolby_sound_is_decoded_at_the_level_that_it_asks_for(bench, codec):
    """A gap has it encoded again, by the same way as a twin."""
    film = master(bench / "a.mkv", (300, 500), options=[
        "-c:a", codec, "-dialnorm", -19, "-af", "asetpts=PTS+gt(T\\,0.2)*0.1/TB"])
    held = bench.ingest(film)
    assert tracks(held)[0]["codec_name"] == "aac"
    assert loudness(channels(held)[0], 300, 1) == pytest.approx(0.25, abs=0.02)


def test_a_twin_is_as_loud_as_a_television_plays_its_original(bench):
    film = master(bench / "a.ts", (300, 500), options=["-c:a", "ac3", "-dialnorm", -25])
    assert tracks(bench.ingest(film))[0]["codec_name"] == "ac3"
    twin = bench / "twin.ts"
    twin.write_bytes(Fetcher(hls_url(bench.cluster, 1, title=bench.folder.name)).read("0-0.ts"))
    assert tracks(twin)[0]["codec_name"] == "aac"
    assert loudness(channels(twin)[0], 300, 0.2) == pytest.approx(0.5, abs=0.03)


@pytest.mark.parametrize("name, options, role", [
    ("a.mkv", ["-disposition:a:0", "comment"], "commentary"),
    ("a.mkv", ["-metadata:s:a:0", "title=M&E"], "no dialogue"),
    ("a.ts", ["-disposition:a:0", "hearing_impaired", "-metadata:s:a", "language=eng"],
     "clear speech"),
    ("a.ts", ["-c:a", "ac3", "-audio_service_type:a:0", "co"], "commentary"),
    ("a.mkv", ["-c:a", "ac3", "-audio_service_type:a:0", "vi"], "described"),
    ("a.ts", ["-metadata:s:a:0", "language=qad"], "described"),
])
def test_a_tracks_role_is_kept(bench, name, options, role):
    film = master(bench / name, *monos(500, 300), options=[*KEPT, *AAC, *options])
    assert heard(bench.ingest(film)) == [[[300]], [[500]]]
    assert [track["role"] for track in bench.listed()["audio"]] == ["main", role]


@pytest.mark.parametrize("name, described", [
    ("English AD", True), ("English 5.1 (AD)", True), ("2150 AD", False), ("Ad Astra", False),
    ("English, no AD", False)])
def test_ad_at_the_end_of_a_name_marks_a_description(bench, name, described):
    bench.ingest(master(bench / "a.mkv", (300, 500), (700, 1100), options=[
        "-c:a", "aac", "-metadata:s:a:0", f"title={name}"]))
    assert [each["described"] for each in bench.listed()["audio"]] == [False, described]


@pytest.mark.parametrize("order", ["L+C R+Ls", "L+R Lt+Rt 0+0 0+0"])
def test_two_pairs_of_a_studio_whose_sides_share_no_sound_may_be_one_mix(bench, order):
    assert "--sound" in bench.refusal(master(bench / "a.mxf", *in_order(order)))


def test_pairs_of_a_studio_that_may_be_one_mix_are_tracks_once_each_is_chosen(bench):
    film = master(bench / "a.mxf", *in_order("L+R Lt+Rt 0+0 0+0"))
    made = bench.ingest(film, *(f"--sound={pair}" for pair in ("1,2", "3,4", "5,6", "7,8")))
    assert heard(made) == [STEREO, [[1700], [1900]], [[], []], [[], []]]


@pytest.mark.parametrize("order, choice", [
    ("L C R LFE Ls Rs", "1,3,2,4-6"), ("L+C+R+LFE+Ls+Rs", "1,3,2,4-6"),
    ("L R C LFE Ls Rs", "1-6"), ("L+R C+LFE Ls+Rs", "1-6"), ("L+R+C+LFE+Ls+Rs", "1-6")])
def test_six_channels_that_share_no_sound_may_be_in_either_order(bench, order, choice):
    film = master(bench / "a.mxf", *in_order(order))
    assert f"--sound {choice} for {order.replace('+', ' ')}" in bench.refusal(film)
    assert heard(bench.ingest(film, "--sound", choice)) == [SURROUND]


def test_dialogue_that_is_also_in_both_sides_does_not_pass_for_stereo(bench):
    left, right = sides_with_speech()
    film = master(bench / "a.mxf", left, (700,), right, *in_order("LFE Ls Rs"))
    assert "--sound" in bench.refusal(film)

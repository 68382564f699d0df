"""An RTSP viewing keeps its film, its place, its session and its record."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from film_checks import ffmpeg, make_small_film
from harness import wait_until
from players import (CableBox, Fetcher, Libavformat, frozen, hls_url, records_of, restart_gateway,
                     rtsp_url, save_place, stored_place)
from viewing import (FPS, FRAMES, Watcher, counter_film, decode_numbers, ingest_counter_film,
                     is_watching, token)


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    ingest_counter_film(cluster)


def test_a_player_that_cannot_resume_leaves_a_later_place_however_long_it_plays(cluster):
    place = save_place(cluster, 7, 2507)
    with CableBox(rtsp_url(cluster, 7)) as box:
        assert box.ask("PLAY", Range="npt=0-", Scale=16) == 200
        wait_until(lambda: box.ask("GET_PARAMETER", "position") and float(box.body[9:]) > 40)
    wait_until(lambda: len(records_of(cluster, 7)) == 2)
    assert stored_place(cluster, 7) == place


def test_two_rtsp_players_of_one_screen_do_not_displace_each_other_in_turn(cluster):
    url = rtsp_url(cluster, 9)
    with CableBox(url) as older, CableBox(url) as newer, ThreadPoolExecutor() as pool:
        with frozen(cluster, "access"):
            first = pool.submit(older.ask, "PLAY")
            time.sleep(1)
            second = pool.submit(newer.ask, "PLAY")
            time.sleep(1)
        assert (first.result(), second.result()) == (403, 200)
        assert "displaced" in older.phrase


def test_rtsp_rewinds_from_the_end(cluster, tmp_path):
    with CableBox(rtsp_url(cluster, 10)) as box:
        assert box.ask("PLAY", Range="npt=119-") == 200
        box.frames_to_the_end(tmp_path / "end.ts")
        wait_until(lambda: records_of(cluster, 10))
        assert box.ask("PLAY", Scale=-8) == 200
        assert box.start_s() > 118 and box.headers["Scale"] == "-8"


def test_no_film_follows_the_answer_to_a_pause_and_none_is_lost_by_it(cluster, tmp_path):
    with CableBox(rtsp_url(cluster, 11)) as box:
        assert box.ask("PLAY", Range="npt=115.2-") == 200
        for _ in range(50):
            time.sleep(0.037)
            assert box.ask("PAUSE") == 200
            before = len(box.film)
            time.sleep(0.03)
            assert box.ask("OPTIONS") == 200 and len(box.film) == before
            if box.ask("GET_PARAMETER", "position") and float(box.body[9:]) > 118:
                break
            assert box.ask("PLAY") == 200
        assert box.ask("PLAY") == 200
        assert box.frames_to_the_end(tmp_path / "seen.ts") == list(range(2880, FRAMES))


def test_a_skip_counts_from_the_resumed_place_on_ffmpegs_clock(cluster):
    place = save_place(cluster, 18, 1507) / FPS
    with CableBox(rtsp_url(cluster, 18)) as box:
        assert box.ask("PLAY", Range="npt=0-") == 200 and box.start_s() == 0
        assert box.ask("PLAY", Range="npt=10-") == 200
    wait_until(lambda: len(records_of(cluster, 18)) == 2)
    assert stored_place(cluster, 18) / FPS == place

    with contextlib.closing(Libavformat(rtsp_url(cluster, 18) + "&start=saved")) as ffplay:
        assert ffplay.read_until(0) == pytest.approx(place, abs=1)
        ffplay.read_until(place + 3)
        ffplay.seek(round(place) + 13)
        assert ffplay.read_until(0) == pytest.approx(round(place) + 13, abs=1)


def test_a_refused_first_play_and_a_second_setup_leave_the_place_alone(cluster):
    place = save_place(cluster, 19, 1507)
    with CableBox(rtsp_url(cluster, 19)) as box:
        first = box.headers.pop("Session")
        assert box.ask("SETUP", Transport="RTP/AVP/TCP") == 200 and box.headers["Session"] != first
        cluster.kvod("subscriber", "block", 19)
        wait_until(lambda: Fetcher(hls_url(cluster, 19)).status == 403)
        assert box.ask("PLAY", Range="npt=0-") == 403
        cluster.kvod("subscriber", "unblock", 19)
        wait_until(lambda: box.ask("PLAY", Range="npt=0-") == 200)
        box.watch(2)
    wait_until(lambda: not is_watching(cluster, 19))
    assert stored_place(cluster, 19) == place


def test_players_that_have_stopped_do_not_count_toward_a_households_limit(cluster):
    url = rtsp_url(cluster, 20)
    with contextlib.ExitStack() as players:
        for _ in range(10):
            box = players.enter_context(CableBox(url))
            wait_until(lambda: box.ask("PLAY", Range="npt=1-") == 200, 20)


def test_a_gateway_that_is_starting_denies_no_title(cluster):
    url = rtsp_url(cluster, 15)
    cluster.signal("gateway:0", signal.SIGTERM)
    answers, has_stopped = [], False
    while not (has_stopped and answers[-1:] == [200]):
        try:
            answers.append(CableBox(url).ask("DESCRIBE"))
        except (OSError, ValueError):
            has_stopped = True
            answers.append(None)
    assert 404 not in answers


def test_an_rtsp_resume_is_no_earlier_than_the_saved_place(cluster, tmp_path):
    place = save_place(cluster, 16, 1501)
    with CableBox(rtsp_url(cluster, 16)) as box:
        box.ask("PLAY")
        assert round(box.start_s() * FPS) == place
        wait_until(lambda: box.ask("GET_PARAMETER", "position")
                   and float(box.body[9:]) > place / FPS + 2)
    (tmp_path / "seen.ts").write_bytes(box.film)
    assert decode_numbers("-i", tmp_path / "seen.ts")[:FPS] == list(range(place, place + FPS))


def test_each_screen_of_a_large_household_has_a_player(cluster):
    site = rtsp_url(cluster, 62).split("?")[0]
    with contextlib.ExitStack() as players:
        for screen in range(12):
            secret = token(cluster, 62, "--screens", 12, "--screen", screen)
            assert players.enter_context(CableBox(f"{site}?token={secret}")).ask("PLAY") == 200


def test_a_player_that_outlasts_a_frozen_gateway_does_not_undo_a_later_place(cluster):
    other = token(cluster, 70, "--screens", 2, "--screen", 1)
    own = token(cluster, 70, "--screens", 2)
    with CableBox(f"{rtsp_url(cluster, 70).split('?')[0]}?token={own}") as box:
        assert box.ask("PLAY", Range="npt=24-") == 200
        box.watch(1)
        with frozen(cluster, "gateway"):
            time.sleep(3)
            place = save_place(cluster, 70, 2507, "--token", other)
        wait_until(lambda: box.ask("GET_PARAMETER", "position") and float(box.body[9:]) > 28)
        restart_gateway(cluster)  # which waits for its last saves
    assert stored_place(cluster, 70) == place


def await_pass_on_disk(cluster, name):
    [title] = [title for title in cluster.json("titles")["titles"] if title["name"] == name]
    file = cluster.folder / "gateway-0" / "passes"
    wait_until(lambda: file.exists() and title["id"].lstrip("0").encode() in file.read_bytes())


@pytest.mark.parametrize("subscriber, change", [(72, ["retire"]), (73, ["rename", "another"])],
                         ids=["retired", "renamed"])
def test_an_rtsp_player_that_connects_again_goes_on(cluster, tmp_path, subscriber, change):
    name = f"film{subscriber}"
    cluster.kvod("ingest", make_small_film(tmp_path / f"{name}.mp4", 60))
    url = rtsp_url(cluster, subscriber, title=name)
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        wait_until(lambda: stored_place(cluster, subscriber) is not None)
        await_pass_on_disk(cluster, name)
        cluster.kvod("titles", change[0], name, *change[1:])
        restart_gateway(cluster, signal.SIGKILL)
    bearer = {"Authorization": f"Bearer {token(cluster, subscriber)}"}
    wait_until(lambda: '"total":0' in cluster.http("gateway:0", f"/api/titles?q={name}",
                                                   headers=bearer)[1])
    if change == ["retire"]:  # that needs no pass, so a new token will do
        url = f"{url.split('?')[0]}?token={token(cluster, subscriber, '--hours', 5)}"
    assert CableBox(url).ask("DESCRIBE") == 200
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        newcomer = CableBox(rtsp_url(cluster, 74, title=name))
        status = newcomer.ask("SETUP", Transport="RTP/AVP/TCP")
        assert (newcomer.ask("PLAY") if status == 200 else status) == 404


def test_an_rtsp_pass_that_opens_nothing_does_not_hide_a_new_film_of_its_name(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "slot.mp4", 60), "--label", "this week")
    site = rtsp_url(cluster, 77, title="slot").split("?")[0]
    url = f"{site}?token={token(cluster, 77, '--allow', 'this week')}"
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=1-") == 200 and box.ask("PAUSE") == 200
        restart_gateway(cluster)
    cluster.kvod("titles", "rename", "slot", "last week")
    cluster.kvod("titles", "label", "last week", "archive")
    cluster.kvod("ingest", make_small_film(tmp_path / "next.mp4", 20), "--name", "slot",
                 "--label", "this week")
    again = CableBox(url)
    wait_until(lambda: again.ask("DESCRIBE") == 200 and b"npt=0-20.000" in again.body, 20)


def test_an_rtsp_viewing_outlasts_a_restart_a_new_master_and_its_token_but_not_its_player(
        cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "edition.mp4", 60))
    wait_until(lambda: CableBox(rtsp_url(cluster, 75, title="edition")).ask("DESCRIBE") == 200)
    site = rtsp_url(cluster, 75, title="edition").split("?")[0]
    secret = token(cluster, 75, "--hours", 0.006)
    url = f"{site}?token={secret}"
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=1-") == 200 and box.ask("PAUSE") == 200
        cluster.kvod("ingest", make_small_film(tmp_path / "shorter.mp4", 20), "--name", "edition",
                     "--replace", "--places", "keep")
        restart_gateway(cluster)
    wait_until(lambda: cluster.http("gateway:0", "/api/titles",
                                    headers={"Authorization": f"Bearer {secret}"})[0] == 401)
    assert wait_until(lambda: {CableBox(url).ask("DESCRIBE")} - {503}) == {200}
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200 and box.headers["Range"].endswith("-60.000")
        assert box.ask("TEARDOWN") == 200
    assert CableBox(url).ask("DESCRIBE") == 403


def test_an_rtsp_url_gives_the_new_master_unless_its_player_goes_on_at_a_time(cluster, tmp_path):
    def describes(subscriber):
        return CableBox(urls[subscriber]).ask("DESCRIBE") == 200

    def length_played(subscriber, start):
        with CableBox(urls[subscriber]) as box:
            assert box.ask("PLAY", Range=f"npt={start}-") == 200
            return float(box.headers["Range"].split("-")[1])

    cluster.kvod("ingest", make_small_film(tmp_path / "cut.mp4", 12))
    urls = {each: rtsp_url(cluster, each, title="cut") for each in (175, 176, 177)}
    wait_until(lambda: describes(175))
    assert length_played(175, 0) == length_played(176, 0) == 12
    cluster.kvod("ingest", make_small_film(tmp_path / "recut.mp4", 8), "--name", "cut",
                 "--replace", "--places", "keep")
    wait_until(lambda: length_played(175, 0) == 8)
    assert length_played(176, 2) == 12
    cluster.kvod("titles", "rename", "cut", "last week's")
    cluster.kvod("titles", "retire", "last week's")
    cluster.kvod("ingest", make_small_film(tmp_path / "next.mp4", 5), "--name", "cut",
                 "--id", "next")
    wait_until(lambda: describes(177))
    assert length_played(176, 0) == 12, "another film of that name is no new master"


def test_an_rtsp_url_means_a_new_viewing_once_its_film_has_ended(cluster, tmp_path):
    def length_played(url, start=0):
        with CableBox(url) as box:
            assert box.ask("PLAY", Range=f"npt={start}-") == 200
            length = float(box.headers["Range"].split("-")[1])
            while not box.ended:
                box.read_packet()
            return length

    def publish(length):
        cluster.kvod("ingest", make_small_film(tmp_path / f"{length}.mp4", length),
                     "--name", "news", "--id", f"news-{length}")
        box = CableBox(rtsp_url(cluster, 184, title="news"))
        wait_until(lambda: box.ask("DESCRIBE") == 200 and f"0-{length}.".encode() in box.body)

    url, other = (rtsp_url(cluster, subscriber, title="news") for subscriber in (185, 1185))
    publish(2)
    assert length_played(url) == length_played(other) == 2
    cluster.kvod("titles", "retire", "news")
    publish(1)
    assert length_played(url) == length_played(other, start=0.5) == 1


def test_an_rtsp_url_keeps_a_renamed_film_only_while_its_viewing_is_open(cluster, tmp_path):
    def length_played(subscriber):
        with CableBox(urls[subscriber]) as box:
            assert box.ask("PLAY", Range="npt=2-") == 200
            length = float(box.headers["Range"].split("-")[1])
            wait_until(lambda: box.watch(0.2) or stored_place(cluster, subscriber) is not None)
            return length

    def publish(length):
        cluster.kvod("ingest", make_small_film(tmp_path / f"{length}.mp4", length),
                     "--name", "daily", "--id", f"daily-{length}")
        box = CableBox(rtsp_url(cluster, 1186, title="daily"))
        wait_until(lambda: box.ask("DESCRIBE") == 200 and f"0-{length}.".encode() in box.body)

    stays, goes_on, is_far, finishes = viewers = range(1187, 1191)
    urls = {each: rtsp_url(cluster, each, title="daily") for each in viewers}
    publish(73)
    assert {length_played(each) for each in viewers} == {73}
    Fetcher(hls_url(cluster, finishes, title="daily") + "&start=72").read("place?at=72.9")
    wait_until(lambda: stored_place(cluster, finishes) == 0)
    for each in goes_on, is_far:
        wait_until(lambda: not cluster.json("sessions", each)["sessions"])
        save_place(cluster, each, 100)
    cluster.kvod("titles", "rename", "daily", "yesterday")
    publish(67)
    assert [length_played(each) for each in (stays, goes_on, finishes)] == [73, 67, 67]

    with CableBox(urls[is_far]) as box:
        assert box.ask("PLAY", Range="npt=71-") == 200
        while not box.ended:
            box.read_packet()
    wait_until(lambda: not cluster.json("sessions", is_far)["sessions"])
    positions = cluster.json("subscriber", "show", is_far)["positions"]
    assert not any(position["screens"][0]["finished"] for position in positions)


def replace_under_rtsp_viewings(cluster, old, new, urls):
    """The title is named after `old`. Each of the URLs has played it, with no TEARDOWN."""
    def described():
        box = CableBox(newcomer)
        return box.ask("DESCRIBE") == 200 and box.body

    cluster.kvod("ingest", old)
    newcomer = rtsp_url(cluster, 180, title=old.stem)
    before = wait_until(described)
    for url in urls:
        with CableBox(url) as box:
            assert box.ask("PLAY", Range="npt=0-") == 200
    cluster.kvod("ingest", new, "--name", old.stem, "--replace", "--places", "keep")
    wait_until(lambda: described() not in (before, False))


@pytest.mark.parametrize("dubbed", ["old", "new"])
def test_an_rtsp_urls_audio_track_is_of_the_master_that_it_plays(cluster, tmp_path, dubbed):
    masters = {}
    for which, seconds in ("old", 12), ("new", 8):
        masters[which] = tmp_path / f"{which}-of-dubbed-{dubbed}.mp4"
        ffmpeg("-i", make_small_film(tmp_path / f"{which}.mp4", seconds), "-map", 0,
               *(["-map", "0:a"] if which == dubbed else []), "-c", "copy", masters[which])
    urls = {"old": rtsp_url(cluster, 181, title=masters["old"].stem),
            "new": rtsp_url(cluster, 182, title=masters["old"].stem)}
    replace_under_rtsp_viewings(cluster, *masters.values(), urls.values())
    for which, start in ("old", 2), ("new", 0):
        with CableBox(urls[which] + "&audio=1") as box:
            assert box.ask("PLAY", Range=f"npt={start}-") == (200 if which == dubbed else 404)


def test_rtsp_describes_no_length_while_the_play_may_open_either_of_two_masters(cluster, tmp_path):
    urls = {subscriber: rtsp_url(cluster, subscriber, title="long") for subscriber in (183, 1183)}
    replace_under_rtsp_viewings(cluster, make_small_film(tmp_path / "long.mp4", 12),
                                make_small_film(tmp_path / "short.mp4", 8), urls.values())
    for subscriber, start, length in (183, 2, "12.000"), (1183, 0, "8.000"):
        with CableBox(urls[subscriber]) as box:
            assert box.ask("DESCRIBE") == 200 and b"a=range:npt=0-\r\n" in box.body
            assert box.ask("PLAY", Range=f"npt={start}-") == 200
            assert box.headers["Range"].endswith(f"-{length}")
    with CableBox(rtsp_url(cluster, 180, title="long")) as newcomer:
        assert newcomer.ask("DESCRIBE") == 200 and b"npt=0-8.000" in newcomer.body


def test_an_rtsp_viewer_finishes_an_ended_film_at_a_gateway_that_has_no_pass(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "ending.mp4", 60))
    url, newcomer = (rtsp_url(cluster, subscriber, title="ending") for subscriber in (176, 177))
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    (tmp_path / "ended.toml").write_text("licence_closes = 2020-01-01T00:00:00Z")
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=1-") == 200
        box.watch(1)
        wait_until(lambda: cluster.json("subscriber", "show", 176)["positions"])
        cluster.kvod("titles", "describe", "ending", tmp_path / "ended.toml")
        restart_gateway(cluster)
    # The gateway keeps a pass under its token, so to a new token it is as another gateway.
    again = f"{url.split('?')[0]}?token={token(cluster, 176, '--hours', 2)}"
    assert wait_until(lambda: {CableBox(again).ask("DESCRIBE")} - {503}) == {200}
    for address, answer in (again, 200), (newcomer, 403):
        with CableBox(address) as box:
            assert box.ask("PLAY", Range="npt=5-") == answer


def test_a_teardown_after_the_end_ends_the_viewing(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "brief.mp4", 3))
    url = rtsp_url(cluster, 178, title="brief")
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        records = wait_until(lambda: records_of(cluster, 178))
        assert box.ask("TEARDOWN") == 200
    cluster.kvod("titles", "retire", "brief")
    time.sleep(2)  # for the store and the nodes to hear of both
    with CableBox(url) as again:
        assert again.ask("PLAY") == 404
    assert records_of(cluster, 178) == records


def test_an_rtsp_link_to_the_live_edge_opens_a_whole_film_at_its_beginning(cluster):
    with CableBox(rtsp_url(cluster, 9002) + "&start=live") as box:
        assert box.ask("PLAY") == 200 and box.start_s() == 0


def test_an_rtsp_player_that_reached_the_end_keeps_its_grant(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "fleet.mp4", 1))
    url = rtsp_url(cluster, 9003, title="fleet")
    with CableBox(url) as box:
        assert box.ask("PLAY") == 200
        while not box.ended:
            box.read_packet()
    cluster.kvod("titles", "rename", "fleet", "fleeter")
    wait_until(lambda: Fetcher(hls_url(cluster, 9004, title="fleet")).status == 404)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range="npt=0-") == 200


def test_an_rtsp_player_that_resumes_at_the_last_frame_finishes_the_film(cluster, tmp_path):
    def is_finished():
        [position] = cluster.json("subscriber", "show", 9105)["positions"]
        return position["screens"][0]["finished"]

    cluster.kvod("ingest", make_small_film(tmp_path / "tail.mp4", 93))
    viewer = Watcher(cluster, 9105, tmp_path / "seen.ts", "--start", 30 * FPS, title="tail")
    viewer.await_notice("saved")
    viewer.quit()
    cluster.kvod("ingest", make_small_film(tmp_path / "docked.mp4", 23), "--name", "tail",
                 "--replace", "--places", "keep")
    url = rtsp_url(cluster, 9105, title="tail")
    look = CableBox(url)
    wait_until(lambda: look.ask("DESCRIBE") == 200 and b"0-23." in look.body)
    assert not is_finished()
    with CableBox(url + "&start=saved") as box:
        assert box.ask("PLAY", Range="npt=0-") == 200
        while not box.ended:
            box.read_packet()
    wait_until(is_finished)


def test_a_play_that_names_the_end_finishes_a_film_whose_last_block_is_one_frame(cluster, tmp_path):
    ffmpeg("-i", counter_film(), "-frames:v", 481, "-an", "-c", "copy", tmp_path / "odd.mp4")
    cluster.kvod("ingest", tmp_path / "odd.mp4")
    url = rtsp_url(cluster, 9106, title="odd")
    wait_until(lambda: CableBox(url).ask("DESCRIBE") == 200)
    with CableBox(url) as box:
        assert box.ask("PLAY", Range=f"npt={481 / FPS}-") == 200 and box.start_s() == 480 / FPS
        while not box.ended:
            box.read_packet()
    assert wait_until(lambda: records_of(cluster, 9106))[0]["reason"] == "end"


def test_an_rtsp_pause_calls_off_a_play_that_waits(cluster):
    with CableBox(rtsp_url(cluster, 9005)) as box:
        assert box.ask("PLAY") == 200
        rest = f"{box.url} RTSP/1.0\r\nCSeq: 1\r\nSession: {box.headers['Session']}\r\n"
        with frozen(cluster, "access"):
            assert box.say(f"PLAY {rest}Range: npt=96-\r\n\r\nPAUSE {rest}\r\n") == 503
            assert box.say("") == 200
        assert box.ask("PLAY") == 200 and box.start_s() == 96
    cluster.wait_until_healthy()


def test_an_rtsp_film_whose_ending_is_a_gap_stays_unfinished(cluster):
    with CableBox(rtsp_url(cluster, 9006)) as box:
        assert box.ask("PLAY", Range=f"npt={FRAMES / FPS - 9}-") == 200
        with frozen(cluster, "access"):
            give_up = time.monotonic() + 30
            while not box.ended and time.monotonic() < give_up:
                box.read_packet()
    cluster.wait_until_healthy()
    wait_until(lambda: records_of(cluster, 9006))
    assert stored_place(cluster, 9006) != 0

"""Rights, households and viewing records on a real cluster: docs/subscribers.md."""

import base64
import hashlib
import hmac
import json
import os
import signal
import struct
import subprocess
import threading
import time
import tomllib

import pytest

from film_checks import make_small_film
from harness import Cluster, wait_until
from viewing import FPS, token

FILM = "Café"


def add_film(cluster, name, *flags, seconds=180, expect=0):
    film = cluster.folder / f"{len(list(cluster.folder.glob('*.mp4')))}.mp4"
    cluster.kvod("ingest", *flags, make_small_film(film, seconds), "--name", name, expect=expect)


@pytest.fixture(scope="module", autouse=True)
def film(cluster):
    add_film(cluster, FILM, "--label", "kids", "--label", "basic")


class Screen:
    """A `kvod watch` with a token, and all that it says."""

    def __init__(self, cluster, secret, *flags, title=FILM):
        self.process = cluster.spawn(
            "watch", title, "--token", secret, "--json", "--output", os.devnull, *flags,
            stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True, bufsize=1)
        self.notices = []
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()
        self.admission = self.hears("admitted")
        self.hears("saved")  # there is no place before the first picture

    def listen(self):
        for line in self.process.stderr:
            print(line, end="")
            if line.startswith("{"):
                self.notices.append({**json.loads(line), "at": time.monotonic()})

    def hears(self, event):
        return wait_until(lambda: [one for one in self.notices if one["event"] == event])[-1]

    def press(self, line):
        self.process.stdin.write(f"{line}\n")

    def ends(self, code):
        assert self.process.wait(60) == code
        self.listener.join()
        return self.hears("closed")

    def quit(self):
        self.press("quit")
        return self.ends(0)["frame"]


def refusal(cluster, secret, title=FILM):
    return cluster.kvod("watch", title, "--token", secret, "--output", os.devnull, expect=1).stderr


def records(cluster, *flags):
    return [json.loads(line) for line in cluster.kvod("records", *flags).stdout.splitlines()]


def test_a_billing_system_can_sell_a_label_from_the_manual(cluster):
    keys = tomllib.loads(next(cluster.folder.glob("**/keys.toml")).read_text())

    def made(*names):
        claim = struct.pack(">BQqBB", 2, 1, int(time.time()) + 3600, 0, 1)
        claim += b"".join(hashlib.sha256(name.encode()).digest()[:8] for name in names)
        signature = hmac.digest(bytes.fromhex(keys["billing"]), claim, "sha256")
        return base64.urlsafe_b64encode(claim + signature).rstrip(b"=").decode()

    Screen(cluster, made("premium", "kids")).quit()
    Screen(cluster, made(f"film:{FILM}")).quit()
    Screen(cluster, made()).quit()
    assert "does not allow this title" in refusal(cluster, made("premium"))


def test_leading_zeros_name_the_same_subscriber_in_every_command(cluster):
    screen = Screen(cluster, token(cluster, "0110"))
    assert [one["subscriber"] for one in cluster.json("sessions", "0110")["sessions"]] == [110]
    screen.quit()
    cluster.kvod("subscriber", "block", "0110")
    watch = "watch", FILM, "--subscriber", "0110", "--output", os.devnull
    assert "blocked" in cluster.kvod(*watch, expect=1).stderr


def test_a_rental_opens_its_title_and_ends_under_a_token_that_does_not(cluster):
    screen = Screen(cluster, token(cluster, 2, "--allow", "other", "--film", "Cafe\u0301"))
    screen.press(f"token {token(cluster, 2, '--allow', 'other')}")
    assert "does not allow this title" in screen.ends(1)["text"]
    assert [one["reason"] for one in records(cluster, "--subscriber", 2)] == ["not_allowed"]


def test_a_right_is_to_a_label_or_a_film_and_never_to_a_name(cluster):
    add_film(cluster, "Kids", "--label", "adult", "--id", "studio/7", seconds=170)
    for right in ("--allow", "Kids"), ("--film", "Kids"), ("--allow", "studio/7"):
        assert "does not allow this title" in refusal(cluster, token(cluster, 120, *right), "Kids")
    Screen(cluster, token(cluster, 120, "--allow", "film:studio/7"), title="Kids").quit()
    screen = Screen(cluster, token(cluster, 120, "--film", "studio/7"), title="Kids")
    cluster.kvod("titles", "rename", "Kids", "Grown-ups")
    renamed_at = time.monotonic()
    wait_until(lambda: screen.hears("saved")["at"] > renamed_at + 4)
    screen.quit()
    assert [(one["film_id"], one["reason"]) for one in records(cluster, "--subscriber", 120)
            ] == 2 * [("studio/7", "quit")]


def test_a_word_in_brackets_is_a_word(cluster):
    add_film(cluster, "Uncut", seconds=2)
    secret = token(cluster, 8, "--allow", "[Uncut]", "[a,b]")
    assert "does not allow this title" in refusal(cluster, secret, "Uncut")
    [title] = cluster.json("titles", "label", "Uncut", "[a,b]")["titles"]
    assert title["labels"] == ["[a,b]"]
    cluster.kvod("watch", "Uncut", "--token", secret, "--output", os.devnull)


def test_a_block_ends_a_session_and_refuses_the_next_until_it_is_lifted(cluster):
    secret = token(cluster, 3)
    screen = Screen(cluster, secret, "--start", 500)
    cluster.kvod("subscriber", "block", 3)
    blocked_at = time.monotonic()
    closed = screen.ends(1)
    assert "blocked" in closed["text"] and closed["at"] < blocked_at + 10
    assert "blocked" in refusal(cluster, secret)
    assert cluster.json("subscriber", "show", 3)["blocked"]
    for path in "/api/titles", "/api/unfinished":
        assert cluster.http("gateway:0", path, headers={"Authorization": f"Bearer {secret}"}) == (
            403, "the account is blocked")

    cluster.kvod("subscriber", "unblock", 3)
    again = Screen(cluster, secret)
    assert again.admission["frame"] == closed["frame"]
    again.quit()


def test_a_block_names_the_nodes_that_it_has_not_reached(tmp_path):
    with Cluster(tmp_path, "--access-nodes", 2) as site:
        assert site.json("subscriber", "block", 1)["unreached"] == []
        site.signal("access:1", signal.SIGSTOP)
        assert site.json("subscriber", "block", 2)["unreached"] == ["access:1"]
        head, mark, tail = site.file.read_text().rpartition("[[access]]")
        site.file.write_text(f'{head}{mark}\nhub = "apart"{tail}')
        assert "not reached access:1" in site.kvod("subscriber", "block", 3, expect=1).stderr
        assert site.json("subscriber", "show", 3)["blocked"]
        site.signal("access:1", signal.SIGCONT)


def test_a_household_shares_its_place_and_is_forgotten_while_it_watches(cluster):
    first = Screen(cluster, token(cluster, 4, "--screen", 0, "--screens", 2), "--start", 1000)
    first.press("bookmark")
    bookmark = first.hears("bookmarked")["frame"]
    left_at = first.quit()
    secret = token(cluster, 4, "--screen", 1, "--screens", 2)
    unfinished = cluster.json("watch", "--unfinished", "--token", secret)
    assert (unfinished["title"], unfinished["frame"]) == (FILM, left_at)

    second = Screen(cluster, secret)
    assert (second.admission["frame"], second.admission["bookmarks"]) == (left_at, [bookmark])
    second.press(f"unbookmark {bookmark}")
    second.hears("bookmark_removed")
    [position] = cluster.json("subscriber", "show", 4)["positions"]
    assert position["title"] == FILM and position["bookmarks"] == [] and position["saved_at"]
    assert FILM in cluster.kvod("subscriber", "show", 4).stdout

    assert cluster.json("subscriber", "forget", 4)["records_erased"] == 2
    assert "erased" in second.ends(1)["text"]
    time.sleep(5)
    assert cluster.json("subscriber", "show", 4)["positions"] == []
    assert records(cluster, "--subscriber", 4) == []
    assert Screen(cluster, secret).admission["frame"] == 0


def test_limits_and_records_hold_while_each_role_is_killed(cluster):
    since = time.time()
    screens = []
    for number, victim in enumerate(["access:0", "store:0", "server:0", "access:1", None]):
        cluster.wait_until_healthy()
        secret = token(cluster, 5, "--screen", number, "--screens", 2)
        screens.append(Screen(cluster, secret, "--start", 0, "--node", number % 2))
        if victim:
            cluster.signal(victim)
        if number >= 2:
            closed = screens[number - 2].ends(1)
            assert "another screen" in closed["text"]
            assert closed["at"] < screens[number].admission["at"] + 10
        time.sleep(2)
    screens[3].quit()
    screens[4].process.kill()
    seen = [screen.hears("closed")["frame"] / FPS for screen in screens[:4]]
    seen.append(time.monotonic() - screens[4].admission["at"])

    wait_until(lambda: len(records(cluster, "--subscriber", 5)) >= 5)
    found = records(cluster, "--subscriber", 5, "--since", since)
    assert [one["screen"] for one in found] == [0, 1, 2, 3, 4]
    assert [one["reason"] for one in found] == 3 * ["displaced"] + ["quit", "lost"]
    for record, seconds in zip(found, seen):
        lost = record["gap_frames"] / FPS
        assert record["watched_s"] + lost == pytest.approx(
            seconds, abs=10 if record["reason"] == "lost" else 0.1)
        assert record["sent_s"] >= record["watched_s"]
        assert (record["film_id"], record["hub"]) == (FILM, "")
    assert records(cluster, "--subscriber", 5, "--since", "2100-01-01") == []


def test_a_title_is_replaced_renamed_and_unretired_with_no_break_and_no_lost_place(cluster):
    cluster.wait_until_healthy()
    add_film(cluster, "draft", "--label", "kids", seconds=60)
    secret = token(cluster, 6, "--allow", "kids")
    screen = Screen(cluster, secret, "--start", 100, title="draft")
    screen.press("pause")
    add_film(cluster, "draft", seconds=70, expect=1)
    add_film(cluster, "draft", "--replace", "--places", "keep", seconds=70)
    screen.press("jump 700")
    screen.hears("playing")
    left_at = screen.quit()
    assert not [one for one in screen.notices if one["event"] in ("gap", "interrupted")]

    assert "already has" in cluster.kvod("titles", "rename", "draft", FILM, expect=1).stderr
    [final] = cluster.json("titles", "rename", "draft", "final")["titles"]
    assert (final["frames"], final["labels"]) == (70 * FPS, ["kids"])
    [old] = [title["id"] for title in cluster.json("titles")["titles"]
             if title["name"] == "final" and title["retired"]]
    assert "in its place" in cluster.kvod("titles", "unretire", old, expect=1).stderr
    cluster.kvod("titles", "purge", "final")
    cluster.kvod("titles", "retire", "final")
    cluster.kvod("titles", "unretire", "final")
    assert cluster.json("watch", "--unfinished", "--token", secret)["title"] == "final"
    again = Screen(cluster, secret, title="final")
    assert again.admission["frame"] == left_at >= 700
    again.quit()
    cluster.kvod("titles", "label", "final")
    assert "does not allow" in refusal(cluster, secret, "final")


def test_positions_and_records_expire_by_the_cluster_file(tmp_path):
    with Cluster(tmp_path) as brief:
        add_film(brief, FILM, seconds=20)
        Screen(brief, token(brief, 7), "--start", 100).quit()
        assert brief.json("subscriber", "show", 7)["positions"] and records(brief)
        brief.stop()
        with brief.file.open("a") as file:
            file.write("\n[keep]\nrecords_days = 0.00002\npositions_days = 0.00002\n")
        brief.start()
        wait_until(lambda: brief.json("subscriber", "show", 7)["positions"] == [])
        assert records(brief) == []


@pytest.mark.parametrize("arguments, words", [
    (["token", 1, "--screens", 0], "--screens"),
    (["token", 1, "--screen", 256], "--screen"),
    (["token", 1, "--allow", *range(33)], "at most 32"),
    (["token", "--allow", "kids", 1234], "number first"),
    (["token", "--film", "Dune", 1234], "number first"),
    (["token", 1, "--allow", *range(32), "--film", "Dune"], "at most 32"),
    (["token", 1, "--allow", "film:"], "film:ID"),
    (["subscriber", "block", "1e3"], "not a subscriber's number"),
    (["subscriber", "forget"], "required"),
    (["records", "--since", "yesterday"], "2027-01-31"),
    (["records", "--since", "nan"], "2027-01-31"),
])
def test_mistakes_are_named(cluster, arguments, words):
    assert words in cluster.kvod(*arguments, expect=2).stderr

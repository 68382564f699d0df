"""A back office works through the API alone."""

import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest

from api_client import OPENAPI, SCOPES, ApiNode, add_key, revoke_key
from film_checks import make_small_film
from harness import wait_until
from players import frozen, unfinished
from viewing import Watcher

TITLE = "/v1/titles/{film}"
SUBSCRIBER = "/v1/subscribers/{subscriber}"
PLACE = SUBSCRIBER + "/places/{film}"
BOOKMARK = PLACE + "/bookmarks/{frame}"
PILOT, SECOND = "house/Café 1", "house/2"


@pytest.fixture(scope="module")
def inbox(tmp_path_factory):
    return tmp_path_factory.mktemp("inbox")


@pytest.fixture(scope="module")
def api(cluster, inbox):
    node = ApiNode(cluster, 7600, add_key(cluster, "office", *SCOPES), "--inbox", inbox)
    (inbox / "rails").mkdir()
    for number, film in enumerate((PILOT, SECOND), 1):
        make_small_film(inbox / "rails" / f"{number}.mp4", 60).with_suffix(".toml").write_text(
            f'id = "{film}"\ntitle = "Rails {number}"\nseries = "Rails"\nepisode = {number}\n')
    job = node.ingest("rails", label=["basic"])
    assert (job["state"], job["films_done"], job["progress"]) == ("done", 2, 1), job
    return node


def sell(api, subscriber, **terms):
    return api.ask("POST", SUBSCRIBER + "/tokens", subscriber, body=terms)["token"]


def watch(cluster, token, title="Rails 1"):
    return Watcher(cluster, None, Path(os.devnull), "--token", token, title=title)


def test_a_stock_validator_accepts_the_document():
    script = "print for @{JSON::Validator->new->schema($ARGV[0])->schema->errors}"
    assert subprocess.check_output(["perl", "-MJSON::Validator", "-le", script, OPENAPI]) == b""


def test_a_film_is_sold_and_watched_and_its_viewer_forgotten(cluster, api):
    subscriber = 2 ** 63 + 1
    watcher = watch(cluster, sell(api, subscriber, film=[PILOT]))
    watcher.await_notice("saved")
    wait_until(lambda: api.ask("GET", SUBSCRIBER + "/sessions", subscriber)["items"])
    watcher.press("pause", "paused")
    watcher.quit()
    saved = [notice["frame"] for notice in watcher.notices if notice["event"] == "saved"][-1]

    [place] = api.ask("GET", SUBSCRIBER + "/places", subscriber)["items"]
    assert (place["film_id"], place["frame"]) == (PILOT, saved)
    shown = api.ask("GET", SUBSCRIBER, subscriber)
    assert shown["subscriber"] == str(subscriber)
    assert shown["positions"] == cluster.json("subscriber", "show", subscriber)["positions"]

    assert api.ask("PUT", SUBSCRIBER + "/block", subscriber)["blocked"]
    assert api.ask("GET", SUBSCRIBER, subscriber)["blocked"]
    assert not api.ask("DELETE", SUBSCRIBER + "/block", subscriber)["blocked"]
    assert api.ask("DELETE", SUBSCRIBER, subscriber)["positions_erased"] == 1
    assert api.ask("GET", SUBSCRIBER + "/places", subscriber)["items"] == []
    logged = f'key office: forgetSubscriber {{"subscriber":"{subscriber}"}}: 200'
    assert logged in api.log.read_text()


def test_a_guide_sets_the_place_at_which_a_box_opens(cluster, api):
    def next_up():
        return [one["film_id"] for one in api.ask("GET", SUBSCRIBER + "/next-up", 2)["items"]]

    token = sell(api, 2, allow=["basic"])
    api.ask("PUT", PLACE, 2, PILOT, body={"frame": 500})
    for frame in 100, 100, 300:
        api.ask("PUT", BOOKMARK, 2, PILOT, frame)
    assert api.ask("DELETE", BOOKMARK, 2, PILOT, 300)["bookmarks"] == [100]
    watcher = watch(cluster, token)
    watcher.await_notice("saved")
    watcher.quit()
    assert (watcher.admission["frame"], watcher.admission["bookmarks"]) == (500, [100])
    assert (unfinished(cluster, token), next_up()) == (["Rails 1"], [PILOT])

    assert api.ask("DELETE", PLACE, 2, PILOT)["bookmarks"] == [100]
    assert (unfinished(cluster, token), next_up()) == ([], [])
    api.ask("PUT", PLACE, 2, PILOT, body={"finished": True})
    assert next_up() == [SECOND]
    assert "frame" in api.ask("PUT", PLACE, 2, PILOT, body={"frame": 1500}, expect=[400])["detail"]
    api.ask("PUT", PLACE, 2, "no such film", body={"frame": 1}, expect=[404])


def test_titles_are_listed_and_changed_as_by_the_command(cluster, api, inbox):
    make_small_film(inbox / "short.mp4", 2)
    assert api.ingest("short.mp4", id="short", name="--replace")["state"] == "done"
    assert api.ingest("short.mp4", id="short", name="--replace")["films"][0]["work"] == (
        "already there")
    changed = api.ask("PATCH", TITLE, "short", body={"name": "<b>Short", "labels": ["kids"]})
    assert (changed["name"], changed["labels"]) == ("<b>Short", ["kids"])
    api.ask("PATCH", TITLE, "short", body={"name": "Rails 1"}, expect=[409])
    api.ask("PATCH", TITLE, "short", body={"labels": ["film:x"]}, expect=[400])
    for _ in range(2):
        assert api.ask("DELETE", TITLE, "short")["state"] == "retired"

    def all_pages():
        pages = [api.ask("GET", "/v1/titles", query="?limit=2")]
        while pages[-1]["next"]:
            pages.append(api.ask("GET", "/v1/titles", query=f"?limit=2&after={pages[-1]['next']}"))
        return sorted((one for page in pages for one in page["items"]), key=lambda one: one["name"])
    wait_until(lambda: all_pages() == cluster.json("titles")["titles"])
    assert api.ask("GET", TITLE, PILOT)["series"] == "Rails"
    assert len(api.ask("GET", "/v1/status")["nodes"]) == len(cluster.nodes)


def test_no_link_or_sidecar_brings_a_file_from_outside_the_inbox(cluster, api, inbox, tmp_path):
    secret = make_small_film(tmp_path / "secret.mp4", 2)
    (tmp_path / "secret.toml").write_text('title = "Secret"\n')
    folder = inbox / "links"
    folder.mkdir()
    (folder / "movie.mp4").symlink_to(secret)
    make_small_film(folder / "own.mp4", 2).with_suffix(".toml").symlink_to(tmp_path / "secret.toml")

    api.ask("POST", "/v1/ingests", body={"path": "links/movie.mp4"}, expect=[400])
    job = api.ingest("links")
    assert (job["state"], job["films_done"]) == ("failed", 0), job
    assert "Secret" not in str(job)

    for link in folder / "movie.mp4", folder / "own.toml":
        target = link.resolve()
        link.unlink()
        shutil.copy(target, link)
    assert api.ingest("links")["films_done"] == 2


def test_a_job_says_that_its_node_was_killed_and_can_be_given_again(cluster, api, inbox):
    make_small_film(inbox / "again.mp4", 60)
    other = ApiNode(cluster, 7601, api.key, "--inbox", inbox)
    with frozen(cluster, "server"):
        job = other.ask("POST", "/v1/ingests", body={"path": "again.mp4"})
        other.process.kill()
        other.process.wait()
    assert api.await_ingest(job)["state"] == "interrupted"
    assert api.ingest("again.mp4")["state"] == "done"


def test_a_key_is_kept_only_as_a_hash_and_can_be_revoked(cluster, api):
    key = add_key(cluster, "guide", "catalog")
    wait_until(lambda: api.send("GET", "/v1/titles", key=key)[0] == 200)
    api.ask("GET", SUBSCRIBER, 1, key=key, expect=[403])
    stored = [file.read_bytes() for file in Path(cluster.nodes["store:0"]["folder"]).rglob("*.wal")]
    assert any(b"api-key/guide" in log for log in stored)
    assert not any(key.encode() in log for log in stored)
    revoke_key(cluster, "guide")
    wait_until(lambda: api.send("GET", "/v1/titles", key=key)[0] == 401)


def test_a_key_that_came_through_a_proxy_in_the_clear_is_refused(cluster, api, tmp_path):
    proxied = {"X-Forwarded-For": "192.0.2.1"}
    assert "HTTPS" in api.ask("GET", "/v1/titles", headers=proxied, expect=[403])["detail"]
    certificate, private_key = tmp_path / "site.pem", tmp_path / "site.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=kvod",
                    "-addext", f"subjectAltName=IP:{api.host}", "-keyout", private_key, "-out",
                    certificate], check=True, capture_output=True)
    secure = ApiNode(cluster, 7602, api.key, "--certificate", certificate, "--private-key",
                     private_key, tls=ssl.create_default_context(cafile=certificate))
    assert secure.ask("GET", "/v1/titles", headers=proxied)["items"]
    secure.process.terminate()
    assert secure.process.wait(60) == 0


def test_a_token_for_no_film_is_not_one_for_all(api):
    api.ask("POST", SUBSCRIBER + "/tokens", 3, body={"film": []}, expect=[400])


def test_a_large_body_is_refused_before_it_is_sent(api):
    api.ask("PATCH", TITLE, PILOT, headers={"Content-Length": str(1 << 30)}, expect=[413])

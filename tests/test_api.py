"""A back office works through the API alone."""

import json
import os
import shutil
import signal
import ssl
import subprocess
from pathlib import Path

import pytest

from api_client import OPENAPI, SCOPES, ApiNode, add_key
from browsers import Page, chromium
from film_checks import make_small_film
from harness import Cluster, wait_until
from players import frozen, unfinished
from viewing import Watcher

TITLE = "/v1/titles/{film}"
SUBSCRIBER = "/v1/subscribers/{subscriber}"
PLACE = SUBSCRIBER + "/places/{film}"
BOOKMARK = PLACE + "/bookmarks/{frame}"
REVOKED = SUBSCRIBER + "/revoked/{film}"
PILOT, SECOND = "house/Café 1", "house/2"
PACKAGE = """<ADI><Metadata><AMS Asset_Class="package"/></Metadata><Asset><Metadata>
<AMS Asset_Class="title" Provider_ID="studio.example" Asset_ID="ABCD0001"/>
<App_Data Name="Title" Value="Night Train"/></Metadata><Asset><Metadata>
<AMS Asset_Class="movie"/></Metadata><Content Value="movie.mp4"/></Asset></Asset></ADI>"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--api-nodes", 2) as running:
        yield running


@pytest.fixture(scope="module")
def inbox(cluster):
    return cluster.folder / "inbox"


@pytest.fixture(scope="module")
def page(cluster):
    with chromium() as driver:
        yield Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", cluster.folder)


@pytest.fixture(scope="module")
def api(cluster, inbox):
    node = ApiNode(cluster, "api:0", add_key(cluster, "office", *SCOPES)).wait_until_ready()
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


def await_records(api, subscriber, count):
    def theirs():
        items = api.ask("GET", "/v1/records", query="?limit=1000")["items"]
        last = {item["id"]: item for item in items if item["subscriber"] == str(subscriber)}
        return len(last) == count and [sorted(last.values(), key=lambda item: item["began"])]
    return wait_until(theirs)[0]


def test_a_package_is_sold_watched_billed_and_refunded_and_its_viewer_forgotten(
        cluster, api, inbox, page):
    subscriber, film = 2 ** 63 + 1, "studio.example/ABCD0001"
    (inbox / "package").mkdir()
    make_small_film(inbox / "package" / "movie.mp4", 100)
    (inbox / "package" / "ADI.XML").write_text(PACKAGE)
    assert api.ingest("package")["state"] == "done"
    token = sell(api, subscriber, film=[film])
    watcher = watch(cluster, token, "Night Train")
    watcher.await_notice("saved")
    watcher.press("pause", "paused")
    watcher.quit()
    saved = [notice["frame"] for notice in watcher.notices if notice["event"] == "saved"][-1]

    [place] = api.ask("GET", SUBSCRIBER + "/places", subscriber)["items"]
    assert (place["film_id"], place["frame"]) == (film, saved)
    [record] = await_records(api, subscriber, 1)
    assert (record["film_id"], record["reason"]) == (film, "quit") and record["sent_s"] > 0

    page.open_film(token, ".resume")
    wait_until(lambda: api.ask("GET", SUBSCRIBER + "/sessions", subscriber)["items"])
    for _ in range(2):
        assert api.ask("PUT", REVOKED, subscriber, film)["revoked"]
    assert await_records(api, subscriber, 2)[1]["reason"] == "not_allowed"
    refusal = cluster.kvod("watch", "Night Train", "--token", sell(api, subscriber), "--output",
                           os.devnull, expect=1)
    assert "closed to your account" in refusal.stderr
    page.visit(f"/#token={sell(api, subscriber)}")
    assert "Night Train" not in wait_until(lambda: page.text("#films h2"))
    shown = api.ask("GET", SUBSCRIBER, subscriber)
    assert shown["subscriber"] == str(subscriber)
    assert [refund["film_id"] for refund in shown["revoked"]] == [film]
    assert shown["positions"] == cluster.json("subscriber", "show", subscriber)["positions"]

    assert api.ask("PUT", SUBSCRIBER + "/block", subscriber)["blocked"]
    assert api.ask("GET", SUBSCRIBER, subscriber)["blocked"]
    assert not api.ask("DELETE", SUBSCRIBER + "/block", subscriber)["blocked"]
    assert api.ask("DELETE", SUBSCRIBER, subscriber)["positions_erased"] == 1
    assert api.ask("GET", SUBSCRIBER + "/places", subscriber)["items"] == []
    await_records(api, subscriber, 0)
    logged = f'key office: forgetSubscriber {{"subscriber":"{subscriber}"}}: 200'
    assert json.dumps(logged)[1:-1] in Path(cluster.nodes["api:0"]["log"]).read_text()


def test_a_refund_closes_one_film_to_one_household_until_it_is_undone(cluster, api):
    def opens(subscriber, title):
        done = cluster.kvod("watch", title, "--subscriber", subscriber, "--start", 1495, "--output",
                            os.devnull, expect=None)
        return done.returncode == 0

    api.ask("PUT", REVOKED, 4, PILOT)
    wait_until(lambda: not opens(4, "Rails 1"))
    assert opens(4, "Rails 2") and opens(5, "Rails 1")
    assert not api.ask("DELETE", REVOKED, 4, PILOT)["revoked"]
    wait_until(lambda: opens(4, "Rails 1"))
    api.ask("PUT", REVOKED, 4, "no such film", expect=[404])


def test_one_session_is_closed_and_its_screen_may_play_again(cluster, api):
    def sessions():
        return {seat["screen"]: seat["session"]
                for seat in api.ask("GET", SUBSCRIBER + "/sessions", 6)["items"]}

    tokens = [sell(api, 6, screen=screen, screens=2) for screen in (0, 1)]
    closed, other = (watch(cluster, token) for token in tokens)
    other.press("pause", "paused")
    wait_until(lambda: len(sessions()) == 2)
    session = sessions()[0]
    for _ in range(2):
        api.ask("DELETE", SUBSCRIBER + "/sessions/{id}", 6, session)
    assert closed.process.wait(60) == 1
    assert await_records(api, 6, 1)[0]["reason"] == "not_allowed"
    assert list(sessions()) == [1]
    api.ask("DELETE", SUBSCRIBER + "/sessions/{id}", 7, sessions()[1], expect=[404])
    watch(cluster, tokens[0]).quit()
    other.quit()


def test_the_web_page_removes_a_film_and_offers_the_next_episode(api, page):
    api.ask("PUT", PLACE, 8, PILOT, body={"finished": True})
    page.visit(f"/#token={sell(api, 8)}")
    wait_until(lambda: page.text("#next-up h2") == ["Rails 2"])
    api.ask("PUT", PLACE, 8, SECOND, body={"frame": 500})
    page.driver.refresh()
    wait_until(lambda: page.text("#unfinished h2") == ["Rails 2"] and not page.all("#next-up li"))
    page.shoot("remove")
    page.one("#unfinished .remove").click()
    wait_until(lambda: not page.all("#unfinished li"))
    assert api.ask("GET", SUBSCRIBER + "/places", 8)["items"][0]["frame"] == 0


def test_a_page_cannot_remove_a_film_that_its_token_does_not_open(cluster, api):
    api.ask("PUT", PLACE, 9, PILOT, body={"frame": 500})
    bearer = {"Authorization": f"Bearer {sell(api, 9)}"}
    [begun] = json.loads(cluster.http("gateway:0", "/api/unfinished", headers=bearer)[1])["titles"]
    for token, status in ("", 401), (sell(api, 9, film=[SECOND]), 404):
        assert cluster.http("gateway:0", f"/api/unfinished?film={begun['film']}", method="DELETE",
                            headers={"Authorization": f"Bearer {token}"})[0] == status
    assert api.ask("GET", SUBSCRIBER + "/places", 9)["items"][0]["frame"] == 500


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
    other = ApiNode(cluster, "api:1", api.key).wait_until_ready()
    with frozen(cluster, "server"):
        job = other.ask("POST", "/v1/ingests", body={"path": "again.mp4"})
        cluster.signal("api:1")
    assert api.await_ingest(job)["state"] == "interrupted"
    assert api.ingest("again.mp4")["state"] == "done"


def test_a_drain_waits_for_an_ingest_and_takes_no_other(cluster, api, inbox):
    make_small_film(inbox / "last.mp4", 2)
    cluster.wait_until_healthy()
    with frozen(cluster, "server"):
        job = api.ask("POST", "/v1/ingests", body={"path": "last.mp4"})
        refusal = cluster.kvod("drain", "api:0", "--force", "--timeout-s", 0, expect=1).stderr
    assert "api:0 still has work" in refusal
    assert api.send("GET", "/health")[0] == 503
    assert api.send("POST", "/v1/ingests", body={"path": "last.mp4"})[0] == 503
    before = cluster.pid("api:0")
    cluster.kvod("drain", "api:0", "--restart")
    assert cluster.pid("api:0") != before
    assert api.wait_until_ready().await_ingest(job)["state"] == "done"


def test_a_key_is_kept_only_as_a_hash_and_can_be_revoked(cluster, api):
    key = add_key(cluster, "guide", "catalog")
    wait_until(lambda: api.send("GET", "/v1/titles", key=key)[0] == 200)
    api.ask("GET", SUBSCRIBER, 1, key=key, expect=[403])
    stored = [file.read_bytes() for file in Path(cluster.nodes["store:0"]["folder"]).rglob("*.wal")]
    assert any(b"api-key/guide" in log for log in stored)
    assert not any(key.encode() in log for log in stored)
    assert [one["name"] for one in cluster.json("api-key", "list")["keys"]] == ["guide", "office"]
    cluster.kvod("api-key", "revoke", "guide")
    wait_until(lambda: api.send("GET", "/v1/titles", key=key)[0] == 401)


def test_a_key_that_came_through_a_proxy_in_the_clear_is_refused(cluster, api, tmp_path):
    proxied = {"X-Forwarded-For": "192.0.2.1"}
    assert "HTTPS" in api.ask("GET", "/v1/titles", headers=proxied, expect=[403])["detail"]
    address = cluster.nodes["api:1"]["address"]
    certificate, private_key = tmp_path / "site.pem", tmp_path / "site.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=kvod",
                    "-addext", f"subjectAltName=IP:{address.split(':')[0]}", "-keyout",
                    private_key, "-out", certificate], check=True, capture_output=True)
    plain = cluster.file.read_text()
    own = f"address = '{address}'"
    assert own in plain
    cluster.file.write_text(plain.replace(
        own, f"{own}\ncertificate = '{certificate}'\nprivate_key = '{private_key}'"))
    cluster.signal("api:1", signal.SIGTERM)
    secure = ApiNode(cluster, "api:1", api.key, ssl.create_default_context(cafile=certificate))
    assert secure.wait_until_ready().ask("GET", "/v1/titles", headers=proxied)["items"]
    cluster.wait_until_healthy()


def test_a_token_for_no_film_is_not_one_for_all(api):
    api.ask("POST", SUBSCRIBER + "/tokens", 3, body={"film": []}, expect=[400])


def test_a_large_body_is_refused_before_it_is_sent(api):
    api.ask("PATCH", TITLE, PILOT, headers={"Content-Length": str(1 << 30)}, expect=[413])

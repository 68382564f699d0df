"""`kvod channel` and `kvod guide`: a real feed that is recorded by an XMLTV file."""

import gzip
import time
from itertools import pairwise

import pytest

from api_client import ApiNode, add_key
from browsers import Page, chromium
from feeds import CLOSED_GROUPS, free_group, listed, make_feed, on_air, write_guide
from harness import Cluster, wait_until
from viewing import FPS, Watcher, decode_numbers, runs_of, token

BEFORE_S, AFTER_S = 4, 5


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--recorders", 2) as running:
        yield running


def add_channel(cluster, url, *flags):
    return cluster.json("channel", "add", "One", url, "--guide-id", "one.example", "--keep", 7,
                        "--pad", f"{BEFORE_S},{AFTER_S}", *flags)


def orders(cluster):
    return cluster.json("capture", "list")["captures"]


def order_of(cluster, title):
    return next(order for order in orders(cluster) if order["name"].startswith(f"{title} ("))


def test_a_channel_is_recorded_whole_through_a_kill_a_hole_and_a_corrected_guide(cluster, tmp_path):
    feed, url = make_feed(tmp_path, 150, CLOSED_GROUPS), f"udp://{free_group(cluster)}"
    guide = tmp_path / "guide.xml"
    add_channel(cluster, url, "--label", "basic")
    with on_air(feed, url, wraps_after_s=30):
        start = int(time.time()) + 15
        write_guide(guide, start, ("News", 0, 10), ("Match", 22, 4000), ("Quiz", 4000, 9000))
        assert cluster.json("guide", "load", guide)["ordered"] == 4
        quiz = order_of(cluster, "Quiz")
        wait_until(lambda: order_of(cluster, "News")["state"] != "waiting")
        cluster.signal("recorder:0")
        match = order_of(cluster, "Match")["name"]
        assert wait_until(lambda: listed(cluster, match))["labels"] == ["basic"]

        write_guide(guide, start, ("News", 0, 10), ("Match", 22, 5000), ("Quiz", 5000, 9000))
        loaded = cluster.json("guide", "load", guide)
        assert (loaded["ordered"], loaded["corrected"], loaded["withdrawn"]) == (1, 1, 1)
        moved = order_of(cluster, "Quiz")
        assert moved["film_id"] == quiz["film_id"] and moved["aired_at"] > quiz["aired_at"]
        wait_until(lambda: listed(cluster, match)["duration_s"] > 4900)
        wait_until(lambda: [order["state"] for order in orders(cluster)[:2]] == ["recorded"] * 2)
        cluster.kvod("capture", "stop", match)
        wait_until(lambda: listed(cluster, match)["state"] == "on view")

    films = []
    for order in orders(cluster)[:3]:
        title = listed(cluster, order["name"])
        assert (title["channel"], title["missing_s"]) == ("One", 0)
        assert (title["aired_at"], title["film_id"]) == (order["aired_at"], order["film_id"])
        cluster.kvod("export", order["name"], "--output", tmp_path / "film.ts", "--force")
        films += runs_of(decode_numbers("-i", tmp_path / "film.ts"))
    assert len(films) == 3
    assert all(later.start < earlier.stop - AFTER_S * FPS for earlier, later in pairwise(films))

    news = order_of(cluster, "News")["name"]
    assert listed(cluster, news)["series"] == "News"
    viewer = Watcher(cluster, 10, tmp_path / "news.ts", title=news)
    opening = viewer.admission["frame"]
    assert abs(opening - BEFORE_S * FPS) <= FPS
    viewer.press(f"jump {(BEFORE_S + 11) * FPS}", "playing")
    viewer.press("pause", "paused")
    assert BEFORE_S + 10 < viewer.quit() / FPS < BEFORE_S + 10 + AFTER_S
    assert Watcher(cluster, 10, tmp_path / "again.ts", title=news).admission["frame"] == opening

    with chromium() as driver:
        page = Page(driver, f"http://{cluster.nodes['gateway:0']['second_address']}", tmp_path)
        page.visit(f"/#token={token(cluster, 11)}")
        page.one("#programmes li")
        assert page.text("#channel option") == ["One"] and page.text("#films h2") == []
        page.all("#day option")[-1].click()  # the programmes may lie on both sides of midnight
        wait_until(lambda: page.text("#programmes h2")[:1] == [news])
        page.press("#programmes .resume", "playing")
        assert wait_until(page.position) >= opening
        following = page.one("#next:not([hidden])")
        assert page.position() >= opening + 9 * FPS
        following.click()
        wait_until(lambda: page.text("#name") == [orders(cluster)[1]["name"]])
        page.one("#player[data-state=playing]")


def test_channels_are_changed_warned_of_backed_up_and_removed(cluster, tmp_path):
    url, guide = f"udp://{free_group(cluster)}", tmp_path / "guide.xml"
    start = int(time.time()) + 7200
    write_guide(guide, start, ("News", 0, 600), ("News", 600, 900), ("", 900, 999))
    assert "there is no channel" in cluster.kvod("guide", "load", guide, expect=1).stderr
    add_channel(cluster, url)
    guide.write_bytes(gzip.compress(guide.read_bytes()))
    assert cluster.kvod("guide", "load", guide).stdout.splitlines()[1:] == [
        "2 ordered, 0 corrected, 0 withdrawn"]
    first = orders(cluster)
    again = cluster.json("guide", "load", guide)
    assert again["ordered"] == 0 and "it has no title" in again["left_out"][0]
    assert orders(cluster) == first
    cluster.wait_until_healthy()
    assert "less than a day left for One" in cluster.kvod("status").stdout

    assert add_channel(cluster, url, "--protect")["channels"][0]["protect"]
    protected = orders(cluster)
    assert [order["film_id"] for order in protected] == [order["film_id"] for order in first]
    assert protected != first

    cluster.kvod("backup", tmp_path / "backup")
    with Cluster(tmp_path / "other", "--recorders", 2) as other:
        other.kvod("restore", tmp_path / "backup")
        assert other.json("channel", "list") == cluster.json("channel", "list")
        assert orders(other) == protected

    assert cluster.json("channel", "remove", "One") == {"channels": []}
    assert orders(cluster) == []


def test_the_api_takes_a_large_guide_and_hours_follow_its_end(tmp_path):
    route = "/v1/channels/{channel}"
    with Cluster(tmp_path / "cluster", "--recorders", 2, "--api-nodes", 1) as cluster:
        api = ApiNode(cluster, "api:0", add_key(cluster, "tv", "channels", "subscribers"))
        api.wait_until_ready()
        url = f"udp://{free_group(cluster)}"
        terms = {"urls": [url], "guide_id": "one.example", "keep_days": 7}
        api.ask("PUT", route, "One", body={**terms, "urls": ["ftp://a"]}, expect=[400])
        added = api.ask("PUT", route, "One", body=terms)
        assert api.ask("GET", "/v1/channels")["items"] == [added]
        assert cluster.json("channel", "list")["channels"] == [added]

        write_guide(tmp_path / "guide.xml", int(time.time()) + 600, ("News", 0, 600))
        guide = (tmp_path / "guide.xml").read_bytes() + b" " * 3_000_000
        api.ask("POST", "/v1/guide", key="a", headers={"Content-Length": len(guide)}, expect=[401])
        api.ask("POST", "/v1/guide", headers={"Content-Length": 1 << 30}, expect=[413])
        for _ in range(3):
            api.ask("POST", "/v1/guide", body=guide[:50], expect=[400])
        assert api.ask("POST", "/v1/guide", body=guide)["ordered"] == 1
        wait_until(lambda: any(order["name"].startswith("One (") for order in orders(cluster)))
        assert [api.ask("DELETE", route, "One")["removed"] for _ in range(2)] == [True, False]
        assert orders(cluster) == []

"""A gateway's web site behind a proxy: docs/deployment.md."""

import email.utils
import http.client
import json
import re
import urllib.parse
from xml.etree import ElementTree

import pytest

from apps import dash_url
from film_checks import make_small_film
from harness import wait_until
from players import connect, hls_url
from proxy import GATEWAYS, Proxied
from viewing import token

TITLE = "Night Train [Director's Cut] | 2"
COOKIES = {"Cookie": "a=" + "b" * 20_000}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Proxied(tmp_path_factory.mktemp("cluster")) as running:
        running.add_film(TITLE)
        running.kvod("ingest", make_small_film(running.folder / "locked.mp4", 3), "--protect")
        listing = {"headers": bearer(token(running, "--admin"))}
        wait_until(lambda: all(
            json.loads(running.http(name, "/api/titles", **listing)[1])["total"] == 2
            for name in GATEWAYS))
        yield running


def bearer(secret):
    return {"Authorization": f"Bearer {secret}"}


def test_a_title_with_marks_plays_through_the_manuals_nginx(cluster):
    url = cluster.public(hls_url(cluster, 1, title=TITLE))
    for _ in "master", "playlist":
        status, text = cluster.fetch(url, headers=COOKIES)
        assert status == 200, text
        url = urllib.parse.urljoin(url, re.search(r"^[^#\s].*", text.decode(), re.M)[0])
    assert url.startswith(cluster.site + "/hls/")
    status, segment = cluster.fetch(url)
    assert (status, segment[:1]) == (200, b"G")


def test_marks_that_a_proxy_has_left_bare_are_taken(cluster):
    path = f"/hls/{TITLE.replace(' ', '%20')}/index.m3u8?token={token(cluster, 2)}&a=[|]"
    assert cluster.http("gateway:0", path)[0] == 200


def test_the_licence_is_asked_of_the_public_url(cluster):
    status, text = cluster.fetch(cluster.public(dash_url(cluster, 3, title="locked")))
    assert status == 200, text
    manifest = ElementTree.fromstring(text)
    assert manifest.find(".//{*}Laurl").text.startswith(cluster.site + "/licence/clearkey?")


def test_the_prefix_may_be_left_on_or_taken_off(cluster):
    assert [cluster.http("gateway:0", path)[0]
            for path in ("/", "/tv/", "/tv/health", "/tv/tv/health", "/tvhealth")] == [
                200, 200, 200, 404, 404]


def test_the_manuals_nginx_keeps_the_metrics_to_itself(cluster):
    assert [cluster.fetch(cluster.site + path)[0]
            for path in ("/health", "/metrics", "/%6Detrics", "/troubles")] == [200, 404, 404, 404]


@pytest.mark.parametrize("whose", [4, "--admin"])
def test_a_plain_proxy_on_the_gateways_machine_is_no_safe_client(cluster, whose):
    headers = bearer(token(cluster, whose))
    assert cluster.fetch(cluster.site + "/api/titles", headers=headers)[0] == 200
    status, why = cluster.fetch(cluster.plain_site + "/api/titles", headers=headers)
    assert status == 403 and b"X-Forwarded-Proto" in why


def test_an_answer_is_dated_whatever_cookies_came(cluster):
    line = http.client.HTTPConnection(cluster.nodes["gateway:0"]["second_address"], timeout=60)
    line.request("GET", "/", headers=COOKIES)
    answer = line.getresponse()
    line.close()
    date = email.utils.parsedate_to_datetime(answer.getheader("Date"))
    assert answer.status == 200
    assert answer.getheader("Date") == email.utils.format_datetime(date, usegmt=True)


def test_a_client_that_expects_it_is_told_to_send_its_body(cluster):
    with connect(cluster) as line, line.makefile("rb") as answer:
        line.sendall(b"POST /licence/clearkey HTTP/1.1\r\nHost: localhost\r\n"
                     b"Content-Length: 2\r\nExpect: 100-continue\r\n\r\n")
        assert answer.readline() + answer.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
        line.sendall(b"{}")
        assert answer.readline().startswith(b"HTTP/1.1 403")

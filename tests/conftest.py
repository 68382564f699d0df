import os
import shutil

import pytest

from harness import Cluster
from known_films import Bench
from shares import deal

FOLDER = pytest.StashKey()


def pytest_addoption(parser):
    parser.addoption("--share", default="1/1", metavar="K/N",
                     help="run only the Kth of N shares of the tests")


def pytest_collection_modifyitems(config, items):
    share, shares = map(int, config.getoption("share").split("/"))
    named = {f"{item.path.stem}::{item.name}": item for item in items}
    assert len(named) == len(items), "two tests of one file have the same name"
    mine = deal(list(named), shares)[share - 1]
    items[:] = [item for name, item in named.items() if name in mine]


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    """A cluster takes 400 MB, so only a failure leaves its folder to be looked at."""
    failures = item.session.testsfailed
    yield
    if item.session.testsfailed == failures and FOLDER in item.stash:
        shutil.rmtree(item.stash[FOLDER], ignore_errors=True)
        # Tests name films after their folders, and pytest would give a free name to the next.
        item.stash[FOLDER].mkdir(exist_ok=True)


@pytest.fixture
def tmp_path(tmp_path, request):
    request.node.stash[FOLDER] = tmp_path
    return tmp_path


@pytest.hookimpl(trylast=True)
def pytest_sessionfinish(session, exitstatus):
    if exitstatus == 0 and (folder := session.config.getoption("basetemp")):
        shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster with no films, shared by the tests of one file."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture
def licensed_films_are_retired(cluster):
    """Ingest awaits every film's sidecar while an earlier test's licensed film is on view."""
    for title in cluster.json("titles")["titles"]:
        if not title["retired"] and (title["licence_opens"] or title["licence_closes"]):
            cluster.kvod("titles", "retire", "--", title["name"])


@pytest.fixture
def bench(cluster, tmp_path):
    return Bench(tmp_path, cluster)


@pytest.fixture(scope="session", autouse=True)
def sanitizer_reports(tmp_path_factory):
    """A node that a sanitizer stops is just started again, so only its report can fail the test."""
    folder = tmp_path_factory.mktemp("sanitizers")
    for variable in "ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS":
        os.environ[variable] = f"{os.environ.get(variable, '')} log_path='{folder}/report'"
    yield
    reports = [report.read_text() for report in folder.iterdir()]
    assert not reports, "\n".join(reports)

import os

import pytest

from harness import Cluster
from known_films import Bench


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster with no films, shared by the tests of one file."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running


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

import pytest

from harness import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A running cluster with no films, shared by the tests of one file."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running

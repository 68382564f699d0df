"""Cases of `network-faults` that are still open. The README lists them as known issues."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from test_hosts import verdict_of

COMPLAINTS = {
    "node-cut-from-a-films-servers": "the viewer still waits",
}


class StillOpen(Exception):
    pass


@pytest.fixture(scope="module")
def verdicts():
    with ThreadPoolExecutor() as pool:
        return dict(zip(COMPLAINTS, pool.map(verdict_of, COMPLAINTS)))


@pytest.mark.xfail(raises=StillOpen, strict=True, reason="a known issue")
@pytest.mark.parametrize("case", COMPLAINTS)
def test_a_fault_of_the_network_is_survived(verdicts, case):
    if COMPLAINTS[case] in verdicts[case]:
        raise StillOpen(verdicts[case])
    assert verdicts[case] == f"pass  {case}\n1 of 1\n"

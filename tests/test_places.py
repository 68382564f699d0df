"""Households with several screens on one film: the short form of the audit's `places`."""

import pytest

from audit.places import Places


@pytest.mark.parametrize("nights", [("outage", "restore"), ("expiry", "forget")], ids="-".join)
def test_every_resume_has_the_last_acknowledged_place_and_bookmarks(nights, tmp_path):
    record, findings = Places(count=6, nights=nights).play(tmp_path)
    assert list(map(str, findings)) == []
    assert sum(save.acknowledged for session in record.sessions for save in session.saves) > 20

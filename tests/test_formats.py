"""Nodes of two releases can run side by side only while formats keep to their ledger."""

import json
import re
import shutil

import pytest

from formats import FROZEN, LEDGER, SOURCE, breaches, read_formats
from harness import ROOT, kvod
from releases import NEW, OLD

KEPT = json.loads(LEDGER.read_text())
LAST_WITHOUT_LEVELS = "5.0.0"


def test_the_sources_keep_to_the_ledger():
    assert set(KEPT["constants"]) == set(FROZEN) and all(KEPT["constants"].values())
    assert breaches(KEPT, read_formats(), KEPT["released_level"]) == []


def test_a_release_closes_its_level():
    """To do so, run tests/formats.py, and then raise `released_level` in the ledger."""
    [version] = re.findall(r"project\(kvod VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())
    assert KEPT["released_level"] >= 1 or version == LAST_WITHOUT_LEVELS


@pytest.mark.parametrize("file, old, new, complaint", [
    ("protocol/wire/link.proto", "bool at_once = 2;", "bool at_once = 900;", "was numbered"),
    ("protocol/wire/link.proto", "bool at_once = 2;", "fixed32 at_once = 2;", "was BOOL"),
    ("protocol/wire/link.proto", "bool at_once = 2;", "repeated bool at_once = 2;", "was BOOL"),
    ("protocol/wire/link.proto", "bool at_once = 2;", "", "is not reserved"),
    ("protocol/wire/link.proto", "reserved 10;", "bool again = 10;", "Occupancy.10"),
    ("protocol/wire/link.proto", "QUERY = 0;", "QUERY = 0; LOST = 900;", "needs a level above 1"),
    ("protocol/wire/link.proto", "bool at_once = 2;", "bool at_once = 2; bool x = 900;",
     "needs a level above 1"),
    ("base/tls/credentials.cpp", "kvod tls 6", "kvod tls 7", "label is frozen"),
    ("protocol/wire/link.proto", "bool at_once = 2;", "reserved 2;", None),
    ("protocol/wire/link.proto", "bool at_once = 2;",
     "bool at_once = 2;\nbool x = 900;  // since level 2", None),
], ids=["renumbered", "retyped", "repeated", "dropped", "reused", "new_value", "new_field",
        "constant", "retired", "of_a_new_level"])
def test_the_ledger_notices_a_change(tmp_path, file, old, new, complaint):
    for name in {*(path.relative_to(SOURCE) for path in SOURCE.rglob("*.proto")),
                 *(name for name, _ in FROZEN.values())}:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(SOURCE / name, tmp_path / name)
    before = read_formats(tmp_path)
    (tmp_path / file).write_text((SOURCE / file).read_text().replace(old, new, 1))
    found = breaches(before, read_formats(tmp_path), released_level=1)
    assert complaint in " ".join(found) if complaint else found == []


def test_the_swarm_raises_the_level_at_another_moment_on_each_node(tmp_path):
    def paths(program, seeds):
        swarm = "simulate", "--swarm", seeds, "--turmoil", "--json", "--out", tmp_path
        return json.loads(kvod(*swarm, program=program, timeout=800).stdout)["reached"]

    reached = paths(NEW, 20)
    assert reached["access.trial_greetings"] > 10 and reached["servers.trial_greetings"] > 10
    assert not any("trial_greetings" in path for path in paths(OLD, 1))

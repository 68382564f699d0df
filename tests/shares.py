"""Deals a file's tests out to its shares, by the times in times.txt.

Run as a program after `make test`, it writes those times anew.
"""

from pathlib import Path
from xml.etree import ElementTree

TESTS = Path(__file__).resolve().parent
TIMES = TESTS / "times.txt"
UNKNOWN_S = 20


def deal(names, shares):
    """Gives the longest test that is left to the share with the least to do."""
    lines = (line.split(" ", 1) for line in TIMES.read_text().splitlines())
    known = {name: int(seconds) for seconds, name in lines}
    seconds = {name: known.get(name, UNKNOWN_S) for name in names}
    hands = [set() for _ in range(shares)]
    for name in sorted(names, key=lambda name: -seconds[name]):
        min(hands, key=lambda hand: sum(map(seconds.get, hand))).add(name)
    return hands


def record():
    cases = (case for report in (TESTS.parent / "build" / "tests").glob("*.xml")
             for case in ElementTree.parse(report).iter("testcase"))
    seconds = {f"{case.get('classname').split('.')[-1]}::{case.get('name')}": case.get("time")
               for case in cases}
    TIMES.write_text("".join(f"{max(1, round(float(seconds[name])))} {name}\n"
                             for name in sorted(seconds)))


if __name__ == "__main__":
    record()

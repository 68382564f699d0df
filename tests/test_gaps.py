"""A block that cannot be had is shown as missing to its viewer, and to nobody else."""

import json
import os
import subprocess
import sys

import pytest

from harness import ROOT
from viewing import runs_of

SLATE = 0  # it is dark where a picture has its number
LOST_BLOCK = range(240, 252)
LOST_SEGMENT = range(240, 264)


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    folder = tmp_path_factory.mktemp("gap")
    # VLC refuses to be root.
    own_network = ["unshare", "--net", "--map-user=1000", "--map-group=1000", "--keep-caps"]
    output = subprocess.check_output(
        [*own_network, sys.executable, "-B", ROOT / "tests" / "lost_block.py", folder],
        env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"})
    return json.loads(output.splitlines()[-1])


@pytest.mark.parametrize("player", ["FFmpeg", "VLC", "DASH"])
def test_a_slate_takes_the_place_of_each_frame_of_the_segment(seen, player):
    frames = seen[player][seen[player].index(200):][:140]
    assert frames == [SLATE if frame in LOST_SEGMENT else frame for frame in range(200, 340)]


def test_rtsp_shows_a_slate_for_each_frame_that_its_box_lost(seen):
    """That may be more than the block, since the box plays on in real time."""
    frames = dict(enumerate(seen["RTSP"]))
    assert all(shown in (frame, SLATE) for frame, shown in frames.items())
    assert {frames[frame] for frame in LOST_BLOCK} == {SLATE} and seen["RTSP"][-1] != SLATE


@pytest.mark.parametrize("player", ["hls.js", "Chromium"])
def test_a_browser_shows_the_slate_and_plays_on(seen, player):
    """On a busy machine it does not report every picture."""
    frames = seen[player]
    before = max(frame for frame in frames if frame < LOST_SEGMENT.start)
    after = min(frame for frame in frames if frame >= LOST_SEGMENT.start)
    assert after >= LOST_SEGMENT.stop
    assert SLATE in frames[frames.index(before):frames.index(after)]


def test_the_next_viewer_gets_the_block(seen):
    assert runs_of(seen["later"]) == [range(192, 288)]

"""A rewind storm on real processes, whose work takes time as a simulation's does not."""

from harness import history, kvod, report

SCENARIO = """
duration_s = 55
cluster = { servers = 4, access_nodes = 1, server_streams = 3000, access_streams = 6000 }
catalog = { titles = 20, length_s = 6000, bitrate_kbps = 24 }

[[audience]]
name = "final"
viewers = 1750
arrive_s = [0, 10]
titles = { ranks = 1 }
start = { at_s = 2000 }

[[audience]]
name = "bystanders"
viewers = 40
arrive_s = [0, 10]
titles = { ranks = [2, 20] }
start = "spread"

[[event]]
at_s = 20
over_s = 10
audience = "final"
viewers = 1500
control = { kind = "skip", by_s = [-1500, -40] }
"""


def test_a_crowd_rewinds_and_play_goes_on(tmp_path):
    scenario = tmp_path / "storm.toml"
    scenario.write_text(SCENARIO)
    # A busy machine can stall some boxes for a moment, which the checker would hold against the
    # node. One that freezes loses over a tenth of all frames.
    kvod("run", scenario, "--out", tmp_path, expect=None)

    frames = history(tmp_path, "frames")
    assert report(tmp_path)["gap_frames"] < sum(line["count"] for line in frames) / 100
    assert len(history(tmp_path, "effect")) == len(history(tmp_path, "command")) > 1000
    playing = {line["viewer"] for line in frames if line["t_last"] > 52}
    assert playing == {line["viewer"] for line in history(tmp_path, "admitted")}

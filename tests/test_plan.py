"""`kvod plan`: the policy without packets."""

from pathlib import Path

import pytest

from harness import ROOT, SMALL, evening, kvod, report, settings

FRIDAY_SMALL = ROOT / "scenarios" / "friday-small.toml"


def report_of(mode, scenario, out, *changes, flags=()):
    kvod(mode, scenario, "--out", out, *flags, *settings(*changes))
    return report(out)


@pytest.mark.parametrize("name", ["friday-small", "failures", "overload", "one-stream"])
def test_no_budget_is_passed_and_no_admitted_viewer_refused(tmp_path, name):
    planned = report_of("plan", ROOT / "scenarios" / f"{name}.toml", tmp_path)
    assert (planned["violations"]["budget"], planned["violations"]["refusal"]) == (0, 0)
    assert (planned["sessions_refused"] > 0) == (name == "overload")


def test_plan_and_simulate_agree_on_the_streams_when_the_buffer_is_full(tmp_path):
    changes = evening(viewers=400, buffer_s_each=2)
    plans, simulations = (
        [report_of(mode, SMALL, tmp_path / f"{mode}{seed}", *changes, f"seed={seed}")
         for seed in range(1, 7)] for mode in ("plan", "simulate"))
    assert all(each["synch_buffer_peak_s"] > 0.95 * 800 for each in simulations)
    for key in ("server_streams_mean", "plant_streams_mean"):
        planned, simulated = (sum(each[key] for each in runs) for runs in (plans, simulations))
        assert planned == pytest.approx(simulated, rel=0.05), key


def test_the_number_of_threads_changes_nothing(tmp_path):
    one, four = (
        report_of("plan", FRIDAY_SMALL, tmp_path / threads, flags=["--threads", threads])
        for threads in ("1", "4")
    )
    assert one == four
    groups = one["multicast_groups_peak"]["plant"]
    assert groups == round(groups, 3), "later digits depend on the order of a hash map"


def test_sharing_does_not_decay_in_an_hour(tmp_path):
    planned = report_of("plan", FRIDAY_SMALL, tmp_path, "duration_s=3600", flags=["--no-baselines"])
    minutes = planned["server_streams_by_minute"]
    assert sum(minutes[-10:]) == pytest.approx(sum(minutes[10:20]), rel=0.03)
    assert max(minutes[10:]) < 0.4 * planned["viewers_mean"]


def test_a_crowds_film_is_taken_in_without_overfilling_the_buffer(tmp_path):
    crowd = '{viewers=1500, arrive_s=[300, 330], start="together", titles={ranks=[9, 9]}}'
    # A node with peers keeps up to a fortieth of its buffer for their viewers.
    for hubs, full in ([], 3700), (["cluster.hub_size=1"], 3800):
        planned = report_of("plan", FRIDAY_SMALL, tmp_path, "duration_s=500", f"audience.1={crowd}",
                            "catalog.length_s=900", "cluster.synch_buffer_s=4000", *hubs,
                            flags=["--no-baselines"])
        assert planned["violations"]["budget"] == 0
        assert planned["synch_buffer_peak_s"] > full, "the test means nothing unless it is full"


def test_rewinds_that_the_buffer_answers_are_not_charged_a_servers_queue(tmp_path):
    crowd = ('{name="match", viewers=3000, arrive_s=[0, 20], start="together",'
             ' titles={ranks=[1, 1]}}')
    storm = ('{at_s=60, over_s=3, audience="match", viewers=3000,'
             ' control={kind="skip", by_s=[-50, -10]}}')
    planned = report_of("plan", FRIDAY_SMALL, tmp_path, "duration_s=70", "measure_from_s=55",
                        f"audience=[{crowd}]", f"event=[{storm}]", "fault=[]",
                        "catalog.length_s=900", "cluster.access_streams=8000",
                        "cluster.synch_buffer_s=9000", flags=["--no-baselines"])
    assert planned["control_ms"]["count"] == 3000
    assert planned["control_ms"]["p99"] < 250


def test_a_buffer_with_room_for_the_catalog_does_not_stand_empty(tmp_path):
    planned = report_of("plan", FRIDAY_SMALL, tmp_path, "catalog.titles=10",
                        "audience.0.titles.ranks=[1, 10]", "audience.0.viewers=400",
                        "cluster.synch_buffer_s=8000", "duration_s=900", "measure_from_s=700",
                        flags=["--no-baselines"])
    assert planned["server_streams_mean"] < 5.5, "sharing alone takes 7.5, half of it in scans"


def test_larger_boxes_take_no_more_streams_at_either_hop(tmp_path):
    small, large = (
        report_of("plan", FRIDAY_SMALL, tmp_path / box, "catalog.length_s=[3000, 4000]",
                  "cluster.synch_buffer_s=15000", "duration_s=900", "measure_from_s=600",
                  "audience.0.viewers=800", "audience.0.controls_per_hour=6",
                  f"cluster.box_buffer_s={box}", flags=["--no-baselines"])
        for box in ("44", "300")
    )
    for streams in ("server_streams_mean", "plant_streams_mean"):
        assert large[streams] < small[streams]


def test_a_core_without_multicast_shares_nothing_between_nodes(tmp_path: Path) -> None:
    def streams(*changes: str) -> float:
        planned = report_of("plan", FRIDAY_SMALL, tmp_path, *changes, flags=["--no-baselines"])
        return planned["server_streams_mean"]

    assert streams("network.core.multicast=false") > 1.1 * streams()


def test_a_sweep_trades_buffer_for_servers(tmp_path):
    flags = ["--sweep", "200,500,3000,20000"]
    planned = report_of("plan", FRIDAY_SMALL, tmp_path, "cluster.server_streams=150",
                        "cluster.servers=12", flags=flags)
    sizes = [point["synch_buffer_s"] for point in planned["sizing"]]
    assert sizes == [500, 3000, 20000], "a size that turns viewers away would look cheap"
    streams = [point["server_streams"] for point in planned["sizing"]]
    servers = [point["servers"] for point in planned["sizing"]]
    assert streams == sorted(streams, reverse=True)
    assert servers[0] > servers[-1]
    for needed, bought in zip(streams, servers):
        assert (bought - 1) * 150 > needed, "one server may be down"


@pytest.mark.parametrize("key", ["network.plant.loss", "network.core.shared_loss"])
def test_a_hopeless_line_is_refused_by_name(tmp_path, key):
    refused = kvod("plan", FRIDAY_SMALL, "--out", tmp_path, *settings(f"{key}=0.9"), expect=2)
    assert key in refused.stderr


def test_a_line_that_is_nearly_hopeless_is_planned_to_the_end(tmp_path):
    kvod("plan", SMALL, "--out", tmp_path, expect=None,
         *settings("network.plant.loss=0.89", "catalog.bitrate_kbps=6000"))
    assert report(tmp_path)["mode"] == "plan"


def test_one_node_of_5000_streams_refuses_none_of_its_share_of_friday(tmp_path):
    kvod("plan", ROOT / "scenarios" / "one-neighborhood.toml", "--out", tmp_path)
    assert report(tmp_path)["sessions_refused"] == 0


def test_a_neighborhood_that_reboots_at_once_has_its_pictures_within_5_seconds(tmp_path):
    kvod("plan", ROOT / "scenarios" / "power-back.toml", "--out", tmp_path,
         *settings("audience.0.viewers=300", "duration_s=1230"))
    assert report(tmp_path)["start_ms"]["max"] < 5000

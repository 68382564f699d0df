"""The slips of a first day: each gets its cause, soon, and costs no file."""

import os
import subprocess

import pytest

from film_checks import make_film
from harness import KVOD, ROOT, SMALL, kvod, report, settings

PRECIOUS = "a file that the user would miss\n" * 100_000
# Far too long to plan within a test's patience.
A_WEEK = [ROOT / "scenarios" / "friday-night.toml", *settings("duration_s=604800", "name=week")]


@pytest.fixture(scope="module")
def film(cluster, tmp_path_factory):
    cluster.kvod("ingest", make_film(tmp_path_factory.mktemp("film") / "Short.mp4"))
    return "Short"


@pytest.fixture
def precious(tmp_path):
    (tmp_path / "precious").write_text(PRECIOUS)
    return tmp_path / "precious"


def test_no_command_lists_them_and_a_misspelt_one_is_named():
    assert "ingest" in kvod(expect=2).stderr
    assert "stauts" in kvod("stauts", expect=2).stderr


@pytest.mark.parametrize("words", ["watch film --start 1:00", "token -1", "plan x --sweep 64G"])
def test_a_bad_number_gets_a_short_answer(words):
    assert f"{words.split()[-1]} is not a number from" in kvod(*words.split(), expect=2).stderr


@pytest.mark.parametrize("audience, cause", [
    ("[[audience]]\nveiwers = 5", "audience.0.viewers: is required; the keys given are veiwers"),
    ("[audience]\nviewers = 5", "[[audience]]"),
])
def test_a_slip_in_a_scenario_is_shown(tmp_path, audience, cause):
    (tmp_path / "mine.toml").write_text(f"duration_s = 10\n{audience}")
    assert cause in kvod("plan", tmp_path / "mine.toml", "--out", tmp_path, expect=2).stderr


def test_a_wrong_folder_or_targets_file_is_refused_before_the_work(tmp_path, precious):
    assert str(precious) in kvod("plan", *A_WEEK, "--out", precious, expect=1).stderr
    targets = ["--targets", ROOT / "scenarios" / "targets.toml"]
    refused = kvod("plan", *A_WEEK, "--out", tmp_path, *targets, expect=2)
    assert "no section [week]" in refused.stderr


def test_a_sweep_prints_its_answer(tmp_path):
    printed = kvod("plan", SMALL, "--out", tmp_path, "--sweep", 500).stdout
    assert f" {report(tmp_path)['sizing'][0]['servers']}  with 500 s" in printed


def test_a_full_disk_is_named(cluster, film, tmp_path):
    (tmp_path / "report.json").symlink_to("/dev/full")
    assert "No space left" in kvod("plan", SMALL, "--out", tmp_path, expect=1).stderr
    assert "No space left" in cluster.kvod("export", film, "--output", "/dev/full", expect=1).stderr
    with open("/dev/full", "w") as full:
        done = subprocess.run([KVOD, "token"], stdout=full, env=cluster.environment)
    assert done.returncode == 1


def test_an_export_replaces_no_file_unless_forced(cluster, film, precious):
    assert "exists" in cluster.kvod("export", film, "--output", precious, expect=1).stderr
    assert precious.read_text() == PRECIOUS


@pytest.mark.parametrize("command", [["export", "--force"], ["watch"]])
def test_an_output_file_is_replaced_only_by_a_film(cluster, film, precious, command):
    cluster.kvod(*command, "Casablanca", "--output", precious, expect=1, stdin=subprocess.DEVNULL)
    assert precious.read_text() == PRECIOUS
    cluster.kvod(*command, film, "--output", precious, stdin=subprocess.DEVNULL)
    assert 0 < precious.stat().st_size < len(PRECIOUS)


def test_a_backup_replaces_only_a_backup(cluster, precious, tmp_path):
    assert "not a kvod backup" in cluster.kvod("backup", precious, expect=1).stderr
    assert precious.read_text() == PRECIOUS
    for _ in range(2):
        cluster.kvod("backup", tmp_path / "nightly")


def test_a_lay_out_replaces_only_a_lay_out(tmp_path):
    machines = tmp_path / "machines.toml"
    roles = "store", "servers", "access"
    machines.write_text("".join(f'{role} = ["127.0.0.2"]\n' for role in roles))
    lay_out = ["lay-out", SMALL, "--machines", machines, "--out", tmp_path]
    for _ in range(2):
        kvod(*lay_out)
    real = (ROOT / "packaging" / "cluster.toml").read_text()
    (tmp_path / "cluster.toml").write_text(real)
    assert "a real cluster" in kvod(*lay_out, expect=2).stderr
    assert (tmp_path / "cluster.toml").read_text() == real


@pytest.mark.parametrize("player_exits, watch_exits", [(0, 0), (2, 1)])
def test_a_failed_player_differs_from_a_closed_one(
    cluster, film, tmp_path, player_exits, watch_exits
):
    (tmp_path / "mpv").write_text(f"#!/bin/sh\nexit {player_exits}\n")
    (tmp_path / "mpv").chmod(0o755)
    environment = {**cluster.environment, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    done = kvod("watch", film, "--start", 0, env=environment, expect=watch_exits,
                stdin=subprocess.DEVNULL)
    assert ("the player failed" in done.stderr) == bool(watch_exits)

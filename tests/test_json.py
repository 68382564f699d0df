"""With --json, a command's standard output is JSON and nothing else."""

import json

from film_checks import make_small_film
from harness import ROOT, SMALL, kvod, report, settings
from viewing import token


def printed(*arguments, **options):
    return json.loads(kvod(*arguments, "--json", **options).stdout)


def test_the_commands_that_play_a_scenario_print_its_report(tmp_path):
    for command in "plan", "simulate", "run":
        said = printed(command, SMALL, "--out", tmp_path, expect=None)
        assert said == report(tmp_path) and said["mode"] == command
    verdict = printed("check", tmp_path, expect=0 if said["passed"] else 1)
    assert verdict == {key: said[key] for key in ("passed", "violations", "violation_examples")}


def test_a_missed_target_is_named(tmp_path):
    limits = tmp_path / "limits.toml"
    limits.write_text("[small]\nviewers_mean = { max = 0 }\nsessions_refused = { min = 0 }\n")
    said = printed("plan", SMALL, "--out", tmp_path, "--targets", limits, expect=1)
    assert said["targets_missed"] == ["viewers_mean"]
    assert printed("targets", tmp_path, limits, expect=1) == {"targets_missed": ["viewers_mean"]}


def test_a_swarm_prints_its_counts(tmp_path):
    said = printed("simulate", "--swarm", 2, "--turmoil", "--out", tmp_path)
    assert (said["passed"], said["failed"]) == (2, []) and said["reached"]


def test_a_crowd_and_a_token(cluster, tmp_path):
    cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 30))
    said = cluster.json("crowd", ROOT / "scenarios" / "demo.toml", "--out", tmp_path,
                        *settings("duration_s=5", "measure_from_s=0"), expect=None)
    assert said == report(tmp_path)
    assert cluster.json("token", "--admin") == {"token": token(cluster, "--admin")}

"""A service group and a slow line, as an operator and a viewer meet them."""

import re

from film_checks import make_small_film
from harness import Cluster, wait_until
from viewing import Watcher

STREET = '\n[[service_group]]\nname = "elm"\nsubnets = ["127.0.0.0/8"]\nstreams = 12\n'


def test_status_and_metrics_show_a_service_groups_viewers(tmp_path):
    with Cluster(tmp_path / "state") as cluster:
        cluster.stop()
        cluster.file.write_text(cluster.file.read_text() + STREET)
        cluster.flags = []
        cluster.start()
        cluster.kvod("ingest", make_small_film(tmp_path / "film.mp4", 120), "--name", "film")
        for node in (0, 1):
            Watcher(cluster, 1 + node, tmp_path / f"{node}.ts", "--node", node, title="film")

        def street():
            [group] = cluster.json("status", expect=None)["service_groups"]
            return group

        wait_until(lambda: street()["start_ms"]["count"] == 2 and street()["sessions"] == 2)
        assert 0 < street()["streams"] < street()["budget_streams"] == 12
        assert re.search(r"elm +2 sessions", cluster.kvod("status", expect=None).stdout)
        metrics = "".join(cluster.http(f"access:{node}", "/metrics")[1] for node in (0, 1))
        starts = re.findall(r'service_group_start_seconds_count{.*"elm"} (\S+)', metrics, re.M)
        assert sum(map(float, starts)) == 2

        refused = cluster.kvod("watch", "film", "--subscriber", 3, "--output", "-",
                               "--line-kbps", 5, expect=1)
        assert re.search(r"takes \d+ kbit/s.* carries 5 kbit/s", refused.stderr)

import fcntl
import os
import subprocess

from harness import ROOT


def test_the_demo_shares_keeps_its_promises_and_exits_when_not_on_a_terminal(tmp_path):
    demo = subprocess.run(
        [ROOT / "scripts" / "demo", tmp_path], capture_output=True, text=True, timeout=600
    )
    assert demo.returncode == 0, demo.stdout + demo.stderr
    assert "Promises kept" in demo.stdout and "Sharing" in demo.stdout
    assert demo.stdout.splitlines()[-1].split()[0] == "Console"
    assert not list(tmp_path.glob("cluster/run/*.pid"))


def test_a_second_demo_leaves_the_first_ones_cluster_alone(tmp_path):
    (tmp_path / "cluster").mkdir()
    first = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(first, fcntl.LOCK_EX)
    demo = subprocess.run([ROOT / "scripts" / "demo", tmp_path], capture_output=True, text=True)
    os.close(first)
    assert demo.returncode == 1 and "already" in demo.stderr
    assert (tmp_path / "cluster").exists()

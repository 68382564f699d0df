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

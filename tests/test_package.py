"""The Debian package, unpacked away from the checkout and run as its units would run it."""

import configparser
import json
import os
import random
import re
import shlex
import subprocess

import pytest

from film_checks import make_film
from harness import KVOD, ROOT, wait_until
from test_manual import INSTALLED

NODES = {"store": 3, "server": 3, "access": 2, "gateway": 1}


def output_of(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    package = output_of(ROOT / "packaging/debian/build", KVOD, folder, text=True).strip()
    assert "libavformat" in output_of("dpkg-deb", "--field", package, "Depends", text=True)
    output_of("dpkg-deb", "--extract", package, folder / "root")
    return folder / "root"


@pytest.fixture(scope="module")
def kvod(root):
    """Runs commands on the sample cluster, moved to addresses that `kvod up` never uses."""
    file = root / "etc/kvod/cluster.toml"
    file.write_text(
        file.read_text()
        .replace("127.0.0.", f"127.255.{random.randrange(256)}.")
        .replace("/var/lib", f"{root}/var/lib")
        .replace("# ttl = 16", "ttl = 0")
    )

    def run(*arguments):
        environment = {**os.environ, "KVOD_CLUSTER": str(file)}
        return subprocess.run(
            [root / "usr/bin/kvod", *arguments], stdout=subprocess.PIPE, env=environment, cwd=root
        )

    run("keys").check_returncode()
    nodes = []
    try:
        for role, count in NODES.items():
            unit = configparser.ConfigParser(interpolation=None)
            unit.read(root / f"lib/systemd/system/kvod-{role}@.service")
            command = unit["Service"]["ExecStart"]
            for number in range(count):
                words = shlex.split(command.replace("%i", str(number)))
                nodes.append(subprocess.Popen([f"{root}{w}" if w[0] == "/" else w for w in words]))
        wait_until(lambda: json.loads(run("status", "--json").stdout)["healthy"])
        yield run
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def test_it_carries_its_licence_and_changelog(root):
    version = output_of(root / "usr/bin/kvod", "--version", text=True).split()[1]
    changelog = (root / "usr/share/doc/kvod/CHANGELOG.md").read_text()
    assert re.search(r"\d+\.\d+\.\d+", changelog)[0] == version, "not the newest that it names"
    assert len(list(root.parent.glob(f"kvod_{version}_*.deb"))) == 1
    assert "Apache License" in (root / "usr/share/doc/kvod/copyright").read_text()


def test_it_carries_every_page_that_its_manual_links_to(root):
    manual = root / "usr/share/doc/kvod"
    assert [page for page in INSTALLED if not (manual / page.relative_to(ROOT)).exists()] == []


def test_it_sets_the_socket_buffers_that_the_doctor_wants(root):
    settings = (root / "usr/lib/sysctl.d/30-kvod.conf").read_text()
    limits = dict(re.findall(r"^net\.core\.(\w+) = (\d+)$", settings, re.M))
    assert limits == {"rmem_max": str(4 << 20), "wmem_max": str(4 << 20)}
    assert limits["rmem_max"] in (root / "usr/share/doc/kvod/docs/deployment.md").read_text()


def test_it_carries_the_scenarios_that_its_manual_names(root, tmp_path):
    plan = [root / "usr/bin/kvod", "plan", "scenarios/friday-small.toml", "--out", tmp_path]
    assert "Server streams" in output_of(*plan, cwd=root / "usr/share/kvod", text=True)


def test_the_sample_cluster_ingests_and_plays_a_film(kvod, tmp_path):
    kvod("ingest", make_film(tmp_path / "Short.mp4")).check_returncode()

    played = kvod("watch", "Short", "--output", "-")
    played.check_returncode()
    decode = "ffmpeg -v error -i - -map 0:v -f framecrc -".split()
    lines = output_of(*decode, input=played.stdout).splitlines()
    assert len([line for line in lines if not line.startswith(b"#")]) == 100


def test_the_unit_gives_no_node_a_folder_that_goes_when_it_stops():
    lines = (ROOT / "packaging" / "debian" / "node.service").read_text().splitlines()
    keys = {line.partition("=")[0] for line in lines}
    assert "ExecStart" in keys
    assert not keys & {"PrivateTmp", "DynamicUser", "TemporaryFileSystem"}


def test_it_makes_room_for_a_neighbor_for_each_group_and_box(root):
    settings = (root / "usr/lib/sysctl.d/30-kvod.conf").read_text()
    limits = dict(re.findall(r"^net\.ipv4\.neigh\.default\.(\w+) = (\d+)$", settings, re.M))
    assert int(limits["gc_thresh3"]) >= 2 * int(limits["gc_thresh2"]) >= 2 * 70_000


@pytest.fixture
def control(root, tmp_path):
    [package] = root.parent.glob("kvod_*.deb")
    output_of("dpkg-deb", "--control", package, tmp_path / "control")
    return tmp_path / "control"


def test_an_install_gives_its_user_the_state_folder_that_the_doctor_checks(control, tmp_path):
    """The commands that need root only say what they were asked."""
    for command in "adduser", "chown":
        (tmp_path / command).write_text(f'#!/bin/sh\necho {command} "$@"\n')
        (tmp_path / command).chmod(0o755)
    environment = {"DPKG_ROOT": tmp_path, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    state = tmp_path / "var/lib/kvod"
    for _ in "install", "upgrade":
        asked = output_of(control / "postinst", "configure", env=environment, text=True)
        assert asked.startswith("adduser ") and asked.endswith(f"chown kvod:kvod {state}\n")
        assert state.is_dir() and state.stat().st_mode & 0o777 == 0o750


def test_an_upgrade_stops_and_restarts_no_node(root, control, tmp_path):
    """It runs the scripts that dpkg would, and reads the rule as needrestart does."""
    for command in "adduser", "chown", "systemctl":
        (tmp_path / command).write_text(f'#!/bin/sh\necho {command} "$@"\n')
        (tmp_path / command).chmod(0o755)
    environment = {"DPKG_ROOT": tmp_path, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    (tmp_path / "run/systemd/system").mkdir(parents=True)

    def asked_of_systemd(script, action):
        # Only a real install may set this machine's kernel parameters.
        text = (control / script).read_text().replace("/lib/systemd/systemd-sysctl", "true")
        said = output_of("bash", "-c", text, script, action, env=environment, text=True)
        return re.findall("^systemctl (.*)", said, re.M)

    assert asked_of_systemd("prerm", "remove") == ["stop kvod-*@*.service"]
    assert [asked_of_systemd(*step) for step in (
        ("prerm", "upgrade"), ("postrm", "upgrade"), ("postinst", "configure"))] == [
            [], [], ["daemon-reload"]]
    rules = 'do $ARGV[0]; print $nrconf{override_rc}{$_} for grep "kvod-store\\@0.service" =~ $_, '
    assert output_of("perl", "-e", rules + "keys %{$nrconf{override_rc}}",
                     root / "etc/needrestart/conf.d/kvod.conf") == b"0"


def test_a_purge_leaves_no_unit_to_start_at_the_next_boot(control, tmp_path):
    wants = tmp_path / "etc/systemd/system/multi-user.target.wants"
    wants.mkdir(parents=True)
    for unit in "kvod-store@0", "kvod-access@12", "ssh":
        (wants / f"{unit}.service").symlink_to(f"/lib/systemd/system/{unit}.service")
    for action, left in ("upgrade", 3), ("remove", 3), ("purge", 1):
        output_of(control / "postrm", action, env={**os.environ, "DPKG_ROOT": tmp_path})
        assert len(list(wants.iterdir())) == left

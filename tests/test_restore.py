"""Whatever the order of changes, backups, outages and losses, a restore ends with the newest."""

import random

import pytest

from film_checks import ffmpeg, make_small_film, picture_checksums
from harness import wait_until
from machines import MEMBERS, STREAMING, Machines
from players import Fetcher, hls_url
from walled import Walled

HUB = ["access:0", "access:1"]
KEPT = "id", "name", "retired", "labels", "licence_closes", "poster", "subtitles"


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path / "state") as running:
        running.switch_off("gateway:0")
        yield running


def catalog(machines):
    titles = machines.json("titles")["titles"]
    return {title["id"]: {key: title[key] for key in KEPT} for title in titles}


def await_copies(machines):
    """Until every running node has the catalog on its disk. They hear of changes in order."""
    mark = f"mark-{random.getrandbits(64)}"
    machines.kvod("titles", "label", "marker", mark)
    files = [machines.folder / node.replace(":", "-") / "catalog"
             for node in STREAMING if node in machines.running]
    wait_until(lambda: all(file.exists() and mark.encode() in file.read_bytes() for file in files))


def make_poster(path, colour):
    ffmpeg("-f", "lavfi", "-i", f"color={colour}:s=32x48", "-frames:v", 1, path)


def test_nothing_builds_on_a_lost_catalog(machines, tmp_path):
    film, backup = make_small_film(tmp_path / "film.mp4", 1), tmp_path / "backup"
    machines.kvod("ingest", film)
    machines.kvod("backup", backup)
    good, before = backup.read_bytes(), catalog(machines)
    machines.await_copies_of_the_catalog("film")

    machines.switch_off(*STREAMING)
    machines.empty_the_store()
    assert "restore it, or name a new file" in machines.kvod("backup", backup, expect=1).stderr
    machines.switch_on(*STREAMING)
    for command in (("ingest", film), ("ingest", film, "--name", "new"), ("backup", backup),
                    ("backup", tmp_path / "new")):
        assert "lost its catalog" in machines.kvod(*command, expect=1).stderr
    assert backup.read_bytes() == good
    machines.kvod("restore", backup)
    assert catalog(machines) == before
    assert machines.json("ingest", film)["work"] == "already there"


def test_a_purge_waits_for_a_viewing_that_is_newer_than_the_restored_backup(machines, tmp_path):
    machines.switch_on("gateway:0")
    machines.add_film("paused", 90)
    machines.kvod("backup", tmp_path / "backup")
    machines.wait_until_healthy()
    url = hls_url(machines, 31, title="paused")
    player = wait_until(lambda: (tried := Fetcher(url)).status == 200 and tried)
    player.read("0-0.ts", "0-1.ts")
    wait_until(lambda: machines.json("subscriber", "show", 31)["positions"])
    player.connection.close()
    wait_until(lambda: not machines.json("sessions", 31)["sessions"])
    machines.empty_the_store()
    machines.kvod("restore", tmp_path / "backup")
    machines.kvod("titles", "retire", "paused")
    machines.wait_until_healthy()
    assert "subscriber 31" in machines.kvod("titles", "purge", "paused", expect=1).stderr
    servers = [node for node in STREAMING if node not in HUB]
    for nodes, reason in (HUB, "subscriber 31"), (servers, "has run for long enough"):
        machines.switch_off(*nodes)
        machines.switch_on_and_wait(*nodes)
        assert reason in machines.kvod("titles", "purge", "paused", expect=1).stderr
    player.read("0-2.ts")


def test_a_purge_waits_for_a_grant_at_a_node_that_missed_the_retirement(tmp_path):
    with Walled(tmp_path) as cluster:
        def addresses(nodes):
            return "{ " + ", ".join(map(cluster.ip, nodes)) + " }"

        cluster.kvod("ingest", make_small_film(tmp_path / "advert.mp4", 9))
        url = hls_url(cluster, 32, title="advert")
        wait_until(lambda: "#EXTM3U" in cluster.run("curl", "-s", "--noproxy", "*", url))
        wait_until(lambda: not cluster.json("sessions", 32)["sessions"])
        cluster.drop(f"ip saddr {addresses(MEMBERS)} ip daddr {addresses(HUB)}")
        cluster.kvod("titles", "retire", "advert")
        assert "subscriber 32" in cluster.kvod("titles", "purge", "advert", expect=1).stderr


def test_a_purge_waits_for_a_grant_at_a_node_that_has_restarted(machines):
    machines.add_film("advert", 9)
    machines.switch_on("gateway:0")
    machines.wait_until_healthy()
    url = hls_url(machines, 32, title="advert")
    wait_until(lambda: (tried := Fetcher(url)).status == 200 and tried).connection.close()
    wait_until(lambda: not machines.json("sessions", 32)["sessions"])
    machines.switch_off(*HUB)
    machines.switch_on_and_wait(*HUB)
    machines.kvod("titles", "retire", "advert")
    assert "subscriber 32" in machines.kvod("titles", "purge", "advert", expect=1).stderr


def test_posters_and_subtitles_that_no_backup_has_come_back(machines, tmp_path):
    (tmp_path / "en.srt").write_text("1\n00:00:00,100 --> 00:00:00,900\nThe train is late.\n")
    (tmp_path / "film.toml").write_text('poster = "poster.png"')
    make_poster(tmp_path / "poster.png", "red")
    ffmpeg("-i", make_small_film(tmp_path / "plain.mp4", 1), "-i", tmp_path / "en.srt",
           "-c", "copy", "-c:s", "mov_text", tmp_path / "film.mp4")
    machines.kvod("ingest", tmp_path / "film.mp4", "--name", "older")
    machines.kvod("backup", tmp_path / "backup")
    make_poster(tmp_path / "poster.png", "blue")
    machines.kvod("titles", "describe", "older", tmp_path / "film.toml")
    machines.kvod("ingest", tmp_path / "film.mp4", "--name", "newer")

    def attached():
        return [machines.kvod("export", name, *what, "--output", "-", errors="replace").stdout
                for name in ("older", "newer") for what in (["--poster"], ["--subtitles", 0])]

    before = attached()
    wait_until(lambda: len(list(machines.folder.glob("server-*/*.attached"))) == 6)
    for source in tmp_path / "backup", "--from-nodes":
        machines.empty_the_store()
        assert "without_attachments" not in machines.json("restore", source)
        assert attached() == before


def test_a_file_is_known_by_its_contents_after_a_restore_from_the_nodes(machines, tmp_path):
    film = make_small_film(tmp_path / "movie.mp4", 1)
    film.with_suffix(".toml").write_text('title = "Nihgt Train"')
    machines.kvod("ingest", film)
    machines.await_copies_of_the_catalog("Nihgt Train")
    machines.empty_the_store()
    machines.kvod("restore", "--from-nodes")
    film.with_suffix(".toml").write_text('title = "Night Train"')
    assert 'master of "Nihgt Train"' in machines.kvod("ingest", film, expect=1).stderr
    assert machines.json("ingest", film, "--id", "Nihgt Train")["work"] == "already there"
    moved = film.rename(tmp_path / "moved.mp4")
    assert machines.json("ingest", moved)["work"] == "already there"


def test_changes_after_a_restore_keep_those_that_only_an_absent_node_remembers(machines, tmp_path):
    for name in "marker", "renamed", "replaced", "restated", "retired", "withdrawn":
        machines.add_film(name, 1)
    machines.kvod("backup", tmp_path / "backup")
    await_copies(machines)
    machines.switch_off("access:0")
    make_poster(tmp_path / "poster.png", "red")
    (tmp_path / "new.toml").write_text(
        'licence_closes = 2001-01-01T00:00:00Z\nlabels = ["adult"]\nposter = "poster.png"')
    for name in "renamed", "replaced", "restated":
        machines.kvod("titles", "describe", name, tmp_path / "new.toml")
    poster = machines.kvod("export", "replaced", "--poster", "--output", "-", errors="replace")
    wait_until(lambda: len(list(machines.folder.glob("server-*/*.attached"))) == 9)
    machines.kvod("ingest", make_small_film(tmp_path / "a.mp4", 2), "--name", "retired",
                  "--replace")
    machines.kvod("titles", "retire", "withdrawn")
    await_copies(machines)
    machines.switch_off(*set(STREAMING) - {"access:0"})
    for server in machines.folder.glob("server-*"):
        (server / "catalog").unlink()

    machines.empty_the_store()
    machines.switch_on_and_wait(*set(STREAMING) - {"access:1"})
    assert machines.json("restore", tmp_path / "backup")["unheard"] == ["access:1"]
    machines.kvod("titles", "rename", "renamed", "new name")
    machines.kvod("ingest", make_small_film(tmp_path / "b.mp4", 2), "--name", "replaced",
                  "--replace")
    machines.kvod("ingest", make_small_film(tmp_path / "c.mp4", 3), "--name", "withdrawn",
                  "--replace")
    machines.kvod("titles", "label", "restated")  # which changes nothing, as far as the store knows
    machines.kvod("titles", "retire", "retired")
    machines.switch_on_and_wait("access:1")
    machines.kvod("restore", "--from-nodes")

    closed = "2001-01-01T00:00:00Z"
    assert {title["name"]: (title["labels"], title["licence_closes"])
            for title in catalog(machines).values()
            if not title["retired"] and title["name"] != "marker"} == {
        "new name": (["adult"], closed), "replaced": (["adult"], closed), "restated": ([], closed)}
    assert machines.kvod("export", "replaced", "--poster", "--output", "-",
                         errors="replace").stdout == poster.stdout
    wait_until(lambda: "kvod restore" not in machines.kvod("status", expect=None).stdout)


class Operator:
    """Changes the catalog at random, and remembers what each film should show."""

    def __init__(self, machines, folder, dice):
        self.machines, self.folder, self.dice = machines, folder, dice
        self.serial = 0
        self.pictures = {}  # by id

    def fresh(self):
        self.serial += 1
        return f"{self.serial}"

    def ingest(self, name, *flags):
        film = make_small_film(self.folder / f"{self.fresh()}.mp4", self.dice.randint(1, 2))
        before = catalog(self.machines)
        self.machines.kvod("ingest", film, "--name", name, *flags)
        [id] = catalog(self.machines).keys() - before.keys()
        self.pictures[id] = picture_checksums(film)

    def change(self):
        titles = [title for title in catalog(self.machines).values() if title["name"] != "marker"]
        shown = sorted(title["name"] for title in titles if not title["retired"])
        retired = sorted({title["name"] for title in titles} - set(shown))
        kinds = ["label", "describe", "rename", "swap", "retire"] if len(shown) > 1 else []
        kinds += ["unretire", "purge"] if retired else []
        if all(f"server:{number}" in self.machines.running for number in range(3)):
            kinds += ["ingest", "replace"] if shown else ["ingest"]
        kind = self.dice.choice(kinds or ["nothing"])
        self.dice.shuffle(shown)
        print(kind, shown, retired)
        if kind == "ingest":
            self.ingest(self.fresh())
        elif kind == "replace":
            self.ingest(shown[0], "--replace")
        elif kind == "describe":
            year = 2100 + int(self.fresh())
            (self.folder / "update.toml").write_text(f"licence_closes = {year}-01-01")
            self.titles("describe", shown[0], self.folder / "update.toml")
        elif kind == "swap":
            for old, new in (shown[0], "aside"), (shown[1], shown[0]), ("aside", shown[1]):
                self.titles("rename", old, new)
        elif kind in ("label", "rename"):
            self.titles(kind, shown[0], self.fresh())
        elif kind == "retire":
            self.titles("retire", shown[0])
        elif kind == "purge":
            self.titles("purge", retired[0], "--force")
        elif kind == "unretire":  # which is refused if several films have the name
            self.titles("unretire", retired[0], expect=None)

    def titles(self, *words, **options):
        self.machines.kvod("titles", *words, **options)


@pytest.mark.parametrize("seed", [1, 2])
def test_every_change_outlasts_losses_and_restores_in_any_order(machines, tmp_path, seed):
    dice = random.Random(seed)
    operator = Operator(machines, tmp_path, dice)
    for name in "marker", "a", "b", "c":
        operator.ingest(name)
    backups = []
    for nodes_first in dice.sample([True, False], 2):
        stale = dice.sample(STREAMING, 2)
        steps = ["backup", *stale, *["change"] * 9]
        for step in dice.sample(steps, len(steps)):
            if step == "backup":
                backups.append(tmp_path / f"{len(backups)}.backup")
                machines.kvod("backup", backups[-1])
            elif step == "change":
                operator.change()
            else:
                await_copies(machines)
                machines.switch_off(step)
        await_copies(machines)
        acknowledged = catalog(machines)

        off = [node for node in STREAMING if node in stale or not nodes_first]
        machines.switch_off(*set(off) - set(stale))
        machines.empty_the_store()
        if nodes_first:
            machines.switch_on_and_wait(*off)
        restored = machines.json("restore", dice.choice(backups))
        if not nodes_first:
            assert restored["unheard"] == STREAMING
            assert "start them" in machines.kvod("titles", "retire", "marker", expect=1).stderr
            for nodes in stale, set(off) - set(stale):
                machines.switch_on_and_wait(*nodes)
                machines.kvod("restore", "--from-nodes")
        assert catalog(machines) == acknowledged
        wait_until(lambda: "kvod restore" not in machines.kvod("status", expect=None).stdout)

    for id, title in catalog(machines).items():
        if not title["retired"]:
            machines.kvod("export", title["name"], "--force", "--output", tmp_path / "film.ts")
            assert picture_checksums(tmp_path / "film.ts") == operator.pictures[id]

"""What was acknowledged can be found after a power cut: every name on the way to it is synced.

fsync(2) promises nothing of a name until its folder is synced. Most file systems do better than
that, so a real cut seldom shows the fault. This reads the system calls instead.
"""

import re
import subprocess
from pathlib import Path

from film_checks import make_film
from harness import KVOD, Cluster

CALLS = "mkdir,mkdirat,rename,renameat,renameat2,openat,fsync"


def unsynced_names(trace):
    """Every path that was made, with whether its folder has not been synced since."""
    unsynced = {}
    for line in trace.read_text().splitlines():
        if folder := re.search(r"fsync\(\d+<([^>]+)>", line):
            unsynced |= {path: False for path in unsynced if path.parent == Path(folder[1])}
        elif re.search(r"(mkdir|rename)\w*\(|O_CREAT", line):
            unsynced[Path(re.findall(r'"([^"]+)"', line)[-1])] = True
    return unsynced


def test_logs_films_and_keys_can_be_found_after_a_power_cut(tmp_path):
    trace, state = tmp_path / "trace", tmp_path / "not" / "there" / "yet"
    strace = ["strace", "-DD", "-f", "--seccomp-bpf", "-y", "-z", "-e", CALLS, "-o", str(trace)]
    with Cluster(state, under=strace) as cluster:
        cluster.wait_until_healthy()
        cluster.kvod("ingest", make_film(tmp_path / "a.mp4", picture="s=320x180:d=2"))
        unsynced = unsynced_names(trace)

    kept = [cluster.file, state / cluster.settings()["keys"]]
    for pattern in "*.asset", "wal", "db", "identity":
        found = list(state.rglob(pattern))
        assert len(found) == 3, pattern
        kept += found
    names = {name for path in kept for name in (path, *path.parents) if tmp_path in name.parents}
    # A member that copied its data had those names synced before it moved their folder.
    made_as = {name: Path(str(name).replace("/etcd/", "/etcd.incoming/")) for name in names}
    assert not [name for name in names if unsynced.get(name, unsynced.get(made_as[name], True))]


def test_a_folder_under_an_automounter_is_synced_up_to_its_mount(tmp_path):
    """As with autofs, the folder that holds the mount is writable but refuses fsync."""
    home = tmp_path / "auto" / "home"
    home.mkdir(parents=True)
    nodes = (role + ' = [{id=0, address="127.0.0.1"}]' for role in ("store", "server", "access"))
    (tmp_path / "cluster.toml").write_text("\n".join([f'keys = "{home}/new/keys"', *nodes]))
    watched = [f"--trace-path={folder}" for folder in (home.parent, home)]
    # Folders are synced from the inside out, so the second call would be the automounter's.
    strace = ["strace", "-y", *watched, "-e", "fsync", "-e", "inject=fsync:error=EINVAL:when=2"]
    mounted = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', home]
    done = subprocess.run([*mounted, *strace, KVOD, "keys", "--cluster", tmp_path],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert f"<{home}>) = 0" in " ".join(done.stderr.split())

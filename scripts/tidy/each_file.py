"""Runs clang-tidy on those of the given C++ files that are not yet known to be clean."""

import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"
STAMPS = BUILD / "lint"
FLAGS = ["-O2", "-fPIE", "-pthread", "-Wno-deprecated-declarations"]
# A verdict also depends on these files, and on the linter's version.
RULES = [".clang-tidy", "scripts/tidy/clang-like", "scripts/tidy/own_code_only.cpp"]


def precompile(headers: str) -> None:
    subprocess.run([ROOT / "scripts/precompile", ROOT / f"cmake/{headers}_headers.h",
                    STAMPS / f"{headers}.pch", *FLAGS], check=True)


def is_clean(source: Path, compile_command: str) -> bool:
    words = shlex.split(compile_command)
    headers = "test" if source.name.endswith("_test.cpp") else "common"
    stamp = STAMPS / source.relative_to(ROOT)
    stamp.parent.mkdir(parents=True, exist_ok=True)
    done = subprocess.run(
        [ROOT / "scripts/cached", ROOT / "scripts/tidy/clang-like", *words[1:words.index("-o")],
         *FLAGS, "-include-pch", STAMPS / f"{headers}.pch",
         "-MD", "-MF", f"{stamp}.d", "-o", f"{stamp}.o", "-c", source],
        cwd=BUILD, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        print(done.stdout, flush=True)
    return done.returncode == 0


def main() -> int:
    sources = [Path(name).resolve() for name in sys.argv[1:]]
    # The largest go first, so that no core waits for one at the end.
    sources.sort(key=lambda source: -source.stat().st_size)
    entries = json.loads((BUILD / "compile_commands.json").read_text())
    commands = {Path(entry["file"]).resolve(): entry["command"] for entry in entries}
    for source in sources:  # A file that only another build compiles gets the program's flags.
        commands.setdefault(source, commands[ROOT / "src/operate/commands/main.cpp"])

    STAMPS.mkdir(exist_ok=True)
    version = STAMPS / "version"
    version.write_bytes(subprocess.check_output(["clang-tidy-19", "--version"]))
    os.environ["CCACHE_EXTRAFILES"] = ":".join(str(ROOT / file) for file in [*RULES, str(version)])
    os.environ["CCACHE_COMPILERCHECK"] = "none"
    with ThreadPoolExecutor(int(os.environ["JOBS"])) as pool:
        list(pool.map(precompile, ["common", "test"]))
        verdicts = list(pool.map(lambda source: is_clean(source, commands[source]), sources))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())

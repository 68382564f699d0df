# Audit: a first day

A model that wrote none of the code followed the README and the manual, as an unprivileged user, in a fresh clone from a
local git URL. The packages were installed already, so `sudo` was not tried, and systemd did not run the units.

## What worked as written

- `make demo`, with a cold compiler cache (30 CPU-minutes in all), on a terminal and not. Ctrl-C at three stages left no process.
- `up`, `ingest`, `watch` with keys and with piped commands, the catalog in Chromium, a rolling restart, and a resume after a restart.
- A six-address cluster file written by hand, in a network namespace, with `watch` and RTSP. After its store was emptied,
  `restore` brought back the title and the position, and the film played without a new ingest.
- A first `up` on a full disk fails, and succeeds once there is room. Ctrl-C in an ingest left no scratch file.
- 53 re-saved copies of a scenario and a cluster file: 39 read alike, 14 were refused by line or key, and none was misread.

## What was found

The happy paths held. The faults were all in what a slip costs. `tests/test_mistakes.py` has most of the tests.

| Kind | Seen | Now |
|---|---|---|
| A slip destroys a file | `backup` replaced a film. `export` and `watch` emptied their output before they knew the title. `lay-out` replaced a hand-written cluster file. By reading, a second demo deleted the first one's cluster | Each replaces only its own kind of file, or only once it has the film; the demo takes a lock |
| Failure exits 0 | `watch` with no display; any command whose standard output is a full disk | Exit 1, with the cause |
| The answer is missing | `plan --sweep` printed no servers, though the sizing guide said so. Its test read only the JSON | Printed |
| Found too late | A wrong `--out` or `--targets` showed after the whole plan | Refused first |
| The cause is not named | `kvod stauts`; `veiwers`; `[audience]`; an unreadable file; a full disk; `--start 1:00` drew a number of 309 digits | Named |
| The manual skips a step | Reaching the packaged cluster; going back to a backup; the default buffer needs 141 GiB; the package had no scenarios | Added |

The README's first screen was followed again at `1295ded`, from a fresh clone, as root and with no terminal. `make demo`, `up`, `ingest`
and `watch --output` worked as written. The build took 20.6 minutes of CPU, where the README had said 15. There was no display to
watch on, and `watch` said so.

## Left as it is

- With no cluster running, commands wait 10 to 15 s before they say so. It is the patience that rides out an election.
- When etcd cannot start, `up` shows the end of its log, where the cause sits above a Go stack trace.
- `crowd` still finds a wrong `--targets` only after it has played, and written its report.
- With ffplay and no display, `watch` cannot tell that nothing is shown: ffplay exits 0.

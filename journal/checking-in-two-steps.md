# Checking a history in two steps

## The problem

A run of 70,000 viewers writes over ten million lines, on up to 1,000 machines that can each bring back
little. Yet three promises cannot be judged from one machine's lines. Whether a stall breaks `isolation`,
or a blank screen `resume`, depends on faults that may be made from outside and written down afterwards.
Whether a long wait breaks `refusal` depends on who was admitted elsewhere.

## What we chose

Each file is examined alone. That settles most promises, and leaves *suspicions*: a stall, a drought or a
wait, with the film and the access nodes concerned. A second step weighs those against the faults. A clean
run leaves almost none, so a host's *digest* is little more than its per-second series and its admissions.
A test holds the report from a digest equal to the report from the whole history.

The checkers do not read lines. A viewer's lines are first arranged into sessions and *stretches*, each
governed by one command, and the report's figures come from the same arrangement. Each checker is then a
short function with no state to keep between files.

That means holding a whole file in memory and sorting it, where a stream would do for our own histories.
We took the cost because a `frames` line is written when its run ends but dated when it began, and other
tools will write theirs in other orders.

| Reading 215,445 lines, three times each | CPU |
|---|---|
| nlohmann-json, parsing only | 0.51 to 0.54 s |
| simdjson, with sorting, all nine checkers and the figures | 0.25 to 0.29 s |

Seventy such files, 15 million lines, took 4.1 s and 0.9 GiB on a heavily loaded 32-core machine.

## What went wrong on the way

- **Sorting by time broke the film's order.** Reading the box's playout showed that, woken late, it names a
  gap "now" and then reports the frames behind it at their earlier due times. The recorder now dates such a
  gap no later than those frames.
- **One check could not fail.** "Play goes on from where the picture was" looked up the picture at the time of
  the command. When the effect came in the same instant, it found the new stretch's own first frame, and
  agreed with it. The planted-fault test for a play that leaves its place found this.
- **The recorder believed the box's times.** A box that presented a late block as if it had been on time would
  have hidden a stall. The recorder now notes when each block arrived.

## How we know that it is neither blind nor jumpy

`tests/test_check.py` spoils one line of a simulated history in ten ways, with and without the side file, and
each is caught and pinned on the right viewer.

For false alarms we simulated ten harsh variants of a small scenario: 30% loss, 60% in bursts of 50, the only
access node or the only server out for 25 s, 20,000 controls an hour, films of 1 to 6 s, and others. Eight
passed, some with tens of thousands of frames in excused gaps. The two that failed had real stalls and gaps
behind them: servers of 12 streams with a 10 s synch buffer, and films of 5 frames a second.

## What it cannot see

A history does not say which capacity a waiting command wanted. The checker blames a newcomer only if it came
to the same nearly full node, or wanted a film on the same three servers. One that shares just one server with
the waiting viewer goes unnoticed, because it may have been served by another.

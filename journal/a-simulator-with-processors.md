# A simulator with processors

## The problem

Simulated nodes were infinitely fast, so no swarm could find an overload that feeds itself. Friday collapsed on real processes while every simulation passed.

## Options

| Option | Verdict |
|---|---|
| Charge the time that the code really takes | A seed would no longer replay |
| Wrap the endpoint, as `overload_test.cpp` does | It covers no server. Answers from the disk and the store pass it by, and a datagram loses its time of arrival |
| Queue all work at the host, and charge fixed costs | Chosen |
| Make that the default | It would change the history of every seed that a test keeps. So `cluster.cpu_speed` turns it on, and `--overload` is a swarm of its own |

## The costs

They are derived from profiles of f88545f, and have not been checked against a run of the same scenario.

| Cost | From |
|---|---|
| 45 µs for a block at a server | Measured in friday-thin's ramp |
| 2.5 µs for a train | An access node's logic took 164 µs a viewer-second at 6 Mbit/s and 108 at 60 kbit/s, with about 21 trains fewer |
| 15 µs for a message, and 13 for a block at an access node | A rough split of those 108 µs over three messages and four blocks |

Policy and joins are not charged apart, so a storm costs too little. Heartbeats are not scaled down with the audience, so an idle node costs too much.

## Why `overload_test.cpp` keeps its own model

We moved its six tests to this model, at the speed at which their node is as busy in normal play. Four then failed, by a few refusals or gaps: the old model charges more for parity, and queues fewer packets.
To choose costs until they pass would change the tests' workload, so both models stay.

## What it found

Three of its first 126 seeds never settled, through [a loop that the first cure had missed](a-late-node-does-less.md). With that loop cut, seeds 1 to 300 all passed.

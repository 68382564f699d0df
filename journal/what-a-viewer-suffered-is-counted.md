# What a viewer suffered is counted

**Problem.** A model, as an operator, took both access nodes of a hub away for 16 s. Four boxes had 4 stalls and lost 1,004 frames, and their records said so. The metrics and `kvod status` said 0 and 0.

**Cause.** A node counted harm only for a session that it had taken, and a box took any answer for a count. A node that has just started answers "go elsewhere". By reading, there were three more holes:

- An answer to an earlier `Want` passed for one to a later.
- A viewer who gave up during the outage, or quit in a gap, was never counted.
- One message counted for 600 frames at most, and an outage at 60 frames a second loses more.

**Rule.** A node counts what any `Want` tells, before it decides anything, and says what it has counted. The box owes the rest until some node has said so, also after its session.

| Option | Verdict |
|---|---|
| Only the box waits for an explicit count | Released boxes would still lose the outage |
| **The node counts at its door, and confirms** | Taken. Any answer then does follow a count, so released boxes are cured of the case that was seen |
| Count from the store's records, which merge exactly | A minute late, and blind while the store is down |
| Count a closing save's figures | That save goes to every node in turn while the store is down, and is given up after 5 s |
| **A `HarmReport` after the close**, every 5 s until a node answers | Taken. It is sent only if something is owed |

On real processes the operator's script now passes, in one run. `Counting.*` has the three cases at six timings each.

**Cost.** A table entry for each screen that has suffered in the last ten minutes, and one field in a `Status` until the box has heard it.

The added bytes move simulated times, which turned the evening of seed 880027 to one stall of 47 ms. On 32 other seeds of that evening, 3 break `isolation` with this change and 4 without, with 3,091 stalls against 3,385.

**Limits.** Nodes share no count. So harm is counted twice if a node hears of it, all its answers are lost, and the box then moves. It is not counted if the box loses power first, or `kvod watch` exits first. A released box tells nothing after its close.

## Refusals

A refused resume asks every peer whether it knows of an earlier session, and each "no" counted: 1,197 refusals where boxes had 895. A `Want` that says it was refused elsewhere now adds none.
Test: `Field.ARefusedResumeIsCountedOnceThoughItAsksEveryNode`.

## Health

A server's `/health` failed only while it drained or waited for the store. It now also fails when no viewer could be served from it: it has heard no access node for 5 s, its disk answers no read, or it has lost the disk of all its films.
An access node already failed when it heard too few servers. Failing on every fault was rejected, since a balancer would then drop nodes that can still serve, as for one lost film.

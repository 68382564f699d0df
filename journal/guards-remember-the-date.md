# Guards remember the date

**The problem.** With one member down, a command has two clocks to go by, and its own broke the tie. On a member's machine that is the member's clock again, so one wrong clock misdated a `block` or a title's change.
[The last cure](bug-forget-counts-one-clock-twice.md) made `forget` refuse, but a block cannot wait.

It had been put down to "of two clocks, nobody can tell which is wrong". That holds only for a process that has just started. A node that heard all three keeps the absent member's offset, and runs on by its steady clock.

| Option | Why not, or why |
|---|---|
| Refuse | The subscriber goes on watching |
| Ask a server for the third date | It may share the wrong machine, or be down, and the store's client knows no servers |
| Take the latest date in the store | It bounds the date only from below |
| **Each guard keeps the agreed date as a node does, and tells it beside its own** | Chosen. What the guards remember breaks the tie. If they differ or have none, the command's own clock does, as before |

A guard's memory comes only from the members' own clocks, so no hearsay feeds itself. A lone member's memory does not confirm its own clock. `forget` still refuses, as it cannot be undone.

**Cost.** A thread in each guard, and three requests every 10 s.

**What is left.** Both guards must have restarted since the third was last heard, with one clock wrong all that while. That is a member down, a wrong clock and two restarts.

**Tests.** `test_a_block_is_not_dated_by_a_members_wrong_clock`, which was expected to fail, and `AgreedClock.WhatTheGuardsRemember*`. A title's change takes its date from the same function.

# Half-failed links that still harm viewers

Figures are simulated.

| What | Tried | What is left |
|---|---|---|
| A node drops film for 3 s in every 9 (810132) | [Probation](bug-boxes-went-home-to-a-node-that-failed-under-load.md) keeps those who left away | Boxes with a long lead never leave, and one that jumps in a bad spell can stall |
| A box jumps or starts on a half-failed node (evenings 850991, 870094 and 870102, and variants 8234, 9125 and 9130 of the audit's `grey`) | Only traced | The grant ends the old feed, the new film takes a second or more, and the box moves only after that |

## Later attempts

| What | Traced to | Tried | Result |
|---|---|---|---|
| A jump on a narrow node stalls (`box-starts-on-a-narrow-node`) | The box had under a second of the old film, and the start took longer | The node says that its link is narrow, and the box holds its command back for up to 4 s, until it has 1.5 s | Kept: 3 of 15 seeds fail in the first 90 s, for 7 in the whole. Starting only on 0.9 s of film, alone, gave 8 of 16; with the hold it gave 2, but delayed a first picture past its promise |
| `narrowed-link` stalls | In seed 26, boxes that jumped began on 8 frames, by a forecast, and the next block came 0.5 s late. The node had not told them that its link was narrow | The same | That seed did not change |
| A box whose first film was lost has none for 10 s | Its repeated start waited like a control, until the interruption gave it a failure's rank | It claims that rank after 3.5 s, unless its node is busy. Setting the flag did nothing until the command was made afresh too | Kept: no box waits so on 32 seeds. Three still fail, for five, by a stall or one block's gap just after the 5 s. At first rebooted boxes that were only queued claimed it too, and two fault tests failed |
| A node dies just after a start (`node-dies-as-boxes-start`) | The box has less film than a failover takes | Every start waits for 0.6 s of film | No stall on four seeds, for nine. But the median jump takes 156 ms for 102, and the p99 35 to 60 ms more. Not kept: those stalls of under 0.3 s break no promise, and every jump would pay |
| Two nodes fill a street (`two-nodes-fill-a-street`) | A guest is held only to its new node's share | It waits while the old node still reports its leases | The budget broke on 3 of 32 seeds, for 24, but 30 then broke `isolation`, and most `resume`. Not kept. The old node must be told through a server to stop, which is not built |
| A node that is held up at every turn overfills a queue (`HeldUpNode`) | A group that is behind sends several trains at once | One train a turn | The queue holds 33 KB, for 99, but only 150 trains leave, for 336, so the whole crowd would starve. Not kept. It takes pacing by the kernel |
| A modem retrains | A box's line is an option that is fixed at its opening, so no box has a new rate to tell | Only read | |

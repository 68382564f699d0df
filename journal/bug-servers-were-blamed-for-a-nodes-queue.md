# Servers were blamed for a queue before their node

**Found by:** A tester (a model), with `tbf` and 80 ms of queue before a lone node, at 80 streams for a budget of 150.

**How it showed.** Three sound servers cut themselves to a few streams each, `kvod status` named them, and viewers had gaps.

**Cause.** A server judges its link by the delay to its nodes, and with one node it cannot tell whose queue that is. The node judged its intake only by loss, which a long queue puts off.
By reading, `is_leap_due` and `some_are_spared` had no part in it, since only access nodes used them. A simulated pair blamed no server.

**Cure.** A link already knows how long each frame was on its way. If those of all servers, and at least two, wait alike, the queue is the node's.

- The node says so in its frames, and a server then makes no first cut. If several nodes say so, the server believes none.
- A queue of over 20 ms that stands for 0.3 s, while as much arrives as in any burst, is a finding. The node shuts its door and rations starts.

| Simulated: four seeds of a lone node, as 120 viewers arrive | Seeds that blame a server | Stalls; frames in gaps | The same behind 200 ms | Frames in gaps, if it narrows only once all play |
|---|---|---|---|---|
| Before | 4 | 33; 96 | 211; 6,644 | 65,006 |
| The node only owns up, for 5 s at most | 2 | 12; 0 | 206; 7,033 | 105,573 |
| It makes a finding too, and owns up only while its feeds fit. This was kept | 0 | 0; 0 | 0; 0 | 65,632 |

The first try was worse where the feeds alone are too many, since only servers can shed those.

| Real processes, once each, on busy cores | Before | After |
|---|---|---|
| The switch floods multicast | 23 stalls, 996 frames in gaps; all servers blamed | No stall or gap; **all servers still blamed** |
| It floods none to the node | 17 stalls, 188 frames in gaps; all servers blamed | No stall or gap; no server blamed |

**Cost.** One new field in a link's frame, which older programs ignore. Two more are by reading, and were not run. If all of a lone node's servers have links that are full alike, the node may be named for them.
If the route to a large and steady node grows by over 20 ms, it may refuse newcomers for a few minutes.

**Left.** A flooding switch brings the servers' padding to the node's queue, which is the likely reason that their trials still find them narrow. That has no test.
A node with one server cannot tell either. A link that narrows under a steady load is still blamed on the servers: `IntakeThatQueues.ExpectedToFail*`.

**Tests.** `IntakeThatQueues.IsFoundByItsNodeBeforeFilmIsLostAndNoServerIsBlamed` and `tests/network-faults narrow-intake`. Both failed before.

## Later: a link that narrows under its load

The node's finding needed as much to arrive as ever had, which a link that has narrowed never brings. A longer route delays all servers' film and loses none, and a lossy link loses it and delays none. So a shared queue with shared loss now names the node's link too.

It changes no limit, since the first try above showed that only the servers can shed feeds. They still cut themselves by their own meters. But a node now says in its frames that its link is narrow, and a server whose every node says so reports no `link_narrow`.
`IntakeThatQueues.IsFoundIfItNarrowsUnderASteadyLoad` had failed on four seeds of four. It now passes on all, and also asks that no server is blamed.

**One server and one node.** All that either end can measure is delay and loss on the one path between them, and those are the same wherever on it the queue is. The server's sentence now says that the link may be the node's. That sentence has no test.

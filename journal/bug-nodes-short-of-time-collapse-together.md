# Access nodes that were short of processor time collapsed together

**Found by:** A model, on twenty virtual machines. [Leases on real links](real-links.md) has the three cures that failed then.

**How it showed.** On one machine: five real access nodes pinned to one core, 900 viewers at 6 Mbit/s arriving over 40 s, a rewind storm, and one node paused for 3 s.
Play collapsed at 369 viewers, before the storm, and never recovered. 59% of all frames were gaps, while the servers sent up to 1,400 streams.

**Causes.**

1. A node judged its strain by its main thread's running time. Five nodes on a core each looked idle, and so does one whose workers have filled the machine.
2. Nothing was done under 100 sessions, and nothing was kept for a peer's viewers. Starts and adoptions were leased from the whole budget until the node was late.
3. A late node lowered its sender's pace along with its leases. The sender may send only 7 ms of its pace in a turn, so with turns of 200 ms it sent 5 streams of the 80 that it had leased. Servers had the same mistake.

**Fix.** Strain is the busiest thread's running and waiting, so it covers what the node takes in. `ProcessorLimit` projects from it how far the work may grow. That is an allowance in the budget, which holds back new leases and takes none away.
Newcomers are refused while the node could not take its share of a peer's viewers. In a strained hub every backlog is leased as a start. The sender keeps the link's pace.

**What failed, and wrong guesses.**

- The allowance as the node's capacity was not built. The hub would keep room for a failure out of it, and admitted viewers' controls would wait for good on a busy machine.
- Admitting by the strain of the last half second let the waiting crowd in at every lull: 515 viewers, and then a collapse of 15 s. Admission now goes by recent peaks, and opens slowly.
- Leasing every backlog, with little left for starts, slowed a lone node's recovery on all of six simulated seeds. So we eased both for all nodes, and let them open by up to 19% a second.
  That collapsed in three runs of three, at 442 to 645 viewers. In two of them the servers and boxes were starved as well. Only a lone node has the easier rules now.
- A lone node that was starved for 8 s is well after 7 to 14 s, in the simulation. Its test allows 8, so it passes on about half of all seeds. Neither more room nor less, nor taking the allowance away, changed that.
- We took turns of 600 ms for the policy's work. A profile showed nine threads of the store's client setting up TLS, each with as large a share of the core as the loop.

**Result.** Five runs of five had no gap, and 0 to 6 stalls, beside other work on the same cores.

**Cost.** Viewers who are refused. Nodes that can carry about 500 in steady play had 299 to 420 in the storm (run). With one peer, a node stops at about half of its processors. Reading the threads' times ten times a second is new work for the loop.

**Tests.** `Overload.NodesThatAreAllShortOfTimeBearAStormAndThePauseOfOne`, in virtual time with a cost for each message and byte: without the limit it ends with 39,279 frames in gaps, and rising. `Processors.*`, `StrainMeter.*`. The case on real processes is tests/short_of_time.py, outside `make test`.

# A recorder without threads

**Problem.** The recorder lost film in every audit. Its model test had its own copy of the sequencing of `Take`, `Steward`, `Panel` and `Learner`, so what shipped ran only in real time. A take had eight threads, and read its order and its figures under a lock at each step.

**The design.** Those four take events and a time, and return calls and a deadline.

| Logic | Its I/O |
|---|---|
| `Take`, with its `Steward` and their two `Panel`s | `TakeDriver`: one thread, the listener and the spool. Its one lock guards a copy of the take's report |
| The calls of any panel | `Switchboard`: a connection and a thread for each call that is under way |
| `Learner`, one for each recording | `LogKeeper`: one thread for all |

Decoding and encoding stay in the take's turn, and may take longer than a voter is given. So a turn either works or asks, and never two of work in a row. A call's time would otherwise run out before it was sent, and the steward would starve behind a backlog.

| Weighed, and not built | Why not |
|---|---|
| Coroutines, which would have kept the old order of the code | Nothing else here has them, and named phases can be asserted |
| The cutter on a thread of its own | A block must stay as it was laid out while the voters have it, which brings the locks back |
| Switches in the product that break each rule | The model breaks them on the wire, or in the order |

**Cost.** The slowest voter's next request waits while the take encodes. Its server fetches the block from its peers meanwhile.

**The model** now runs real takes, cutters and learners on 115 s of small pictures, with no sound, and checks the finished title picture by picture. A seed takes about a second of a core. It still stands in for `Recorder`'s following of the order, the listener, the spool's files, the store and `Replay`, and its order begins with a format.

| Faults | Must hold |
|---|---|
| One at a time, of thirteen kinds | No slate in the live edition, every picture in the finished title, every block on each voter |
| Outages of all servers, while one recorder loses its feed, by paths that may differ | The same |
| Tangles of the network; or any faults at once, but for the loss of a disk | No block changes, and the title has each block that any recorder heard whole |
| Any at once | It ends, if need be on the operator's word. No block changes, unless it was given up |

A block is given up only if no disk has it, mounted or late. That also takes the operator's word, or else that a recorder which ran through that block has had no majority for two minutes. The model counts the answers to roll calls on the wire, and does not ask the steward.

Twelve rules are broken on purpose, and each does harm.

It costs about ten minutes of a core. In a profile of 25 seeds, 43% was the real takes, mostly their cutters, and 11% the coding of a sound that the model drops. Nothing else stood out, so it stays.

**Wrong at first.**

- Three of the old sabotages did no harm in the minutes that we gave them. The real steward waits 10 s to replace a voter, where the copy waited 3, and the real learner is quicker. So the model gained tangles, and learners of uneven pace. The third, an order that goes back, needs faults at once, since a running take remembers its voters.
- After the programme's second 120, the model forgave the change of any block that no other mounted log had. That took in disks that were only late, and a steward's two minutes begin when it loses its majority. An independent reader found it. The 250 seeds pass without that excuse, so it had hidden nothing in them.
- We first counted the two minutes from the last block that was shown. But each steward has its own wait: in a run with a broken rule, one had lacked a majority from about 25 s, while blocks were shown until 48 s. So a disk that goes missing late in that wait gets only the rest of it, and by the code none if its server was down throughout. The manual now says from when the wait counts.
- Without bids, no picture was lost either, since a flawed block also waits 2.5 s after an outage. Bids matter once the paths differ.
- We asked that a recording end by itself if no disk is lost. One seed in 50 did not: all three voters lost their seats in turn while it was halted, and each was seated from the next block. That takes `disks-gone`, and loses nothing. `kvod status` had said only "catching up", and now names the command.

## A recorder that is back without its disk

It said that it had nothing, and the title was finished with slates for its backlog. That takes two faults or more, but the same power cut can cause them. Each spool now has a drawn label, which the order notes. A recorder with another label, or none, accounts for nothing until that spool is back or the operator says `disks-gone`. A label for the whole folder would have had to outlast its orders. What it spools under the mount point meanwhile is hidden once the disk is mounted, so only its twin has that.

## Not done

A recorder still reads every order twice a second, and a new order reads them all once, though it no longer looks up each finished one's title. The plan: a watch that only names the orders to read again, a full reading when the watch or the store changes, and a round that handles those near their time and a fixed share of the rest.

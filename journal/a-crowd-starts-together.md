# A crowd starts together

## The problem

A service group counts a crowd as one stream, so 300 boxes fit a group of 100. But each box began with a unicast start of 2.4 s of film, from the group's spare, and those took turns.
A model, as a tester on real processes, cut such a street's power: the last picture came 20 to 25 s after its admission. A hub's return and a storm of jumps wait in the same line.

The boxes do not want the same blocks. Each resumes from its own last save, so their places cover 10 s, and they come over several seconds.

## The options

| Option | Verdict |
|---|---|
| Admit only as many as could start in 5 s | It gives up the sharing that the group is for. Not built |
| Multicast a backlog to those whose first block is the same | 20 blocks and 2 nodes make 40 starts for each moment of arrival, which is all the spare. Not built |
| Grant at once, and bring the lead on a second stream beside the first | A box asks for each block that has not come 130 ms after its grant, and flees after 0.8 s. Not built |
| Give the viewer a picture in the future, and announce its grant then | Small, but the old picture of a jump would have no film meanwhile. Not built |
| **Send the lead before the grant, on a short stream that passes the place anyway** | Built |

A box keeps any film near the place that it has asked for, and joins any group that its node names, granted or not. By its source, the box of 3.0.0 does too, so the wire is unchanged.
The request stays in the queue, and the old picture's streams go on. When the lead has been sent, the request is tried as if the box had it in hand, and needs no start.

The streams' phases are whole seconds. So nobody looks for a crowd: all who wait for about the same blocks compute the same phase. Their pictures then begin in one second of phase too, so they share a stream and reserve as a crowd.

## What each step gained

**Simulated**, with 300 boxes on two nodes in a group of 100, at 200 kbit/s, on one seed. A start that fails is counted until its box gives up, at about 10 s.

| Step | Reboots in 4.5 s: longest start; stalls | The hub returns | Jumps in 5 s: median; longest |
|---|---|---|---|
| Unicast starts | 10.4 s; 129 | 167 late | 5.7; 12.8 s |
| Shared starts for those who have had to wait | 10.2 s; 280 | 211 late | 3.0; 4.1 s |
| They engage by the length of the line | 4.3 s; 61 | None late, unless it was cut off: 136 | 3.1; 4.1 s |
| Their riders do not merge for 3 s | 4.3 s; 0 | The same | The same |
| They may use all the spare, and a control rides two | 4.3 s; 0 | None late | 2.0; 3.1 s |

- **Waiting was the wrong sign.** A hub's boxes come within 0.1 s. The first 45 took slow unicast starts, which held all the spare for 3 s. And a few boxes that jump together would have waited 3 s, in place of one.
  So a node adds up how long unicast starts would take for all who have asked, and shares them beyond 1.5 s. A group of 300 streams never gets there with this crowd.
- **Merging undid it.** A line hears four groups. One that it has left counts for 2.2 s, and the node that a rebooted box may have left counts as two. Boxes that merged at once could join nothing, and were owed 200 streams of copies.
- **One stream was too slow for a control.** It takes up to 3.8 s: 0.3 to join, up to 1.5 until the frame comes by, and 2 for the lead. With the link idle meanwhile, 36 jumps broke `refusal`.
  A box that also rides the stream a second ahead has its lead in 2.8 s at most. A rebooted box's line has no room for that.
- **More seeds, and a street that keeps pressing keys, broke 3 runs of 20,** where unicast starts had only been slow. Policy now asks how many groups a line can still join, before a shared start and before a merge in a group with little room.
  A crowd that merged in one regrouping asked for 70 streams of repair, so its merges are spread over 9 s. And controls may neither open nor prolong a shared start beyond the starts' usual share of the spare, which had left none for repair.

Before those last changes, the reboots also kept every promise at 6 Mbit/s with 1% loss, at 5% loss, with boxes of 4 s and 16 s, and within 0.5 s. Jumps that are spread over a minute of film take up to 8.3 s, against 20.9.

## What is left

- **A hub of four nodes.** Each node needs its own stream for each second of phase, and has a quarter of the callers. 85 of 300 are late, against 194. Phases 2 s apart would halve that cost, if a rebooted box could ride two.
- **Only service groups have it.** A node whose own link or processors are short of starts could use it too. That was not tried.
- A picture whose clock goes on in a gap has no fixed frame to wait for. Nor is it for newcomers, who can be refused.
- A jump's box needs 3 s of free memory beside its old picture's film, so boxes of 4 s take unicast starts.

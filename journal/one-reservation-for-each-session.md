# One reservation for each session

## The problem

The hub's account refused viewers beside room. A pair of 1,000 viewers on nodes of 1,250 streams held 796 of them, and refused 2,920 openings (simulated, `pair-with-a-quarter-to-spare`).
Its rules were spread over five files, and each change of a viewer had to be counted out and in again by hand, in floating point, with 33 clamps at zero to hide a miss.

## What we found

| Cause | Cure |
|---|---|
| A box that hears no multicast counted for two streams: its own, and one more for not sharing. With two such boxes in five, 1.25 streams for each viewer could never be enough | It reserves one stream, and is in no crowd |
| A paused viewer was counted four times: in a standby ledger at each hop, and in a sum at each | The session keeps its reservation through a pause, and each hop keeps one sum. The standby ledger and its feeds are gone |
| The synch buffer's working room was charged twice for a viewer who is merging, and at one rate for all titles | It is charged at each title's rate, for the feeds or the viewers, whichever are fewer |
| A newcomer whose film was on flash passed controls that waited for that film's servers | It waits like any other |
| Servers opened their room for a failure on one node's word, and so could not be told of a lossy server | They open it on most nodes' word, whether the server is down or left. [The first cure](bug-room-kept-twice-beside-a-lossy-server.md) failed because one node's bad path was enough |

We had expected the overlaps and the boxes that are away to cause the refusals in a rolling restart. After these cures there were none.

| With all of these | Before | After |
|---|---|---|
| That pair, with a storm and each node restarted in turn (simulated): viewers; refusals | 796; 2,920 | 1,000; 0 |
| Three pairs of a million homes, with 27,000 screens on six servers (planned): viewers; refusals | 25,547; 210,607 | 26,727; 0 |

The cures were measured together. The last three each turned the one test that names them.

The whole of million-homes then met all its targets: 249,444 viewers, nobody refused, 44,057 server streams (planned, before the rule below on leaving a crowd).
Friday night was not planned again. Paused viewers now count in the test for drifting apart, less an estimate of their part, and by our arithmetic Friday passes that test by only 2%.

Of the swarm's evenings 940001 to 940300, 295 pass, and none gives a wrong answer. 940139, 940149, 940232 and 940258 fail on 8da2fa5c too, and 940193 does not. They were not traced then.
They have little in common. 940139 is a full lone node with 9% loss and a second of buffer for each viewer. 940149 has a seek that waits beside a lossy server. 940193 and 940232 have a link that narrows by a quarter.
In 940258 every box reboots, and then every node. With the buffer booked for a failure, 940149 and 940232 pass, which we take for chance.
Evening 880027 turns with each change of the order of sends. In it two full nodes spend a fifth of what they send on repair, for lines that lose 9%, where at most 13.5% of each viewer's rate is leased.
Its scenario failed on 8 seeds of 32 before that booking, and on 5 after.

After that booking, 199 of the fresh evenings 960001 to 960204 pass, and none gives a wrong answer. All five that fail are undersized, and all but 960074 fail on efc1d2f4 too.
960031 and 960115 are lone nodes with 9% loss. 960059 and 960174 have a link that narrows, and in 960074 a lone node loses its multicast. So repair on full nodes, and narrow links, are the two causes most worth curing.

## The shape

- A `Reservation` is a value that its viewer holds. `Reservations` takes out exactly what it put in, in whole units, and asserts that no sum goes under zero.
- `slack_of` is a pure function of the nodes' reports. Each budget is a `Share` at each node, and all get the same tests. The link and [processor time](booking-processor-time.md) are two.
  A service group would be a third, with one test: its nodes' shares together fit.
- `HubAccount` only keeps the reports, and rations what a node takes between two of them.

A control waits its turn if it raises either its node's leases or its own reservation. At first only leases counted, and in `FullHub.ServesControlsOldestFirstThoughTheirBoxesMove`
one viewer left its crowd ahead of jumps that were 2 s older. It joined groups at once, so we take it to have landed on another's stream.

## What stays, and why

| Rule | Why it was not deleted |
|---|---|
| The capacity that has left a hub | A hub that is short because a node has left looks just like one that is short because boxes came back. In the first, controls must go on, and in the second they must wait. Only memory tells them apart |
| The overlap of a guest and its home's last report | Counting a guest only after 5 s needs a clock for each guest, which is no less state, and it fails after a cold start |
| A server's room while guests land, and after a takeover | Servers do not hear each other, so none can apply one function to all their reports |

## Not cured

- **Boxes that come back after three minutes** (`Hub.ExpectedToFail*`). That test has them admitted into room that another test gives to newcomers at 190 s. Giving the room up slowly would pass both, and would only move the limit to six minutes, so we did not.
- **A standby for each stream on a named peer** was not built. A box chooses its peer, and tries another when that is full, so the pool is what the hub really has.
- **Boxes that lie.** A flight is booked as a guest at once, but a node still cannot tell a false one, and may refuse none.
- **Intake.** The feeds' rates are now summed, but the node has no capacity to test that sum against. Loss from most servers at once looks the same whether its link is full or merely lossy, and a limit that is learnt from the second refuses viewers after the fault has healed.

# A screen is stopped only on fresh proof

The store stopped a household's oldest session as soon as it counted too many seats. But a seat said only that a session had once been reported.
A box that died with its node kept its seat for 10 minutes, and a closed page for up to 40 s, so a bystander was thrown out. Reports that came out of order after an outage
did the same, and six flags had grown around that: `tentative`, `is_back`, `confirms`, `needs_confirming`, `once` and `in_doubt_until_`. They in turn let a screen too many play for up to a minute.

**The rule:** too many seats only open a roll call. A node answers for a session when it hears it playing after the call. A session is stopped when enough *newer* ones have answered.
All six flags went, and so did the seat's count of moves: a stale seat now harms nobody, so nothing has to keep it from arising.
The code did not shrink: with the new meter of play, which also counts what was sent, it went from 614 lines to 850.

| Option | Verdict |
|---|---|
| Short leases on seats | To notice a death in 2 s, 70,000 sessions would write 35,000 times a second. They write 1,170 records a second now |
| Ask the store whether the seat's node is alive | The node had come back in the run that showed the bug. It also does nothing for a closed page |
| A roll call that the victim must answer too | Every reboot, and every second screen under a limit of one, would cost a call and two more writes |
| A roll call of the newer sessions only | Chosen. If the victim is dead, stopping it harms nobody. The report that opens a call is its first answer, so those two common cases take one write, as before |

## What makes an answer count

| Condition | Otherwise |
|---|---|
| The sign of play is at most 2 s old when the store applies it, and the node was in touch with the store when it sent it | A report that lay in a frozen store would speak for a screen that has quit |
| All answers are to one call, at most 5 s old. A later answer calls the roll again | The first to answer may have died meanwhile |
| The session was playing when the roll was called. One that began since calls it again | Two screens that took turns would count as two at once |

A box answers a `Status` that it has not asked for, also in 3.0.0, so a node need not wait 2 s for the next keep-alive.
A household with a paused screen stays on the stop list with its call open, which costs no write until that screen plays.

## Judgements

- **A paused box stops nobody**, like a paused player. Two tests of saves had used a paused box to displace another, and now assert that it does not.
  A paused *oldest* session is still displaced, as the manual has always said: it holds a stream's room, and its place is saved.
- **Silence cannot be claimed for ever.** A node cannot tell a gateway from a modified box, so 90 s of film with no sign of play counts as play. The first figure was 60 s,
  until the arithmetic of hls.js's buffer gave 80 s.
- **One session at two nodes** gets two seats once the first node hears it 15 s after the move. If both answer a call, the first must stop.
  The first version took any Want for a sign of play, and stopped 12 of 76 honest boxes in the simulated `grey-failures`. Their home's link had flapped, so it still had their sessions when they tried it again.
  Now a trial is no play, and both nodes must hear unbroken play for a second after the call. None is stopped.

`HouseholdModel` plays 24 seeded evenings of real boxes and nodes, with pauses, power cuts, restarts, outages, changes of key and leaps of 7 hours.
Four sabotages, two for this rule and two for [grants](one-grant-for-a-viewing.md), must each make it fail.

# Shared blocks and private bursts on one box's line

A box's line carries 0.8 s of film in any 100 ms, and a block is 0.48 s. So two blocks within 100 ms are too many,
whoever sends them. A box that has just jumped wants five blocks at once, and may be in a multicast group whose timing
belongs to its neighbors.

The figures are from `kvod simulate`, when an overrun was still a broken promise and was counted once for each viewer.
`failures` ran at 600 kbit/s and `one-stream` with 800 boxes.

## First: only private film gives way

A private block waited if one of the box's groups had sent within 105 ms or was due within 105 ms. Multicast never
waited, on the grounds that one viewer must not delay another.

That assumed that a shared block leaves when it is due. It does not when the node gets it late, when the budget holds it,
or when policy changes the stream's phase. It also missed two groups colliding, and a box fed by two nodes as it moves.

## Now: the group looks too

A shared block checks the lines of all who may hear it, including those told to leave who have not confirmed. It waits
for a busy one, at most about a window, which the 2 s lead hides. The larger of two groups goes first. An adopted box gets no
film until a window after it confirms the grant (bec2500).

| Viewers with an overrun | Private gives way | The group looks too |
|---|---|---|
| failures | 104 | 5 |
| overload | 73 | 3 |
| friday-small (300 s, then 200 s) | 375 | 1 |
| one-stream | 3 | 3 |

The two boxes of one-stream that overran in every run with several nodes did not with one node, so we take the rest to be
boxes that two nodes feed at once. No single sender can prevent that.

## What giving way broke

The swarm found a box in two groups whose blocks alternated every 200 ms. Keeping clear of both left no gap at all, and
its private film starved until it stalled. Private film now gives way for 250 ms and then goes, and the group waits.

At 12 frames a second a block is 1 s and overran the line by itself: 219,351 packets in friday-small with 150 viewers, and
47 streams of repair. Sent in slices, it is 65 packets and 3 streams (a627d19). Boxes ask for the rest of a sliced
block while it is on its way, and the node ignores that, so such films cost more feedback than they should.

# An end is believed only as a recorded fact

**Problem.** An independent test cut one access node off from the store, and extended a recording. That node's boxes said "The end" at 0:26 of 30:25, and their places became 0.
A live edition had its planned length from the start, and nothing told a plan from a fact. The same wrong answer needed no cut-off node: it was enough that both recorders were away when the operator extended, since only they carry an order's end to the catalog.

**The rule.** An extent's end `is_planned` until the order is stopped in the store, by the operator or by a recorder whose date has reached it. That write and `extend` are compare-and-swaps of one key, so one of them loses and is told so.
Copies of an extent are ordered as [copies of an order](an-order-never-goes-back.md) are: a planned end only moves later, a recorded one beats any plan, and then only moves sooner. The catalog, a restore and the box all use that one function, `Extent::supersedes`.
So a box may take any node's word, however old, and need not know who is in touch.

| Then | Because |
|---|---|
| A box at a planned end is interrupted, and keeps its place | It already knows how to wait for film that does not come, and what to save if the viewer has gone meanwhile |
| An HLS playlist lacks its last segment, and no player's report finishes the film | After `EXT-X-ENDLIST` a player never asks again |
| A peer's answer to a check-in carries the end, and a box leaves a node that knows of less than its next 8 s | The cut-off node's viewers then see nothing at all. Those who are far behind stay where they are |
| A node takes a Want beyond its end to be at its end | It dropped those as malformed. A box whose line was down across `stop` ran past the end in its gap, and no node ever answered it again |

| Considered, and not built | Why not |
|---|---|
| A box asks a peer before it believes an end | Our first plan. A lone node has no peer, and every node's catalog can be old at once |
| A node vouches for the end if it is in touch after that time | A node that wakes from a pause is in touch by its own account, and its catalog may be read later than its list of blocks |
| A mark in the last chunk | A recorder that is cut off would write it, and the extension would be lost for good |
| The ordinary edition is the sign | It takes minutes to make, and the box is there 4 s after the air |

**The cost.** While the store or both recorders are down, nobody finishes a programme that ends meanwhile. Otherwise the fact has 4 s to travel: a recorder looks every 0.5 s, and a box asks its node every 2 s.

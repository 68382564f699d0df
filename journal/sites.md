# Room for the loss of a site

## The problem

kvod kept room for one machine, and real outages take a building. In `site-lost`, twelve servers are in three sites, more viewers come than fit, and one site is killed in a storm and another is later cut off.
With room for one machine, the simulation breaks `resume` 504 times and `isolation` 7,374 times. A plan of it keeps controls waiting for 57 s.

## One notion of what fails together

Servers had a `rack`, which only spread copies.

| Option | Verdict |
|---|---|
| Racks inside sites | Not built. With three copies in three sites a rack decides nothing, and every rule would have two levels |
| `rack` is simply `site` | Not built. A full cluster in three racks would lose two fifths of its room at an upgrade |
| **`rack` is the older name of `site`, and turns `site_room` off by default** | Built. The code has one notion, and a released cluster file means what it did |

`FailureDomains` says which nodes room is kept for losing at once. A domain is a site where the service could outlast it, and otherwise one node. Each rule that said "any one node" now says "any one domain".
With no site named every domain is one node, and the sums are the old ones: five simulations gave the same histories, byte for byte, before and after.

- **Servers** need three sites. With two, one has most of a recording's voters, and half of the servers would idle.
- **A hub** needs two, since it has no vote. Its boxes' standbys are in the other.
- **A site with both** needs the room for its access nodes on top of that for its servers.

## What each step gained

| Step | Run, seed 3 | Simulated |
|---|---|---|
| Room for one machine | 11,963 broken promises by 135 s | Seed 3: 7,878 |
| Room for the site's streams: a third of each server | 8,610 viewers, 228 stalls, 328 gap frames; 27 broken | Seed 5: 12 broken. Seeds 3 and 4 had no gap when they were stopped, after the first fault |
| **And room to catch up, and a server that has its share passes a guest on** | 7,433 viewers, no stall or gap. Seed 11: 7,535, and none | Seeds 3, 4 and 5: no stall or gap |

The last two went in together, and were not measured apart. The runs had five cores of a busy machine, and met every target: controls took 150 ms at p99, and the slowest save 2.2 s.
Of the swarm's 399 evenings from seed 7300001, the 70 that drew sites were simulated, and all passed. Its stream for sites was picked so that no evening that a test pins draws any.

**I expected a third to be enough, and a plan agreed.** A plan has no missed film. The meters of the second row showed two causes.

- A lost stream misses about half a second, which must be made up before the 2 s lead runs out. For one machine the headroom does that. After a site, each server had 230 guests and 27 streams of headroom.
  So the room is now half as much again: three sevenths of a server. That costs 14% of the viewers. No smaller share was tried.
- Nodes choose a lost stream's next holder by lot, so that its subscribers meet again. Some servers ended at 735 streams, with nothing to catch up from, and others at 635.
  After a site has come back empty the lot is worse still. Now a node says when it has another holder to ask, and a server that has its share declines. After 200 ms any holder with room will do.
  Weighting the lot by each server's load was not built: it cannot foresee that the lost streams are of titles that one server has.

## Room is not kept twice

While a site was lost, the others would have refused everybody until they could lose a second. Nodes now tell the servers which site they have lost, and by the word of most, servers keep room for one machine.
The nodes' own test counts the lost servers as empty, so the cluster can lose a site again as soon as this one is back.

## Found by reading

- Lookouts were every nth server. With 18 servers dealt to three sites in turn, all were in one.
- A silent voter's stand-in was the next by rank, which can be in a site that has one.
- A film in demand got one copy more than it needed, where a site takes a third of them.
- The checker excused viewers whose film had all its copies in the lost site, so bad placement would have excused itself.

## Retiring a hub

Boxes reach only their hub, so `drain` could not empty one. An operator had renamed its nodes into another hub and then drained them, with no gap. `--into` does the same with no restart: each node changes its own entry in the directory.
Boxes need no new message. A hub with service groups is refused, since the other hub's nodes would not know their budgets.

## Left

- A scenario cannot put access nodes in sites, so hubs in two buildings are tested only in virtual time, by `Sites.*`. A site with both is tested only for its sums.
- In a scenario's cut, a site's nodes lose each other too.
- After `gone_after_s` a lost site's servers leave the directory. Two sites are then left, and each film gets a third copy in them.

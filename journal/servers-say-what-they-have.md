# Servers say what they have

## The problem

A title's holders were computed: the first three servers of its hash order. That says where a film should be, and every fault below came from
taking it for where the film is. Going from 3 servers to 12 made empty servers the holders, and 5 of 16 films were refused. With every file
deleted, `titles` showed three copies and ingest said "already there". `titles copies` had needed a second number in the catalog, and an operator who
stayed to move it, to get round the same thing.

## The options

We reasoned about these and built only the last.

| Option | Why not |
|---|---|
| A node that is told "no copy" tries the next server in the order | After a large change the film may be 30 refusals away, at each start. The commands still would not know |
| Keep the old list of servers until everything has moved | Somebody must decide that it has, and a lost disk is not covered |
| Servers tell access nodes over their links | Works without the store, but servers and commands need the same facts and have no links |
| One store key for each copy | 18,000 keys on leases, to be put back whenever a lease lapses |
| **One inventory in each server's entry** | 450 films are 3.6 KB. It lapses with the server, and every node already follows it |

The hash order now only says where copies should go. The holders are the best of those that have the film, up to the number wanted, so a new copy displaces
an old one when it is whole and not before. The old file goes ten minutes later, once the holders confirm theirs directly: an inventory may be stale, and
deleting is the one step that cannot be undone. If nobody lists a title, the hash order stands in. That covers generated films and a store that was just emptied.

At first a running server with a dead or full disk kept its place, which left its films on two copies for good. Now it says so, and the next in the order stands in.

Racks are a sort key in the same order: a server's place within its rack comes before its score. So one more copy still moves nothing.

Timed with 40 servers and 6,000 titles, on a busy machine:

| | `holders` |
|---|---|
| The hash order alone | 0.7 µs |
| From inventories; with racks | 1.3 µs; 1.6 µs |
| The hash order with racks, which sorts all 40 | 3.8 µs |

A server copies the directory for its keeper at each change, which takes 6.5 ms at that size. So a change of load is told only when it is 5% of a budget, or five minutes old.

Run on real processes: 16 films of 700 s, a viewer on each, and nine servers added to three. All 64 openings made while the 32 new copies were under way were admitted.
Ten minutes later the 32 old copies went, and the 16 viewers played to the end with no stall or gap. The films were small (35 MB), so this says nothing of the copying rate.

## Demand

[copies-for-a-blockbuster.md](copies-for-a-blockbuster.md) turned this down because a copy takes two minutes. It is still too slow for a storm, but an
evening lasts hours, and with inventories it costs 50 lines. Two rules failed on paper:

- *Each holder multiplies its own load by the number of holders.* Streams do not move when a copy arrives, so the estimate triples with the copies and runs away.
- *Each holder reports its peak, and the peaks are added.* Load that moves is counted on both servers, which about doubles the copies.

So servers report their present load, any holder adds those up, and what it remembers for 26 hours is the number of copies. In a unit test with an
ideal spread, a load of 1.9 servers settles at 9 copies and tells the store nothing more for three hours. The quarter of a server that a title may take is a
choice, and was not tuned. Generated films get no copies by demand: theirs would cost nothing and come at once, which would flatter every run.

## A lost film

Making it again under its old id looked simplest, since positions are stored under the id. But the encoder need not give the same bytes twice, so the old key would
seal two plaintexts under one nonce, and with a new key an old copy that turns up would pass every checksum and open nowhere. Moving the positions means
reading all 25 million. So the new title has a new id, and names the old one as the place of its viewings.

## Leftover copies

A purge leaves a mark in the store, so a server no longer has to have seen the title retired. An ingest that fails leaves the same mark, in a transaction that
excludes publishing, so it is safe even when it does not know whether it published. For one that is killed we first wanted servers to drop unlisted uploads after an
hour. Three servers cut off from the store just after an upload would then delete a published film. Instead an ingest notes its id beforehand, and whoever
next publishes that name marks the rest.

# Two questions for separate machines

Neither has been run yet. This says what to ask, on what, and what a rehearsal on one machine found.

## Does a million homes' night hold through a storm, a power cut and a partition?

One machine cannot say: friday-thin takes 20 cores for 70,000 viewers, and a killed process loses no unsynced write.
`scenarios/million-thin.toml` has the 252,000 viewers, 28 pairs and 60,000 titles, at 24 kbit/s, in 14 minutes. Rented machines have no room for flash, so it takes 78,800 server streams, planned, and has 48 servers for them.

A rented machine's tunnel takes about as much processor time as kvod does, and their speeds differ by two. So each gets three to four times what friday-thin and the rehearsal say that its processes need.

| Role | Machines | Cores each | Because |
|---|---|---|---|
| Store | 3 | 6 | etcd takes up to four |
| Access, in hubs of 12,000, 9,000 and 6,000 | 16, 24, 16 | 4, 3, 2 | 0.12 cores for 1,000 viewers, and a survivor has its whole hub |
| Servers | 48 | 2 | One to a machine, so that a power cut is one failure |
| Relays | 16 | 2 | 13 carried Friday at 60 kbit/s |
| Boxes | 48 | 3 | 5,250 boxes take 0.7 cores and 130 Mbit/s |

That is 171 machines and 458 cores: **230 core-hours** for half an hour. Fewer, larger machines would save no cores, and each has only one tunnel.

## Does a pair at 6 Mbit/s carry 85% of what a bare link does?

A survivor takes the whole hub, so the measure is one link, tested by `iperf3` in both directions at once. `scenarios/pair-on-real-links.toml` offers 400 viewers who share little.
A small link cannot answer it, as the pool for controls grows with the root of the budget. Planned:

| A link, in streams | 100 | 160 | 240 | 330 |
|---|---|---|---|---|
| Viewers | 83 | 136 | 208 | 289 |
| Share | 83% | 85% | 87% | 88% |

So the links must have over 1 Gbit/s, and the tunnels were full at 1.7. Two access nodes of 8 cores, and 13 machines of 2 for the store, four servers, two relays and six box hosts, take **21 core-hours** for half an hour.

## The rehearsal

`tests/many_machines.py` ran million-thin's nodes and titles in 124 namespaces, with a thirtieth of its viewers and a tenth of its time. On 16 cores it was healthy 9 s after a cold start, and kept every promise through the storm,
the four faults and a relay's death, with no gap or stall. On 8 cores, with 72 servers, it collapsed at 3,200 viewers with every core busy. That failure was the more useful run.

| Found | How | Cure |
|---|---|---|
| One refused newcomer made `merge` call that host's digest damaged, and give no report at all. Such a viewer never had a node | The collapse | A suspicion may name no node |
| A digest left out stays, standstills and titles' rates. So a merged run could not tell how full a hub was, and excused needless waits and refusals | Reading. The test that compares a digest with its history had no such wait | A digest is made from the structures themselves, by Boost.PFR, with no list of members to fall behind |
| Starting 200 processes and collecting their files was left to the reader | | `scripts/machine`, which the rehearsal now uses too |

Packed, the rehearsal's digests took 65 bytes a viewer, and a server's figures in friday-thin 17 KB a minute. From those we expect under 1 MB a machine for the whole run. In the collapse, digests took over ten times as much for each viewer.
A `merge` of the full size has not been tried, and neither has the pair's scenario on real processes.

# A third audit from outside

**Problem.** Since 56b5767 boxes prefetch and ride each other's streams, nodes lend their pages to the kernel, and the store packs its values and moves its members.
The audit met none of that: its boxes held 44 s at most, its runs were short, and its nodes failed only outright. Many tests changed with the code.
This round was done by a model that wrote none of that code, and it changed none.

## What is promised, and what records it

The [second round](audit-second-round.md#the-promises) lists the older promises. These had no record:

| Promise | Now recorded by |
|---|---|
| The service's four promises, for boxes of 44 to 600 s that fill ahead | `minute-apart`; `full-and-ahead`, on a full cluster; `rough-and-ahead`, on bad lines with a premiere's crowd |
| A partial failure is one failure, with flash too | `grey`: one lasts 30 s, and another node fails outright meanwhile |
| No save is lost to packing, or to a kill while a member moves | `packing`. The members' clocks are a day ahead, so each viewing is packed every few seconds |
| Drains, their undoing and a server's removal go unnoticed | `drains`, with a kill on top of each |
| Lent pages never show as wrong film | Once, by a script: six real boxes at 5 Mbit/s. Boxes and access nodes were stopped for 0.25 to 5 s, which is longer than a freed block rests. Over half of the datagrams were lent, and all 8,700 pictures equalled the export's |
| A session begins only in its licence window, and may finish after it | Once, by a script: 14 real boxes opened across a window of 6 s, and just the seven inside it got in. After it closed, they kept every frame through the death of each access node, and then of all nodes |
| Films with B-frames play exactly | `live`, `segments` and one `packing`, with `-bf 3` put into `AS_INGESTED` |

Still not recorded here: `sharing`, RTSP, the web page, subtitles, Dolby sound, restores, packs of viewing records, and HLS through a gap.
Real processes met no partial failure, and no network card held a lent page.

## Counts

The code moved from 38aa505 to c28d367 meanwhile. Real processes ran at a load of 35 to 140 on 32 cores, so `live` and the shifts had a third of their crowds or less, and half their real boxes.

| | Records | Kept | Faults | Sessions | Commands | Acknowledged saves | Frames |
|---|---|---|---|---|---|---|---|
| The eleven older scenarios, simulated, variants 5001 to 5006 | 66 | 66 | 336 | 30,089 | 31,342 | 370,954 | 15,845,462 |
| `minute-apart`, simulated | 68 | 68 | 340 | 13,484 | 25,475 | 349,472 | 100,455,783 |
| `rough-and-ahead`, simulated | 56 | 56 | 224 | 10,200 | 12,662 | 181,715 | 58,089,763 |
| `grey`, simulated | 56 | **50** | 448 | 12,075 | 21,774 | 166,139 | 47,669,918 |
| `full-and-ahead`, simulated | 41 | **25** | 164 | 8,135 | 10,494 | 143,180 | 44,235,117 |
| Real: `packing` three times, `drains` twice, two of the new scenarios, and eight older parts | 15 | 15 | 128 | 7,845 | 10,118 | 136,084 | 6,380,928 |

**No viewer was shown a wrong frame, and no acknowledged save was lost.** But `make audit` now exits 1, for findings 1 and 2.

**Wrong guesses.** Finding 1 looked like the price of prefetching, but 317d1df, which has none, fails 5 of the same 10 variants.
`minute-apart` looked like a good test of prefetching, but a count in a scratch build found only 801 blocks taken beyond the window, since large boxes need none.
With more boxes of 44 s it takes 3,381. Only the last 12 of its records are of that form.

## Findings

Each name is a part of the audit, after `simulate-`. A change of timing moves a fault to other variants.

| | Finding | Now |
|---|---|---|
| 1 | **Controls starve on a full cluster**, in 16 of 41 records. A seek, or a play out of a pause, waits 20 to 100 s or to the run's end, while later ones are served. In the worst the node sent 20 to 36 of its 70 streams, and had no room. `kvod check` passes this, since it bounds a wait only beside room | **Open**: `full-and-ahead-57` and `-60` |
| 2 | **A node that loses large packets is still used**, 11 s and more into the fault. A rebooted box goes home to it and stalls. A failed peer's boxes flee to it and have gaps, though a third node is sound. A server like it stalled one viewer at every block | **Open**: `grey-26` and `-18`. Once each, a box also left a lossy or a narrow node after 7 s |
| 3 | On the full cluster, a server's failure stalled two viewers until 5.6 and 5.9 s after it | Seen once, and its cause was not sought |
| 4 | An HLS gap is an empty segment. A player does not read a finished playlist again, so it skips the gap with no word to its viewer | **Open**. Seen in the code, and not recorded |
| 5 | The audit's five shifts named a film that the tests had ceased to make | Cured |

## Were tests eased?

Every changed or removed line of the tests, the swarm's draws and the build's test rules was read. `kvod check` and the limits in both `targets.toml` are as they were, but for additions.

| Test | Verdict |
|---|---|
| `old-bugs/wiped-lone-server-had-no-spare.toml` | **Deleted while it failed**, in 881838b, as a copy of turmoil's seed 316. But it has another seed. On c28d367 it breaks `isolation` as written, and for 10 of its first 40 seeds. It was added in this round |
| Turmoil draws flash only where a node has a peer | **Narrowed round a failure.** Seed 215 with flash still has gaps after its drive dies, and flash.md states the limit. Also, a quarter of the 320 seeds now run with flash in place of without, which spares their servers |
| `LinkMeter.DoesNotBlameTheLinkForABusyMachine` | **Eased.** It went with the mechanism that it tested. An echo's timing has a unit test, but the whole case, `busy-boxes`, is outside `make test` |
| The HLS gap | **Eased** with the product: success and an empty segment, where it asked for a 404. See finding 4 |
| A rider who is dropped | **Eased** in one point: the bytes are held to 0.1 s of film, where one case was exact. It has a new case |
| The gatherer's property | **Eased** by design: order is kept for each block, and no longer for each sender. The bytes are still exact |
| Five tests of a start's pace | **Eased** by design: they now jump, and nothing bounds an opening at 67 ms, as it waits for a cushion |
| Subtitles named as dropped | Removed, since text is now kept. No test has a subtitle stream that is dropped |
| The sanitized demo | It claims 16 cores and no longer runs alone, which is harder |
| `OnATerribleLineEveryFrameIsShownOrNamed` | As strict. Both losses are held to every promise. For a while 0.6 gave no gap, and one was asked for only at 0.7. It is now asked for at both |
| `ClientBuffer`'s window | The refusal moved from block 30 to block 900, as prefetching needs. **Eased** in that it no longer sits on the edge, so almost any reach would pass. It has since been put back on the edge |
| `test_flash_plan`'s sweep | Stricter. The factor of 0.8 is back, with three sizes, though on a night that was chosen to be large enough |
| A restarted node's rest | As strict: shorter by design, and a new test holds it and its predecessor to one budget |
| The full synch buffer; a slow drive's return; a waiting rewind's frame | New behavior, held as exactly as the old |
| The swarm's shards, the shares of pytest files, and the tests that moved between files | As strict. The same 320 seeds run, and 120 under sanitizers. A skipped test now fails |
| The counter film | It is now copied by ingest and not encoded, so players' tests no longer watch ingest's own encoding. `playout_test` still does |

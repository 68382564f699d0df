# A second audit from outside

**Problem.** Since 0885cc2 the sharing policy and the sender were rewritten, and the manual promises much more. Many tests changed with
the code. This audit was done by a model that wrote none of that code. It asks whether clients get what is promised, and whether any test was eased.

## The promises

| From | Promise | Recorded by |
|---|---|---|
| The service's first promises | Frames come in order and intact, or are named in a gap within 2 s. The speed never changes | Every part but `households` |
| | No viewer harms another. An admitted viewer's control is never refused | The same, and `door` |
| | An acknowledged position or bookmark is kept. Play goes on within 5 s of one failure | The same, and `encore` |
| [promises.md](../docs/promises.md) | No node or box passes its budget | `simulate`, `run` |
| [failures.md](../docs/failures.md), [copies.md](../docs/copies.md) | A late node refuses newcomers and recovers. Wiped and damaged copies are refilled, and never served | `starved`, `copies`, `live` |
| [operating.md](../docs/operating.md) | The cluster key changes, and nodes drain, with no viewer noticing | `rekey` (new) |
| | Play goes on after a power cut, and one lost store disk loses no save | `blackout` (new) |
| | `kvod status` passes once the trouble is over | `live`, the shifts and the new parts |
| [subscribers.md](../docs/subscribers.md) | The limit on screens holds, and only a newer session displaces one. A block ends play. `forget` erases all. Removed bookmarks stay removed. Records are exact. `--replace` keeps places | `households` (new) |
| [watching.md](../docs/watching.md) | An HLS segment has exactly its frames, and its URL outlives the gateway | `segments` (new) |
| The changelog | What 1.0.0 stored opens whole | Once, by a script |

Not recorded here: `sharing`, a control that waits beside room, flash, rights by label, RTSP, the web page, the billing key's rotation, restores, racks,
ingest's checks, and the grey faults. Their own tests are the only evidence for them.

## Method

`tests/audit` records what clients send and get, and judges it with no code of `kvod check`. Simulated parts draw their faults (kill, pause, cuts in
one or both ways, wipe, rollback) on full clusters. Real parts read `kvod watch` by its pipes or fetch from the gateway, and decode the pictures.
Real processes were cut off only in `run`. All ran on one 32-core machine at a load of 20 to 190 from other work. Each row below is a part's name:

```sh
PYTHONPATH=tests /usr/bin/python3 -m audit simulate-full-house-2001 households-21
```

## Counts

| | Records | Kept | Faults | Sessions | Resumes | Commands | Acknowledged saves | Frames |
|---|---|---|---|---|---|---|---|---|
| First pass, simulated (c5a129d), variants 2001 to 2005 | 50 | 40 | 255 | 23,618 | 10,924 | 26,762 | 273,707 | 12,066,080 |
| Second pass (0f21276), the same variants | 50 | 50 | 255 | 21,764 | 10,115 | 22,876 | 245,663 | 11,018,607 |
| Second pass (0f21276, 41fd5b4), fresh variants from 3001 and 4001 | 65 | 65 | 331 | 27,765 | 12,837 | 30,442 | 321,481 | 14,540,948 |
| First pass, run | 5 | 2 | 56 | 1,943 | 1,107 | 2,064 | 31,412 | 936,333 |
| Second pass, run (0f21276) | 9 | 4 | 84 | 5,246 | 2,311 | 5,919 | 105,334 | 4,096,591 |

The cures were not free: on the same variants the second pass admits 8% fewer sessions.

Four more runs of the first pass left no record, because of finding 1. Between the passes there were six more records: `households` twice (once with the link meter
switched off), `segments`, `live`, `run-pairs` and `rekey`. They gave only finding 7 and stalls of the kind below. `rekey` had 2,935 sessions and 1,808 moves,
with no gap or refusal. A cluster of 1.0.0 that was killed whole and started with the new program gave back 10 of 10 places and bookmarks, and the same export byte for byte.

**No viewer in either pass was shown a wrong frame, and no acknowledged save was lost.** The five runs of the second pass that were not clean:

| Part | What it found | Whose |
|---|---|---|
| `live-21` | One stall of under 5 ms, just after an opening | The audit's. It did not know that a real box's line loses 1%, where the manual allows this. It does now |
| `blackout-21` | One such stall of 20 ms, and 22 newcomers refused as busy while every box came back | The audit's. The manual allows both, and so does the audit now. Neither part was run again |
| `run-full-house-0` | One stall of 0.22 s in a storm | Undecided. A sleeper woke 0.16 s late, and the simulation is clean |
| `copies-21`, `starved-21` | 13 and 162 stalls or gaps, 27 resumes after over 5 s, and 626 refusals with no fault to explain them | The machine set it off, at a load of 60 to 90. Finding 2 made it worse |

## Findings

| | Finding | Now |
|---|---|---|
| 1 | **The link meter cut healthy nodes, and never let go.** On loopback, nodes took their link for 2 to 1,734 of 4,200 streams, refused newcomers, and failed `kvod status` for good. Six of the first pass's eight runs with faults had it. Lateness was read as a queue, and with no viewers nothing tried the link again | Cured: a cut lapses |
| 2 | On a very busy machine the meter still cuts a node to 13 to 23 streams, for up to about 45 s. In two runs, 293 of the crowd were told that the service was full | **Open** |
| 3 | On full nodes with no fault, seeks waited 20 to 27 s and scans showed nothing for up to 21 s. On full servers, storms stalled others. In one variant of `turmoil` two viewers had no picture 5 s after a wipe | Cured, in all 115 records |
| 4 | `subscriber forget` was undone in part: a paused node woke and wrote the erased record again | Cured, and tried again |
| 5 | A box that woke late dated its last gap before the one ahead of it, so that its history broke `order`. The frames were right | Cured |
| 6 | With two screens on one film, one's closing save can be refused as "a newer session has taken over". It is not acknowledged, but the manual said that a block saves the places | **Open**, and in the manual |
| 7 | A box that opens at the instant of `ingest --replace` is refused with "the title is retired": once in 449 openings | **Open** |
| 8 | A draining server first finishes film that a node is taking to keep: 74 s, where 2 s is usual | By design, and within the 300 s that `drain` waits |
| 9 | The manual said in four places that a resume waits for the store. It is now refused after 15 s, as only box.md said | The manual says so |

**Wrong guess.** Finding 8 first looked like a drain that never ends, since it ended as the crowd left. The code bounds it at about two minutes.

## Were tests eased?

Every removed or changed line of the tests since 0885cc2 was read, but for the old policy's, which went with it. The sender's were compared by their names and assertions.

| Test | Verdict |
|---|---|
| The keeper's wiped folder | **Eased**: any number of extra copies passed, for ever. Now one stand-in may exist, and must go |
| The fuzzer's value mutation | **Eased**: no value of version 2 was mutated. Now one in eight is |
| Reassembly, an urgent block that breaks off | **Eased**: the bound of 10 ms was deleted. It cannot come back, since trains are now paced 14 ms or more apart. The box takes 255 ms, and the test says 300 |
| A rebooted box on a full node | **Eased**: it no longer met another's start. That case is back, but takes 1.2 s where it took 0.2 s |
| The sender's tests | Rewritten with the sender. Two properties replace most cases of priority. **Eased** in one point: a box that hears multicast may get a block twice, not only once |
| A resume that waits for the store | 12 s and not 60, as openings now end after 15 s. The refusal has its own test |
| The checker and a wiped copy | **Eased**, with reason: a film with no other copy is out until it is back on the disk. It covers only that title after a wipe, and has a planted test. Nothing bounds the refill |
| The checker's allowance for a start's stall | Stricter. Anything in the first 2 s was excused, and now only 0.25 s and four round trips, and no gap |
| `check_test` | Stricter. Its stories changed to fit the narrower excuses |
| The audit's "same capacity" | Uses a node's stated room in place of 80% of its budget. Neither includes the other |
| `encore` | As strict. A crowd now erases its positions, and the second night must find none |
| `backup_test` | Titles are compared after decoding, since they are written in version 2. All else is compared exactly |
| `IsLostWithoutTheGuard` | As strict. It asks a member directly, as clients now shun one with no guard |
| The old swarm seeds, as files | Stricter. All 18 equal the old draws, and must keep every promise. `--turmoil` equals the old swarm for seeds 1 to 20,000 |
| `asset_test`, `test_refill`, `test_operating`, the Queue tests, parity's level | As strict |
| The Overload tests | Unchanged since 0885cc2 |
| `test_flash`, which is new | Its sweep first asked for 0.8 of a fixed cache's streams, and now only for fewer |
| The household with no store, which is new | Its limit first had to hold 4 s after the store returned, and now 10 s. The manual says "within seconds" |

# Storms at full size

**No storm scenario meets its targets yet.** The main thread is cheaper, a slow node's newcomers go to its peers, and four other cures failed or proved nothing.

## What holds the controls

A model on seven cores had blamed the estimate of processors, and found the main thread a quarter busy. At full size it is that thread. These were run once each on f62abf13, on 32 quiet cores, with `--verify 0.1` and `--cores`:

| | Viewers | Main thread: calm; storm | Controls, p99 | Waited for booked time; for lateness | Stalls; `isolation` |
|---|---|---|---|---|---|
| largest-node | 14,051 | 50%; 88% | 1.9 s | 316 s; 1,180 s | 307; 76 |
| pair-of-twelve | 11,993 | 23%; 90% | 3.3 s | 5,220 s; 837 s | 1,585; 1 |
| hub-of-two-storm | 7,142 | 20%; 93%, and a lane 100% | 1.0 s | 1,290 s; none | 66; 2 |

The servers had too few cores in the first, which may explain the 70 violations that came in its ramp.

- The profile is flat. In the storm, regrouping had 14% of the thread, boxes' messages 15%, streams 9%, and finding blocks to evict 8%. Frames to the servers take 3 to 8% in system calls.
- **The stalls that we traced were not bystanders'.** All five boxes had jumped or rebooted, begun on 0.6 to 1.1 s of film, and then waited for the next block.
- The capacity that falls from 16,000 to 2,830 within a second is likely not the estimate. It is what a late node does to leave little free, and here it was back within seconds of the lateness.

## The main thread

| Step | Of the thread, in largest-node |
|---|---|
| A shared stream looks only at riders that have changed, until its next block falls due | `Stream::advance` had 16% of a calm thread at 14,000 viewers, and has 6% in a ramp at 11,000. Its own walk had 5%, and no longer shows |
| The same list says which blocks are awaited | `Sender::awaited` had 4% in the storm, and no longer shows |
| Feeds are counted less often, the more there are | From 2% to 1% or less. A sum cannot follow them, since they begin and end by the clock |
| A title whose regrouping takes over 5 ms rests longer, for up to a second | Not shown alone. In a pair's landing regrouping still has 19% |

The profiles are from different loads, and the later ones from a host that was stealing time, so they show only which parts have gone.
With these steps alone, largest-node ran twice. With 10,723 viewers its controls took 260 ms at p99, and it had 37 stalls and kept every promise. With 12,138, on a slower machine, they took 1.0 s, with 95 stalls and 3 violations.

## A slow node's newcomers

A node that would refuse for want of time says "go elsewhere" instead, if half of its peers report an open door. Boxes of 3.0.0 already follow that, and say when they have been round the hub. A full node takes no box home while its peers are open, or it would fill after all. These are simulated:

| | One slow node in four, of 480 viewers | Three nodes, all full, of 560; two seeds |
|---|---|---|
| Refuse | 547 refusals; 379 watching | 426 and 433 watching |
| Send to any peer that is open | None; 432 | 402 and 423 |
| Only to peers that would be open with two thirds of their time. **Kept** | None; 432 | 426 and 435 |

A guest's time is booked at its home too, so full nodes lost by passing newcomers round. Half in place of two thirds changed nothing.

## What failed

The question for a rented machine of 32 cores was whether these help at 6 Mbit/s, since the usual one had lost up to 20 cores to its host. They are switches in `bench/storm-trials.patch`.
**The door admitted from 5,452 to 8,231 viewers to the same pair**, so the rows compare only roughly.

| pair-of-twelve, shortened | Viewers | Controls, p99 | Stalls; frames in gaps | Broken |
|---|---|---|---|---|
| Neither of the two below, and the old rests | 7,823 | 3.2 s | 1,148; 0 | `isolation` 2 |
| Neither. **Kept** | 5,993 | 0.6 s | 30; 0 | |
| The estimate stands still in a storm, twice | 5,452; 6,563 | 0.5; 8.1 s | 32; 0 and 129; 0 | None; `refusal` 1,581 |
| That, and starts are let go gradually after lateness | 8,231 | 4.8 s | 1,989; 536 | `isolation` 5, `refusal` 773 |

- **An estimate that stands still cannot rise.** In the second run it must have been low as the storm began, for controls waited from its first second. One that may rise but not fall was not tried.
- **Gradual starts** were to spare those who had just jumped from the burst that follows lateness. Controls waited longer, and no fewer stalled.
- **A cushion** of 0.9 s of film before a picture begins, while the node is busy, closes the window in which a box that has jumped stalls. In largest-node stalls fell from 15 to 2, and controls went from 116 to 362 ms at the median and from 0.25 to 1.4 s at p99, at about 11,000 viewers. In a pair on a disturbed host stalls fell from 163 to 30, and the median rose by 22 ms. It costs more than a quarter of a second allows.
- **Putting off rebooted boxes** while the node is late, but for a fiftieth of its viewers a second. Simulated, a slowed lone node had 41,414 frames in gaps for 36,620, and its last picture came after 22 s for 15. In a hub it cut late pictures from 53 to 3, but stalled five bystanders. Run, with most boxes rebooting in 3 s, it had no stall against 11, but with 6,502 viewers against 7,629. Neither run had a gap, so the harm that it was to cure was not reproduced.

The first two turned none of the simulator's own tests but one that is expected to fail. The simulator charges nothing for policy, so it cannot judge them.

## Next

- The door's spread. A ramp of 300 arrivals a second takes a fifth of the thread, which is booked as if it would last, and the waiting room then holds a crowd back for a minute.
- In a landing, controls still wait for booked time while the thread is nearly full of their own repeats and tries.
- When the host took over half of the cores, a lone node cut its capacity to 2,330 streams and kept it there, with the waits charged to its link. That was not traced.

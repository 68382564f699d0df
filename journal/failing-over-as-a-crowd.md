# Failing over as a crowd

## The problem

In a hub of two, one node must take 4,375 boxes within a second, while it goes on serving its own. With its refusals for want of time switched off, 8da2fa5c moved half of them in 2.5 s,
and then collapsed. With 3,000 guests it took 2.8 s at p99, and 546 viewers stalled.

A profile of the survivor's logic thread was flat: about 250 µs a guest, of which policy had a quarter, and the boxes' messages a third. The thread has about 0.75 s to spare before the guests' film runs out.
So no one cure would do. The aim was to begin sooner, to do less for each guest, and to do first what a picture depends on.

## What was built

| Change | Why |
|---|---|
| A peer's beacon lists the nodes that most servers have given up | A box needs 0.52 s to tell a death from a burst of loss. The servers know after 0.3 s, and already allow for lateness |
| A guest sends one Want, and confirms only groups | It sent two copies, repeated them every 30 ms, and answered each Status. That was at least six messages each way, and more the later the node ran. It is now two in and three out |
| Guests are answered at once, and tried in batches by urgency | The node reads its sockets between batches |
| A rush puts off regroupings that only tidy up, and the reports of its guests' places | By the code, a guest could cause four regroupings in its first 1.5 s |
| A try reads only the streams, feeds and holds within the viewer's reach | It copied and booked all the title's streams twice, sorted all its feeds, and asked the sender about every viewer. Listing the sources fell from 13% of the thread to 5% |
| A guest's line keeps no room for a node that is known to be dead | Its trains were cut from 43 packets to 16 for 2.2 s. This was not measured |

## Figures

Run on a pair of nodes at 100 kbit/s, with a kill 9 s after the last arrival, once each, on a machine that was busy with other work. The first three rows had 8 cores, no lanes, and no refusals for want of time.
The changes within a row were not run apart.

| | Guests | Moved: median, p99 | Stalls |
|---|---|---|---|
| 8da2fa5c | 3,000 | 1.34 s, 2.78 s | 546 |
| Cheaper tries, regrouping put off, and slower repeats | 3,000 | 0.98 s, 1.84 s | 8 |
| And the servers' word, batches, and the fewest messages | 3,000 | 0.44 s, 0.96 s | 0 |
| The same | 4,375 | 1.42 s, 3.38 s | 10,567: a collapse |
| With lanes, on 16 cores, still with no refusals for want of time | 4,375 | 0.61 s, 1.17 s | 0 |
| And the first Wants spread over 0.4 s | 4,375 | 0.61 s, 1.16 s | 0 |
| That, amid 6,000 rewinds | 4,375 | 0.75 s, 1.65 s | 15 |

The aim was 1 s at p99, so it is missed. Nothing was run at 6 Mbit/s. With the refusals on, the busy machine admitted only 2,800 to 6,900 of the 8,750.

Simulated with unlimited processors, the servers' word takes 4,375 guests from 555 ms to 349 ms at the median, and from 635 ms to 446 ms at p99.

## The node threw its guests away

On a late node the moves came in waves, at 0.45, 0.9, 1.4 and 2.3 s, and its socket reported 5,200 lost reads. We took that for a full buffer. It was the node's own rule: a backlog of boxes' messages
that lasts 100 ms is skipped, and the node says that it is busy. Its guests then wait 0.5 s, and 1 s, to ask again. The beacon's verdict had made this worse, since all boxes hear it in the same instant.

The commit "Spread a neighborhood's first requests over the time that they take" has the beacon ask for 90 µs a guest. It gained nothing in the one pair of runs above, and was taken out.
The next thing to try is that a guest who has had no answer at all repeats itself every 250 ms, however busy the node is. In the one simulation below, that left one viewer late for two.

What is skipped includes the controls and repair requests of the node's own viewers. That may be why a kill has sometimes stalled viewers of a Friday's other nodes, but it is a guess:
the one whole run of friday-thin that we could study had no stall.

## Guests who backed off

After a storm and a kill on three slow nodes, a few guests resumed over 5 s after the kill. Twice we had blamed a starved picture's renewal, which queues as a control. We had not looked.
The histories of five such viewers showed that each had *moved* only 4.2 to 4.4 s after the kill, and had its picture within a second of that. The busy peer had dropped their Wants, and they had backed off to 0.5, 1 and 2 s.

A box whose node has failed now repeats itself every 250 ms until the peer's first answer. Newcomers, and boxes that have been answered, back off as before.

| Simulated | Viewers who resumed late: seeds 2, 3 | Frames in gaps | Stalls |
|---|---|---|---|
| Backing off | 3, 2 | 164, 88 | 99, 72 |
| Every 250 ms | 0, 0 | 0, 0 | 41, 6 |

Nobody resumed late on four more seeds.

## Other ways to find the death

| Option | Why not |
|---|---|
| A shorter silence at the box | Each hold-up of a node would have all its boxes ask it, and then leave. It was not built |
| The peer listens to the beacon itself | Nodes need not hear each other's groups, and it would need a second rule for lateness. It was not built |
| ICMP's "port unreachable" | It tells only of a process, and is rate-limited and unsigned. It was not built |

The price of the servers' word is that a node which stands still for 0.35 to 0.5 s, alone, now loses its boxes as well as its links.

## One start for a crowd

Boxes that watched together lack the same blocks, and each is sent them alone. The commit "Send a crowd's first film once, on a short shared stream" sends those once, on a stream that runs 0.8 s ahead of the pictures.
It needs no change to the box or the sender. All figures are simulated.

| | Alone | Shared, where over 8 play at that place | Shared, in any title with over 8 viewers |
|---|---|---|---|
| 450 guests on a node of 300 streams: plant streams over 12 s | 28.5 | 13.6 | |
| 565 guests on a node of 250: stalls | 16 | 0 | |
| Evening 830198: violations | 173 | 185 | 0 |
| Its scenario: seeds that fail, of 8 | 5 | 5 | 4 |
| `lone-node-returns-to-a-scattered-crowd`, of 8 | 5 | 5 | 3 |
| `lone-node-came-back-in-two-slow-waves`, of 8 | 0 | 1 | 0 |
| Evening 830150 (reboots): violations | 0 | 0 | 2 |
| Evening 840030 (tiny buffers): violations | 101 | 101 | 101 |

It helps a crowd that moves to a peer, but not the evenings that were blamed on lone starts. Evening 830198 passed in one variant, and fresh seeds say that this was chance.
In two of those evenings the crowd has scattered, or the buffer is the limit. It was taken out because it has not been run on real processes, where each box's join costs the node two more messages.
It is worth trying again for a crowd that is larger than the node's free streams.

Holding the node's own controls back while guests land was not built. A storm brings 300 of them in the time in which 4,375 guests land, and their viewers would notice.

## The slowest controls were the planner's

`kvod plan` gave largest-node's 6,000 rewinds 1,144 ms at p99, and 1,067 ms at the median. We guessed that rewinds beyond their reach opened streams of their own, and let a title that is kept whole be followed from any distance. Nothing changed.

A trace showed nearly every rewind granted at once, from the buffer. The planner charged a server's queue to any grant that came later than its request, and a node's clock rounds up to a nanosecond.
With that mended, p99 is 202 ms and the longest 759 ms. The wider reach would make them 186 and 422 ms; it is left out, since its effect on the other nights was not planned.

## Planning a million homes

On a busy machine, with three threads, the hour took about 900 s of processor time without the baselines, which take about 130 s more on threads of their own.
For each 100 s of the night, the access nodes take 15 to 29 s and the servers 4 to 8 s. The slowest node of each turn adds up to about 1 s for each kind, and the crowd and the samples take 4 s more on one thread.
So 32 quiet cores should need about four minutes. That is arithmetic: it has not been run. The crowd's one thread is the next thing to split.

## Seeds that turned

| | On 8da2fa5c | After |
|---|---|---|
| `node-dies-in-a-storm-on-full-servers`: seed 9 came to stall one guest for 82 ms. Seeds 11 to 58 that fail | 1 | 1 |
| Evening 880027 came to fail. Seeds 1 to 32 of its scenario that fail | 8 | 4 |

`Overload.ExpectedToFailPeersHaveTimeForTheViewersOfANodeThatDiesAfterAStorm` passed after these changes, and we took its mark off. That was chance: it failed again with the next changes, and the mark is back.
Two viewers resume 5.1 and 5.3 s after the kill. One suspect is that a starved picture's renewal queues as a control, behind the storm's.

# A node that runs late

**Problem.** An access node that fell behind once stayed behind with all its CPU back. It sank one-neighborhood, and friday-thin on 118 machines.

## What held it under

It could be had at will: 2,000 viewers at 6 Mbit/s, and the node confined to one core for 8 s. From 13 to 23 s after it had its cores again, 72% of frames were
gaps. Counters printed each second showed why:

| Each second | Healthy | Under |
|---|---|---|
| Turns of the loop | 1,600 | 15 |
| Boxes' messages read | 6,000 | 4,000, at most 256 a turn, from a full socket |
| Commands granted | 5 | 1,100 |
| Server streams | 1,800 | 3,100 |

The socket holds some 10,000 messages, so each had waited about two seconds. A box in a gap states its position afresh, and the node started a stream for a
position that was as old as the whole lead. So the film came too late, and the box asked again. Each such start costs policy, a server's burst and
parity, which made the turns long, which kept the socket full.

We had suspected the malloc lock, mending from parity, and requests for repair. The lock was 0.4% of the thread. The parity in the profile was being made for
starts, not mended. Requests were already bounded.

## What was tried

`overload_test.cpp` gives a simulated node a processor, so that work takes time: 200 viewers, with each cost twenty times a real one. Its first version showed a second loop
that the real runs had hidden. With timers only 8 ms late, the boxes' queue stood at 0.4 s for good. Stale positions shortened every lead, boxes asked for blocks
that were on their way, and the stale asks were answered too: 160 streams of repair beside 200 of film. So punctual timers do not prove that a node is well.

Frames in gaps, simulated, one seed, on the first version of each part:

| | 30% of its speed for 8 s | Paused for 3 s |
|---|---|---|
| Neither | 61,667, and still rising 22 s later | 56,582, likewise |
| Busy: no newcomers, starts rationed, boxes slowed | 16,148, stalls to the end | 13,484, stalls to the end |
| Skip the boxes' stale messages | 14,733 | 7,060 |
| Both | 13,084 | 8,520 |

The model spoke against the ration. Over twelve seeds, a busy node that started everything at once did as well when starved, and better after a pause (5,500 to
7,100 frames against 8,800 to 11,300). The real node did not agree, so the ration stays. Run, 3,500 viewers on 14 cores, once each, at ff32fec:

| | Rationed | Not rationed |
|---|---|---|
| One core for 6 s: frames in gaps | 261,830 | 378,364 |
| Seconds that it stayed late afterwards | 1 | 7 |
| Server streams meanwhile | 3,200 | 5,100 to 5,700 |
| `SIGSTOP` for 2 s: frames in gaps | 122,179 | 127,648 |

Either way the last gap came within 10 s, and every refused newcomer got in later.

## Mistakes on the way

- The ration had a floor of 50 starts a second. For 200 viewers that is five times the share of a full node, and the model stayed under.
- Waking from a pause first cut the ration at once. That took 22,666 frames against 8,520; a node with CPU to spare should use it.
- A viewer's seek kept the place of its own box's earlier renewal, and waited 6 s. Controls now go first.
- While a renewal waited, the node ignored where the box was. The old feed ran 1.9 s too far ahead of a picture that had stalled, and the box dropped what it had no room for.

## What it does not do

A node that is short of CPU for good spoils the picture for all its viewers; it does not choose some to keep whole. It learns that it is late from its own loop,
so it closes admission at the limit and not before it. Under 100 sessions it never calls itself busy, since then the load is somebody else's.

# Friday, with the store's groups and the governor

The question was whether the night still holds after the governor, the store's groups, sites and shared starts. None of their authors had run it.

## The whole night

friday-thin was **run once**, on 5b10610c with seed 8317, on a rented machine of 32 cores. It met all eight targets, and **broke `refusal` 112 times**.
All of those came from 125 to 128 s, while the host took 12 to 14 cores and every server logged `cpu_short`. The checker counts only time that threads ran, so it found that the servers had time. The ramp had 1,305 refusals and one frame in a gap.

| From 400 s | Viewers | Server streams | Refusals | Stalls; gaps | Controls, p99 | Failover, p99 | Saves, p99 | Cores |
|---|---|---|---|---|---|---|---|---|
| | 69,992 | 21,266 | 8 | 1 of 2 ms; 0 | 135 ms | 531 ms | 555 ms | 20.7 |

Saves took 386 to 392 ms at p99 on 5.0.0, on another machine. Whether the store's new ticks or the machine made them slower is not known.

## The ramp, old against new

`bench/friday build/kvod ramp` ran three times each, in turn, on 32 cores.

| Program | Viewers | Frames in gaps | Controls, p99 | Cores | Waited for the host | Promises |
|---|---|---|---|---|---|---|
| 704a9876 | 54,661 | 2,011,632 | 18 s | 21.9 | 588 s | `silence` and `isolation` broken |
| With the governor | 48,406 | 1,850,058 | 7.3 s | 18.4 | 806 s | The same two broken |
| 704a9876 | 60,539 | 0 | 142 ms | 18.5 | 175 s | Kept |
| With the governor | 60,537 | 0 | 135 ms | 19.2 | 7 s | Kept |
| 704a9876 | 60,537 | 0 | 140 ms | 17.4 | 2 s | Kept |
| With the governor | 60,536 | 0 | 137 ms | 19.9 | 7 s | Kept |

Both programs collapsed when the host took most, so the governor has not cured that. In the sound runs **the new program took 9% more cores**, and the logic of access nodes and servers 13% more. etcd rose by 4%, so some may be the host's. It has not been profiled.

## busy-store

It was run once, whole, on the rented machine. It kept every promise with 29,967 viewers and no stall, and saves took 360 ms at p99. It **missed** one target: 4.99 million saves, for 5.2. That was not traced.

## When a machine of the store dies

A crowded machine had shown thousands of stalls with four groups, and none with one. We took that for a fault of the groups. These runs had 6,000 viewers and 9,600 saves a second, and the store had six cores of its own.

| Groups | Cores for nodes and boxes | Stalls | Frames in gaps | Saves, p99 |
|---|---|---|---|---|
| 1 | 5 | 6,472 | 844,469 | 11.9 s |
| 1 | 6 | 2,601; 0 | 36,364; 0 | 3.3; 1.3 s |
| 4 | 6 | 6,764; 860; 897 | 277,275; 8,375; 736 | 5.8; 1.9; 1.8 s |
| 4 | 12 | 0 | 0 | 0.6 s |

So one group does it too, if the cores are nearly full, and four groups cost the access nodes about half a core more. At the kill their background threads went from 0.9 to 2.1 cores, over a third of it in libcrypto, and 400 to 750 connections were opened in 4 s.
TLS handshakes are thus the likely cause. Keeping connections, and a lower priority for those threads, have not been tried.

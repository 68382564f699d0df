# The ramp, with kept connections and the cluster's level

`bench/friday build/kvod ramp` was **run** three times on each program, in turn, on a rented machine of 32 EPYC cores. The rows are in the order of the runs, and the cores are those of the last 10 s.

| Program | Viewers | Refusals | Stalls; frames in gaps | Controls; saves, p99 | Waited for the host | Verdict |
|---|---|---|---|---|---|---|
| 704a9876 | 60,537 | 0 | 0; 0 | 137; 342 ms | 6 s | Pass |
| eaf3b6b1 | 60,538 | 0 | 0; 0 | 137; 335 ms | 3 s | Pass |
| 704a9876 | 60,539 | 0 | 0; 0 | 139; 337 ms | 3 s | Pass |
| eaf3b6b1 | 60,536 | 0 | 0; 0 | 135; 337 ms | 4 s | Pass |
| 704a9876 | 60,539 | 0 | 0; 0 | 142; 337 ms | 3 s | Pass |
| eaf3b6b1 | 60,537 | 62,732 | 1,288; 25,932 | 135; 349 ms | **897 s** | **Fail**: `isolation` broken 3,786 times, and `refusal` 15 |

The last run had no harm until 149 s. Nearly all of its stalls and gaps came by 224 s, when 33,277 watched for the usual 42,300. It had caught up by 299 s.
The host's steal is the likely cause, but only its sum is known, and the run was not traced. 704a9876 met no such steal here; [it had collapsed under less](friday-with-groups-and-the-governor.md).

| Program | Servers, access nodes and store | Heads | Lanes | Servers' main threads | etcd | Guards, and nodes' background threads | Boxes | Processor seconds, in all |
|---|---|---|---|---|---|---|---|---|
| 704a9876 | 13.4 | 4.34 | 2.71 | 3.13 | 2.27 | 0.81 | 6.2 | 4,249 |
| eaf3b6b1 | 12.1 | 4.19 | 2.47 | 2.95 | 1.87 | 0.47 | 5.6 | 4,022 |
| 704a9876 | 12.4 | 4.02 | 2.54 | 2.94 | 2.00 | 0.74 | 5.8 | 4,037 |
| eaf3b6b1 | 12.7 | 4.39 | 2.60 | 3.09 | 1.93 | 0.51 | 5.9 | 3,987 |
| 704a9876 | 12.4 | 4.03 | 2.52 | 2.94 | 2.03 | 0.74 | 5.8 | 4,084 |
| eaf3b6b1 | 13.3 | 4.73 | 2.68 | 3.26 | 1.91 | 0.51 | 6.1 | 4,121 |

**The aim of 10 cores is missed.** The two programs are now level within the noise, where the newer [had taken 9% more](friday-with-groups-and-the-governor.md). Its two sound runs took 2% less time in all than the older's median.
But it got there by [saving elsewhere](fewer-cores-for-the-same-night.md). For each core of the lanes, which have hardly changed, its heads still take 6% more, and its servers 3%.

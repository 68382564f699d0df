# Friday with the level, the API and channels in the program

friday-thin was **run** on e588d978 with seed 9433, twice in a row on one rented machine of 32 EPYC cores. It was then run on c7f25b86 with seed 5171, on the machine that builds it. The figures are from 400 s on.

| Run | Time that the host took | Viewers | Refusals | Stalls; frames in gaps | Controls; saves, p99 | Verdict |
|---|---|---|---|---|---|---|
| First | 1,445 s | 59,076 | 87,765 | 31,071; 2.25 million | 28 s; longest save 23 s | **Broke `isolation` and `refusal`, and missed 7 targets of 8** |
| Second | About 190 s | 69,992 | 0 | 0; 0 | 134; 448 ms | Every promise and target, on 21,348 server streams |
| Third | 7 s | 69,993 | 0 | 1 of 13 ms; 0 | 133; 367 ms | Every promise and target, on 21,432 |

The first was sound until 200 s. It then held 36,000 to 49,000 viewers, with gaps in bursts, and had all 70,000 by 610 s with no further gap. No frame was wrong and no save lost.

We made the second run to tell the program from its host, and that is not settled. The machine's memory in use rises to 40 GB, most of it in huge pages, and the first run was the first to touch that memory. A host that must find pages for a guest may show as stolen time. [One ramp of six](the-ramp-with-the-level.md) failed at about the same number of viewers, also with much stolen time, but it was the last of its machine's runs.
Busy nodes have lately been given [huge pages](fewer-cores-for-the-same-night.md). A fresh machine without them, in turn with one that has them, would tell.

# A rate for each title

## The problem

Every title cost one stream. Films of 1.3, 2.6 and 5.2 Mbit/s each got the same 13 viewers. [The types](types-for-rates-and-lengths.md) were in place,
but no title had ever had another rate, so their arithmetic was untried.

Generated films came first, in `plan`, `simulate` and `run`, and [real films](#real-films) after them. The last section says what is left.

## What we chose

| Question | Options | Choice, and why |
|---|---|---|
| What a box's `memory_s` means | Seconds of one stream, with a flag for old boxes; seconds of the title | Of the title. A new box divides its memory by the rate in the `Description`. A box of 3.0.0 holds 44 s of whatever it plays, and says 44. Both are right with one code path. But an old box takes 2.7 times the memory for a title of 2.7 streams, so it must be refused real ones |
| The step of a rate | Any number; thousandths of a stream | Thousandths, in which the ledger counts. Sums over hash maps are rounded to them, so a seed replays |
| The largest rate | Unlimited, with a refusal for thin lines; 3 streams | 3. A start needs 1.5 times the rate beside the stream, and that fits the usual line of 8. No refusal is needed yet |
| Flash's ranking | By bytes served; by viewings | Unchanged. The bytes that a title saves and the bytes that it takes both go with its rate |
| Uneven blocks in tests | Random sizes; the worst film that fits | The worst (`borrow_s`): blocks of 1.45 times the mean until all is borrowed, then 0.4 times. Its mean is its rate, so it leaves no slack, where a real film leaves much |

## Small titles starved large ones

A budget admitted whatever fitted. Near full, titles of 0.35 streams took each scrap as it came free, and 2.7 were never free at once.
A node's own queue was already fair, since nobody passes its head. Servers have no queue, and newcomers do not wait.

| Option | |
|---|---|
| Deny small titles while a large one waits | Not built. With some large one always waiting, the small would starve instead |
| Always keep room for the catalog's largest | Not built. Policy would have to know the catalog, and one title that nobody watches would cost every node |
| Trunk reservation: after a title is turned away, judge smaller ones as if they were as large | Chosen: `capacity::TrunkReserve`. With one rate it does nothing |

Simulated, three seeds together, on the scenarios of `lab/simulate/rates_test.cpp` (the newcomers' for 150 s):

| | Without: large, small | With: large, small |
|---|---|---|
| A jump's median wait at full servers | 51.6 s (some never), 10.0 s | 23.6 s, 20.3 s |
| Newcomers admitted at full servers | 1.5%, 59% | 3.3%, 8.7% |
| Newcomers admitted at a full hub | 2.6%, 30% | 6.6%, 5.7% |

The price is in heads: those full clusters carry 61 to 65 viewers where they carried 104 to 110, since more of them watch large titles. A cluster that refuses nobody pays nothing.
Over nine seeds a large jump's mean wait is 0.9 to 2.0 times a small one's, against 5.3 without. At servers the chances are still not equal. The likely cause, not traced, is that each node learns by its own refusals and from a load that is a moment old.
A node keeps at most a quarter of a budget for this, and a server half, or a title that can never fit would shut out all others.

## What the first runs broke

| Symptom | Cause | Cure |
|---|---|---|
| 40 viewers of 2.7 streams at 6 Mbit/s on lines of 8: 1,094 overruns, 4 stalls. None on lines of 16 | A box was put in up to four groups, and groups never wait for a line | As many groups as the line carries at twice the title's rate. Then no overrun and no stall |
| With rates of 0.25 to 1, 296 newcomers refused by a cluster that was 39% full | The synch buffer's working room counted each feed as one stream | It sums the feeds' rates (`Feeds::intake`) |

The second came from playing all of `tests/scenarios` with `--set 'catalog.rates=[0.5,1,0.25]' --set catalog.borrow_s=0.5`. All 75 now keep every promise, and six more are too thin to divide.
A wrong guess: that films with no slack would stall on a full cluster. They did not.

## Figures

| | Result |
|---|---|
| Simulated: four scenarios with one rate, before and after | Histories identical, byte for byte |
| Simulated: viewers admitted at rates of 1, 0.5 and 0.25, with `borrow_s = 0.5` and nothing shared | 39, 81 and 165 at full servers; 46, 92 and 185 at a full hub. No stall |
| Simulated: `hard/mixed-rates` (full, a server and a node killed) with `borrow_s` of 0, 0.5 and 1, eight seeds each | Every promise kept, no stall. The longest control: 2.0, 3.3 and 10.2 s; 0.5 s with one rate |
| The same with rates of 0.25 to 1 and `borrow_s` of 1, 1.5 and 2, six seeds each | Every promise kept, no stall. The longest control: 0.5, 1.7 and 2.1 s |
| Run: `hard/mixed-rates` on real processes, once | Every promise kept, no stall. 132 viewers on 139 server streams; `simulate` has 135 on 142 |
| friday-small with 600 viewers at friday-mixed's rates | 197 server streams planned, 196 simulated |
| Planned: friday-mixed cut to 8,750 viewers and 40 minutes | 3,794 server streams in the busiest minute, and 4,726 with one rate: 0.80, where the target allows 0.83. Controls' p99 157 ms, nobody refused |
| Planned: the whole of friday-mixed, seed 1 | Every target met: **17,290** server streams in the busiest minute (target 18,400), 43,817 on the plant, nobody refused, p99 of 175 ms to start and 148 ms for a control |

The whole night was planned once, before the hub's reservations and processor ledger were rewritten, and took 64 processor-minutes. Seeds 2 and 3 have not been planned.

Borrowing costs controls before it costs pictures, so 0.5 s is the figure to start ingest with.

## Real films

| Question | Options | Choice, and why |
|---|---|---|
| What the rate is | The mean; the busiest second; a leaky bucket | The bucket, with the 0.5 s above, found by bisection. The same bucket replaced the check of each second against the ceiling |
| One large block | Only the bucket, which allows twice the mean; 1.4 times | 1.4, which is within the 1.45 that the simulations tried. A jump waits for its first block |
| Short films | The bucket alone; never under the mean | Never under the mean. A film of 5 s could borrow a tenth of itself, and flash and memory are sized by rate times length |
| Scans | A scan rate of its own; raise the rate to the largest key frame; shrink scan pictures to the rate | Shrink them. A second rate would enter every lease of a scan at both hops, and raising the rate would double the price of a quiet film. Only a picture that the encoder cannot shrink enough raises the rate |
| Knowing the rate before the scan track is written | Encode twice; keep a draft on disk | The draft. It takes twice the room in `$TMPDIR`, but no second encoding |
| What the catalog stores | Streams; kbit/s | kbit/s, since an operator may change `bitrate_kbps`. None means one stream, which covers recordings and all that earlier releases stored |
| HLS's `BANDWIDTH` for a small title | Its own peak; at least one stream | At least one stream. hls.js buffers 60 MB at the rate that it is told, so at 1.3 Mbit/s a place that is only fetched would trail by six minutes |
| A cap on a box's memory, in seconds | Feared necessary, since `ClientBuffer` searches its slots | None. At the least rate that is 8,800 slots twice a second, by arithmetic |

### A master is not encoded up

CRF 20 under a cap of one stream spent 1.7 to 2 times the master's bits. The cap is now the master's own busiest 4 s. Blocks of half a second need many more key frames
than a master has, so the cap is never under one of the master's mean key frames for each block. The fixed camera shows that.

Run once each: 10 s of three clips from Debian's `opencv-doc` and `python3-imageio`, made into masters by x264 with its usual groups. Rates are of whole files, in kbit/s, and PSNR is against the master.

| | Master | Before | After |
|---|---|---|---|
| Animation (`Megamind.avi`) | 583 | 1,089 at 48.2 dB | 614 at 45.0 dB |
| A hand-held camera (`cockatoo.mp4`) | 1,262 | 2,120 at 50.9 dB | 1,342 at 48.1 dB |
| A fixed camera (`vtest.avi`) | 1,105 | 2,206 at 45.7 dB | 1,585 at 43.2 dB |

### Viewers admitted

On real processes, films of 0.841, 0.417 and 0.209 streams got [56, 111 and 223 viewers](../docs/figures.md#ingest-and-the-catalog).
A first try, with half the budget, gave 27, 51 and 94, or only 1.89 and 3.48 times. Its masters were made for 5.2, 2.6 and 1.3 Mbit/s, but their titles took 5,042, 2,542 and 1,388 kbit/s.
MPEG-TS pads each picture and each frame of sound whatever the rate, so a quarter of a master's rate is more than a quarter of the title's.

### What small real titles broke

We expected many real-time tests to fail, since their films cost a sixteenth of a stream. Only three fill a cluster with one, and they now have a stream of about their film's size.
`kvod drain` took under one stream on flash alone for nothing, which could now be several viewers.

## Left for large titles and slow lines

- Lines under 8 streams have [an entry of their own](slow-lines.md).
- Any box is believed that says its line is faster, up to 24 streams, and its start then takes that much more of the spare. A node takes the line from a session's first `Want` only.
- A server tells its load promptly only when under one stream is free, so a large title may be refused on a figure that is 3% off.
- `BufferPrice`'s room for starts and its highest price, a budget's headroom and pool, and the 40 streams for a crowd to scatter are sized for titles of one stream.
- A drive's limit is in streams, but `kvod status` still calls them viewers.
- No swarm draws rates yet. `plan` takes every title's parity to be that of one stream.

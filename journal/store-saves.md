# Saves: one record, compare-and-swap, newest first

All figures are from `build/bench/store/store_bench`: 70,000 boxes saving every 10 s through 16
nodes' clients, three members on loopback, on a 32-core machine that was busy with other work. Its
boxes repeat every 500 ms through the next node, which is harsher than real boxes, which back off.

## One record for each viewing

The starting design compared stored bytes inside etcd (`if value > new then nothing else put`). That
orders positions, but the bound on bookmarks, the fence and "raise the epoch unless this session holds
it" would each need their own key and transaction, and the simulator a second copy of every rule.

So a viewing is one value, and `ViewingRecord` holds the rules as plain C++ that both stores call. The
etcd store only makes the change atomic, by compare-and-swap on the key's revision. It guesses the
record from the last one that it saw, so a save is one round trip, and a wrong guess returns the true
record in the same answer. A request that times out and commits later can do no harm, because its
revision is stale by then.
(The swap later came to compare values: see [the audit](audit-assumptions.md).)

One rule was tried and taken back. A recall that lies in a paused member can arrive after the box has
rebooted, and fence the live session; pausing the leader under rapid reboots did so in 3 runs of 12.
For a while the record remembered its last four sessions and let none of them raise the epoch. But
that cannot cover a dead session whose first recall is the late one, and the box already answers a
fence by recalling again, which would then have looped for ever. The box's cure covers both.

## The store did not come back from an outage

The first version took requests in order of arrival, 500 viewings a batch. At rest that was fine: a
p99 of 69 ms. After all three members were killed and restarted it never caught up: the benchmark
gave up after two minutes of waiting for every box to be served. (That run also had 2,300 resumes a
second; one without them stuck in the same place.) By our reading, each box had a copy of its save
waiting at several nodes, every copy was served, each copy cost two trips, and full batches outlasted
the 300 ms deadline and were sent again, so the overload fed itself.

Four changes went in together, so their shares are not known:

- The newest requests go first, and those left behind for 500 ms are dropped.
- A batch holds 128 viewings.
- A repeat is answered from the read that showed it to be one.
- The deadline grows with the size of the request.

In two runs of the same outage the longest waits were then 23 and 36 s, the p99 afterwards was 126
and 161 ms, and nothing acknowledged was lost. A third ran out of time when the machine's load
reached 117.

## Where the CPU goes

A profile of one member put 60% in the JSON gateway (43% in decoding requests alone) and 14% in
applying the log. Rivals were run side by side, so that they met the same background load.

| Tried | Saves a second | Cores, three members | Against | Kept |
|---|---|---|---|---|
| One condition for all remembered records: 3 JSON objects a save, not 7 (commit `ae90565`) | 3,000 | 2.03 | 2.29 | No: no better under overload, and a second way to fail |
| `GOMAXPROCS=4` | 3,000 | 1.07 | 1.30 | No: it also caps the catching up |
| `GOGC=400 GOMAXPROCS=8` | 7,000 | 2.18 | 2.29 | No: 2.5 times the memory |

The guess that pooling would save a third was wrong: much of the cost did not follow the number of
saves. The real lever is to speak gRPC and skip the gateway, which was not tried.

The three members need about three cores between them for Friday. When the machine's load passed 70
they often got less and fell behind. A backlog costs more for each save than a steady flow, so waits
then grew to tens of seconds until the CPU came back.

# Types for rates, sizes and lengths

## The problem

Capacity was a `double` in streams, and memory and flash were `Seconds`. A `1` could mean a viewer, a stream or a second, and the
compiler could not say which places took every title to have one rate. Likewise every stream and session had its own copy of a title's length.

## What we chose

| Question | Options | Choice, and why |
|---|---|---|
| The unit inside `Rate` and `ByteCount` | Bytes; streams and seconds of one stream | Streams. Files and messages keep those units, policy need not know the bit rate, and multiplying by 1.0 is exact, so the change can be checked byte for byte |
| `Rate * Seconds` | An operator; `bytes_in` | The function. `Seconds` is a plain number, so the operator already means scaling |
| Where a length is kept | Only in the directory; once in each owner | Once in each policy, sender and box. Streams outlast a purged title's entry, and owners may come to run on different threads |
| `Timeline` | Delete it; keep it as a `Cadence` with an `Extent` | Keep it. `blocks`, `length` and `block_from` need both, and firmware calls them |

## The check

19 scenarios of `simulate` and 8 of `plan`, with failed nodes and drives, narrow links, loss and full buffers, ran before and after.
Every history and report is identical, but for `plan`'s two `*_bookkeeping_bytes_max`. Those add up the sizes of records, which gained a rate
or lost a length: up to 1.3% more at an access node, and up to 1.5% less at a server. No title has had another rate yet, so that arithmetic is untried.

## Left for a rate per title

[A later entry](a-rate-for-each-title.md) has done most of this, and has the current list.

- Nothing sets `Title::rate`. Ingest must measure it, and the stored `Asset` and a box's description of a title must carry it.
- `Receiver` gives every line `kUsualLine`, and policy reads it from there. Groups' trains, servers' starts and `plan` use the constant.
  `line.cpp` assumes 64 KB of queue, and `Queue::of_box` has its own 8 streams.
- `kOneStream` marks where no title is at hand: when a server counts as full, a feed's working room, the buffer's room for starts, a viewer's processor time.
- Constants that `from_streams` makes are sized for the cluster's rate: headroom, a brisk start, the 40 streams for a crowd to scatter.
- These still count plain viewers or seconds, so the compiler will not find them: a drive's `SpeedLimit` and `Stock::serve_at_most`, flash's ranking,
  a box's allowances in `Requests` and `Session::misses`, its memory in `to_command` and `ClientBuffer`, `plan`'s `Meter`, the baselines and the checker.
- `Admission::take_census` adds rates in a hash map's order. That is exact for whole streams, and will not replay with fractions.
- The request queue lets a small title pass a large one that waits for a server.

## Growing titles

[Start-over](start-over.md) added them, with far fewer changes than this page had expected.

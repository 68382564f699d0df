# A cursor over records

## The problem

Billing polled `kvod records --since`. A record may be written days after it ended, as after an outage, and a `lost` one may be corrected. So no date is safe to go on from, and each poll had to overlap the last and sort out the repeats.
A cursor must give every version of a finished record once, through packing, failovers and moves of slices. It must say so when it cannot.

## Options

Only the last was built. The costs are estimates for 252,000 viewers and a million records a day.

| Option | Fault |
|---|---|
| etcd's revisions | Packing and moves rewrite records, and each group counts its own. etcd 3.4 also filters by revision only after reading a whole range |
| A date in each record | A write may commit any time after it was dated |
| A copy of each version in a log | It doubles the largest part of the store |
| The access nodes append to a log | All nodes would contend for each slice's head, on the path of a closing save. And a record that is `lost` by silence has no write at all |
| The nodes leave a mark, which a guard turns into an entry | This was my first plan. Marks of open sessions must be looked at again every few minutes, which is 250,000 single reads. They cost every cluster, with or without a reader, and old records would need a conversion |
| **Compare: each record says what was last issued of it, and a sweep issues the difference** | It reads the loose records again and again. But those are only the last seven hours, in ranges, and writers know nothing of it |

The sweep depends on state and not on events, so nothing can be missed. Silence, a late write, a restore and an earlier release's records are all one case: finished, and not issued as it stands.

## The rules

1. **One transaction** changes the record, the log's page and the log's head, each only from the value that was read. So any number of issuers may run, and a late copy does nothing.
2. **The record is the truth, and the log an index.** An entry counts only if its record names that log and position. A pack's entry can be issued just as a writer hides it behind a loose key, which has not been. Without this rule both would be version 1. It also makes an erased record harmless.
3. **A writer keeps the figures that were issued** when it first changes them. A record that is never corrected has no copy, and grows by about 14 bytes. Its entry is about 25.
4. **Only what is issued is packed,** and the packer issues first. So a sweep need not read packs. An upgrade, a restore and a move bring packs from elsewhere, and one note says how far those have been gone through.
5. **A log for each slice, and not each group,** so it moves with its records. The price is a cursor of 256 positions, from 0.4 to 1 KB.
6. **A log is in no backup, and a new one has a new number.** A cursor holds a hash of those that it has advanced in. Logs in backups would have saved only readers that were behind the backup, and needed a backup of one instant.
7. **A reader's look-ups bypass Raft, and each asks for the heads too.** A member that is behind would show a record without its stamp, and rule 2 would then pass over it for good.

`forget` and expiry strike names out of the pages, and positions stay.

## Who sweeps

The API's nodes, and only while some key has the scope `records`. The store's guards would have cost every cluster, or needed the cluster file to say whether anybody reads.
A sweep rests twice as long as each request took, and then twice as long as its search. So the search takes a ninth of one client's time, and the delay grows with the store rather than the load.
At first it rested for the whole round. With a million records to go through, the benchmark then got nothing for a minute at a time, and gave up after 229,000. Now all are issued in 396 s, at one Raft round for each pack.

A page of 1,000 takes 41 ms, and one reader gets 19,996 records a second, its own parsing included. I have not profiled that. Each page asks two members for 1,000 keys, also where all are packed. No sweep has been measured beside saves.

## Tests

`RecordLog.*` runs the real issuer, reader and mover over groups in memory. Between any two requests a box may report, a pack close, a slice move, or a late copy land, and a look-up may be answered from the past.
`tests/test_api_faults.py` does the same once on real processes.

I broke five rules in turn, to see whether the model could tell.

| Broken | First seed that failed |
|---|---|
| The reader takes the word of a member that is behind | 2 |
| A cursor is taken in a new log | 2 |
| The head is written whatever it has become | 37 |
| The mover leaves the log behind | 1 |
| A record is packed before it is issued | None, at first: the model went through the packs again after every try at a move. Now 1 |

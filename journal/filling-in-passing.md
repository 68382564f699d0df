# New titles: learning them, and filling in passing

**The problem.** Three in ten of million-homes' titles are new that night. A model said that learning them costs 7% of the server streams. The drives may write a tenth of themselves at once, 570 titles, but two ordered tracks at a time write about 50 in the hour.

Figures are planned, for million-homes on seed 7301, with [the reach](the-reach-of-a-rare-title.md) corrected.

| | Mean | Busiest minute | Allowance owed at the end, of 2,048,000 s |
|---|---|---|---|
| Two ordered tracks at a time, and a worth of up to 3,600 s | 39,632 | 41,647 | |
| A worth of 7,200 s, the leaders' 0.6, and filling in passing | 38,811 | 40,781 | 124,000 |
| **Those, and new titles are not forgotten** | **37,881** | **39,862** | 750,000 |
| The same, with the top two thirds filled in passing | 37,890 | 39,925 | 1,286,000 |

The worth and the leaders gave 2.1% on a smaller night, which is all of the second row's gain. **So filling faster gained nothing alone**, and 2.4% once there was something to fill.

## The record forgot new titles

The model blamed the 12 minutes between poolings. But a trace showed only 15 titles due after the first, where the counts should have proved 60. The record keeps 30,000 tracks, and forgot those with the least lasting count. Nodes add their counts one by one, and one node's part of a new title is less than a week of the dullest old one. So the title was forgotten after each of 56 additions, unless one node alone saw it twice over. No scaled-down night shows this, since its record is never full.

Now two thirds of the record are for the most watched, and a third for the tracks that were added to last. Keeping that third by recent counts would have had the same fault at a lower level. The period stays, as each addition rewrites a megabyte in the store.

## Filling in passing

More ordered tracks at once would have been one line. But nodes share an ordered fill only while they keep in step, and one that has restarted never does again: at 570 streams, each such node costs 1.4% of the night. A stream that runs for viewers costs nothing, whenever a node joins it.

- **No new message.** A fill tells the title's holders of one viewer who does not play and has every stream in reach, and so hears of them all. It subscribes by the stream's name.
- **Two minutes at a time**, since a stream whose viewers leave goes on for its fills.
- **No viewer draws on such a feed.** It ends whenever the drive has the blocks, and is not moved if its server fails.
- **What would take over a third of the film's length is ordered**, as are the first seconds of nearly every title, which pass before anybody can join. The two places for orders are counted in parts of a track, so that many such ends fit. Orders took 200 to 300 streams in all, against 64 before.
- **Only the top third of the drive.** The rest pass too seldom: the last row wrote 70% more for nothing.
- **A title takes about ten minutes**, which is the widest gap between its streams. Its room stands empty meanwhile, so at most 2.5% of the drive is begun at once.

## Writes and reads

A drive may now write 430 MB/s. The files were written through the page cache, which would save up gigabytes and then write them in one burst. Now each MiB goes to the drive before the next, and none is begun while a read has waited 125 ms. That rate has not been tried on a real drive.

## A forecast

`--expect-rank` is a rank and not a count, since an operator knows "about like last month's sequel" and not how the counts fade. It is kept apart from the counts, which would correct it to nothing before the licence opens. With ranks that are out by a factor of 2.7 as a standard deviation, a tenth of million-homes took 3,502 streams for 3,740. million-homes itself is given no forecast, so that its figures stay comparable.

## What failed

At first every drive filled in passing. A tenth of million-homes then took 3,692 streams for 3,619, and a night of two-minute films 526 for 521. The ends that each node orders for itself do not shrink with the drive, and two orders at a time already write a small drive as fast as it may be written. So a drive fills in passing only if ordering would take over two hours for its tenth, which is from 3.5 TB at 6 Mbit/s, and only if it lacks more than two tracks.

Plan, simulation and a run agreed on that night of short films, with 8 nodes and 1,600 viewers: 526, 524 and 524 streams.

## Not built: flash as a longer synch buffer

A plan that only pretended to have it saved 11% on Friday's tail, and nothing else comes near that: friday-flash stays at about 7,000. But a drive's death would then drop hours of merges on the servers at once, where today its viewers move to a peer that has the same titles. The servers would have to keep room for that, which is part of what is saved, and the memory's calendar, its shedding and the drive's files would all need a second tier. It was too much to land whole beside the rest.

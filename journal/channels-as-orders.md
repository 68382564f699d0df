# Channels as orders

**Problem.** Catch-up TV needs a week of a hundred channels, cut by a guide that is corrected all day. The recorder knew only single orders, and had lost film in every audit before its present form, so we wanted to add nothing to the path of a picture.

## What a channel is made of

| Option | Verdict |
|---|---|
| One endless recording, with programmes as spans of it | The feed is decoded once, and a late correction costs nothing. But a title is sealed under its own key, expires whole and is copied whole. Spans would have changed servers, flash, rights and purges |
| A stored guide, from which recorders make orders just in time | Few orders exist at once. But there are two accounts of what will be recorded, and the list of orders shows only the next hour |
| **An order for each programme, made when the guide is loaded** | Chosen. Recorders, restores and expiry are as they were. It needed [cheap orders](the-cost-of-an-order.md) first |

**What that misses.** While padding overlaps, two takes decode the feed, and encode it if it must be. With pads of 1 and 5 minutes on half hours, that is a fifth more cores, reckoned. Sharing a cut would need both orders' blocks on one grid, and one cursor for two sets of voters.

## A correction

An order [never goes back](an-order-never-goes-back.md): copies merge, and its start and terms are fixed. Moving the start by a revision number would have let a recorder that is cut off begin by one start and store by another.
So a waiting programme moves by being called off and ordered anew, under the same film id. Only its text, and the guide's own dates, change in place. Such a call-off leaves no mark among the purged titles, since those are never erased, and a restore that revives one does little harm.

Listings are matched to orders in four passes: unchanged; on the air at the same start, under any name; the same show within three hours; the same start under another name.

Our first version had three passes, and its seven examples passed. A seeded test of random guides then failed on 18 seeds of 100. A listing that was already over could take a waiting order, so a second loading changed things. And a listing could take the slot of an order that had begun under another name, which can no longer be changed.

A guide replaces only the span that it covers. Matching by name outside that span would have moved tonight's last "News" to tomorrow's first.

## Holes

A loading orders hours for holes inside the guide. Recorders order those after its end, an hour ahead, by one date in the channel's record, so they need not read any order. Each write compares that record, which puts loadings and recorders in one order.
New orders are stored before those that they replace are withdrawn, so a crash leaves a double, which the next loading removes, and never a hole.

A programme with a wrong year would have ordered 8,760 hours. We saw that while writing the fuzzer's check, hence the limit of 21 days.

An independent tester found that a programme which the operator had stopped, as for a blackout, was recorded again by the next loading. Its order was finished, and so out of sight. We had seen that case and thought it rare, but guides are loaded all day.
The cure needs no new record: every moment of a channel's guides has had an order, so a moment that nothing records now was taken away on purpose.

It also found that after a restore, a loading put the backup's terms in place of newer ones, and so published protected programmes in the clear. Each order now carries its terms, and the newest win. And a killed `channel add` left doubles, so a replacement now has a higher revision than the order that it replaces.

## Where a viewer begins and finishes

| Option | Verdict |
|---|---|
| Mark a save past the guide's end as finished | A match that is then extended would stay finished. And a finished place ends its grant, so a player in the padding could not change gateway |
| **Decide when the place is read** | Chosen. A session that never closed still goes on in the padding, since programmes overrun |

The node names the guide's start as the place to go on from, so boxes of every release follow it.

## What is left

Each programme leaves two marks among the purged titles, for good, and every node holds them all. At 3,500 programmes a day that is 2.6 million a year.

# Where the streams go

## The problem

Friday night took 23,282 server streams, the further goal is 21,000, and tuning the merge rule had stopped paying. So we
counted everything first, and bounded each idea before building it. All figures are planned, at 6 Mbit/s, unless noted.

## The accounts

A throwaway patch listed every ring and cursor of `78e294e` at six instants of Friday's third hour. The *ideal* is the best
grouping of the same instants by dynamic programming, with box memory, at 600 s a stream. It uses as much buffer as we did.

| Viewers playing the title | To 3 | To 10 | To 30 | To 100 | To 300 | To 1,200 | More | All |
|---|---|---|---|---|---|---|---|---|
| Titles | 3,118 | 1,509 | 450 | 159 | 42 | 18 | 6 | 5,303 |
| Viewers playing | 5,688 | 8,677 | 7,803 | 8,456 | 6,775 | 9,673 | 18,803 | 65,875 |
| Lasting streams, one subscriber | 4,808 | 4,816 | 1,531 | 261 | 20 | 14 | 36 | 11,486 |
| Lasting streams, shared | 363 | 1,582 | 2,220 | 2,119 | 1,147 | 917 | 175 | 8,524 |
| Patches | 104 | 449 | 692 | 706 | 348 | 287 | 115 | 2,701 |
| Buffer, thousands of seconds | 69 | 310 | 521 | 628 | 384 | 340 | 624 | 2,876 |
| The ideal's streams | 5,135 | 6,041 | 3,525 | 2,223 | 1,008 | 763 | 484 | 19,180 |
| The ideal's buffer | 147 | 623 | 738 | 645 | 329 | 238 | 117 | 2,837 |

That is 22,710 of a mean of 23,185. The other 475 are scans, leads and repair. Six streams ran on with no viewer at their
front, and 4,672 more were reserved but waiting, which sends nothing.

| Patches follow | Streams | The buffer is held for | Share |
|---|---|---|---|
| A merge long after any control | 660 | Viewers who are playing | 82.7% |
| An opening | 513 | Merges under way | 10.7% |
| A rewind, or a skip back | 625 | Paused viewers | 6.1% |
| A forward scan, or a jump | 641 | Scanning viewers | 0.5% |
| A pause | 262 | Film that a box had room for (part of the above) | 0.3% |

So little is plain waste. Half the streams serve one node alone, as most of the ideal's do. Three things stood out:

- A tenth more buffer saves a stream for each 600 s, not the 450 that the nodes believed. We scored ideas at that price.
- Six titles took over a fifth of the buffer, five times what the ideal gives them.
- At any instant about 300 streams were sending film that some viewer's patch would send again, not counting those six
  titles. And 795 claims had become the foremost need of the stream that they had meant to follow. A viewer had one
  claim, so it could do nothing about either.

## What was built

**Several claims** (`9122484`). A viewer's film comes through its own ring and then through up to four claims. Each of those
rings looks for a source within reach, for the stretch up to the next claim, by the same rule as before. This is the
block-by-block rival of [merge-rule.md](merge-rule.md), as far as it can be had with reservations.

**Fewer films held whole** (`b98e258`). The estimate of what sharing costs ignores box memory and shared patches. With a margin
of 1.5, about two of Friday's titles are held whole, and not five or six. The same commit drops the merge's discount of 0.8, which no longer helped.

| Friday, seed 1, from 7,200 to 9,000 s | Mean streams | Most reserved | Messages a second, a node |
|---|---|---|---|
| Before | 23,185 | 24,991 | 111 |
| Several claims | 22,821 | 24,363 | 90 |
| And fewer films whole | 22,686 | 24,226 | 110 |

We tuned on a *fifth*: 11,500 viewers of 1,200 titles, and 33,000 s a node. Each of its titles stands for five of Friday's, so
it has Friday's price. A run takes 30 s, and its noise is about 5 streams. These variants of it were not tuned on:

| Audience | Before | After | Gain |
|---|---|---|---|
| Flatter popularity (Zipf 0.7) | 6,454 | 6,399 | 0.9% |
| One control an hour | 4,453 | 4,331 | 2.7% |
| Twenty controls an hour | 4,924 | 4,659 | 5.4% |
| A quarter of the buffer | 5,573 | 5,536 | 0.7% |
| Four large nodes | 4,185 | 4,112 | 1.7% |
| friday-small itself, simulated at 300 kbit/s | 697 | 684 | 1.9% |

## What it broke

The swarm failed 11 of seeds 10,001 to 15,000, against 6 before. That could have been chance, so we ran the five new failures'
scenarios with other seeds. Three were real, and failed 13 times in 450 where the old code never did. There were two causes:

- A claim could hurry a shared stream that was waiting, by minutes. `f6dd54f` forbids it, which cured two of the three.
- A stream whose other subscribers have left waits for the claim, and keeps its reservation. A server of 12 streams cannot
  spare that, so where servers carry 100 or fewer a viewer still has one claim (`eba7403`).

The same seeds then failed 7 times: the old six, and one whose scenario passes with 100 other seeds. At that commit Friday's
busiest minute takes 22,754, 22,428 and 22,851 streams on seeds 1 to 3, which is 1.9 to 2.3% fewer.

Two costs remain. `overload`, simulated, admits 1% fewer viewers, for a reason that we did not find. And match-night refuses
a mean of 113 newcomers over three seeds, against 86 before and a limit of 200. With several claims alone it was 84, so that
is the price of `b98e258`.

## What was tried and not kept

Changes in the fifth's mean streams. The trials were switches in a working copy, and were not committed.

| Idea | With one claim (4,650) | With several (4,500 to 4,580) |
|---|---|---|
| Move to a nearer stream whenever that saves 20 or 30 s of buffer | +161 | +100 |
| Open a stream by the gap *behind* the viewer, so that new ones fall in the middle of gaps | +25 at best | +24 |
| Announce patches from 10 s long, and not 60 | +20 | −14, for half as many messages again |
| Tell nodes each stream's exact count of subscribers | −6, for 64% more messages | |
| Count only the subscribers who are staying | | −5 |
| Keep the box's film through rewinds two or three times as long | +4 | −2 |
| Claims inside a patch that is already on the plant | | −4, for a second kind of claim |
| Claims on film that lies in a ring with no feed | | −2 |
| No claim merges onward, though a viewer has several | | +14, and 2.6% more reservations |
| Two claims at most, and not six | | +7; three are as good as six |

Never letting go of a film that is held whole saved the worth of 120 streams on the top twelve titles. Once only two are held
whole it saved 25, so it was left out.

| Idea, only bounded | At most, on Friday |
|---|---|
| Idle boxes catch 40 s at a time from a stream out of reach | 340, less the rewinds that the same room serves now |
| Keep the first minutes of popular films at each node | About 70 |
| Keep the top titles' scan tracks at each node | About 20 |
| Fill the boxes to the brim | About 15 |

Sending each title's viewers to one node would end the holding of film sixteen times over. We did not weigh it: a node serves
a neighborhood, and reaches another's boxes only to cover a failure.

## Wrong guesses

- *A nearer stream is free memory*, again. The accounts showed 94,000 s to be had, and taking them cost 3%. We believe that a
  follower who moves to a nearer stream keeps it from ending, but did not show it.
- *Streams are badly placed.* Many run within a boxful of the next, so we expected a rule that looks both ways to win. It lost
  at every setting.
- *The plant's budget keeps boxes from being filled.* They were nearly full.
- *Patches are no use as sources.* They were worth 2% even with one claim. It was the short ones that wasted it.

## The miss

The goal of 21,000 is still missed, by 1,850 on the worst seed. What is left above the ideal is mostly the patches themselves, which the ideal
does not pay for, and the model that does pay for them promised only about 6%, of which this is a third.

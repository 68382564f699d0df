# A run of lost blocks hung an HLS or DASH player

**Found by:** A model, as tester, who saw one request wait 31 s with four blocks lost. Repeating it showed worse.

**Cause.** The gateway told a gap from an outage only by film that followed the missing block. None follows within reach in a long run,
or at the film's end. And it looked for that only after its own jumps, so a viewing that opened at one lost block never began.

**Fix.** The box says when nodes have served a start for 2 s and too little film has come. A node with no server or no room grants no start,
so that is no outage. With later film in hand, the blocks before it are given up. With none, a second failure gives up 2.5 s, and the box tries beyond.
This replaces the gateway's guesses at whether a jump was still waiting its turn.

Seconds from when the first lost segment was due to its slate, on real processes, one run each:

| Blocks that the firewall drops | Before | After |
|---|---|---|
| 4, in play | 1.8 | 4.3. It is 1.8 when later film happens to be in hand |
| 12 or 40, in play | None in 37 | 4.3, and the rest at the speed of play |
| The last 6 | None in 37 | 4.3 |
| 1, 4 or 12, at the opening | None in 40 | 4.1 |

**Test.** `HlsGaps.*`, on real boxes in virtual time. Four of its five failed before.

**What failed.** The first cure spoke when one node's grant was 2 s old. A starving box goes to a peer before that, so slates took up to 22 s; the time is now added up over nodes.
The second took any new block for the end of the trouble, and other viewers' blocks kept arriving. Only play ends it now.

**Cost.** A line that passes messages and no film now costs slates where the player used to wait. Slates move the saved place, so after 30 s of film the player waits, as in an outage.

With this, the cache's list of titles' formats got a bound (`HlsCache.*`).

## A block that is damaged in every copy

I took this for the same bug, and it still hung after that cure. Each server withdraws its whole copy, so the film is lost, and no node grants a start. That looks like an outage.
The gateway now remembers which servers last had each film. If they all run, and for 20 s none has it, a viewing that waits ends with 503 and that reason.
It ends whole, because FFmpeg would skip from one refused segment to the next. The tests are `Library.TellsARuinedFilm*` and `HlsViewing.AFilmThatNoServerCanMend*`.
A gateway that starts after the loss does not know who had the film, so its players still wait.

## The cure gave slates for a recording that was only late

A model that tested it held up both recorders for 14 s. HLS and DASH viewers at the edge got 30 s of slates for film that was whole.
The cure had assumed that a node grants a start only where a server has the film, which is untrue of a live edition. There, a block is now given up only if later film has come.
So a long run of lost blocks in a live edition still makes a player wait. The test is `HlsGaps.ARecordingThatIsStoredLateCostsNoFilm`.

## Looking beyond the run

A recording is stored in order, so any later block shows that the missing ones are due. After a second failed start, the box now goes up to 30 s ahead to see if there is one, and comes back.
Only a start that began after that proof gives slates, or recorders that caught up during it would cost film. `HlsGaps.ARunOfLostBlocksInARecording*` is the test.
It costs a start every 2 s while a recording is late, and up to 2 s more of waiting once it has caught up.

## A prompter first slate loses film

I gave blocks up at the first failed start, and not the second. That passed `HlsGaps.ExpectedToFail*` and every other test of the gateway, also with all servers stopped at a jump.
But when the nodes stood still for 3 s just after granting a jump, three whole segments became slates (`HlsGaps.NodesThatStandStill*`). A box can name a gap and then show the film. A slate cannot be taken back, so the wait stays.

## A mended film stayed refused

A tester's lead, from reading: each request kept the ended viewing alive, so a player that went on trying got 503 after the film was mended. That viewing now makes way for a new one (`HlsViewing.AFilmThatNoServerCanMend*`, which failed before).

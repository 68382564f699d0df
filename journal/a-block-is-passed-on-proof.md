# A block is passed on proof

**Problem.** [Mends](a-gap-is-mended.md) left two known losses of one fault each, both shown in virtual time. A seeded test that was written for them found three more of their kind.

| One path has a dropout, and | Lost |
|---|---|
| The other is over 10 s longer, and has yet to bring a picture | The dropout: 48 pictures |
| The other is longer, and still brings the programme before | By reading, the dropout, with that programme's pictures in its place |
| The clock goes back 0.4 s in the dropout, which is mended later | 10 pictures, and `missing_s` was 0 |
| The clock goes back, and the recorder that had the dropout goes on by timestamps with no gap at all | Up to 49 pictures, in 27 of 240 seeds |
| The same, and that recorder "mends" a sound block with later pictures | 12 or 24 pictures, among those 27 |

**Cause.** A recorder judged what it had of a block by counting frames, at the place that dates and timestamps gave. Both mislead: the date while its path is unknown, and timestamps once the clock has jumped where it could not hear. The hashes of the pictures were in every cursor, and only the path meter and the splice used them.

**The rule.** A recorder is done with a block only on proof, and pictures' contents are the proof.

1. A flawed block that was passed with the path unknown is not accounted for until the longest path, 60 s, is over, or the recorder stops listening. If the path proves long, the recorder goes back to it. Until it has heard a recorded picture, it measures its path by timestamps.
2. A recorder that has pictures which the stored block has skipped, and all of that block's too, mends it, whole or not. Its mends go on until it meets the live edition again, or to the title's end, and no title is finished in the middle of such a run.
3. After a break in its feed, a block is whole only if it goes on from the very picture with which the title left off. Otherwise it counts as a gap, so the twin writes it, or is waited for.
4. A mend that shares neither a picture nor the clock with the stored block does not replace it.

**What each step gained,** on seeds of one dropout, paths up to 55 s apart, and a jump of up to 2 s or 9,000 s:

| With | Seeds that lost pictures |
|---|---|
| Rules 1 and 2, with 2 only at flawed blocks | 27 of 240 |
| Rules 3 and 4, where it was enough to have *heard* the title's last picture | 3 of 240: the recorder had heard it, and then dropped later ones by their timestamps |
| Rule 3 as it stands | 3 of 500. In one the dropout was just as long as the jump, so no block was flawed. In two the mender gave up waiting for the live block's pictures |
| Rule 2 at any block, and a wait of up to 60 s for those pictures | None of those three, and none of the 90 others that were run again |

| Weighed, and not built | Why not |
|---|---|
| Wait 60 s for a first picture | A deaf recorder's bids would hold up the edge at each flawed block, and it could not write slates for a dead twin |
| Make the finished title longer by a block | Places and bookmarks would move, and each block's sound is cut for its own place |
| Place each picture after a dropout by its arrival | Every dropout would then move the clock by the network's jitter, and break the groups that are kept |
| Compare contents before dropping pictures as recorded | They come one at a time, and one that differs may only be damaged |

**Costs.** After such a jump the rest of the programme may be stored twice, until the live edition is purged. A plan hashes its block's pictures. A recorder that never hears the feed holds up a title with a gap until it stops listening, 5 s after the end.

**Left.** If the mender then loses its own feed, the run of mends ends behind the live edition, and the difference is lost. That is a second dropout, and `missing_s` counts it.

**Seen on the way.** With hashes in its cursors, `ACutter.ThatRestartsFromItsSpoolAnywhere*` finds that a restarted recorder may take a title that is behind the air for a long path, and so end a later gap sooner than one that never stopped. That was so before, and the test keeps its cursors without hashes.

**Tests.** `Trail.*` and `OneDropout.*`, which finish the title at the first moment that the accounts allow.

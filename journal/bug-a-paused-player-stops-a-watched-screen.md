# A paused HLS player stopped the screen that was being watched

**Found by:** A model, by reading, and then on real processes.

**How it showed.** With two screens allowed, a box played and hls.js had been paused for 25 s. A second box started, and the first box was displaced.

**Cause.** Fetching counted as play, and the oldest session gave way.

**Fix.** A fetch that fits the player's buffer is now a weaker sign, which the Want and the seat carry. Such a seat gives way first, unless it is the newest.

**Cost.** A silent player that really plays is displaced before an older screen, until it has taken more than it can hold.

**Test.** `Seats.AreTakenFirstFromAPlayerThatMayBePausedUnlessItIsTheNewest`.

## What has no cure

Film comes at the speed of play, so a silent player that plays never fills its buffer, and always asks for the next segment at once. One that was paused at its first picture does just the same until its buffer is full.
Two viewers whose pictures are a whole buffer apart thus send the same requests at the same times, and any rule saves one of them wrongly.
Saving early repeats film, and saving late skips it, so the place stays early. By the same argument a player that is paused near the end cannot be told from one that finishes.

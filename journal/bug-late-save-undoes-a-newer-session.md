# A pause that waited out a cut line undid a newer session

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A box paused at frame 129 with its line down. Another screen went on to 5075. When the line came back, 129 was stored over it.

**Cause.** The fenced box took a new epoch and sent its old place again.

**Fix.** [Saves are ordered by date](saves-by-date.md): the pause keeps the date at which the picture reached it.

**What did not work.** Sending the place's age would not do, since a save can grow old in a paused node.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Saves.APauseThatWaitedOutACutLineUndoesNothing`, `Saves.ASaveThatLayInANodeNeverCountsAsNewer`.

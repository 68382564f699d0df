# With two screens on one film, one's closing save was refused

Found by a model, as an independent tester of 2.0.0; the audit had met it with two screens that both played.

**How it showed.** A quit lost up to 10 s, and a film that was seen to its end stayed unfinished. The other screen need only have asked for its place.

**Cause.** As in [the refused opening](bug-refused-opening-fences-the-last-save.md): a closing box gave up at any fence.

**Fix.** [Saves are ordered by date](saves-by-date.md). A closing save is stored, or acknowledged because the store holds something later.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `Saves.ClosingAPausedBoxIsNoLaterActButPlayingOnIs`, `Saves.AScreenThatIsRefusedOrShowsNothingMovesNoPlace`.

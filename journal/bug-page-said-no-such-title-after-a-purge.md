# The page said "no such title" after a purge

**Found by** a tester (a model), in a browser. 4.0.0 has it too.

**How it showed.** A tab stood at "The end". The film was replaced, and the old edition purged. Each press of Play then said "no such title", until a reload.

**Cause.** The page showed its pass for the old edition, and tried the name instead only if the pass was from before a reload.

**Cure.** It also does so when the viewer has pressed a key. An opening that nobody asked for still stops at the refusal.

**Test.** `test_play_after_the_end_opens_the_master_that_replaced_a_purged_one`, which failed before.

# In a box of 4 s, a scan of a film with 2 s groups never began

Found by a model, as an independent tester of 2.0.0.

**How it showed.** On an idle cluster it had not begun after 25 s.

**Cause.** The buffer ranked a scan's picture after three blocks of play, and two filled it. It also charged a picture half a block, which is four times what ingest lets one take.

**Fix.** A picture ranks after only the block on the screen, or a seek's first two, and is charged 0.24 s at most.

**Cost.** None that is known.

**Test.** `LongGroups.AScanShowsEveryPictureInABoxOfAnySize`.

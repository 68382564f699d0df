# Opening again dropped the saves that waited

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A film that was played again right after its end, under loss, was recorded as lost, and short.

**Cause.** `Box::open` destroyed the old session with its unanswered saves, and told nobody.

**Fix.** Its saves go on beside the new session, for up to 5 s.

**Cost.** A resume in those moments still reads the place from before them.

**Test.** `Saves.ThoseThatWaitOutliveTheNextOpening`.

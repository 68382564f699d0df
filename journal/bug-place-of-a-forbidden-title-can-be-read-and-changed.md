# A token could read and change the place in a title that it does not open

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A modified box with a child's token read the parent's place and bookmarks, and overwrote the place.

**Cause.** Recalls and saves checked no rights.

**Fix.** A recall needs the right to the title. A save needs that or the session's ticket, so that a session that has just lost its right still saves its place.

**What did not work.** Asking every save for a ticket would lose the saves of a session that outlasts a change of the cluster's key.

**Cost.** One MAC for each save.

**Test.** `ForbiddenTitle.ATokenNeitherReadsNorWritesItsPlace`.

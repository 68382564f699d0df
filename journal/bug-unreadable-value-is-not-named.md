# A value that could not be read was not named

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** One stored value of a later version stopped `backup`, `records` and `restore --from-nodes`, and the message did not say which.

**Cause.** The decoders know only the value.

**Fix.** Those commands put its key before the message. They still stop, since a backup that passed over a value would lose it.

**Cost.** None.

**Test.** `CatalogMerge.NamesTheKeyOfAValueThatItCannotRead`.

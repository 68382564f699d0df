# Pins of a later version were overwritten

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** `kvod flash pin` exited 0, and wrote its own list over the one that it could not read.

**Cause.** The reader logged the error and went on with an empty list.

**Fix.** `amend` throws for a value that is intact but unreadable. A damaged one is still replaced.

**Cost.** Nothing.

**Test.** `PinsOfALaterVersionAreNotOverwritten` in tests/store/catalog_test.cpp.

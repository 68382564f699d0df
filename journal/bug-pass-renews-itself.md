# A pass renewed itself for ever

Found by a model, as an independent tester of the fixes to the gateway, in the round that brought it in. A client of the page's WebSocket that always showed its newest pass opened a retired title after 7, 14, 21 and 28 hours, though a pass lasts 12. The page itself keeps its first pass, which hid this.

**Cause.** Every admission issued a pass with a fresh date, even one that a pass had earned.

**Fix.** An admission by a valid pass gives that same pass back. A false or lapsed one earns nothing, so its bearer is judged as a newcomer and gets a fresh date. Copying the date of any pass that is shown would have had the gateway sign a date of the client's choosing.

**Cost.** None.

**Test.** `test_a_pass_buys_no_later_pass_and_a_false_one_is_not_signed` in tests/test_viewings.py.

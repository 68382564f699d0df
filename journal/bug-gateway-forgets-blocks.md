# A gateway that restarted with the store down knew no blocks

**Found by:** A model, reading the code.

**How it showed.** A blocked subscriber was given the list of titles. I expected film too, wrongly: an access node admits every viewing, and remembers the blocks.

**Cause.** The gateway kept them only in memory.

**Fix.** It keeps them in its folder, as an access node does.

**Cost.** None.

**Test.** `test_a_gateway_that_restarts_with_the_store_down_knows_who_is_blocked` in tests/test_viewings.py.

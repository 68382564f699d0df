# The page dropped actions in silence

Found by a model, as an independent tester of 2.0.0. A bookmark during a reconnection, and a seek during a freeze, were forgotten.

**Cause.** It kept nothing that it could not send, or had sent in vain.

**Fix.** It keeps the control that waits and the bookmarks that are unsent, and repeats them. It says when a bookmark is on its way, and when a connection was lost before the answer.

**Cost.** None.

**Test.** `test_a_bookmark_and_a_seek_outlast_a_lost_connection` in tests/test_web_faults.py.

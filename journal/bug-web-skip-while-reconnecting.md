# A skip while the page reconnected did not count as the viewer's

**Found by:** A model, reading the page's code. Another model reproduced it.

**How it showed.** The viewer came back to a tab that was reconnecting, and skipped. That connection failed too, and the tab then paused for a screen that had played before the skip.

**Cause.** Other controls note when the viewer last acted. A skip or a seek in that state took another path.

**Fix.** They note it too.

**Cost.** None.

**Test.** `test_a_skip_while_a_tab_reconnects…` in tests/test_web_faults.py.

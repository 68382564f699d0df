# A viewer who sat through a restore lost their closing save

Found by a model, as an independent tester of 2.0.0.

**How it showed.** They were told that a newer session had taken over, though there was none, and resumed at frame 0.

**Cause.** The restored store lacked their epoch, and a closing box gave up at any fence.

**Fix.** [Saves are ordered by date](saves-by-date.md), and there is no epoch to lack.

**Cost.** That of [the design](saves-by-date.md#what-it-costs).

**Test.** `tests/test_places.py`, `Seeds/Model`.

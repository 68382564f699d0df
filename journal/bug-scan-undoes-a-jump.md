# A scan undid the skip before it

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A skip back was shown and saved, and a scan that was pressed within a round trip then began at the old place.

**Cause.** The scan named its first frame from the picture, though a seek was still to take effect.

**Fix.** A scan or a skip goes on from the target of a seek that waits. A play that calls that scan off leaves the seek too: the audit showed a viewer who lost a skip so.

The audit now lets a scan begin at a seek that it has overtaken, as `kvod check` always did.

**Cost.** None that is known.

**Test.** `Pressing.AScanStartsFromTheSkipBeforeIt`, `Pressing.CallingOffAScanLeavesTheSkipBeforeIt`.

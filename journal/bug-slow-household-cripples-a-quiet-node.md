# One household on a slow line made a quiet node give up its link

**Found by:** A model, as an independent tester.

**How it showed.** Five screens of one household were a node's only viewers, on a line too slow for them. The node cut its capacity to 2 to 6 streams of 600. When its peer died, viewers on sound lines had stalls and gaps for up to 16 s.

**Cause.** It took four boxes to find a link narrow, and those could all be on one line.

**Fix.** It takes four households.

**What we did not do.** Counting addresses would be nearer to counting lines. But a gateway's viewers all have one address, and a node that serves only those would never find its link narrow.

**Cost.** None.

**Test.** `NarrowLine.OfOneHouseholdIsNotThoughItsNodeHasNoOtherViewer`.

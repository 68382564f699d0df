# Tapping skip stopped the picture

Found by a model, as an independent tester of 2.0.0.

**How it showed.** At six skips a second, on an idle cluster and a film with groups of 1 s, the picture stalled and then lost up to 126 frames. At four a second and 6 Mbit/s there were short stalls with the usual groups too.

**Cause.** Each grant takes the feed from the command before, just before that one has the film to start.

**Fix.** While the picture has under 1 s in hand, the box keeps a new command from the node until 0.7 s after the last control's grant.

**What did not work.** Holding back only until the granted command starts would leave less in hand at each start. Counting the opening's grant too delayed a first jump for nothing. The test first passed without the fix, until its blocks were as large as their stream.

**Cost.** A control that closely follows another can wait up to 0.7 s longer.

**Test.** `Pressing.TappingSkipKeepsThePictureGoing`.

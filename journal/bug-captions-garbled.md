# Closed captions of interlaced masters were garbled

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** `THE NIGHT TRAIN` reached the viewer as `THTHE E NINIGHGHT T`. Ingest exited 0.

**Cause.** Captions are keystrokes that ride on the pictures. The deinterlacer copied them onto both fields, and those of a picture that was dropped were lost.

**Fix.** `Captions` takes them off each decoded picture, before any filter, and hands them to the encoded pictures by their time. A picture holds 31 constructs, so where several pictures become one, the padding goes.

**Cost.** None. Of the two pictures that a frame's fields become, the first has all its captions: they are not spread evenly, as a broadcast encoder would spread them.

**Test.** `test_captions_are_sent_once_whatever_becomes_of_their_pictures`.

# A GStreamer seek showed a broken picture

Found by a model, as an independent tester of 2.0.0. 2 to 10% of seeks did, and some then ended the film. `test_gstreamer_seeks_and_pauses` failed now and then, which fits: it allows only two runs of frames.

**Cause.** `PAUSE` was answered before the box had paused, and a frame sent after it outlived the player's flush. RTP's clock also began again at each seek, so that frame could look like the end.

**Fix.** Frames that come after a `PAUSE` are kept. A plain `PLAY` sends them, and a seek drops them. RTP's clock runs on through a seek.

Answering only once the box has paused would do less: frames would still go out between the request and its answer.

**Cost.** None.

**Test.** `test_no_film_follows_the_answer_to_a_pause_and_none_is_lost_by_it` in tests/test_viewings.py.

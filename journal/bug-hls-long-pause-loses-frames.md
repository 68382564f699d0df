# A long pause cut an HLS segment short

Found by a model, as an independent tester of 2.0.0. FFmpeg, paused for 125 s in the middle of a segment, lost frames.

**Cause.** The two minutes that an answer may take also covered writing its body.

**Fix.** A body of film has no deadline. TCP notices a player that has gone.

**Cost.** A connection that reads nothing holds one segment until it closes or is evicted from the lobby.

**Test.** `test_a_pause_in_the_middle_of_a_segment_loses_nothing` in tests/test_long_pause.py.

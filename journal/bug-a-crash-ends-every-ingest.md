# A decoder that crashed would end the whole ingest

**Found by:** A model, in a review of 2.0.0's known limits.

**How it showed.** No such file is known. All films were threads of one process.

**Cause.** FFmpeg's decoders run in the process.

**Fix.** Each of several films gets a forked process, which dies with the command. One that is ended by a signal is that film's error. A single film stays in the command's own process, as there is no other to protect.

**Cost.** A fork for each film. A signal that pauses only the command's process no longer pauses the films under way.

**Test.** `test_a_film_whose_process_dies_stops_no_other`.

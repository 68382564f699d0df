# Masters that were cut short went on view as shorter films

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** 35 of 40 cut MXF, AVI, WMV, MP4 and MOV files were published, with exit 0.

**Cause.** A short file was refused only if the demuxer also complained, and was measured by its packets. FFmpeg scales a cut AVI's length down to fit, gives a cut WMV none, and follows an MP4's index into zeros.

**Fix.** Bytes are exact where lengths are loose, so `require_declared_bytes` reads each container's own word on its size: the index of MP4, the RIFF chunks, ASF's and FLV's file size, MXF's footer. `Wholeness` then compares the pictures that decode with the packets, and both with the header's length, and looks for zeros at the end.

**What did not work.** A share of the length alone would let a feature lose its last minutes. An FLV cut between tags got through until its size was read too. The first version refused a whole AVI that was written to a pipe, whose header has a length of no meaning, and a fragmented MOV that ends in raw silence.

**Cost.** One more read of the master. MPEG-TS, PS and fragmented MP4 that are cut cleanly cannot be told from shorter films.

**What no fix can reach.** MPEG-TS has no header or trailer, so a film that is cut before a key frame is a valid stream, and is what a recorder writes for a shorter one. Any test that refuses the one refuses the other.
Likewise a changed sample of raw video is another valid picture. Only the sender's size or checksum can tell, and ingest checks those. `test_a_master_with_harm_that_leaves_no_trace_is_refused` shows both, and is expected to fail.

**Test.** `test_a_master_that_is_cut_short_is_refused`, and `test_a_master_that_was_written_to_a_pipe_and_padded_is_whole` for the other side.

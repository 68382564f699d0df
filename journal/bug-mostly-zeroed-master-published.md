# Masters that were mostly zeros were published

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With 70% of the file zeroed, Matroska and FLV became a still for most of their length, and MPEG-TS a far shorter film.

**Cause.** Damage was counted among the packets that the demuxer found, and it skips zeros.

**Fix.** A file is refused if its packets are under half of it, the rest is blank or could not be parsed, and under half of any length that it declares has pictures. In MPEG-TS a block with no run of sync bytes is blank, and lesser damage is listed. Bytes alone would refuse a stream that is mostly stuffing.

**Cost.** The same read of the master as finds a blank end.

**Test.** `test_a_master_that_is_mostly_damage_is_refused`.

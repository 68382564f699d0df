# Whole films were refused as cut short

**Found by:** A model, as an independent tester of the fixes to 2.0.0.

**How it showed.** A fragmented MOV that ends in raw silence was "blank", and an FLV piped with a `-t` past its end was too short. An empty `notes.xml` in the folder above refused films too.

**Cause.** The first cure for silence wanted it to reach the last byte, but a trailer follows. The FLV's header had the limit for its length.

**Fix.** Up to 8 kB may follow the silence. An FLV whose `filesize` is 0 declares no length. The empty XML file still refuses, by name: a package that is being copied looks just so.

**Cost.** A piped FLV that is cut cleanly is a shorter film.

**Test.** `test_a_master_that_ends_in_raw_silence_is_whole` and `test_an_flv_that_was_piped_with_a_limit_past_its_end_is_whole`.

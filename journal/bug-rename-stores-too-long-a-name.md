# A rename stored a name that was too long

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** `titles rename` stored a name of 310 bytes, where the limit is 200.

**Cause.** It measured the name as typed, and stored it in NFC, in which some letters are longer.

**Fix.** It measures what it stores, as ingest does.

**Cost.** None.

**Test.** `test_a_new_name_is_measured_as_it_is_stored`.

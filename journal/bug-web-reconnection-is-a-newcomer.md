# After an orderly restart the page was a newcomer

Found by a model, as an independent tester of 2.0.0. On a full cluster it lost its seat.

**Cause.** The closing save ended its admission.

**Fix.** It comes back with its [pass](a-pass-for-a-viewing.md).

**Cost.** None.

**Test.** `VouchesOnlyForItsOwnSubscriberAndTitleAndOnlyForAnEvening` in src/client/gateway/pass_test.cpp. `test_a_renamed_film_goes_on_after_a_reconnection` in tests/test_web_faults.py.

# A running gateway did not follow the store's members to new addresses

**Found by:** A model, as an independent tester of the operator's tools.

**How it showed.** After all three had moved it served no poster that it had not read before, and `status` passed.

**Cause.** Each of its users of the store had a configuration of its own, and so heard only of the moves that its own connection saw.

**Fix.** They share one, and so does the console.

**Cost.** None.

**Test.** `test_a_gateway_follows_every_member_to_its_new_address` in tests/test_upkeep.py.

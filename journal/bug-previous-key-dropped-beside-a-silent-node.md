# The previous key was dropped beside a silent node, or a gateway that still needed it

**Found by:** A model, testing the cure for a second rotation.

**How it showed.** A node that was paused or cut off in the first round was passed over, and so was every gateway. After the second round it shared no key with the rest.

**Cause.** Only nodes that answered with the old key alone were counted, and a gateway has no port that takes the key.

**Fix.** A gateway gives a fingerprint of its key with its troubles. A node that is silent while others answer is named too, unless `--force` says that it is stopped. A relay's key is only for its own cookies, so it is not asked.

**Cost.** A key change beside a dead machine needs one more option.

**Test.** `test_the_previous_key_is_kept_for_a_silent_node_and_for_a_gateway`. An older test has its gateway off, and now says so with `--force`.

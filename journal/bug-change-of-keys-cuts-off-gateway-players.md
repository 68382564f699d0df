# A change of keys cut off the gateway's players, twice

**Found by:** A model, reading the manual against the changelog.

**Cause.** A gateway read its keys only at its start, and has no peer to hand its players to.

**Fix.** It reads the keys file every second, and follows the store afresh when the keys have changed. [Watching the file](changing-a-key.md) was no way to avoid the two rounds, but within a round the order does not matter. A file that cannot be read changes nothing.

**Cost.** A wrong keys file takes effect at a gateway at once, and not at its next restart. It stops taking old billing tokens as soon as the file has lost their key.

**Test.** `test_both_keys_change_with_nobody_thrown_out` in tests/test_keys.py has an RTSP player, and no longer restarts the gateway.

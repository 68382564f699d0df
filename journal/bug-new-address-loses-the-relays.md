# A box with a new address never heard a relay again

**Found by:** A model, that ran the case of a new address on a site with relays.

**How it showed.** The box played on, on a stream of its own, and 15 s later still had no packet from a relay.

**Cause.** The box's own port follows the machine's addresses, but its port to the relays was bound to the address that it had at the start.

**Fix.** That port is bound to no address either. A relay sees a stranger, gives it a new cookie, and is told the box's groups again.

**Cost.** None.

**Test.** `new-address-behind-relays` in tests/test_hosts.py.

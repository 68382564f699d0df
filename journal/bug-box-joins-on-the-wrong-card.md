# A box joined its groups on the wrong interface

**Found by:** A model, on a cluster of virtual machines.

**How it showed.** A machine had one address on two interfaces, the core's first. Its boxes played, but heard no group, so each took a stream of its own and `kvod status` passed.

**Cause.** A box asked the kernel which address it would use toward its node, and joined on the first interface that had that address.

**Fix.** It asks which interface the route to the node leaves by, and joins there. A port that is bound to an address does the same if that interface has the address, which covers `kvod crowd` and an access node with no `core.interface`.
A change of routes now moves the memberships at once.

**What was not done.** Joining on `plant.interface` wherever a machine has one of that name. The name is that of the operator's machines, and in a home it may be any card.

**Cost.** None.

**Test.** `one-address-on-two-cards` in tests/test_hosts.py.

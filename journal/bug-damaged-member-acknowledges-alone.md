# A damaged member acknowledged saves that only it had made

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** One bit flipped in a running member's `mod_revision` of a pack. A node read that number and made it the condition of a write, which held on that member alone.
A whole session was acknowledged and lost. The audit never noticed, and a member that was known to be damaged kept its clients.

**Causes.** Three. No checksum covers etcd's notes on a key. The audit hashed at the revision of its own write, which the first peer lacked and the second had reached by then, so the two never agreed.
And a client asked the guard only when it opened a connection.

**Fix.** [A second member confirms every answer](store-second-word.md). The audit writes through all three first and hashes at the middle revision, which two sound members always reach.
A client asks the guard again every 10 s, and at once when two members differ.

**Cost.** See the same page.

**Tests.** `OneBadMember.AcknowledgesNoWriteThatOnlyItHasMade`, and `OneBadMember.ThatIsKnownToBeDamagedLosesItsClientsWhileTheOtherServes`.

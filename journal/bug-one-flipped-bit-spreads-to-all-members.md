# One flipped bit spread to all three members

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** A member was away for 12,000 writes, and a bit flipped in a saved place on the leader. The returning member took the leader's database,
from the guard or as etcd's own snapshot. The two now agreed, so the only sound member was judged damaged and copied it too. The place was gone, and `kvod status` passed.

**Cause.** The audit counted hashes as votes. The guard copied only from a leader that was "sound", but that verdict can be an hour old, and etcd's snapshots do not ask.

**Fix.** A database that came from another member is a copy until it has matched both others, and casts no vote. The guard tells by the file's inode and birth time,
which it notes for a database that it has vouched for. So it also sees what etcd did by itself, and a crash just after loses nothing.
Before any member gives up its data, the guard reads every key from both sides. Only keys that differ are put to their checksums, so no list of ranges is needed: the old one lacked records and attachments.
A flipped key has no checksum, but a running member's index still has the true one, and the two disagree.

**A cure that failed.** The first version threw the sound member's data away all the same, in the tester's script. That member had hashed the copy, and was still reading its keys
when the copy found itself damaged and came back with this very member's database. The reading then showed no difference in keys or values, so the odd hash out gave way.
A comparison now counts only if both databases are still the files that were hashed. The same run showed the copy being made from the damaged leader twice, as the leader's own audit was not due. A guard that sees a difference now has the others check.

**Not tried.** Hashing both runners before each copy. It stops saves for two hashes at every return, and does nothing about etcd's snapshots.

**Cost.** A returning copy hashes all three members, and not two. Mending waits for a reading of two whole databases.
If a key flips, is copied, and the source restarts before any check, nothing shows which side is right. All data is then kept, and an operator must choose.

**Tests.** `Spread/Copy.OfADamagedLeaderDoesNotOutvoteTheSoundMember`, and `OneBadMember.WithADamagedRecordIsToldFromTheOtherWithNoThirdToAsk`.

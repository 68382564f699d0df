# A damaged branch page escaped the audit

**Found by:** A model, in a review of the fixes to the store, as a lead that a test then confirmed.

**How it showed.** With a bit flipped in a branch page of its database, a member stayed sound. A read that such a key misleads ends etcd, and a member that copied the database had the same page.

**Cause.** etcd's hash goes through the leaves in order, and uses no key of a branch.

**Fix.** Each audit first walks the tree in the file, and checks that every leaf lies between its branch's keys. The file is in use, and old pages are reused, so a fault counts only if no transaction has committed since the root was read.
Otherwise the walk goes on from the new root.

**Cost.** Five small reads for each leaf at each audit, from the page cache. It holds up no write.

**Test.** `OneBadMember.WithADamagedBranchPageIsCopiedAfreshBeforeAnyReadFindsIt`.

The test first damaged only a key whose revision was even. With two records a leaf all can be odd, and it then damaged nothing and waited in vain: 15 runs of 16 on a quiet machine. It now raises a key of either kind, and passed 24 of 24.

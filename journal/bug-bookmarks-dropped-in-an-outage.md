# A box dropped bookmarks while the store was down

**Found by:** A model, as tester. Of 70 bookmarks that were set with the store down, 63 were kept. The viewer was told of the others.

**Cause.** A box kept 64 waiting saves, and a film may have 200 bookmarks.

**Fix.** It keeps enough to remove all 200 and set as many again. A larger limit alone would have had the box repeat 200 saves a second, four times what its node allows it. So 32 changes are tried at once, and the rest wait their turn. Places never wait.

**Test.** `Outage.OfTheStoreDropsNoBookmark`, which was expected to fail with 70, and now passes with 200.

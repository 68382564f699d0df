# A reload ended a film that had been renamed

**Found by:** A model, as an independent tester of the clients, left it as a lead. Another model reproduced it.

**How it showed.** After a rename, a reload gave "no such title". A later tester found that after a replacement it played the new master with the old one's length and names of tracks.

**Cause.** The [pass](a-pass-for-a-viewing.md) was only in the page's memory, so a reload was a newcomer. The title's description was kept, and never read again.

**Fix.** The tab's history keeps it, beside the title. Back and Forward do not use it, and it goes when the viewing ends: at first a reload after the end played a retired film again. If it is refused, as after 12 hours or a purge, the page asks by name, as it did before.
An admission describes its master, and a page that had another begins again with that.

**Cost.** A reload goes on with a master that has been replaced. The player for plain HTTP still asks by name.

**Test.** `test_a_reload_goes_on_with_a_renamed_film…` in tests/test_web_faults.py.

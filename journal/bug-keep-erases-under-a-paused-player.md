# `--keep` erases a title under a viewer who has no session

**Found by** a tester (a model), on real processes.

**How it showed.** After `--keep` had run out, an HLS player with no `report.js` paused, and held no connection. The title was purged 10 s later, and every further segment was 404. A box that is frozen or cut off loses its film likewise. 4.0.0 erased the title at once.

**Cause.** `withdraw` asked `is_still_needed`, which counted the sessions of that moment, and not the grants that are open. `kvod titles purge` had the same mistake. And a live edition was purged 12 hours after its recording was finished, with no look at its viewers, though the operator may have had it on view since.

**Cure.** All three now ask the store for a viewing that may go on: a grant that is open and within its term, which no block and no other film on its screen has ended. No grant is given for a retired edition, so the wait ends 12 hours after the retirement at the latest, whatever the store says. `--force` still goes ahead.

A stored grant now names its edition. A grant of 4.0.0 names none, and counts for every edition of its film.

**Weighed.**
- To wait 12 hours always keeps every title so much longer than the operator asked, even one that nobody has opened.
- To tell the edition by the grant's date fails for a recording, whose two editions are retired seconds apart.
- The viewing records of the last hours would be fewer to read, but a session can be of any age, and records can be set to expire sooner.

**Costs.**
- A player that leaves without a goodbye cannot be told from one that is paused. One that has reached the end keeps its grant too, for a rewind. So a title that such players have opened stays for up to 12 hours, and `purge` exits 1 for that long. `test_a_broadcast_by_rtp_is_encoded_and_plays_in_the_page_and_by_hls` required the opposite of its abandoned players, and now ends their viewings by a block.
- Each stored grant is 9 bytes longer.
- To prove that an edition has no viewer, a purge reads all viewings once, as a backup does. That was not measured on a large store. One search serves all the titles of a command, and none is made for a title that was retired over 12 hours ago. A recorder remembers the viewer that it found, and reads only that household until the viewing ends.

**Left.** A viewer who has no session, and whose grant has never reached the store, is not seen.

**Tests.** `test_keep_waits_for_a_viewer_who_is_cut_off`, `test_a_purge_waits_for_a_paused_player_that_has_no_session` and `Retired.ALiveEditionWaits*` each failed without the cure. The other `Retired.*` tests show the bounds. Both of the tester's cases now play to the end.

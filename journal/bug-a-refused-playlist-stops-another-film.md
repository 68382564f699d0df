# A refused `cmaf.m3u8` stopped the screen's other film

**Found by:** A model, as tester, as a lead. The test showed it.

**Cause.** A film whose keys have nothing for HLS was refused only after its viewing had been admitted, which displaced the player with the same token.

**Fix.** The route asks the same rule first, by the gateway's own copy of the catalog.

**Test.** `test_a_refused_hls_playlist_stops_no_other_film`.

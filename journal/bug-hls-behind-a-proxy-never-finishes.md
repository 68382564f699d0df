# Behind a proxy, an HLS player never finished its film

**Found by:** A model, as an independent tester of the clients, with hls.js and CMCD.

**How it showed.** The proxy closed its connection after each request. The film was played to its end twice, and stayed in "continue watching" at frames 904 and 911 of 1,000, with the reason `quit`.

**Cause.** A connection that closes after the last segment is taken for the player's leaving, with the end still in its buffer.

**Still open.** No cure was built. Steering heartbeats could stand in for the connection, both there and in how long a viewing lasts.
But they come every 4 s, and go on in a pause, so a mistake would save as finished a film that was not, where this one leaves a place a little early.

**Test.** `test_an_hls_player_behind_a_proxy_that_keeps_no_connection_finishes_its_film` in tests/test_viewings.py is expected to fail.

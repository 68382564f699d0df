# Newcomers take the servers from viewers who pause for long

Found by a model, as an independent tester of the fixes for 3.0.0. It is still open.

**How it shows.** 60 viewers who share nothing pause for 65 s, and newcomers fill the servers. On real processes 5 or 6 did not get their picture back before the run ended.

**Cause.** A server's standby lapses after 40 s. Only the hub's account counts longer pauses.

**Cures considered, and not tried.** Adding paused viewers to a node's exposure on the servers would count them in the room for one node's failure, though every node's viewers may play again.
A standby that lasts as long as the pause would be sound, but it costs streams on a busy night, and that has not been measured.

**Test.** `test_newcomers_leave_the_servers_room_for_a_long_pause` in `tests/test_open_scenarios.py`, which is expected to fail.

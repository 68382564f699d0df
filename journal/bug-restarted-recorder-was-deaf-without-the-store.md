# A restarted recorder was deaf without the store

**Found by** a tester (a model), on real processes.

**How it showed.** The store lost its quorum during a recording, and the recorders were restarted in turn. Nothing more was recorded until it was back: 320 of 1,200 frames were lost.

**Cause.** A recorder had its orders only in memory.

**Cure.** It keeps its unfinished orders and the servers' addresses in `orders.kvod`, sealed under a key that is derived from the cluster's. If it has not read the store half a second after its start, it takes up those whose feeds are due. A disk may be an old copy, so it finishes and erases nothing until it has read the store, and then forgets each noted order that the store lacks.

**Left.** It still needs the date, and so one member's guard whose clock agrees with its own. With no member in reach it records nothing, since by a wrong clock it would write slates. [It now listens meanwhile](bug-recorder-without-a-date-heard-nothing.md).

**Test.** `test_recorders_that_restart_while_the_store_is_down_go_on_recording`.

# Silent connections delay a node's health

**Who found it.** A model, as a tester of an earlier release.

**How it showed.** Every four connections to a node's administration port that sent nothing, as a port scanner's do, delayed `/health` by a second.

**Cause.** The port has four threads, and each waited a second for a connection's first byte.

**Fix.** `TCP_DEFER_ACCEPT` leaves a connection with the kernel until it speaks. The kernel hands over one that is still silent after 5 s or so, and that is closed at once.
The library's backlog of 5 had to rise too, since deferred connections count against it.

**Test.** `test_silent_connections_do_not_delay_a_nodes_health`, which was expected to fail.

**What is left.** A connection that sends part of a request still holds a thread. A larger pool would only move the limit. The test has that case, and it is expected to fail.

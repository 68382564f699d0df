# Silent connections delay a node's health

**Who found it.** A model, as a tester of an earlier release.

**How it showed.** Every four connections to a node's administration port that sent nothing, as a port scanner's do, delayed `/health` by a second.

**Cause.** The port has four threads, and each waited a second for a connection's first byte.

**Fix.** `TCP_DEFER_ACCEPT` leaves a connection with the kernel until it speaks. The kernel hands over one that is still silent after 5 s or so, and that is closed at once.
The library's backlog of 5 had to rise too, since deferred connections count against it.

**Test.** `test_silent_connections_do_not_delay_a_nodes_health`, which was expected to fail.

**Part of a request** still held a thread. So each connection that speaks now has its own, up to 256, and takes one of the four turns only when its head has come.
That starts a thread for each request, and moves the limit from 4 connections to 256. The test now opens 100 and allows 10 s, where 8 and 1 s judged the machine's speed.

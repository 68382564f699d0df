# `status` passed for a server or a gateway that was cut off

Found by a model, as an independent tester of 2.0.0. A server that no access node could reach was `ok`, and so was a gateway that could not reach the store.

The server counted the access nodes that it heard, but drew no conclusion. The gateway had no troubles at all.

Now a server that has heard none for 5 s has the fault `cut_off`. A gateway tries the store as other nodes do, and lists its troubles at `/troubles` and in its metrics.
Its port is public, so its sentence leaves out the store's addresses. `/health` stays 200, since the gateway still plays films, and a balancer should not drop every gateway when the store is down.

Tests: `test_a_server_that_no_access_node_reaches` and `test_nodes_that_cannot_reach_the_store`.

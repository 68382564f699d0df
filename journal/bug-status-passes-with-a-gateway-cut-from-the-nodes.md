# `status` passed while a gateway refused every player

**Found by:** A model, as an independent tester.

**How it showed.** A gateway that was cut from the access nodes answered 503 to all players, while `status`, `/health` and the metrics said that all was well.

**Cause.** The cure for a gateway that is cut off looked only at its path to the store.

**Fix.** A gateway reports `cut_off` while an opening has had no answer from any node for 5 s, and for 10 s afterwards. That first cure missed viewers who were playing already, as a tester showed. So it also reports `no_picture` for boxes that are interrupted, by the access nodes' rule. With no player it says nothing: a probe of its own would need a token, and would count at the nodes as a box.

**Cost.** None.

**Test.** `test_a_gateway_that_no_access_node_answers` and `test_a_gateway_that_is_cut_off_under_its_players`.

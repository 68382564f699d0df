# `status` passed while two store members could not reach each other

**Found by:** A model, as an independent tester, left it as a lead. Another model reproduced it.

**How it showed.** Both followers reached the leader, so all three served. The leader's failure would have stopped the store.

**Cause.** `status` asked each member only how it was itself.

**Fix.** Each guard already asks the others five times a second. It now reports those that have not answered for 5 s, and two serving members that name each other have the fault `member_cut_off`. A firewall that closes only etcd's own port between them is not found.

**Cost.** None.

**Test.** `test_two_followers_that_are_cut_from_each_other`.

# Past 1,024 neighbors, a node's sends failed

A model noted it while writing the manual, and another, as an independent tester of 2.0.0, confirmed that neither the package nor `doctor` did anything about it.

Linux keeps a neighbor for each group and each nearby box, 1,024 by default. The package now raises that to 262,144, and `doctor` warns if it is under twice the budgets.
The overflow itself was not made, as the table is shared by all of a machine's namespaces.

Test: `test_it_makes_room_for_a_neighbor_for_each_group_and_box` in tests/test_package.py. The check in `doctor` has none, since a test cannot set the limit.

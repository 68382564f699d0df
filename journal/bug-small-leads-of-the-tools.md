# Five small faults of `doctor`, `check` and the package

**Found by:** A model, as an independent tester of 2.0.0, left it as a lead. Another model reproduced it.

**How it showed.** `doctor` passed an interface with no carrier, and weighed the limit on open files without a node's own `streams`. `check` passed a history in which every line was there twice, in two files, and said that `budget` was kept with a `facts.json` of `{}`. A purge of the package left its units enabled, so after a later install the next boot would start them on the old data with the stock file.

**Cause.** Each was a case that nobody had thought of. `check` reads each file alone, and gave missing facts the defaults of a Friday's cluster.

**Fix.** `doctor` has a check `carrier`, and takes the largest budget on the machine. `check` exits 2 for a viewer who is in two files, and for facts with no cluster, length or bit rate. The package has a `postrm`.

**Cost.** None.

**Test.** `test_doctor_sees_a_link_with_no_carrier_and_a_nodes_own_budget`, `test_a_file_that_is_there_twice_and_facts_that_say_nothing_are_no_pass` and `test_a_purge_leaves_no_unit_to_start_at_the_next_boot`.

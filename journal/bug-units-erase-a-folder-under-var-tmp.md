# The units erased a folder under /var/tmp

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With `state = "/var/tmp/kvod"`, a clean stop lost the films, the catalog and the positions.

**Cause.** `PrivateTmp=yes` gives a service a /tmp and a /var/tmp that go when it stops.

**Fix.** The unit no longer sets it. The nodes keep nothing in either place.

**Cost.** The nodes can see the machine's /tmp.

**Test.** `test_the_unit_gives_no_node_a_folder_that_goes_when_it_stops` reads the unit; no systemd runs in the tests.

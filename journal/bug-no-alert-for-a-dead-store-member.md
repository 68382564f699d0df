# No alert fired for a dead member of the store

Found by a model, as an independent tester of 2.0.0. With one member killed, `status` failed, but nothing that Prometheus scrapes changed. The first page came with the second failure.

Only `status` asked the members how they were, and no rule used a node's troubles at all.

Now each server asks the members every 10 s, by the same code as `status`, and exports what it finds. A rule pages when half the servers agree. Members could have
served metrics themselves, but that needs a new port and a change to every site's scrape list. Every node also exports how many faults it has, and one rule pages for any.

It costs each member two small TLS requests from each server every 10 s.

Tests: `test_a_member_that_is_down` in tests/test_troubles_of_the_store.py, and the last case of packaging/prometheus/alerts_test.yml.

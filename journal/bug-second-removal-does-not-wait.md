# A second removal did not wait for its films

Found by a model, as an independent tester of 2.0.0. Six removals in turn, each by the manual, all exited 0 and left a film on no server.

`drain --remove` waited only for films of which the server was one of the three best holders. A server that had been removed earlier was still listed with
its copies, and could fill those places. So the question was about rank, when it should have been about copies.

Now the command goes through the server's own inventory, and counts for each film the copies on servers that stay, answer and are in the cluster file.
That also covers two leads of the same tester: a dead server that the store still lists, and a film that is uploaded and not yet published, which must have one
copy elsewhere. Servers also fetch first the films whose other copies are on leaving servers.

It costs a question to each server every 2 s of a removal. A film that no catalog lists and no other server has now stops a removal until `--force`.

Test: `test_a_second_removal_waits_for_the_films_that_it_took_from_the_first` in tests/test_drains.py.

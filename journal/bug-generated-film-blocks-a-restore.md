# One viewer of a generated film blocked a restore

**Found by:** A model, as an independent tester.

**How it showed.** The viewer's save reached the emptied store, and `restore` said that it was not empty.

**Cause.** A first save waits until the store has its title, but the store never has a generated one.

**Fix.** It waits for any other title that the node knows. With none, nothing tells an emptied store from a new one, so the manual says to stop the access nodes.

**Cost.** While the catalog is lost, resumes of generated films wait as those of others do.

**Test.** `test_a_backup_is_restored_while_a_generated_film_is_watched`.

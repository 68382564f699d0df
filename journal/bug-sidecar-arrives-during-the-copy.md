# A sidecar that arrived during the copies was missed

**Found by:** A model, as an independent tester of the fixes to 2.0.0.

**How it showed.** The film went on view with no window.

**Cause.** The last look for a sidecar came before the copies to the servers.

**Fix.** There is another just before the catalog's write. A refusal deletes the copies.

**Cost.** One more reading of the packages around each new film.

**Test.** `test_a_sidecar_that_arrives_while_the_copies_are_made_refuses_its_film`.

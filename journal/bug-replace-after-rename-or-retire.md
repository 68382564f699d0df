# A replace after a rename or a retire published a film with no window

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The new master went on view under the old name, as a fresh title.

**Cause.** After the encode, ingest looked the old title up by name again, and took none for a first ingest.

**Fix.** It follows the title by id, takes its present name, and fails if it is retired.

**Cost.** An encode is wasted if its title is retired meanwhile.

**Test.** `test_a_replace_inherits_what_was_changed_while_it_ran` and `test_a_replace_fails_if_its_title_was_retired_meanwhile`.

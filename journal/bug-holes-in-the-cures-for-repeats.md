# Eight holes in the cures for repeated ingests and merges

**Found by:** A model, as an independent tester of those cures. None of the new faults was released.

| How it showed | Cause | Fix |
|---|---|---|
| A corrected master replaced another film that had since taken its name | The name was tried before the path | The path comes first |
| Of two films that had come through one path, a correction replaced either | The last by id was taken | Ingest asks for `--name` |
| A corrected master forgot its title after the library had moved, or if 2.0.0 had made it (two finds) | A repeat noted no path | It does, unless the recorded file is still there |
| A second delivery with another `--label` relabelled the first title | Only a changed sidecar cast doubt on a move | So does a changed `--label` |
| A corrected master brought back a window from before the upgrade | Old sidecars were held back only for the same master | They are for any replace |
| After a backup of 2.0.0 was restored, a new sidecar passed for an old one | Such a title has no date of upgrade | The restore's date stands in |
| A restore retired a title that was changed before any node had started | Its old edition got first versions, and it did not | A superseded edition's parts get none |

**Cost.** One write for each title at the first repeat after an upgrade or a move.

**Test.** `test_a_corrected_master_finds_its_title_after_a_move_whoever_has_its_name`, `test_ingest_guesses_neither_between_two_films_of_a_path_nor_two_tiers`,
`test_a_corrected_master_leaves_a_label_that_was_set_before_the_upgrade`, `test_a_sidecar_that_is_delivered_after_the_upgrade_is_applied`, and `AMergeLeavesATitleThatWasChangedBeforeItsOldEditionHadAVersion`.

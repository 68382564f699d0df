# Films went on view without the window of their sidecar

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** In nine layouts, such as a package above the folder given, links, `TRAIN.TOML` and a sidecar on a share that is away, a viewer was admitted to a film whose licence opens in 2099.

**Cause.** A sidecar was sought in one place under one spelling, and whatever was not found or not understood was taken for none.

**Fix.** `Sidecars` reads the folders above a film, by its path and by its target, compares names without case or Unicode form, and knows a linked file by its inode. A film has no sidecar only if nothing around it may be one. A package that was read through and has its movies puts only those in doubt. The sidecar is sought again once the asset is made, since it may arrive in the hours between; another window then refuses the film.

**Cost.** A stray file that looks like a sidecar refuses a film until it is moved; the error names it. Folders such as `/tmp` are not searched from below, since anybody can write there.

**Test.** `test_a_sidecar_is_found`, `test_what_may_be_a_sidecar_and_is_no_use_refuses_its_film` and `test_other_films_sidecars_and_faults_are_their_own`; and `test_a_master_that_changes_during_its_ingest_is_refused` for one that arrives late.

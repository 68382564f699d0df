# A film took the title and id of the next film's sidecar

Found by a model, in [an audit](audit-ninth-round.md). `movie.mp4` was ingested with no sidecar. The next delivery's sidecar came ahead of its movie, and the old film got its title and id, so that tokens for the new film opened the old one.

**Cause.** A film's own sidecar that comes late leaves the same files as the next film's that comes early. Ingest guessed the first.

**Fix.** It no longer guesses. If a first sidecar has another title and no checksum, only what restricts the film counts: a narrower window, once, and protection. `--id` confirms the rest. Another movie under that sidecar is refused until `--id` or `--name` says which film it is. The first cure made that a new film, and an existing test showed that a corrected master then became a second title.
A sidecar with an id and no title at first escaped the rule, and is now doubted too (`Decisions.ALateSidecarWithAnId*`). One with neither is for whichever film has its file's name, since the next movie would have that id too.
A plain refusal was rejected, since a late sidecar's ended licence would then stay open.

**Cost.** A late sidecar with a title needs one command. An early one can still close the old film, and ingest says so.

**A cure that failed.** For a title of 3.0.0 or earlier, a copy of a sidecar that went unnoted can add a label, which ingest says. Asking for a later revision, as for a wider window, cured that. But TOML has no revisions, so a true change of label left the film with none, in `test_a_sidecar_that_is_delivered_after_the_upgrade_is_applied`. It was taken back.

**Tests.** `Decisions.AFilmThatIsNamedAfterItsFile*`, `test_a_first_sidecar_that_comes_early_names_only_its_own_movie`. Three older tests had set up their films by the old guess, and now confirm the sidecar first.

# A purge erased more than was named

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Two different retired films had one name. `purge ID` was refused, and `purge NAME` erased both. `titles purge ++` erased every retired title.

**Cause.** A purge knew titles only by name. CLI11 takes `++` for the end of a subcommand, which left a purge with no name. It also turns an empty word into an empty `std::optional`, so `titles purge "$UNSET"` erased them all too; reading the code showed that.

**Fix.** `purge` and `unretire` share one look-up, by name or id. Editions that share their positions are one film, and go together; otherwise the command asks for an id. `++` is a plain word in every command, and only a purge with no word at all means every title.

**Cost.** A script that purges a name which several films have had must give ids.

**Test.** `test_a_purge_erases_only_what_was_named`.

# A backup replaced a symbolic link

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The path was a link to a file on another disk. `backup` exited 0 and put a local file in the link's place, so the other disk was never written again.

**Cause.** The draft was renamed over the path as given.

**Fix.** The writer follows links first, and makes its draft beside the target. `canonical` and `weakly_canonical` would not do: the first refuses a link whose target is yet to be made, and the second returns the link itself. A link into a folder that is missing is an error.

**Cost.** None.

**Test.** `test_a_backup_is_written_where_its_link_leads`.

# A purge asks the nodes for their grants

**The problem.** A model, as tester, had a purge with no `--force` erase a film under a viewer in two ways. An app had its manifest and was showing an advert. Or a paused player's viewing was newer than the backup that was then restored, and `--keep` ran out.
Neither has a session, and the store has neither's grant. The purge took that silence for proof.

| Option | Why not, or why |
|---|---|
| Store every grant at its admission | A write for each look at a title, which would also overwrite the grant of that screen's real viewing |
| Keep every title for a minute after its retirement, and for 12 hours after a restore | It refuses every purge after a restore, though nobody is watching |
| **Each access node remembers the grants that it gave or saved, and has not seen end** | Chosen. The purge asks the nodes for their sessions anyway |

A grant may have ended at another node. So the store's word counts wherever it has that session or a later one, and so do blocks and a screen that has gone on to another film.

**A wrong guess** was that keeping the title is enough. The restored viewer got film only within a minute of its opening. After that a grant that the store lacks passed for one that never played, and was ended. That showed when the test was given a pause of 62 s.
A node now knows better of a grant that it has saved.

**Cost.** One entry for each open viewing, for up to 12 hours, and a look-up at each save. After a restore, a viewing that moved and then ended can keep a title for those hours.

**A second wrong guess** was that only a retired title's grants are of use, which spared the console a long answer. A node that is cut from the store has not heard of the retirement, so it named none, and a tester's purge erased the film.
Now the question decides: one by id, which only a purge asks, always gets them.

**What is left.** A node that restarts forgets them, and its peers never knew. So the loss now takes the failure of the viewer's access node too.
The title's servers [witness each admission](witnessing-an-admission.md), so asking them too is the cure to try.

**Tests.** `test_a_purge_waits_for_a_player_that_has_yet_to_take_film`, `test_a_purge_waits_for_a_viewing_that_is_newer_than_the_restored_backup`, `test_a_purge_waits_for_a_grant_at_a_node_*`, `OpenGrants.*`.

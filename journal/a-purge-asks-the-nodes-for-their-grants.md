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

## When the node has restarted

A node that restarts forgets its grants, and its peers never knew them. So one restart was enough to erase a film under its viewer.

| Option | Why not, or why |
|---|---|
| Nodes write their grants to disk | A write before each start, and a node that is stopped still names none |
| Wait whenever an access node has run for less than a grant can last | After a restore, one restart among 16 nodes would hold up every purge for 12 hours. A stopped node does not say when it stopped |
| Tell the servers when a viewing first takes film | Exact, but a further link message for each viewing, for the sake of a rare command |
| **Ask the title's servers, which [witness each admission](witnessing-an-admission.md) already. Wait only if none of them has run for long enough** | Chosen. No message changes |

A server does not know whether a viewing took film. But the store has every one that did, unless the store was made since. So a witnessed grant counts for a minute, or for its whole term if it is older than a restored store.
The store's name has always been the date of its making, so no new key was needed.

A power cut restarts the servers too. Each says for how long it has run, and the purge works out when the last grant that all of them may have missed runs out: a minute later, or 12 hours after a restore.
No grant is older than the film or newer than the retirement, so a fresh cluster and a title that was retired long ago wait for nothing.
The first version refused during that minute, which broke the manual's steps for a leaked key: they restart every node, replace the films and purge. The command now waits it out.
It also took a recording for a film of 1970, since one is listed with no date. A live edition is now as old as its first frame, and the film is dated when it is finished.

The wrong guess above held here too: a node that had restarted took the restored viewer's grant for one that never played, and ended it. A grant that is older than the store is now never taken for that.

**Cost.** After a restore, a look at a title before the loss keeps it for 12 hours, as does a restart of all its servers. The refusal says for how long, and `--force` goes ahead.

**What is left.** A server that got its copy after an admission vouches for a time of which it knows nothing. That matters only if the viewer's access node and every earlier holder have also failed.

**Tests.** `test_a_purge_waits_for_a_player_that_has_yet_to_take_film`, `test_a_purge_waits_for_a_viewing_that_is_newer_than_the_restored_backup`, `test_a_purge_waits_for_a_grant_at_a_node_*`, `OpenGrants.*`, `UnstoredGrants.*`, `Viewing.ThatIsOlderThanTheStore*`.

# A server vouched for a viewing that had ended

**Found by:** A model, [by reading](one-grant-for-a-viewing.md#silence-is-no-proof).

**How it showed.** In virtual time, every server was paused while a player closed. The licence ended and the store fell silent. The player's old URL began the film again.

**Cause.** While the store is silent, a server's "admitted, and no close" was taken for proof. But a close is sent once, over the links that are up, and only to that title's servers.

**Fix.** A server that has lost any node's link since the admission says so, and is then no witness. The node also asks the servers of other titles whether the screen has gone on to one.
Without a sure witness the box waits for the store. A rebooted box, which shows no grant, had a path of its own that ignored the silence, and now waits too.

**Too strict at first.** A node's own restart also breaks its links, and `Registered.ItMayFinishARetiredTitle` failed. A node now excuses a loss of its link that it never saw.

**Not built.** Repeating a close on a new link fails if the node that owes it restarts.

**Cost.** It applies only where no newcomer would be admitted. There, after a failure of a node or link, a viewing cannot be taken up again until the store answers. Sessions that move between nodes are not asked.

**Limit.** If every server of the later film is down too, nobody who answers knows that the screen went on. And a close is still lost to the servers if the node that took it was cut from them all, restarts, and is the one that asks.

**Tests.** `Viewing.WhoseCloseNoServerHeard*`, which was expected to fail, and `WhoseScreenWentOnToAFilmOfOtherServers*`.

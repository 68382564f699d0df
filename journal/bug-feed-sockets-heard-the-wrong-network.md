# A recorder's sockets heard the wrong network, or none

**Found by:** A model, as a tester, on real processes with feed networks of their own.

| How it showed | Cause | Fix |
|---|---|---|
| A feed's interface was made anew. The programme became slates, and the next two on its group were missed | The kernel forgets a membership with its interface | A socket joins again after each second of silence |
| Two networks carried one group and port. A title had 49 of its 400 pictures, and 278 of the other channel | By default, a socket hears whatever any socket of the machine has joined | `IP_MULTICAST_ALL` is off |
| A URL's `?localaddr=` went to a recorder without that address, and the programme was missed | Feeds were dealt by load alone | The address names a network, on which each recorder finds its own |
| An order for `0.0.0.0:5000` made one for a group on that port fail | Only groups' sockets shared their ports | That socket shares its port too |

**A cure that made it worse.** In 4.0.0 each order joined anew, so the first fault cost one programme. When orders came to share a socket, a chain of them kept the deaf one open. No test of the recorder had a second interface.

**Test.** `FeedSocket.*`, one for each row.

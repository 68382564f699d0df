# A pass for a viewing

A gateway's player outlives its session: it pauses with no connection, or the gateway restarts. Its URLs held a title's name, and the name may by then be another master's, another film's or nobody's.

| Option | Why not |
|---|---|
| Map the old segment numbers onto the new master | Segments would overlap or leave holes, and it does nothing for a retired title |
| Put the title's id in the URL | Needed, but not enough. A replaced master is retired, and a node admits only a known viewer to a retired title. A session that closed cleanly is known to nobody |
| Keep the box's own ticket and session number | The session has closed and has its record. Using its number again would blur both |
| **The id, a dated serial and the gateway's signature of them** | Chosen |

The gateway has the cluster's key, so for a good pass it issues a ticket for a new session. The node treats that as a rebooted box: it waits its turn, and is not refused for room or for a retirement.
Blocks, rights and the count of screens still apply, since nodes check those for every session.

A pass lasts 12 hours from the viewing's start, and reopening does not renew it. Otherwise a retired title could be watched for as long as a token lasts. HLS, RTSP and the page use the same pass.

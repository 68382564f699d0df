# One listener, and a gateway's health

**Problem.** A model found these in 5.0.0, on real processes.

| Found | Cause |
|---|---|
| With 40 silent connections to each guard, every resume got 503 | cpp-httplib's server gave each connection one of eight threads, for a second, behind a backlog of 5 |
| One `ENFILE` closed a server's upload port until a restart, with `status` passing | Its loop tries again only after `EMFILE`, and nobody read its result |
| `HEAD /health` got 401 | The check of credentials let only `GET` through |
| With its hub dead, a gateway answered 503 after 15 s, while `/health` said 200 | That looked only at the catalog |

There were three listeners. The administration port's [had been cured of silent connections](bug-silent-connections-delay-health.md), the gateway's of both faults, and the guard's of neither.

**Rule.** A listener outlives any passing error, and gives a stranger no thread. `base/net` is the gateway's listener, lobby and connection, moved down, and every TCP port has it.

## Options

| Option | Verdict |
|---|---|
| Give the guard the administration port's server, and call its loop again when it ends | The least change. But one byte still takes a thread, so 256 strangers stop a port |
| Beast for everything | Not built. It needs a router, a query parser and streamed bodies, which cpp-httplib has, and every handler rewritten |
| Asio waits, and cpp-httplib only handles what has come | **Chosen.** The handlers are unchanged |

Asio accepts, shakes hands and reads the head. A stranger's answer is kept in memory and sent by Asio too, since one that does not read would otherwise hold a handler.
Only a peer that has proved the key is read and written by a handler's thread, which gives it up after 5 s without progress. Between its requests it holds none.
Past 256 strangers, the host that has most loses its oldest. After a failed `accept` the listener rests for 0.1 s: the gateway's 1 s is all the patience that a guard has.

Processor time of client and server together, with a handshake for each request, in three alternate runs on a busy machine:

| Request | Before | After |
|---|---|---|
| One byte | 10.7 to 11.4 ms | 10.7 to 11.1 ms |
| `GET` of 16 MiB | 62 to 65 ms | 67 to 69 ms |
| `PUT` of 16 MiB | 47 to 48 ms | 49 to 51 ms |

So copies of film cost 3 to 12% more, probably for the copy that Asio's TLS makes. The first version waited on one thread, as waiting needs no more. The table's first row showed that this would cap a port at about 200 handshakes a second, so there are up to four.

**Limits.** A stranger's request has no body beyond what came with its head. Whole requests from strangers still take turns with members' for the handlers, at most 256 at a time.

## A gateway's health

| Sign | Verdict |
|---|---|
| Its players' openings go unanswered, which is the trouble `cut_off` | Once the balancer has left it, it has no players to learn from. And a node is silent to a household with too many channels, so one subscriber could fail every gateway |
| The nodes' beacons | A gateway that hears no multicast still serves, by unicast |
| The nodes' `/health` | It misses a cut of UDP alone. And a firewall before the administration ports would take every gateway out |
| A box's `Describe` | The node keeps a channel for it, and it says nothing of the node's servers |
| A box's first datagram, which draws a challenge, and then the node's `/health`, whose silence is ignored | **Chosen.** It goes the players' way, and the node keeps nothing |

The gateway asks one node every 2 s. If that fails it asks all of its hub at once, so it fails only when none would serve: within 2 s if the nodes' machines are up, and about 6 s if they are silent.
A full gateway stays healthy, since it still serves those who have a grant.
`kvod status` took any failure of `/health` for a gateway that does not answer, which at first hid its troubles whenever its hub was out of reach. Two older tests showed that.
It now goes by the catalog and the troubles alone. So it names a gateway whose own path is cut only once a player has tried it, while `/health` and `kvod_healthy` show that at once.

**Tests.** `Server.*`, `HubWatch.*` and `tests/test_ports.py`.

# A local cluster lives on loopback, not in a namespace

`kvod up` must need no root, must never multicast onto the user's network, and must run beside other copies, as it does
in parallel tests. These options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| A private network namespace | The browser, players and `kvod watch` live outside it, and each would need a way in |
| 127.0.0.1 with free ports | Every node would have the same address, and ports found free can be taken before a restart |
| A slice of 127.0.0.0/8 | Chosen |

Linux gives the whole of 127.0.0.0/8 to any user. A cluster takes one of 4,000 slices by binding an abstract Unix socket with
the slice's number, which the kernel frees however the process ends. The number also gives it two multicast ports of its own.
Every node has its own address and its role's usual ports, as in a deployment. The slice is kept in the cluster file, since a
store member's address may never change. If another cluster has drawn that slice meanwhile, the start is refused until it ends.

## Where the directory comes from

Nodes enrol in the store, so that they can join a running cluster. But a node that trusted the store alone would, in the
first second, see one server of forty, and place every film on it. So for 30 s after its first reading it also counts
the nodes in the cluster file. Generated films are added from that file too: publishing 6,000 would need somebody to be the
publisher.

A node says nothing until it has read the store once. Otherwise it would tell boxes that real titles do not exist. The price is
that a node that restarts while the whole store is down waits for it.

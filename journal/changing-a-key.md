# Changing a key one node at a time

**The problem.** The cluster key signs links, makes tickets and gives the store its certificate. In 1.0.0 nodes with different keys were strangers, so a change
stopped everything, and the admitted viewers came back with worthless tickets, as newcomers.

**Options.**

| Option | Rounds of restarts | Why not |
|---|---|---|
| Accept both keys, sign with the new | - | A restarted node is a stranger to all that have not restarted |
| Add the new key, then sign with it, then drop the old | 3 | Correct, but an operator with a leaked key has a third round to get wrong |
| Nodes watch the keys file | 0 | The file reaches the machines at different times, which is the same problem. etcd reads its roots only at its start |
| **Prove with both keys, accept either** | 2 | Chosen |

The invariant is that two nodes work together exactly when they share a key, and the tests try every pair of stages. A link frame and a ticket carry a MAC for each
key. TLS shows one certificate, so there the old key's authority signs the new one's: a peer finds a path to whichever root it has.

**What that missed.** A ticket is made at admission, and a film outlasts both rounds. After the second it would prove nothing, and a full cluster would refuse
its holder. A node with two keys now renews any ticket that is not the one it would make, and the first round brings every box to such a node.

**The admin password** could have gone inside TLS too. But the console takes it over the gateway's plain HTTP, so it must be assumed seen. It now only reads, and
whatever changes a node or a film needs the certificate.

`tests/test_keys.py` runs the procedure with four viewers of a retired title, which like a full cluster takes no newcomer. None stalls.

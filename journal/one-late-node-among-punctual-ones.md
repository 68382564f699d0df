# One late node among punctual ones

## The problem

[A link waits eight times an end's lateness](a-late-node-does-less.md), up to 3 s, before it takes silence for death. A node's last word stands when it dies, and a node that is about to die is often late.
So such a death was found after 3 s, and a box holds 2 s of film. A node that was late itself waited as long for any dead peer.

## Options

| Option | Verdict |
|---|---|
| Let the peer's lateness fade during its silence | Not built. Silence is what a peer that grows later sounds like, so it would end patience just when all need it |
| Take the kernel's "port unreachable" for death | Not built. A power cut sends none |
| **Ask the other links** | Chosen |

Patience is for a cluster that is short of time as a whole, where there is nowhere better to go. While half of a node's peers are punctual and answer promptly, neither it nor the cluster explains one peer's silence.
That peer then gets 1 s at most.

Simulated, in `links_test.cpp`: a server that is 0.5 s late and then dies is given up by all 16 access nodes within 1.01 s. If all are late, it still takes 3 s.
The first version failed that test. On [links that rest](links-that-rest.md), the peer was waited for twice: by its watcher, and again by each node that was told of the doubt.

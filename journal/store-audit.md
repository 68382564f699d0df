# One flipped bit: compare before serving

**The problem.** A bit was flipped in one value in a stopped member's database. The member rejoined, and `kvod status` said ok.
Raft replicates a transaction, not its outcome: each member decides the compare-and-swap from its own copy. A node read the damaged
value from that member, swapped against it, and was told yes by the one member on which that was true.

| Option | Why not, or why |
|---|---|
| etcd's initial corruption check | It passed this case when the fault was found |
| A checksum in each value | Kept, but it is not enough. A flipped *key* makes the viewing absent on one member, and "create if absent" then succeeds only there. Values of version 1 have no checksum at all |
| Read the database file before etcd starts | Needs a reader of bbolt's pages, and finds only what checksums find. Not tried |
| Copy the leader's database at every start | After a power cut the leader may be the damaged one. Not tried |
| Compare hashes from time to time, and rebuild | Leaves a window in which saves are lost |
| **The same, and clients use a member only after its first match** | Chosen. The rule is one sentence, and covers keys, revisions and old values alike |

A client asks the member's guard once for each connection, since a connection cannot outlive the etcd that it was made to. It asks *after*
etcd's first answer. Asking before would, by arithmetic, have sent 3,000 TLS handshakes a second to each waiting guard in an outage of 56 nodes.

**What etcd's source showed (3.4.23).** The JSON gateway gives `Hash` and `HashKV` the same path, so the hash comes from the peer
port's `/members/hashkv`. It holds the lock that commits need, so a member applies nothing while it is hashed. It depends on the compaction revision, so a
guard hashes one peer, itself, then the other peer: if the outer two agree, no compaction came between.

**Two equal copies prove nothing if one was made from the other.** A returning member therefore copies a database only from a leader that is sound.

**A wrong guess.** The rest between audits was first 200 times the last audit's length. The first audit of a new store spends a second waiting for
the third member, so a flip in a running leader went unnoticed for 122 s, and the test failed. The rest now follows the database's size, and that test takes 8 s.

The faults were run in `tests/store/damage_test.cpp`, on small stores. With three members of 2 million positions on a busy machine a hash took 4 s, so
each member spends about 1% of its time being hashed. At 25 million it would be about 50 s; that was not measured.

# A check goes the way of the thing that it checks

Three checks judged a stand-in, and gave the wrong verdict. All were found by models.

| The check | Looked at | But | So |
|---|---|---|---|
| `member_cut_off` | The guards' port, 7402 | Raft uses 7401 | With only 7401 cut between two followers, `kvod status` passed for 40 s. The leader was then stopped, and no save was taken in 30 s |
| The guard's walk of a database | The meta page with the higher number | bbolt takes that one only if its checksum holds | A torn page could make a sound database "damaged". From reading |
| `kvod doctor`, on a fresh install | `/var/lib`, since the state folder did not exist | systemd makes the folder at a unit's first start | The manual's first recipe failed |

## The port

While both run, a guard asks the other member's etcd for `/version` on the peer port, every 2 s, over a kept connection.

- The first idea was etcd's own gauge of active peers, which needs no request. It names peers by id, and the guard reads it on the thread that an
  audit blocks for a long time. It was not built.
- Both members must still miss each other. If one can dial, Raft has a way in both directions.
- The clients' port is not tried between members. Cut there, two members still keep the store up.

## The meta page

The walk now chooses as `DB.meta` does in bbolt 1.3.6, which Debian's etcd is built with. If the first page is bad, the second is sought at the machine's
page size. With both bad, the database is damaged. A member that falls back and so loses a transaction is still caught, by the audit's hash.
The test spoils each of the 128 bytes in turn, in a database that etcd wrote.

## The folder

The package makes it. Teaching `doctor` that a missing folder is fine under systemd would have left the disk's speed and room unchecked.

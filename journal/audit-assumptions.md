# What the code assumed of its libraries

Two models that had written none of the code read it against what it stands on. The first had etcd's source and
changelogs and cpp-httplib's source, but judged RFC 2326, ISA-L, the ciphers and FFmpeg from memory. The second opened
the documents, and tried what they left in doubt. Memory had missed nine faults, two of them wrong answers.

## The second reading

| Code | Read against |
|---|---|
| `store` | etcd v3.4.23: `dev-guide/limit.md`, `op-guide/maintenance.md`, `learning/api_guarantees.md`; the source of transactions, ranges, quota, errors, status and snapshots, and every call that syncs or renames; `fsync(2)`, `prctl(2)` |
| `io` | `ip(7)`, `udp(7)`, `socket(7)`, `sendmmsg(2)`, `recvmmsg(2)`, `accept(2)`, `mallopt(3)` of man-pages 6.03; `ip-sysctl.rst` of Linux 6.1 |
| `transport/parity` | `erasure_code.h` of ISA-L 2.30 |
| `media`, `auth` | `EVP_EncryptInit(3ssl)` of OpenSSL 3.0; `intel-ipsec-mb.h` 1.3; libsodium's manual on hashing, XChaCha20-Poly1305, helpers and starting |
| `ingest` | `ffmpeg(1)` 5.1, and trials of the program on files made to test it |
| `gateway/rtsp` | RFC 2326, sections 3 to 10 and 12.14 to 12.35 |

| Assumed | In fact | Now |
|---|---|---|
| A synced file is safe | Its name is not, until its folder is synced. etcd syncs its log's name, but not the two folders above, nor its database's name. Nor did we sync a member's folder, a server's, the keys' name or the cluster file | `os/durable.h`. `test_durability.py` traces a first start and an ingest, and checks every name on the way to what was acknowledged |
| A copied film is a film | FFmpeg copies encrypted packets without a word. A protected MP4 was published as noise, with exit 0 | Refused |
| A copy shows what the file shows | It ignores an edit list. A trimmed film of 67 frames came out with 76 | Such a film is encoded |
| The quota stops a store from outgrowing 8 GiB | It does not count nested puts, and all our saves are nested. With a quota of 4 MB they took a database to 19 MB. It then refused only the barrier and new leases, so no member could have rejoined and no node enrolled | No quota |
| A backup ends within two minutes | Viewings are never erased, so one day it would not, and from then on every backup would fail | It goes on from a later instant |
| A header is one line, said once | The RFC's own examples fold `Transport`. A repeated header is a list | Both are read |
| A request ends with CRLF twice | Bare line feeds should do. Such a request was never answered | Read, as are stray empty lines |
| A session id may be constant | It must be random | It is |
| Anything harmless may be answered 200, and anything strange 400 | A parameter that was not set is 451, `Proxy-Require` is as `Require`, and another version is 505 with its own `CSeq` | So answered |

The first three were seen to fail before the fix, and the quota on a bare etcd. The rest were found by reading. The quota's test
shows only that there is none.

Suspected, and found sound:

- **etcd.** Our largest requests are about half of its 1.5 MiB. Nested operations count against `--max-txn-ops` as we
  count them. A value never equals that of a missing key, and a range of no keys has revision 0. The database's stream ends with a digest, which is left out.
- **Sockets.** Lanes are numbered in the order of binding, as the steering program assumes. A message that `sendmmsg` fails on
  after others is tried again, and only then counted as dropped. An empty datagram is counted, not divided by. These man pages predate `UDP_SEGMENT` and
  `UDP_GRO`, so those two rest on the tests alone.
- **Ciphers.** The nonce is GCM's default 12 bytes, the tag is set before the last call, and nothing is used unless it matches. The
  wide cipher's keys are aligned to 64 bytes by us, since its header does so only if `LINUX` is defined.
- **FFmpeg.** Forty audio tracks work. So does sound that begins 125 s late, which we expected to overflow the muxer's queue.

## The first reading

Each fault below has a test; all but the last were seen to fail before the fix.

| Assumed | In fact | Now |
|---|---|---|
| etcd's reads are linearizable | Before 3.4.42 a paused or deposed leader can answer from the past. The faulty retry is in 3.4.23's source; a stale read was not reproduced | Every transaction, and a scan's first page, goes through the log. The test shows only that |
| A lease ends only when its node is silent | Before 3.4.31 a leader that wakes from a pause revokes live leases. Three pauses of 9 s, with leases of 5 s, cost 6 of 13, 4 of 12 and none. An access node that is not in the directory stops its beacon, so all its boxes would flee | A node stays 30 s after its entry goes. It enrols again within 5 |
| A key's revision names one value | A store made anew counts from 1. A node that outlived the old one overwrote an acknowledged bookmark | Compare-and-swap is on the value |
| Epochs only rise | After a restore they fall. A running box ignored the lower epoch and never saved again | It takes whichever it is given |
| A title that leaves the catalog was purged | When the store was lost, retired films were deleted at once, though a backup might have them on view, and all others after 14 days | An empty catalog deletes nothing, unless a purge emptied it |
| The directory holds for a round of refilling | A round fetched every missing film. A server that briefly saw two peers would go on for hours, copying films that were not its own | A round ends with its first film |
| The directory has all the servers | With one enrolled, ingest published a film on one copy | It waits 10 s for three, or for all in the cluster file, and then refuses |
| cpp-httplib limits a request's head | It checks a line's length after reading all of it, and never counts lines. With no password, 200 MiB took an access node from 41 to 367 MB. One `Range` header drew 17.8 MB from `/metrics` | `http::Server` allows 8 KiB and 5 s, and ignores ranges |
| Only an admitted session has a ticket | A recall gave one for any viewing left open, so an expired token could start films, and get their keys, for 48 hours | Only with a current token |
| A key file names each key once | An old key kept in a comment above the new one was the one used | A key must begin its line |
| An RTSP server may ignore `Require` | It must refuse what it does not support | 551 |

Reading through the log and comparing values cost nothing that could be seen. `store_bench --boxes 20000
--rest 30` was run once before and after, side by side on a busy machine: at rest, 1.59 against 1.62
cores, and a save's p99 of 124 against 128 ms. Both lost nothing through every fault.

## Read, and found sound

- **The store's guard, as it was with a barrier and fixed members.** No order of crashes and pauses
  was found that loses a write while one disk is bad: tried on paper were a guard paused between
  barrier and start, stale invitations, two members returning at once, a forgotten vote, and a log
  damaged in its middle. A snapshot of a member's *memory* passes by any guard; the manual now says so.
  The copying of a log before etcd starts came later, and is not covered here.
- **etcd.** A leader applies an entry only after its own `fsync`. The gateway has no limit on an
  answer's size. Later pages of a scan are at the first one's revision. Every retried request is
  conditional, or harmless twice.
- **Surplus copies.** Servers with different directories cannot each defer to the other: ranks are
  the same in every directory, so the best-ranked holder never deletes.
- **Files.** Short reads and writes are resumed. Films and backups are synced, renamed, and their
  folder synced.
- **Nonces.** Each try at an asset draws a key, and track and block make the nonce. An envelope's
  nonce has a random channel and, from a node, a cookie that a forgotten peer can never get again.
- **ISA-L.** Rows and columns are distinct and under 256, and repeated parity is dropped before the
  matrix is inverted.
- **Sockets.** One group to a socket, so `igmp_max_memberships` does not bind. `sendmmsg` is resumed
  after a partial send.

## Access, point by point

| Promise | Test |
|---|---|
| A session needs a signed, expiring token | `Token.*`, `Node.RefusesAnExpiredToken…`, `Node.AViewingLeftOpen…`, `test_token.py`, `test_refusals` |
| Nobody reads or changes another's session by forging or replaying | `GateTest.*`, `Tickets.*`. The subscriber comes only from the envelope |
| Administration, links and the store need the cluster's credentials | `test_administration_needs…`, `Replication.AnotherClustersKeys…`, `LinkSigner.*`, `Member.AnswersOnlyThose…` |
| `kvod up` makes its keys and listens locally | `test_stays_on_loopback…` |
| Only admitted boxes get a film's key | `Seal.*`, `Node.AViewingLeftOpen…`, and see below |
| An unproven address draws nothing larger | `GateTest.AnUnprovenAddress…`, `Overlaid.AnUnprovenAddress…` |

## Two changed tests, looked at again

**The store's load test** had come to answer a fenced save by recalling and saving again. That is what
a box does, but it was less strict: a store that forgot an acknowledged *recall* would fence the next
save and go unnoticed. It now demands that epochs rise, and by two across a fence, and excuses only the
kind of save that was in flight.

**The beep threshold** of 2.4 times the tone hides nothing. With sound shifted by nine amounts from
-100 to 100 ms, at 48 and 128 kbit/s, every beep was placed within 5 ms. A test now shows that the check
fails at 55 ms either way.

## Left as it is

- A paying subscriber with a modified box can pass admission by leaving a viewing open, and tickets do
  not expire before their token's grace does. Relays and beacons take no credentials.
- A link datagram captured on the core network, and replayed from a false address while that link is
  down, draws heartbeats to that address for a minute.
- `UDP_SEGMENT` fails with `EIO` on an interface without transmit checksum offload, and film is then
  dropped and counted. `kvod doctor` now names that cause; it was not tried on such an interface.
- Before 3.4.36 a watch that lags behind a compaction can miss events. A node then lacks that change
  to the directory until it next reconnects.
- Against RFC 2326, and as the manual says: the end of a `Range` is ignored, `PAUSE` is always at once, a second `PLAY`
  replaces the first and is not queued, and a session ends with its connection.
- `-xerror` stops a copy only at damage that the container can see. Twenty bytes changed inside an MP4's pictures were copied.
  Encryption is sought only in a film's first 3,000 packets.

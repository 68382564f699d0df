# A review of the design

A reading of the source by a model that wrote none of it: most of policy, transport, the nodes, the box, the drivers and the
commands, with searches over the rest for repeated names, system calls, unread fields and includes.

The core held up. A merge is decided in one file whose functions only look (`policy/access/merge_rule.cpp`), no includes form a
cycle between folders, and the searches found one unused constant. The faults were in the plumbing. The detector of repeated
lines found none of them, because each copy was spelled differently.

## Changed

| Found | Now |
|---|---|
| An address's host cut out of its text, 4 times | `Address::host()` |
| Bit rate to bytes, 6 times | `bytes_per_s` |
| Spawning a child, its arguments, replacing a file, a fresh seed and a test's folder, 2 to 4 times each | `os/` |
| The length of a datagram's prefix, known in 3 places | `wire/message.h` |
| One stable heap in the event loop, and another in the simulator | `core/due_queue.h` |
| The planner had copies of three of the box's timings, free to drift | `box/timing.h` |
| Four end-to-end tests read reports or histories for themselves | `tests/harness.py` |
| The shells of the relay and the store member lay in `cli` | `daemon/` |
| Flat folders of over 30 files | `policy/access/`, `transport/link/`, `transport/send/` |
| The planner's nodes: turns, wiring and report in one file | Three files |
| "Depends only on rows above" was untrue within rows, and unchecked | An order, checked by `tests/test_architecture.py` |
| The walks through the source skipped the link and the receive path | Mended |
| Nearly 40 statements that spilled without braces | Braced, and linted |

Two simulated histories with faults and storms, and two planned reports, were the same byte for byte before and after the changes to
the queue, the planner and the folders.

## Left

- **`transport::Agenda` beside `DueQueue`.** Its items move and remove themselves without allocating, which a heap cannot do.
- **`TokenBucket` beside `replication::Throttle`.** One is told the time and never waits. The other sleeps.
- **`cluster::Process` beside `EtcdProcess`.** One is a process group with a log. The other must stay in its guard's group, so that a
  fault strikes both.
- **Two `NodeName`s.** A scenario has boxes and no gateways or relays, and a cluster file the reverse.
- **`cluster::GeneratedCatalog` beside `media::CatalogSpec`.** They are nearly the same fields, and could be one.
- **`await_healthy` and `LoopbackSlice::box_ip`** are called only by tests.
- **`box/`** stays flat, as nearly all of it is the parts of one `Session`.
- **Test files of about 350 lines** are each one fixture and its cases.

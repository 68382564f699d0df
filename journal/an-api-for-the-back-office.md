# An API for the back office

## The problem

A model tried kvod as an operator would. Billing, the guide app and the catalog team all needed a shell and the cluster's key, which was its first reason not to launch.

**The API is not a feature yet.** It lacks its cursor over records, refunds, the closing of a session, and its entry in the cluster file. So no command starts it. `tests/api/main.cpp` does, for the tests.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Where a route's work lives | Run the command and pass on its JSON; or a library that both call | `operate/office`. A process for each request would make three TLS handshakes with the store. Only ingest runs the command, for the reason below |
| The HTTP server | cpp-httplib behind `http::Server`; or Beast, as in the gateway | Beast. The first reads no stranger's body and takes no operator's certificate. The gateway's reader of requests and its rule for proxies are used as they are |
| The list of routes | A table in C++ beside the OpenAPI file; or the file alone | The file. The router reads each route's path, scope, parameters and fields from it, so the two cannot differ |
| OpenAPI's version | 3.1; 3.0 | 3.0. I wrote 3.1 first, but Debian 12's only validator would fetch that version's schema from the network |
| Checking a key | Ask the store for each request; or follow the list | Follow it, four times a second. A stranger then costs the store nothing, and holds no thread. A list that is 2 s old admits nobody, which is what bounds a revocation at a node that is cut off |
| Keys in backups | Yes; no | No. A restore would bring a revoked key back, and a node that keeps no state could not know |
| A place that a guide sets | Overwrite the screens' places; or save as a screen of its own | Screen 255, through the nodes' own writer. So it is ordered among the boxes' saves by the rules that exist. Saved as the box's screen, it would have ended that screen's grant in another film |
| "Remove from continue watching" | Erase the place; mark it finished; save frame 0 | Frame 0. An erased place comes back with any late save, and a finished one would move "next up" on |
| A token whose list of rights is empty | All titles, as for the command; or a refusal | A refusal. A billing system that found no rentals would otherwise open the whole catalog |

## An ingest reads only its inbox

Checking the path is not enough. A folder may hold links, a sidecar may be one, and a package names its movie and poster. Each could change between the check and the reading.

| Option | Verdict |
|---|---|
| Check each file where ingest opens it | Not built. FFmpeg opens some by itself, and every new kind of sidecar would need the check |
| A mount namespace | Not built. It needs root or a user namespace, which a hardened host may forbid |
| **Landlock, in the command's process, once it has read the cluster's keys** | Built, in 30 lines. The kernel refuses the rest, so a link to the keys file gives nothing either |

The process can also read its own scratch folder, `/usr/lib`, the time zones and its control group. A hard link in the inbox is a file of the inbox.

## What a tester found

Another model tried it on real processes. Two nodes in turn, places and bookmarks against a playing box's, `forget`, bad numbers, links and playlists in the inbox all held. A revocation took 0.1 s.

| Found | Cause | Now |
|---|---|---|
| `"allow": null` gave a token for all titles | I took null for absent, and Go and Java send it for an empty list | Null is refused everywhere |
| A bookmark went into a group that had lost its disks, which then could not be restored | I left out the nodes' anchor, since an empty store has no keys. But the keys are in another group | Cured with the groups |
| A box that was switched off at the wall passes over a guide's place for 12 hours | It counts as rebooting, and goes on from its own | Open |
| A film that was removed from the list is back at 12 s after `--places shift:12` | Frame 0 is shifted like any place | Open. A removal needs a mark of its own, which could also outrank the reboot |

## The cursor, on paper

It must give every version of a finished record once, however late, through packing, moves of slices and failovers. None of these was built.

| Option | Fault |
|---|---|
| etcd's revisions | Packing and moves rewrite records, and each group counts its own. etcd 3.4 also filters by revision only after reading a whole range |
| A date in each record | A write may commit any time after it was dated, and a reader would scan every hour that might have changed |
| A copy of each version in a log | It doubles the largest part of the store, and `forget` must rewrite the log |
| A mark beside each record that a node creates or corrects, which the guards turn into numbered references in a log for each slice | The best so far. A `lost` record is made by silence and not by a write, so the marks of open sessions must be looked at again. Earlier versions stay in the record. A restore begins a new log, and old cursors get 410 |

## Refunds and closing a session, on paper

A refund fits `Orders` as a dated decision for each film's id, which `check_rights` reads. It then reaches nodes, backups and a new store as a block does. It must not share the block's date, or a refund in a restored store would outrank a block that only the nodes remember.
Closing a session can mark its seat as displaced, which nodes already obey. The viewer would then be told of another screen, which is untrue, so it needs a state of its own.

# An API for the back office

## The problem

A model tried kvod as an operator would. Billing, the guide app and the catalog team all needed a shell and the cluster's key, which was its first reason not to launch.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Where a route's work lives | Run the command and pass on its JSON; or a library that both call | `operate/office`. A process for each request would make three TLS handshakes with the store. Only ingest runs the command, for the reason below |
| The HTTP server | cpp-httplib behind `http::Server`; or Beast, as in the gateway | Beast. The first reads no stranger's body and takes no operator's certificate. The gateway's reader of requests and its rule for proxies are used as they are |
| The list of routes | A table in C++ beside the OpenAPI file; or the file alone | The file. The router reads each route's path, scope, parameters and fields from it, so the two cannot differ |
| OpenAPI's version | 3.1; 3.0 | 3.0. I wrote 3.1 first, but Debian 12's only validator would fetch that version's schema from the network |
| Checking a key | Ask the store for each request; or follow the list | Follow it, four times a second. A stranger then costs the store nothing, and holds no thread. A list that is 2 s old admits nobody, which is what bounds a revocation at a node that is cut off |
| Keys in backups | Yes; no | No. A restore would bring a revoked key back, and a node that keeps no state could not know |
| A place that a guide sets | Overwrite the screens' places; or save as a screen of its own | Screen 255, by the nodes' own request. So it is ordered among the boxes' saves by the rules that exist. Saved as the box's screen, it would have ended that screen's grant in another film |
| "Remove from continue watching" | Erase the place; mark it finished; save frame 0 | Frame 0, marked as a removal. An erased place comes back with any late save, and a finished one would move "next up" on |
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
| A box that was switched off at the wall passes over a guide's place for 12 hours | It counts as rebooting, and goes on from its own | A place has an origin. One that was chosen or removed in a guide, after the box's own, ends the reboot rule. Another screen's play still does not |
| A film that was removed from the list is back at 12 s after `--places shift:12` | Frame 0 is shifted like any place | By the same origin, a removal is the start of every edition |

[The cursor over records](a-cursor-over-records.md) has its own file.

## Refunds and closing a session

| Question | Options | Chosen |
|---|---|---|
| Where a refund lies | A key of its own; or among the subscriber's orders | The orders. It then reaches nodes, backups, a new store and another group as a block does, with no new code in any of them |
| Its date | The block's; or one for each film | One for each. Otherwise a refund in a restored store would outrank a block that only the nodes remember |
| Which tokens it closes | Those issued before it; or all | All, until it is undone. A token does not say when it was issued, and a household's usual token may open the film by a label |
| After `forget` | Erased; or kept | Kept, like a block, since the tokens outlive `forget` too |
| Closing a session | Mark its seat as displaced; or a state of its own | Its own. The viewer would have been told of another screen, which is untrue. The box gets `NOT_ALLOWED`, which 3.0.0 knows |

## The web page

The gateway is a box to the access nodes, and a box cannot save for a film that it is not playing. A new message would have grown the boxes' wire for one button.
So the gateway calls the same functions as the API, on one thread of its own. It gives a request up after 2 s in the queue, so no picture waits for the store.
For that, a guide's save no longer needs a whole session store with its threads, only one request through a `BatchWriter`.

# A moving box is one viewer

`tests/test_keys.py` failed now and then, with subscriber 1 listed twice. A model traced it on real processes: a box tries its home node while its
other node still serves it, so both list it for up to 0.4 s. Up to 8 of 16 viewers were caught so after a rolling restart. `kvod status` added up the
nodes' sessions, and so had the same fault.

**The rule:** whoever joins the answers of several nodes counts screens, and not sessions.

| Option | Verdict |
|---|---|
| Each node counts its sessions on trial, and `status` subtracts them | The first plan. A box tells its new node that the trial is over only with its next keep-alive, but leaves the old one at once. So the total would be too low for longer than it was too high |
| Have the box speak at once after a move | Boxes of 3.0.0 do not. Nodes also answer at slightly different times, so both can still claim the box |
| Each node names its screens, and `status` counts the different ones | Chosen. It needs nothing of boxes. It costs about 11 bytes a viewer, and only when asked for with `?screens`, so metrics do not pay |

`kvod sessions` has each node's whole view already. It keeps the listing of the node that serves the box, and drops one that is on trial or has the same
address. Two boxes that claim one screen are both shown. `kvod titles purge` still counts every session, since any of them reads the film.

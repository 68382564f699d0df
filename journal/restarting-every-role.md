# Restarting every role

## The problem

An upgrade of one node at a time needs every role to be restartable unseen. `kvod drain` took only servers and access nodes. For the rest the manual said "restart them in turn, once `kvod status` passes", and a gateway's restart cost FFmpeg segments, since it skips each one that fails.

All figures here are from runs on one machine, in `tests/test_rolling.py` and `tests/test_operating.py`.

## Gateways

| Option | Why not, or what it gave |
|---|---|
| Only fail `/health` | The manual's own nginx never asks for it. Viewings under way would move, since a gateway that is unhealthy yields to a peer that asks. But new ones would go on beginning here, so under load the drain would never end |
| Answer 503, or hang up | A balancer that does check `/health` needs some seconds to notice, and would hand that error to the player |
| Redirect to the same URL | Loops behind a sticky balancer |
| Redirect to a peer | A playlist's URLs are relative to the first gateway, so the player still needs it at the restart |
| **Pass each request to a healthy peer** | Chosen. Gateways already pass requests to a viewing's holder, so this is one header, and needs nothing of the balancer |

The first four were reasoned about, and not built.

A drained gateway is then still a relay for nginx, with answers on their way at any moment. A proxy tries another gateway if it is refused a connection, but cannot mend half a segment. So a drained gateway that is stopped first shuts its listening sockets, and then finishes its answers.

The first version passed with FFmpeg, and gave hls.js an error all the same. nginx had found the first gateway down and left it out for its `fail_timeout`, 2 s. The second had drained and stopped within that time, so the log said `no live upstreams`. "Back" for a gateway means back in the balancer, which nothing here can see. So a drain now waits until every peer has run for 12 s, which outlasts nginx's default of 10.

Who dials the gateway itself has nowhere else to go. Such players are served and waited for. The first design had `--all` wait for them at a cluster's only gateway too. That broke the manual's change of keys, whose test has an RTSP box playing throughout, so `--all` passes that gateway over and says so.

The page's WebSocket cannot be handed over. The gateway hangs up, and the page reconnects at its own picture after 125 to 375 ms. That is the one thing that a viewer sees.

### How the order gets there

A gateway has no administration port. A third port would collide in cluster files that put two gateways on one machine, and the gateways' own TLS channel does not exist at an API node. So the order goes to the public port, with a MAC of its path and of a challenge that changes at each order. No secret crosses the network, and nothing can be replayed.

## Recorders

Both recorders already hear the whole feed, so there is nothing to move. The question is when it is safe to stop one. "No trouble" is weak evidence: `feed_incomplete` is raised only after 3 s, and says nothing of a programme that is about to begin.

So each recorder states, for each order, the first block of its unbroken run of blocks heard whole, and how far the servers have all that it has. One may stop if the other's run reaches back to that point, is 2 s long, is on disk, and had a picture within the last second. A feed that is dead at both holds nothing up. Otherwise one dead channel among a hundred would leave only `--force`, which drops the check for the other 99.

The test exports the live edition, since a mend could hide a loss from the ordinary one.

## Members

etcd hands its lead over at SIGTERM, but the guard gives it only a second. The command moves the lead first, to the member before it in the list, which in a rolling restart has had its turn. A guard that has been told to stop no longer calls itself sound. That keeps clients off it, and is also how the command tells the new process from the old.

## Back well

The old rule was "healthy, with all its links". A node with a new fault passed that, and stopped the roll only if a peer came after it. Now it must also have no kind of fault that it lacked before. Faults that it had already do not count, or a roll could never be the cure for one.

## The package

Tried in a chroot on an overlay, with real `apt` and a loop in place of systemd: after the upgrade all nine nodes had their old process ids and a deleted program, and `kvod drain --restart server:2` changed that one alone. Reading `needrestart` showed the danger that the package's own scripts do not have: by default it selects every service whose program was replaced. The package now tells it not to. It was not run under systemd.

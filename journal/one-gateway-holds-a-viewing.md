# One gateway holds a viewing, and a connection says nothing

**Found by:** A model, as a tester, behind nginx and behind a small balancer that takes two gateways in turn.

| How it showed | Cause |
|---|---|
| Two screens played where one is allowed | Each request opened a session at its gateway, which displaced the other's. A session that comes back by itself counts only once it is seen to play, and none lived that long |
| 48 s of film made 19 records, with 91 s watched | Each session had a record, and both gateways counted the same seconds |
| A viewer who left at 22 s of 50 was saved as finished, and the session stayed for ten minutes | An open connection was taken for the viewer. It was the proxy's |

Three rules cure them.

## 1. Requests go to the gateway that holds the viewing

| Option | Verdict |
|---|---|
| Ask for sticky routing | Nothing enforces it, and an address changes when a phone leaves its Wi-Fi |
| Let every gateway serve its share of the requests | By reading: a seek is a request that follows no other, so with four gateways every request is one. Each needs a box, so the cluster sends the film once for each gateway, and a node has one session for a screen |
| Keep the viewing's state in the store | A write for each segment, on the playing path |
| Redirect to the holder | Behind a balancer, a player cannot address a gateway |
| Name the first gateway in the pass, and relay to it | A viewing would move back when that gateway restarts, and a player that is sticky elsewhere would be relayed for ever |
| **Ask the peers who holds it, and relay** | Chosen. It needs no stored state and no new field, and costs nothing with one gateway |

A gateway that lacks a request's viewing asks all its peers at once, and remembers the answer for a minute. If none has it, it takes the viewing up.
A holder that fails its `/health` gives the viewing up to a peer that passes.
While a relayed request waits, the holder is asked again every second: an admitted player may wait through any outage, so no deadline on the request itself could tell a frozen holder from a patient one.

Sound and pictures are asked for together, so after a failure two gateways search at the same moment. Each first notes a bid, and one that hears of another's bid backs off at random. Noting before asking means that at least one hears of the other.

The relay is HTTP in TLS from the cluster key, on the web port. A pass is a credential, so it may not cross a network in the clear. One byte ahead of the handshake marks a peer, which is simpler than choosing a certificate by its server name, and works on a gateway that has no certificate.

**If the gateways cannot reach each other,** they take turns as before, and each logs it. A displaced viewing now keeps what it knew of its player, so film beyond its buffer still proves play, and what it watched elsewhere is not counted here.
I expected `watched_s` to err low then. Run once with each gateway's peer at a dead port, the limit on screens held, but 46 s were billed as 54: sessions at two nodes overlap until the roll is called.
So the record now counts no more than the time up to a session's beginning and what that session watched, which gave 50 s. `sent_s` has both sessions' film, since both were sent it.

**Cost.** A relayed segment is sent twice and encrypted once. That was not measured at scale; a balancer that keeps a player at one gateway avoids it. A silent peer adds 1.5 s to the taking up of a viewing.

## 2. Only requests and reports say that a player is there

A paused player and one that has left both ask for nothing. The connection used to choose between a session of ten minutes and one of ten seconds.

| For every silent player | Why not |
|---|---|
| Keep the session for ten minutes | Each viewer who leaves keeps a seat and room, and the record comes late |
| End the viewing after ten seconds | Each pause or advert would make a player that came back by itself: unattended, and with no seek seen |
| **End the session after ten seconds, and remember the player for ten minutes** | Chosen |

So a start after an advert counts for the household, which was an open bug for players that keep no connection.
The viewing now has one named state, and `Viewing::enter` alone changes it. That replaced `Parting`, a deadline and two tests of whether a member was set.

**Cost.** A box runs up to 10 s ahead of a player that has stopped asking, and a new session sends that film again, so `sent_s` grows by up to that for each such pause.
A player with CMCD, no script and no heartbeat that holds over 12 s when it takes the last segment is no longer saved as finished. It stays at its last report, which is the safer mistake.
An earlier check, `hls-finished-film-stays-unfinished`, has such a player, whose open connection is all that differs from the viewer who left at 22 s. A copy of it whose player sends a heartbeat every 4 s, as hls.js does, passes.

## 3. A viewing has one record

A gateway's failure, or a pause, still begins a new session. Its reports now go under the key of the session that opened the viewing, which its grant names, and the record adds its sessions up.

| Option | Why not |
|---|---|
| Give the new session the old one's number and figures | A gateway that has died tells nobody its figures, and reading them would put the store before a start |
| Add records up as they are printed | A viewing spans hours of keys, and `--since` would cut it in two |
| **Keep each session's figures in the one record** | Chosen. They merge in any order, as before. Past 16 sessions the oldest are summed, and a later report of those is dropped |

A viewing's age needed no change: the grant's `opened` orders the seats.

## What a second model found

It had written none of this, and ran real gateways on one machine.

| Fault | Before | After | Cure |
|---|---|---|---|
| Three gateways, and the holder freezes. A player asks both others at once, and again while they search | 10 players of 10 got 503 after 62 s | All are served within 2 s | A beaten bid stood for the 1.5 s that its search waited for the silent peer, and so beat its rival's next one. A search now ends at the first rival, and the back-off is up to 300 ms so that 40 rounds outlast the winner's |
| The holder is cut from its hub, and the manual's nginx, which reads no `/health`, keeps asking it | 7 segments in 60 s | Each is served | It never heard that it was displaced. An unhealthy holder now asks its peers first, and its bids beat nobody |
| That cut heals after 30 s, in a viewing that began with an advert, so that its age caps nothing | 55 s of play were billed as 78 to 83 watched, with the cure above | 49 | The old holder still remembered the player, and took the 30 s for play of its own. It now forgets a viewing that it yields |
| A pause of 15 s, and then no access node for 45 s | Three segments got 503, which FFmpeg and mpv skip. With a session kept by its socket, none did | None | Rule 2 had made every paused player a newcomer to the opening's 15 s. A viewing that has ever been admitted now opens again each second for as long as its player waits |

Letting the gateway with the lower id win would need no back-off, but the other may have asked before that bid was made, and then both would take the viewing up.

`hls-finished-film-stays-unfinished` passes at `704a9876` and now leaves its CMCD player at 37 s of 60. It does rely on the socket, but it is also a loss for real players:
any with CMCD, a large buffer and neither script nor heartbeat, once a pause has filled that buffer. Its requests are those of the viewer who left at 22 s, so it is a known issue.

Four pauses of 13 s added nothing to `sent_s` on an idle gateway, whose cache still had the film. A move to another gateway added about 9 s.

These showed nothing: a holder that is frozen for 25 s and thaws, with bills checked against what was played; two gateways that cannot reach each other, which billed 47.5 s for 38.4 s taken, where a box runs up to 10 s ahead anyway;
a pause of 25 s across a rename, retirement, protection, replace or purge; odd methods and headers of 30 KB through the relay, of which only a `TRACE` with a body lost its connection;
duplicated tabs, bookmarks at rest after a rename or protection, and a protected film through a frozen gateway.

## Rule 2's two costs, taken back

**`sent_s`.** The node counted the time for which the gateway's box played, and that box runs up to 10 s ahead of its player. Each new session billed that again.

| Option | Verdict |
|---|---|
| Keep a resting viewing's film in the cache | Some 9 MB for 10 minutes after each viewer who leaves, and no help at another gateway |
| Cap only the sessions that another followed | The store would have to know which are a gateway's, or a modified box could lower its bill by reconnecting |
| **For a gateway's session, the gateway's count stands** | Chosen. A node counts because a box may lie. A gateway is the operator's own, and its token proves that |

So an HLS player is billed for exactly the segments that it took. The gateway counts the track of which it took most, since one that took only sound would otherwise be billed nothing.

**A player with only CMCD that plays out a long buffer.** After its last segment it asks for nothing, whether its viewer stays or leaves.

| Option | Verdict |
|---|---|
| Hold the last segment back until its buffer is short | Players give a request up after 8 or 10 s, and the end of each film would have no buffer for an outage |
| Call it finished if little is left | No share is right for both a trailer and a feature |
| Take a hang-up at the expected end for the end | A proxy's idle timer can fall there too, and most players do not hang up then |
| **Let a connection that is the player's own stand for its heartbeat, from the last segment to the end** | Chosen |

This is the one exception to rule 2. It gives only an estimate, as the last segment does for a player that says nothing, and keeps no session in mid-film.
A connection is the player's own if it came by HTTP/1.1, with no forwarding header, to the port that its `Host` names, and not from a browser, which keeps the connections of closed pages.
Two cases are still taken for a finish, as they were in 5.0.0: an app that keeps its connection after its viewer has left or paused in that last buffer, and a proxy that shows none of those signs.
Behind a proxy that shows any, nothing tells the viewer who stays from the one who leaves, and the film stays unfinished.

## A broken invariant

The gateway's workers logged any exception and went on. A viewing's own faults already end only that viewing, now also while it has no box and while RTSP encodes a lead-in.
What is left is state that all players share, so a `logic_error` there ends the process, and its players go on at a peer.

## Tests

`tests/test_balancer.py` has hls.js, FFmpeg and Shaka Player behind the manual's nginx. `Bill.*`, `Viewing.HasOneRecord*`, and the cases of `HlsViewing` about silence and another gateway run in virtual time.
Two of `test_balancer.py`'s cases failed with the relay alone, before the records were joined.

# An HLS viewing died with its gateway's session

**Found by:** Models, as testers, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart, a film that was watched to its end stayed saved at 10 s of 50 | Only a request for film took a viewing up, and hls.js held all the rest | A key, a moving picture or a goodbye opens a session too. Its box stays paused, so the film is not sent or billed twice | `APictureThatMovesTakesTheViewingUp*`, `AGoodbyeThatFindsNoSession*` |
| New keys gave a paused viewer 403 | The keys lived in the session | The library keeps a title's earlier protections for 12 hours, and the pass says which one the viewing began under | `test_a_paused_viewing_goes_on_under_the_protection_that_it_began_with` |
| A player that went to a second gateway and came back got 409 for good | The first session had been displaced by its own viewing. Each request kept that session, and its last word, alive | A displaced session ends after a second, and the request is put to a new one, for which the cluster decides | `ADisplacedSessionMakesWay*` |
| With the store down, a player that came back for a header or playlist got 503 | Such a request names no frame, so the box asked for the saved place | It opens where the viewing began | `APlayerThatComesBackForAPlaylistNeedsNoStore` |
| A `HEAD` opened a session | The rule held only for the first URL | It holds wherever there is no session | `test_a_head_takes_no_viewing_up_but_a_goodbye_does` |

**Rejected for the keys.** A table of suspended viewings would grow with use. The grant's date is partly the box's own word, and is too coarse beside a change that comes a moment later.
The mark in the pass is a MAC under the billing key, so a newer viewing cannot claim to have begun in the clear. A pass of 4.0.0 has none, and gets the present protection.

**Cost.** 23 more characters in each URL. A player that really was displaced gets its first 409 up to 2 s later.

# An act keeps its date, however long it is held up

Three known wrong answers had one cause: the service dated something by its arrival. Each had a test that was expected to fail. The arguments are a model's.

| What was held up | What went wrong | Its date now |
|---|---|---|
| An opening, by a node that did not answer for 8 s | It was the household's newest viewing, and stopped a screen that had begun meanwhile | The box dates its session back by the time that it spent asking |
| A seek by `report.js`, at a frozen gateway | It outranked a place that another screen had saved meanwhile | The page says when the key was pressed, by the store's clock |
| The play of a player that slept, or ran dry, for 2.5 to 10 s | It outranked what another screen did in that break | Its viewer was last known to be there when the break began |

## An opening

A session's date is the one in its title's description, and the viewing's is its first session's.

| Option | Verdict |
|---|---|
| A new field for the viewing's date | A record is found by a date that is both, so the store would change too |
| The node stamps the description with the question's arrival | That date also sets the box's clock, and a question that was lost never arrived |
| Subtract all the time since the viewer asked | If the box itself was frozen while the answer waited, the session would seem older than the screen's last one, which would then displace it |
| **Subtract the waits between its questions, as they were planned, less 2.5 s** | Chosen. A frozen box asks nothing, and the 2.5 s cover the last wait and a slow line. An ordinary opening does not change by a bit |

Screens that begin within those 2.5 s count as beginning at once. It was at first on only for a gateway's boxes, since it lengthens the age in a `Want`, on which pinned simulations can turn.

## A key of `report.js`

| Option | Verdict |
|---|---|
| Infer it from the gap between reports | A page that slept and is then touched leaves the same gap |
| Stamp reports with the page's own clock, as the gateway's page does | That needs an earlier report at the same gateway, and a balancer retries a held report at another |
| Read the `Date` header | nginx replaces it, and it is not the store's clock |
| **Each answer has the store's date, and a key is sent with its own** | Chosen. Only an answer that came within a second sets the page's clock. Dates are in whole seconds, which is enough to tell a key that is 2.5 s late |

The seek also causes a request for film, which is held up as long and has no date. So for a player that reports, a request is no longer a key.

## A short break

[An earlier try](play-that-nobody-may-be-watching.md) took 3 s for a long outage, and would have frozen the household's place after every hiccup. We then [argued](what-a-gateway-cannot-know.md) that a viewer who stays and one who goes to another screen look the same.
They do to the gateway, but not to the store, which hears of the other screen. It already had the rule for a late key: the place counts unless another screen has played since that date. A short break now gives the box such a date, so no message or stored value changed.

The same rule cures a set-top box in virtual time, when a gap ends that kept its picture still for over 2 s. Our first try took that date from `reached_at`, which says "now" as soon as the film is there, so it changed nothing.
It is not in the product, but in `bench/play-after-a-gap.patch`. It adds 6 bytes to the saves that follow, and with it `lone-node-came-back-in-two-slow-waves` breaks `isolation` on seed 14. That is likely the open bug of a full lone node's return, but it was not traced.

**Tests.** `Viewing.ThatTheClusterHoldsUp*`, `HlsViewing.ASeekThatWaited*`, `ShortSleep.*`, and `test_a_seek_that_frozen_gateways_hold_up_undoes_no_later_place` in Chromium.
The first replaces a test on real processes, which was skipped if the machine took more than 7 s to start a box.

# One grant for each viewing

Four things proved that a viewer was no newcomer, each with its own life: a node's ticket (no end), the gateway's pass (12 hours), a viewing "left open"
in the store (6 hours from the last save), and the servers' registry (6 hours from the last admission). Each known bug lay between two of them.

| Bug, at 3.0.0 | Cause |
|---|---|
| A stock box that rebooted got back into a film whose licence had ended, for ever | Each return was a save and an admission, which started both 6 hours again |
| A modified box came back with an old ticket | A ticket had no end |
| A gateway's player was refused once the licence had ended | A pass made fresh tickets, so `Describe` checked the window in admission's place |
| The same after a change of the cluster key | A URL cannot be given a new pass |
| A rebooted box was refused if its node and every holder had restarted | An opening at a frame never asked the store |
| 48 hours after its token a session played on, but saved nothing | Nothing ended it |

**The rule:** there is one grant, with one end date. The box, the servers and the store hold copies of it, and no copy can move that date.
Only a node does, and only when `check_newcomer` finds nothing against the title and the token.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where does the store keep it? | A key of its own: a write at each start and each close. The household's seat: that goes 4 s after a power cut, just when it is needed. Beside the screen's place | The last. Saves carry it, so it adds no write, and a resume reads it in the recall that it makes anyway |
| Which key signs it? | The billing key would outlast a change of the cluster key with no reading at all, but then billing could open a film past its licence | The cluster key. A grant that does not verify is looked up in the store |
| When is the store asked? | Always: a failover would then wait for it. After the admission: a viewer who was displaced would get the key and some film at each try | Before the admission, but only for a grant that is not this session's own, and for 0.5 s at most |
| Who can end it? | Any close. But a page that reconnects displaces its own earlier session, whose last save would end the viewing | Only the viewing's latest session |
| A rebooted box with an expired token? | Admit it by the stored grant; refuse it | Refuse it, as before. Only a grant that the box itself shows outlasts the token |

A grant is 58 bytes, where a ticket was 24. It travels in the same field, which boxes of 3.0.0 treat as opaque. Those pass over a refusal code that they do not know,
so a grant's end goes to them as `NOT_ALLOWED`, with the exact code in a new field. A ticket of 3.0.0 needs no code of its own: bytes that cannot be read are taken to
name the session that shows them, and a viewing that 3.0.0 left open is read as that session's grant.

## Ends that a keeper did not hear

An independent test on real processes got two viewers back into a film whose licence had ended. In both, a copy of the grant had outlived the viewing.
None of the losing options was built.

| Case | Option | Why not, or why |
|---|---|---|
| A server was paused for 3 s and missed the close | Repeat the close until each holder has it | The node that owes it may restart |
| | Ignore the servers once a resume has found no open grant | They exist for the session that the store has not heard of |
| | **A server names its session's date, and the store outranks it from that date on** | One more read, only when a server says yes |
| A box lost power, and its screen then watched another film | End the grant when its seat is displaced | The seat goes 4 s after the power, long before a box has booted |
| | Keep each screen's current film under a key of its own | A write at each start, and a second read at each resume |
| | **Read the household's places in its other films** | No write. It is read only where no newcomer would be admitted |

So on a cluster that is merely full, a screen in the second case still counts as no newcomer to its first film.

## What remains

A box that reboots before its first save is a newcomer if its node and every holder of its title have restarted too. All that knew of it was in their memory.
The only cure is a write to some disk before the box is told, and a start never waits for a write. A write that nobody waits for would double the store's work at each start,
and would gain only the time until the first picture, whose save carries the grant. With the store down it would gain nothing.

## Silence is no proof

At first a signed grant counted after 0.5 s of the store's silence, since to refuse would stop admitted viewers in an outage. But a URL keeps its grant after the close.
So one election, or a list that the node had no room to ask for, let a stock player back into a film whose licence had ended, for up to 12 hours. That is a wrong answer from one fault.

| Option | Why not, or why |
|---|---|
| Admit, and stop the session when the store answers | Its first save has by then overwritten the close. And the close of the session that it displaced looks the same, so a rightful viewer would be thrown out |
| Always wait for the store | A viewer with an open grant would wait out the whole outage |
| **Ask the title's servers, which hear of closes too, and wait unless one says yes** | Chosen. Servers now keep a viewing that is only suspended, as the store does |

This applies only where no newcomer would be admitted. Elsewhere the token would let the screen in anyway. A grant of a dropped key was *refused* on the same silence, and now waits.
A wrong yes still takes two faults at once: the store is silent, and a server missed the close, or the box died without one and its screen went on to another film.

## What the audit found

In `households-4401`, a box was displaced by a second one with the same screen's token, and a key was pressed on it just before it stopped. So its closing save held the screen's place.
The second box then rebooted, was taken for a new opening, and got another screen's place. The grant knows the screen's latest session, so a close by an older one no longer counts.
Seeds 4403 and 4405 kept every rule, before that cure. Seed 4401 was run again after it, on three cores and a less optimized build. Every place was right, but two openings were refused as "busy".

# A model of a household's sittings

The households' model test had passed while testers found wrong bills and revived grants. It checks where a film resumes and who is stopped, and its only fault is the gateway's.

**What I built.** `SittingsModel` draws eight sittings for each seed. It plays keys before the first picture, skips, short cuts, outages of the servers and of the store, a node's wrong clock, lost goodbyes, restarts, restores, and the end of a token or a licence.
Each sitting must resume at the last one's place, leave one record of the right date, and keep or end its grant. Its `sent_s` must be no more than the film that left the nodes, and within a second of what was seen, and one more for each disturbance.

**Why a second model.** The first has six screens at once, and must allow every order in which their acts may count. With one screen at a time the right answer is a single number. So this one has only boxes, and the gateway's players do not meet these faults.

**What it found.** [Skipped film paid for an outage](bug-skipped-film-paid-for-an-outage.md), and [an earlier close hid a later one](bug-earlier-close-hid-a-later-one.md).
One failure was the model's own: a screen whose last save is lost rightly goes on from its own place for 12 hours.

**Rules broken on purpose,** one at a time in the source:

| Change | Seeds of 12 that fail |
|---|---|
| Time is billed whether or not film left | 12 |
| Film that a skip drops still counts | 3 |
| The node stores no grant after an outage | 2 |
| Any ended grant spares the servers the question | 2 |
| A node goes by its own clock | 10. At first none did, until the store was down for its peers too |
| A box that comes back begins no new stay | 0, and the older test of a flapping link passes too. I did not trace why |
| A pause before the first picture is saved as a fact | 0. The model only pauses at the household's own place |
| An ended grant does not close its screen's place | 0 |

The last three are gaps in the model.

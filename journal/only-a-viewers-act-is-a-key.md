# Only a viewer's own act is a key

A model used the page at `704a9876`, in Chromium, and found four ways to lose a place or stop a screen. Three had been cured before, each in its simplest case:
[a stale "Live"](the-page-does-what-its-viewer-meant.md), [a reload in a pause](bug-the-page-in-a-pause.md) and [a late key](bug-a-late-key-undid-a-place.md).

| How it showed | Cause |
|---|---|
| "Live" in a paused programme that had ended erased the place | The page turned "Live" into the last frame that it knew of. Only the list's button asked first |
| Two reloads of a protected film stopped a second screen | That player was a second controller, which knew of a pause only by an event. Blocked autoplay fires none |
| A seek and a pause that waited for a frozen gateway threw the household back | The keys were dated rightly. The jump and pause by which the page then fetched its still were not |
| A bookmark in a paused tab threw the household back | The page opened the film to carry it, and paused it again. The box took both for keys |
| A seek to 0 was shifted by a new master; a seek in a purged film started another of its name | The page turned "the start" into a frame, and its film into a name |
| A protected film froze with no word, forgot its language, and showed 0:00 after a reload | The second controller again |

All are one fault: what the viewer meant was turned too early into something that the gateway could not tell from a new wish.

## The rules

| Rule | Where | The model finds its absence at seed |
|---|---|---|
| Every line carries the age of the key that led to it, and the gateway adds the time on the way | `ageOf` | 2; for the still alone, 33 |
| Only a fresh key begins a viewing. A reload, a late key and a reconnection go on with the old one, which the cluster refuses if it was displaced | `opening` | 3; for a reload alone, 3 |
| Before opening for a key of over 2.5 s ago, or after 10 s of silence, the page asks what the household has done. It checks again when its link is up | `mustAsk` | 1; for the second check alone, 1 |
| A bookmark at rest goes by an errand: a session that is sent no film, and whose box saves no place | `Cause::kErrand` | 7 |
| "Live", "the start" and the film's id stay words until the gateway resolves them | `goal`, `title_meant` | 1 |

`site/viewing.js` has the rules, and no DOM, clock or socket. A clear film has a link by WebSocket. A protected film has one by a video element, which takes the same lines and gives the same notices,
so it also has the same remote control.

## Options

| For | Option | Verdict |
|---|---|---|
| The still | A line that is no key | It needs a new call of the box's, and the still must count if its key does. The key's own date does both, with what the box already had |
| A bookmark at rest | Refuse it | It was so once, and testers reported that as a bug |
| | A request with no session | The best, but nodes take saves only from sessions. The errand costs a stream for about a round trip |
| A late opening | Have the cluster date the viewing by the key | Exact. But that date also orders one screen's sessions, so a return that was dated back would lose to the session that it replaces. By reading; not built |
| | Ask the household first | Chosen, since the page already did so for long outages |
| "Live" | Decide by the gateway's catalog | A gateway that is cut from the store would think the programme on air, and the box would start it at 0 |
| | Open at the edge, and go by the box's word at its admission | Chosen. No place is saved before a first picture, so a wrong opening costs only itself |
| Late keys of a video element | Send their age with each report | The gateway also infers seeks from requests for segments, which would need it too |
| | Act only once the gateway has answered within 2.5 s | Chosen. It costs a seek or Play one round trip. A pause acts at once |

## What the model found

`tests/page/model.js` drives the real controller through 60 random events for each seed. Its service believes whatever the page says, and a witness knows what the viewer really did.
1,000 seeds take about 5 s. My first controller passed my own reading, and failed the model in three ways. The seeds are of the model as it was then.

- **A late jump hid another screen** (seeds 439, 1587, 3508 and 4055). The page passed over a new place if that lay at its own goal, since a woken gateway saves the page's last key late.
  But a television may have resumed from just there, or its place may be hidden behind that one. The page cannot tell, so now it pauses and says "press Play to go on".
- **A reload aged unseen** (3885 and 4259). A reload in play shows that somebody is there. If the gateway then stood for 8 s, that was under the 10 s for asking, and it counted from the admission.
- **A bookmark while Play waited** (1948) was dated anew, on a picture that stood.

That one came only after I added an event that lines up a fault, a key and a visit to the television. Without it, 2,000 seeds also missed one rule that I had broken on purpose.
The model was wrong once too: it let a late bookmark rank a place as of later than it was reached, which the store does not. That one failing seed then passed for the finding of four broken rules, so the unbroken run is tested beside them.

I had also guessed that asking first would make an opening safe. Seed 99 began a television between the answer and the opening. That window is at most 2.5 s, and is in the manual's 7 s for screens that begin at once, so the witness allows it.

The model's service is written from the manual, and is not the cluster. `tests/test_web_keys.py` has each find on real processes, in Chromium.

## Costs

- A protected film has the page's controls in place of the browser's. No script may copy its picture, so it is black after a reload in a pause.
- A key that waited over 2.5 s for a link, in a household that played meanwhile, must be pressed again.
- An opening that the gateway has read is dated by its admission. If the cluster holds it up, for at most 15 s, it can stop a screen that began meanwhile at another node.
- A reload with an ended viewing no longer opens whatever has the film's name.

## Numbers of 64 bits

The console drew the demo's 60 viewers as one, since their subscribers' numbers pass 2^53. Making that one field a string would have changed `kvod sessions --json`, and left the next such field to be found.
Both pages now read all JSON through `parseJson`, which keeps any whole number that JavaScript would round as a string.
The test's subscribers, from 2^63, then showed that nodes wrote the upper half of all numbers as negative, in `kvod sessions --json` too.

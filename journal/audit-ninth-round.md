# A ninth audit, of the cures for the ten rules

The tester was a model that had written none of the code. It tried `8da2fa5c` on real processes, above all with wrong clocks, changes of key, the page and a full gateway.
Each of its twelve finds was seen at least twice, and passed with its trigger left out. None needed a new rule: each was a place that an existing rule had not reached.

| Rule | Trigger | What went wrong | Cure |
|---|---|---|---|
| 7 | The page reconnects by itself | Its own jump counted as a key, and the phone's frame 2402 became 77 | A reconnection opens at its frame |
| 7 | A laptop sleeps for 15 s, and its connection lasts | The same, also with `report.js` | A player that speaks every second, and is silent for 10 s, was left alone |
| 1 | A first sidecar comes early to a film that was named and labelled by hand | Its movie replaced that film, and opened to a token for `kids` | That replacement needs `--id` |
| 10 | A command runs on the store member whose clock is wrong | `forget` stopped nobody. The member and the machine were one clock, counted twice | The machine's own counts only after every member was asked |
| 6 | A displaced player comes back after the cluster key was dropped | It took the newer viewing's grant | A grant needs no signature to count against its bearer |
| 5 | A library of 2.0.0 is copied, so its dates are new | A label that was removed came back | A label widens rights as a window does, and waits for the same proof |
| 6 | A store member hangs | Closed viewings got back in after the licence had ended | See [one grant for a viewing](one-grant-for-a-viewing.md) |
| 6 | A gateway dies after the licence has ended | The other refused its RTSP viewer at `DESCRIBE` | Only nodes judge the window |
| 6 | A gateway dies, and the other is full | That refused its RTSP viewer | A full gateway asks the cluster to admit only an open viewing |
| 6 | `TEARDOWN` comes after the film's end | The grant stayed open | A second close ends it |
| X8 | A master of another length came when nobody had a place, and is rolled back | Places moved by 40 s | Editions note whether their scenes are known to correspond |
| X8 | A paused page comes back to a new master | It ignored `--places shift` | The page adds the shift |

## Choices

**The early sidecar.** The tester proposed to refuse the sidecar itself. But rule 1 lets a first sidecar take a film over, and nothing tells it from a late one. So we first stopped the harm a step later,
and until then the old film had the early sidecar's id and labels beside its own.
That left the wrong answer when the labels were the other way round: an adult film took the next film's `kids`.
Windows already had the rule that a match by contents alone widens nothing, so labels now have it too, where the sidecar also gives a named film another title. The script then passes.
Refusing every such sidecar would have been shorter, but would break rule 1 for a working title. A film that has only its file's name still takes its first sidecar, whichever it is.
My first guard covered every film that had been taken over. The model test then refused plain corrections after a rename, and after the upgrade.

**The copied library** and a sidecar whose labels were changed after the upgrade are the same files. One test wanted the second applied at once. It now ingests the unchanged library first, as the upgrade's steps say.

**The sleeping page.** The box could notice that its decoder had stood still. But so does mpv's when its viewer pauses, and that viewer's later play would have counted for one screen only. A sleep of under 10 s still counts for the household, as an outage does.

**Two wrong things at once** can still misdate a command: a member's clock is wrong, the command runs on that machine, and another member is down.

## The check of a record

`tests/record_check` plays households of boxes, pages, HLS and RTSP players through kills, pauses, cuts, a change of the cluster key, a licence's end and a wrong clock. Each of its nine checks must also notice a record that is spoilt on purpose.
Three runs kept every promise, over 1,239 sittings and 205,000 decoded pictures. Its page has no browser and its households use one screen at a time, so it met none of the finds.

After the cures, at `8682a436`, a fourth run kept every promise over 366 sittings. The audit's `households` kept every rule on the five fresh seeds 5501 to 5505, over 5,260 sessions and 125 faults.
The cures have been tried only by the finds' own scripts and by new tests.

Not tried: changes of the billing key, wrong clocks on access nodes or gateways, limits of screens under faults, overload, damaged disks, and boxes of 3.0.0.

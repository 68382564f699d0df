# Film that was skipped paid for an outage

**Found by:** A model, as a tester's lead. `SittingsModel` then showed it on most of its seeds: 76 s were billed for 56 s seen.

**Cause.** A node billed the lesser of two totals: the time for which play was granted, and the film that had left. Each skip sends a new lead and throws the old one away, so the second total ran ahead, and covered a later outage. The lead that was sent after an outage covered some of it too.

**Fix.** At each command, the film that is yet to be billed is cut to what the box says that it holds. A box that says less is sent that film again. At each `Want`, play that no film covers is written off for good.
I first wrote it off only at commands, which still billed up to 2.9 s of each outage.

**Cost.** Over 16 skips and an outage, the node's own count is now 39.3 s for 41.3 s seen. The bill is right, since the box's count is its floor.

**Test.** `Outage.OfEveryServerIsNotPaidForByFilmThatWasSkipped`, and the model.

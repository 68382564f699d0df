# A node took its own answers to a landing crowd for a narrow link

Found by a model, while fixing other bugs of 2.0.0.

**How it showed.** In the full `storm-then-failure` the survivors cut their capacity by a third within a second of the kill, shed viewers onto each other, and did so again and again. Two seeds lost 1,122 and 34,708 frames.

**Cause.** Only film was paced. At 24 kbit/s, answering 1,500 boxes at once takes more of a link than the room beside its budget. The queue delayed every echo just as boxes were asking for late film, which is what a narrow link looks like.

**Fix.** Film leaves room for whatever a node says to its boxes beyond a tenth of its budget and 4.8 Mbit/s, and the meter starts afresh whenever that happens.

**What failed, and wrong guesses.** We first blamed the controls that take the room once a dead peer counts as empty. A trace of capacity showed the cuts two seconds before that. Leaving room alone still left some cuts, since the answers of one turn can overfill the queue by themselves.

**Cost.** None at real bit rates, where messages never come near that.

**Test.** `Sender.LeavesRoomForMessagesThatOverfillItsLink` and `LinkMeter.DoesNotBlameTheLinkForAQueueOfTheNodesOwnMessages`.

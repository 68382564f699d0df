# A small, full server lowered its own capacity with no fault

**Found by:** A model, as an independent tester of the fixes for 3.0.0.

**How it showed.** Three servers of 30 streams at 100 kbit/s feed 16 access nodes. In simulation one's capacity fell to 2 streams, and viewers had gaps, on 3 seeds of 4. The tester's one run on real processes did not show it.

**Causes.** The link meter wants delay and loss together, and both were false.

1. A full server sends a block slowly, so a node asks the next holder for the rest. That one counted the ask as film that its own link had lost: a quarter of all that it sent, on a link that lost a thousandth.
   Once trials were judged by loss, these asks failed every trial and caused further cuts.
2. Messages to 16 nodes at once queue for 13 ms on so thin a link, and each is an echo. One burst gave 50 late echoes, where an alarm takes 24.

**Fix.** An ask says whether another server was to send that film, and then counts as no loss. An alarm needs late echoes that were sent at least 40 ms apart. The first alone kept every promise on 12 seeds of 12.

**Wrong guess.** That one packet takes longer than the 3 ms that count as a queue. It takes under 1 ms.

**Cost.** Two bytes in such an ask. An access node's echoes were that far apart already.

**Test.** `GreySeed.SmallServersWithManyNodesKeepTheirCapacity`, `Sender.CountsNoLossForWhatAnotherWasToSend` and `LinkMeter.DoesNotBlameTheLinkForOneBurstOfMessages`.

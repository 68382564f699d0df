# Filler hid a loss

**Found by** a model, as a tester, on real processes, in our new handling of repeated packets.

**How it showed.** In H.264 of constant rate, 6 of 16 datagrams that only one recorder lost spoilt the title. So did 3 of 16 that came twice.

**Cause.** Filler is the same in every packet, so all of it looks like a copy. After a loss it was dropped until its counter fitted, and then no loss showed. And data from a true copy was kept where its counter fitted by chance, in the place of filler.

**Fix.** Filler that breaks the count straight after data shows a loss, unless there is at most a datagram of it and the data then goes on. Filler takes its place back from data that has come before.

The same tester read that a leap of the counter counted as a loss if a packet with no payload declared it. Such a packet now starts the count afresh.

**Wrong at first.** A tester doubled every seventh datagram, and 108 of 492 pictures were encoded for nothing. Filler is now known for a copy if a picture's repeated start follows it. With every datagram doubled, one spoilt picture showed twice, also before these fixes. That was [another bug](bug-doubled-datagrams-repeated-a-picture.md).

**Cost.** A copy of filler alone that lands just at a picture's end counts as a loss, so its group goes to the other recorder, or is encoded.

**Tests.** `Continuity.NotesALossThatFillerFollows`, `Continuity.TakesNoLoss*` and `Continuity.DropsACopyThatComesAmidFiller`.

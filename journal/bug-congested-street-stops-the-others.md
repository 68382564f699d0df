# A congested street makes a small node shed the other streets

**Found by:** A model, as an independent tester.

**How it shows.** 18 of a lone node's 22 viewers are behind one queue that is too slow. The node finds its own idle link narrow. It sheds the newest viewers, whatever their lines, and refuses newcomers. With 10 of 14 it does not show.

**Cause.** The link's meter pools its witnesses' echoes, and is alarmed when over two thirds are late. It does not ask whether the same few are always prompt.

**Fix.** A link is not found narrow by delay while two households have each had two prompt echoes in a row among the late ones.

**Cost.** Two boxes that lie, or that came while the queue stood, can hide the delay of a link that is narrow. We had turned the cure down for that. Heavy loss now [finds such a link](bug-policer-was-never-found.md) with no echo, but takes about 7 s where delay takes under one.

**Test.** `NarrowLine.OfAStreetThatHasMostOfTheViewersIsNotEither`.

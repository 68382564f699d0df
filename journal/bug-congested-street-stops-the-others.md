# A congested street makes a small node shed the other streets

**Found by:** A model, as an independent tester. It is open.

**How it shows.** 18 of a lone node's 22 viewers are behind one queue that is too slow. The node finds its own idle link narrow. It sheds the newest viewers, whatever their lines, and refuses newcomers. With 10 of 14 it does not show.

**Cause.** The link's meter pools its witnesses' echoes, and is alarmed when over two thirds are late. It does not ask whether the same few are always prompt.

**Why it stays.** We worked through letting two lines that are always prompt overrule the rest, and did not build it. Two boxes that lie could then hide a narrow link. So could two honest ones that came while the queue stood, and took its delay for usual. That would harm every viewer of a large node, and the present bug needs a node so small that one street has most of its viewers.

**Test.** `NarrowLine.ExpectedToFailOfAStreetThatHasMostOfTheViewersIsNotEither`.

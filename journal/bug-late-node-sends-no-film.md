# A late node spent its time on messages, and sent no film

**Found by:** A model, running Friday's storm once more after other cures.

**How it showed.** 6,000 of 6,400 viewers went back on real processes, and one of three access nodes was killed. In three runs of four on one seed, both survivors went to 100% of a core and stayed there. All 6,400 viewers had gaps, and two million frames were lost by the end of the run. The nodes' own history showed that for nine seconds they sent no film at all.

**Cause.** Three things fed each other, and two were made by [an earlier cure](bug-answers-taken-for-a-narrow-link.md).

1. A turn's messages to boxes held film back for as long as they would take on the link, counted from the start of that turn. A late node has many messages in every turn, so the link was never open when it looked.
2. Each such turn started the link's meter afresh, which ordered silence until that moment. That wiped out the time that a late node may make up.
3. A node repeated an unconfirmed `Status` every 40 ms, and each repeat drew a `Want`. A late node skips its backlog, and so dropped the confirmations that would have ended the repeats. They took a third of its time.

**Fix.** The time for which film has already waited counts toward the room for messages. A silence that is over is not ordered. A busy node repeats a `Status` every 500 ms.

**What failed, and wrong guesses.**

- We listed six recent changes as suspects, and meant to bisect. The cause was older than all of them. The same seed passed on a quiet machine and collapsed on a busy one, so a bisection would have followed noise.
- We took it for a shortage of processor time. The profile said otherwise: the sender had 5% of the loop.
- Counting a turn's messages after its film cured the collapse too. But it let a punctual node put a burst of film behind a queue of its own messages, which is what the room is for, so we dropped it. It also moved one grant in `FullHub.ServesControlsOldestFirstThoughTheirBoxesMove`, which then failed. That grant took no stream from anybody, so the test is stricter than the rule, and another change may trip it.
- With only the first cause cured, the unit test still sent nothing. That is how the second was found.

**Result.** Three runs of three kept every promise. With 7,600 viewers, 116 frames were lost, where the first trial cure lost 30,676.

**Still open.** With 9,000, the survivors really are short of time, and the dead node's viewers have gaps for up to 25 s. They then recover. The nodes had admitted those viewers while all shared one stream and cost little, and a storm makes each cost about three times as much. To admit by that cost, a node would have to know it before any storm, and would refuse most of a crowd that it can carry. We did not build that. `Overload.ExpectedToFailPeersHaveTimeForTheViewersOfANodeThatDiesAfterAStorm` shows it.

**Cost.** While a node is busy, a lost `Status` is mended in 500 ms and not 40. Its box is sent film by unicast meanwhile.

**Test.** `LateNode.SendsFilmThoughItAnswersACrowdInEveryTurn`, which sent 0 blocks of 6, and `LateNode.SeldomRepeatsItselfToABoxThatItDoesNotHear`.

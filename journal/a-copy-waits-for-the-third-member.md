# A copy waits for the third member

**The problem.** Member A has damage that no checksum shows, B is sent A's database, and C is away. A and B agreed, so clients believed the damage. That is one bad disk and some pauses, which the store promises to survive.

Nothing tells that A from a sound one. So the only choice is to serve in both histories or to wait in both, and a fault may cost time but never a right answer.

| Option | Why not, or why |
|---|---|
| The copy checks its own checksums | It was [the last cure](bug-fresh-copy-confirms-its-source.md), and misses a skipped write. It stays, so that such a copy is not handed on |
| The copy's guard leaves it unchecked | Tried then, and two tests failed. Probably because a returning member copies only from a leader that its guard calls sound, so the third could never come back |
| **Guards judge as before, but clients take no word of a copy** | Chosen. It is one line in `MemberLink`, and replaces the rule for a copy that awaits its first check |

**A wrong guess.** At first a copy that was found damaged still counted as damaged, which lets a client believe the other member alone. That other may be its source. `IsNotConfirmedByItsCopyWhileTheThirdIsAway` failed in one run of five, just after the copy had found its damage.

**Cost.** If C fails between B's copy and B's first check, saves wait for C, where they went on before. A member that is catching up already counted as down, and this lengthens that time by one check.
If C's disk is lost, it is started empty or moved, as at a cold start: `kvod store replace` accepts a copy. A member whose folder was moved to another disk is a copy too.

**Tests.** `OneBadMember.IsNotConfirmedByItsCopyWhereNoChecksumShowsTheDamage` was expected to fail. It asked for the right value from two members that both lack it, so it now asks for no answer, and for no wrong one once the third is back.
`OneBadMember.WhoseDiskIsLostWhileAnotherIsACopyMayComeBackEmpty` shows the way out.

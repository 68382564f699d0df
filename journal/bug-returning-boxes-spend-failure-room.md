# Boxes that came back after a power cut spent the room for a failure

Found by a model, as an independent tester of 2.0.0.

**How it showed.** 28 boxes were off for 20 s on a full cluster. Newcomers took their places, they were rightly let in again, and the next failure stopped 14 to 16 viewers.

**Cause.** The room of a box that fell silent was kept for 3.5 s.

**Fix.** In a hub it is kept for three minutes, or until a box comes back. A box that returns later than that still gets in, and can use the room for a failure.

**What failed, and wrong guesses.** A node with no peer still keeps it for 3.5 s. It has no room for a failure to guard, and must give the places of boxes that vanish to those who wait.

**Cost.** On a full hub, a box that is switched off at the wall keeps a newcomer out for three minutes.

**Test.** `Hub.KeepsTheRoomOfBoxesThatFellSilentForAFewMinutes`.

**Still open after three minutes,** as `Hub.ExpectedToFailBoxesThatComeBackMuchLaterLeaveTheRoomForAFailure` shows. Such a box may not be refused or kept waiting, so only keeping its room would do.
Keeping it for six hours, as long as the box is vouched for, was tried: that test passes, and the other fails. A node cannot tell a power cut from a box that was switched off at the wall, or a load test that was killed, and each would then keep newcomers out for that long. So there is no cure, but only a choice of who pays.

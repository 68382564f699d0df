# Paused viewers of a crowd could not play again, in a half-empty service group

Found by a model that tested real processes. In a group of 100 streams a crowd of 90 paused, 41 newcomers came, and the 90 pressed play.
A minute later 27 still had a frozen picture, though only 47 streams were leased.

**Cause.** Viewers count as a crowd only within one second of film. After pauses of different lengths each reserved a whole stream, though they merged and shared.
A play was judged by reservations, so it waited until somebody left.

**Fix.** A control that ends a still picture is judged by the leases, and the shares of those who are still paused, once the reservations are full.
Reservations can so pass the budget. While they do, every control is judged in that way.

**The first cure** judged only still pictures so, and a second model found two bugs in that. Jumps that reserved no more took the streams of paused viewers, who then could not play.
Jumps that did reserve more waited over 40 s, with 23 of 70 streams leased. `OnceOverbookedGivesJumpsWhatIsFreeButNoPausedViewersStream` is their test, though only the first of them makes it fail on that cure.

**Test.** `KeptRoomInAWideStreet.LetsACrowdThatHasPausedPlayAgainIfItsStreamsFit`, which fails without the fix. Its first form had no newcomers, and passed either way.

**Not taken.** The tester also suggested a whole stream for each paused viewer, against newcomers. That does nothing where the group was full before the pause, or is smaller than the crowd.

**Cost.** If a node fails while its group is overbooked, its viewers may not all fit at the peer until they have merged again. That was not measured.

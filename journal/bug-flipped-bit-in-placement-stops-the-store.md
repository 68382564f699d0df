# One flipped bit in `placement` stopped the store

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** Member 0 came back from a crash with one digit of member 2's address changed. The others adopted that, member 2 exited as "moved", and member 0 could not rejoin without it.

**Cause.** The file had no checksum, and at an equal count of moves the greater address won, even at no moves.

**Fix.** Each of the guard's files has a checksum on a second line, and one that fails reads as missing. A file of one line is an earlier release's, unless it holds the checksum's label: a flipped newline must not pass for that.
Before the first move, no member's addresses replace another's. The certificate and key, which etcd reads for each connection, are written again when its writes fail.

**Cost.** None. An earlier release reads only the first line, so it still opens the folder.

**Tests.** `OneBadMember.WithADamagedPlacementMovesNobody`, `OneBadMember.WithADamagedCertificateWritesItAgain`, and `MemberFolder.ReadsTheFilesOfAnEarlierReleaseButNoneThatIsDamaged`, which flips every bit.

# A backlog died with its recorders

**Found by** a model, on a starved machine. Both recorders were behind the air, and were restarted in turn. One always heard the feed, but 279 pictures were lost, and in a later run 57 of 900.

**Cause.** What a recorder had heard and not yet stored was only in its memory.

**Fix.** It also writes the feed's datagrams, with their dates, to a spool in its folder. After a restart it reads them through the same reader, ahead of what it then hears. The spool is sealed under the title's key, which also shows a torn piece.

| Other design | Why not |
|---|---|
| Spool demultiplexed packets | Every field of FFmpeg's packets and tables would become a stored format |
| Write on the listener's thread | A slow disk would delay the dates of arrival, and that makes gaps |
| Send the raw feed to the servers | Their absence is the commonest cause of a backlog |
| Sync every piece | Ten syncs a second, to save at most 3 s at the edge of a gap. It syncs only when it is further behind |

Reading showed four rules that had assumed that a restarted recorder has nothing:

- Its first whole block ended its wait for a held-up twin. Now only one that it heard in this life does.
- It doubted a voter's old disk only when it had slates to write. Now it does for any block from before its start.
- It cleared its note that it held a programme. Now the note stands until the spool has been read.
- Pictures that were over a minute older than the twin's last would have been taken for a jump of the clock, and recorded again. They are now dropped by their arrival.

**Cost.** A recorder needs a folder, with up to 1 GB for each order. After a restart it decodes 10 s more.

**Tests.** `test_a_backlog_outlasts_the_kill_of_both_recorders`, `ASpool.*`, `AFeed.ThatWasHeardLongBeforeARestartIsNotRecordedAgain`.

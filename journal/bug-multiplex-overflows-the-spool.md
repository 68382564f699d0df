# A multiplex overflows the spool

**Found by** a tester (a model), on real processes.

**How it showed.** Two servers were down while one programme of a large multiplex was recorded. The backlog had only 9 MB of film, but a restart turned 468 frames into slates, and `kvod status` had not said that they were at risk.

**Cause.** The spool has whole datagrams, of every programme, and drops its oldest pieces past 1 GiB. At 38 Mbit/s that takes under four minutes.

**A first step.** The recorder reports `recording_at_risk` until what was dropped has been stored. That was no cure.

**Cure.** The spool no longer has padding, or streams other than the tables, and the pictures and sound of the recorded programme and of those before it. A stream is kept for its first 2 s, since its table may be yet to come. We had feared that a reader would choose another programme from what is left. But its choice depends only on the tables and on earlier programmes, and those are kept. An earlier one has no picture, or it would be the recorded one.

**Left.** Radio that is listed first is still spooled. So is all of a feed whose packets do not lie evenly in its datagrams.

**Tests.** `Listener.SpoolsABacklogThatFitsWhateverElseItsMultiplexHas` fails without the cure. `AMultiplex.ThatIsParedGivesTheSameRecording`, and `ASpool.SaysThatItHasDroppedWhatIsYetToBeStored`.

## The cure lost a key frame

Another tester (a model) moved a programme to PIDs that had long been flowing, and restarted both recorders while they were behind. The film lost 12 frames, in two runs of two. A datagram was judged whole by the old table, so the start of the new stream's key frame, which followed the new table in it, was not spooled.

Whatever follows a table in its datagram is now kept. `AMultiplex.ThatIsParedKeepsWhatFollowsATableInItsDatagram` fails without that, and the tester's script then lost nothing.

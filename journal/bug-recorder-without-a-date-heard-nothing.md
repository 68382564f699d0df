# A recorder without a date heard nothing

**Found by** an engineer (a model), as what was left of [an earlier bug](bug-restarted-recorder-was-deaf-without-the-store.md).

**How it showed.** Recorders that started with no store member in reach joined no feed until one was back.

**Cause.** Listening and cutting were one job, and by a wrong clock the cutting would write slates.

**Cure.** Until it has the date, a recorder keeps a vigil for each order on its disk that is due by its own clock: it listens and spools, and stores nothing. The take goes on with the same listener, so the feed has no break, and what was heard is moved by the clock's error. Pieces of the spool say which clock dated them, and are corrected when they are read.

| Weighed | Why not |
|---|---|
| Listen to every order on the disk | Orders of later days would each fill 512 MB, and a vigil with no end would push the programme out of its spool |
| Spool, and start a new listener with the date | Both recorders get the date at once, so both would lose the feed up to a key frame |
| Rewrite the pieces once the date is known | Up to 1 GiB of writes, to help only if the clock is also set before another restart |

**A cure that fell short.** At first a later run corrected those pieces by the error that the clock then had. On real processes, with a clock that was 7 s behind and was set before the restart, the title repeated 120 pictures and lost its last 201. Pieces now have the steady clock too, which is exact until the machine reboots.

**Left.** Viewers at the edge stall until a member is back. A clock that is so wrong that the order does not seem due hears nothing, as before, which was not run. If the clock is set and the machine also reboots before a vigil's backlog is stored, its pieces are misdated by as much: `ASpool.ExpectedToFail*`.

**Tests.** `test_recorders_that_start_with_no_member_to_tell_the_date_lose_nothing` failed before. `Listener.CorrectsWhatItHeardBeforeItWasToldTheDate` and `ASpool.CorrectsTheDatesOfARunThatWentByItsOwnClock` have wrong clocks.

## The cure revived an order

Another tester (a model) called an order off, lost the store, and restarted the recorders in the programme's hours with no member up. They spooled it, and after the restore that spool outweighed the call-off, in two runs of two. A recorder with no date now listens only to an order that it would take up with one. `Duty.ARecorderWithNoDateDoesNotListen*` failed first, and the tester's script then passed.

**A rarer form is open.** A third tester (a model) had one recorder switched off during the call-off, so that its notes lacked it. The programme was recorded in two runs of two, where the program before the cure kept it called off. A restore cannot tell whether a call-off came before the start, so it lets a spool outweigh it. We kept the cure, since a lost feed is worse than an unwanted recording. It has no test.

**That was cured later.** Two flags said how an order was called off, and the mark that outlasts the store kept only one. They are now one state, and a call-off before the start has a mark of its own, which nothing that was heard outweighs. An order that a recorder puts back is checked against the marks too. A mark of 5.0.0 still counts as one from after the start. The test is `OrdersToRecord.StayCalledOffThough*`.

# Spools that nobody read

**Found by** a tester (a model), on real processes.

| How it showed | Cause |
|---|---|
| The store was down until two minutes after a programme's end, and both recorders restarted meanwhile. The order became `missed`, with all of it in the spools | A restarted recorder took up an ended order only if the store said that it held some |
| Both recorders rebooted with a backlog. Two spares took the order, and wrote slates over 628 of 700 frames | A recorder that an order no longer named did nothing for it, and a spare waited for nobody |

**Cure.** A recorder works on an order for as long as it may hold some of it that is not stored, whatever the date, and whoever the order names. An unread spool counts as that. No spool is erased for its age before the orders have been read.

A spare leaves the blocks from before it took over to the others, for two minutes. The twin or the returning recorder ends that wait by writing them, and `kvod capture disks-gone` ends it too.

**Cost, as planned.** If both recorders are lost for good and spares take over, viewers at the edge stall for two minutes. The spares then store their backlog.

**Left.** If both recorders stay away for over two minutes while the servers and spares are up, their backlog becomes slates. [A later cure](bug-the-first-recorder-back-slated-its-twins-backlog.md) replaced this wait.

**Tests.** `test_a_programme_that_is_only_in_the_spools_is_recorded_after_its_end` and `test_spares_write_no_slates_over_the_backlog_of_recorders_that_reboot` failed before. `Duty.ASpareLeavesEarlierBlocksToTheRecorderThatItReplacesForTwoMinutes` has the limits.

# A path's record of losses never faded

**Found by:** A model, reading the code.

**How it showed.** Only in a test. After three weeks with no loss, a path that began to lose 1% would have had next to no repair leased for days.

**Fix.** The record holds the last million packets or so: half an hour of a box at 6 Mbit/s, or 20 s of a hundred streams.

**Cost.** The lease for a path that loses 0.1% stays at 0.11%, and no longer creeps down to 0.1%.

**Test.** `LossRecord.APathThatTurnsLossyAfterWeeksSoonHasRepairLeased`.

# A programme took the format of the one before it

**Found by:** A model, as a tester, on real processes.

**How it showed.** Two encoders changed over on one port at `--from`. The second title kept the first's 25 fps, and lost one picture in six of its 30.

**Cause.** The survey begins a second before `--from`.

**Fix.** A jump of the clock, or a new codec or size, within a second of `--from` begins the survey and the title anew.

**Cost.** Up to a second of the earlier encoder's pictures after `--from` is not recorded.

**Test.** `AFeed.WhoseEncoderChangesAtTheStartHasTheNewOnesFormat`.

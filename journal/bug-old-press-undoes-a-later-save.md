# A press that waited out a cut line undid another screen's place

**Found by:** A model, as an independent tester of the core.

**How it showed.** The viewer presses pause and play on a frozen picture, gives up, and watches on a phone. When the line came back the press took effect in an empty room, and its place replaced the phone's.

**Cause.** A control was dated at its effect, and counted as a sign of the viewer then.

**Fix.** A control dates from its press, or from when the picture last moved. If that is over 2 s before its effect, what follows is [play by itself](bug-saves-after-an-outage-are-dropped.md).

**Cost.** None.

**Test.** `Saves.APressThatWaitedOutACutLineDatesFromThePress`.

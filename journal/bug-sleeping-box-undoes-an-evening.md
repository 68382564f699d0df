# A box that had slept undid an evening on another screen

**Found by:** A model, testing the cure for saves. Playing on after the sleep was found while writing the test.

**How it showed.** A laptop is shut while it plays, or before its pause is acknowledged. The household watches on elsewhere, and the laptop is opened. It saves its old place, with today's date. Its record also ended too early, by the length of the sleep.

**Cause.** The steady clock stands still in a suspend, so the box saw no interruption. The node's correction of the date then moved every act forward, those from before the sleep too.

**Fix.** The box reads how long the machine has been suspended, which is the boot clock less the steady one. `StoreClock` adds each sleep to all that comes after it. Waking counts as an interruption: the place keeps its date until the viewer acts, or the store shows that no other screen has.

| Cure that was dropped on paper | Why |
|---|---|
| Let a correction move no act that is already dated | A jump just after waking would be hours too old, and lose. On the steady clock it looks the same as a pause just before the sleep |
| Look for a leap between two beacons | The network comes back seconds after the viewer can press a key |
| Run the whole loop on the boot clock | Timers and condition variables wait on the steady one, and owners of the library bring their own |

**Cost.** Two readings of the clock for each turn of a box. The boxes of scenarios leave them out.

**Test.** `Laptop.*` in src/client/box/absence_test.cpp. No machine was really suspended.

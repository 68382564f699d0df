# A late seek or Play in the page undid another screen's place

**Found by:** Models, as testers.

**Cause.** A key that had waited for a frozen gateway counted from when the gateway woke.

**What failed.** Doubting every late key made all that followed unattended, so a viewer who had only waited lost an evening for the household. Doubting only pauses left the bug.
Both asked whether the viewer is still there, which the gateway cannot know.

**Fix.** The store knows the better question: has another screen played since the key was pressed? A save now says that a late key led to it, and when that was pressed.
The store ranks it as it already ranked a quit after unattended play, so nothing new is stored.

**Tests.** `LateKey.*`. `ThatPlaysLetsWhatIsThenWatchedCount` had the other screen save after the press, and so demanded this bug. In the tester's case no other screen was in use, so that screen now saves before the press.

**Cost.** If two screens watch one film at once, the one whose key came late counts only for itself until its next key.

**My fix had a bug,** which a model found as tester. If the freeze had interrupted the picture, the box took the key's early date for a long wait of its own, and nothing that followed counted. That wait now runs from the key's arrival (`Saves.ALateSeekThatEndsAFreeze*`).

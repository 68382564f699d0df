# After an outage, a whole evening's saves were acknowledged and dropped

**Found by:** A model, as an independent tester of the core.

**How it showed.** A TV's line is cut for 15 s, and the household tries the film on a phone for 2 s. The TV comes back and is watched on. It said "Saved your place" every 10 s, after a bookmark and at the quit, and the next resume was from before them all.

**Cause.** [The cure for the opposite case](bug-returning-line-undoes-the-other-screen.md) kept the old date until a control, with no bound. The store then answered that it held something later, which counts as saved, but was true only of the false date.

**Fix.** A save whose date was held back, and that loses, is reported as not saved. A bookmark counts as a sign of the viewer, and so does a minute of play. After that the screen is like any other that was left on.

**What was not taken up.** The tester would count the quit too. But switching off a screen that has come on by itself is the case that the earlier cure was for.

**Cost.** A screen that comes on by itself in an empty room, and plays for a minute, takes the place from the other screen. Nothing tells it from one that is watched.

**Test.** `Returning.*` in src/client/box/absence_test.cpp.

**A second tester** counted that cost as a bug: the phone's place went from 4050 to 2109 with nobody in the room. The two finds want opposite things of a screen that plays with no key pressed. With no bound, a viewer
who watches to the end after an outage keeps the phone's old place. Pausing the box when it learns of the other screen would suit both, but lets one viewer's act stop another's picture. So the bound stays, as the README says.

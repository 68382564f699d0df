# A line that came back undid the other screen

Found by a model, as an independent tester of [the saves by date](saves-by-date.md).

**How it showed.** A playing box was cut off, and the viewer went on at another screen and quit. When the line returned, the first box played on by itself and saved its old place.

**Cause.** Its picture did reach that place later, and nothing said that nobody was watching.

**Fix.** After an interruption the place keeps its old date. If the store takes that save, no other screen has acted, and dates run on. If not, they run on only at the viewer's next control.

**What did not work.** Waiting for a control in every case would let a glance at a phone outrank an hour's watching after a short outage.

**Cost.** A viewer who comes back to such a box, and presses nothing before switching it off, keeps the other screen's place. That [had to be bounded](bug-saves-after-an-outage-are-dropped.md).

**Test.** `Saves.ABoxThatPlaysOnByItselfYieldsToWhatWasDoneMeanwhile`, `Saves.ABoxThatPlaysOnByItselfCountsAgainIfNothingWasDoneMeanwhile`.

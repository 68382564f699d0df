# Five ways lost a place that the viewer had chosen

Found by a model, as a tester of 4.0.0, on real processes. The worst took only plain use: quitting before the first picture rewound the household from an acknowledged frame 5049 to 1000.

**Cause.** Each way had its own:

1. A close with no place left the screen's slot open, so the next opening took it for a reboot.
2. After a late first picture every save was unattended, and the quit borrowed the rank of an old attended place.
3. A displaced box let its closing save stand in for chosen places that still waited, but the node stored it as unattended.
4. After the members' clocks went back, a paused box kept a date in the future, which the node cut down to now.
5. Slots expired by when they were saved, but rank by when they were reached, so a finish could expire before an older place.

**Fix.** In the same order:

1. A screen's places are closed when its grant has ended.
2. A place stores when its session was opened, and such a quit ranks no earlier than that.
3. The box marks that save as unattended itself, and so still sends the earlier ones.
4. The box dates its last act afresh when the store's date steps back.
5. A viewing's places expire together.

**Test.** `src/client/box/chosen_place_test.cpp`, and the new cases of `src/service/store/places_test.cpp`. Each was seen to fail first.

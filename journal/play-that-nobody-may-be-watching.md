# Play that nobody may be watching

Two cases still count for the household. A model built a cure for each, and kept neither. The first was [cured later](an-act-keeps-its-date.md#a-short-break).

| Case | Cure | Result | Test that is expected to fail |
|---|---|---|---|
| A gateway's player plays on after a sleep of under 10 s | Take 3 s for a long outage | It cures the test, and the gateway's unit tests pass. But by reading, any stall of 3 s would then leave a player with CMCD unattended until its next seek, which is [a worse bug](bug-a-late-start-was-taken-for-an-outage.md). Without the sleep, the same play would have counted anyway | `HlsViewing.ExpectedToFailWhatPlaysOn*` |
| A box of 3.0.0 plays on after a freeze | The store takes a frame that moves under one date for unattended, and keeps it so until a key | Three seeds of `PlaceModel.TheOrderAndNumberOfArrivalsChangeNothing` failed, since a save's meaning came to depend on which had arrived before it. And that box never tells of a key, so nothing could end the doubt | `ViewingRecord.ExpectedToFail*` |

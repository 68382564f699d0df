# A recording lost pictures whose timestamps were missing or rounded

**Found by:** A model, as a tester, on real processes of 4.0.0.

**How it showed.** H.264 with a timestamp only on key frames became a title of 2 fps, without 299 of 325 pictures. A feed of 60 fps in whole milliseconds became one of 31 or 59.

**Cause.** The recorder matched pictures to packets by timestamp, and took the rate from one step between two pictures.

**Fix.** The decoder carries each packet's number, as it carries positions for ingest. `PictureTimer` gives an unstamped picture the end of the one before it, at the pace between the latest timestamps. The header's rate is not used for that, since it may be missing or wrong.
The rate comes from ingest's `natural_rate`, over all that is surveyed.

**Cost.** The first 2 s of a feed are decoded twice.

**Test.** `AFeed.WithFewTimestampsKeepsEveryPicture` and `AFeed.StampedInMillisecondsHasItsTrueRate`.

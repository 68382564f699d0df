# DASH lost frames at the old end of an extended recording

**Found by:** A model, as tester. When nodes heard of `capture extend` only after the old end, the segment around that end came with one block of its two, and later ones got 404.

**Cause.** A planned last segment was withheld only from HLS playlists. A DASH player asks by the clock.

**Fix.** While the end is planned, requests for the last segment, and for later ones that have been on the air, are parked. They steer nothing, so the viewer can still rewind.

**Test.** `HlsViewing.SegmentsFromAPlannedEndOn*`.

**Cost.** DASH gets a programme's last segment only once its end is recorded, as HLS does.

## A seek behind open requests

dash.js leaves requests open when it seeks, and the box played through them first, for up to 5 s. This was a known issue. The box now jumps through them, which costs a start for each 2 s (`HlsViewing.ASeekDoesNotWait*`).
Serving the seek first was not tried: between two requests at the new place, the old ones would pull the box back.

## Parked requests beyond the end

A model, as tester, paused the store across a programme's end. Requests for segments beyond it were parked, and got 404 once the end was recorded. The page showed an error, and Shaka Player never ended.
The page now waits for the next manifest after such a 404 (`test_the_page_ends_a_programme_that_was_over_*`). For Shaka Player I answered those requests with an empty MP4 box. In the one run, neither it nor the page then ended, so that is not in.

An engineer (a model) then traced Shaka Player in one more run. It had every frame, and the static manifest, within 9 s of the store's return. But it repeated its one request beyond the end for 30 s, and then failed, half a second short.
The manifest could name the planned length, so that nothing beyond is asked for. That was not built: a player might then end a programme whose extension the gateway has yet to hear of, and lose film.
`HlsViewing.ExpectedToFailASegmentThatTheManifestOffered*` shows the gateway's part, with no browser.

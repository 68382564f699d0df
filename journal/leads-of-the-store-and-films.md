# Leads on the store, the catalog and films

The testers of 2.0.0 ended with leads that they had no time for. Most have a page of their own in [the list of bugs](bugs.md). These are the rest.

| Lead | What came of it |
|---|---|
| The ranges that are compared lack records and attachments | Gone: every key is compared. See `WithADamagedRecordIsToldFromTheOtherWithNoThirdToAsk` |
| At a cold start, a waiting member's unchecked database can be copied | It can, but the copy casts no vote. See [the flipped bit](bug-one-flipped-bit-spreads-to-all-members.md) |
| One damaged read would erase all pins | By reading only: a change of the pins now fails on a value that it cannot read, and a second member confirms each read |
| A surplus copy is deleted on the word of an index | By reading only: each holder now reads its copy through first |
| A track of line-21 captions is dropped | It is, and ingest says so. `test_subtitles_that_are_dropped_are_named_and_the_rest_are_kept` has it. Captions in the pictures are kept |
| `ger`, `fre` and `chi` stay so | Left. They are as valid in ISO 639-2 as `deu`, `fra` and `zho`, and `test_languages.py` shows players naming `fre` rightly |
| `titles` says `lost` while running servers cannot reach a new store | Not changed, and not tried again. `status` names those servers, and ingest refuses with fewer than three |
| `copies` counts a server that is down | Left, as its disk has the film. The changelog now says so, as the manual did |
| ThreadSanitizer ignores swscale and zimg | Both are needed: without them a one-second ingest gives 2 and 43 reports, from inside those libraries and libavutil, which are not instrumented. kvod calls neither but through FFmpeg's filters. The one for spdlog hides only its registry's constructor, and was not tried without |

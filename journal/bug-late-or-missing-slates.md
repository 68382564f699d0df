# A slate came late, or not at all, and a lost rendition hung an app

**Found by:** A model, as tester. The rendition was a known issue with no test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lost block's slate came 6 to 10 s late | When the box passed the block, later film had to be 2 s old. If it was younger, the box dropped its film and jumped back, twice | Any later film in hand makes it a gap. The box has waited as long as a viewer may, and asks for that block no more | `ASlateComesWhenTheBoxGivesUp*` |
| Silence under the film's own pictures | The sound was answered as a gap, and another viewer then brought the block | A segment that was given as silence gets a slate, until the next seek | `SilenceThatWasGivenGetsItsSlate*` |
| A request for a lost rendition had no answer in 45 s | Its start is never granted, so no gap is named | The library knows which renditions no server has. They get 404 and are not listed. A node describes the next lesser one to a box | `test_a_lost_variant_holds_up_no_other` |
| It held up the requests for whole variants | The box served the longest wait | A variant that brings nothing for 4 s gives way. That also covers servers that are only down | `OneThatBringsNoFilmHoldsUpNoOther` |

**Cost.** An outage that ends just before the box gives a block up can now cost that segment, where the player used to stall and then get it.

**Measured.** The slates of eight players came 1.8 to 2.2 s after they were due, on a busy machine. A run of lost blocks was not tried again.

**A wrong guess.** The library first looked for losses when a title changed. Servers tell of them with no title changing, so it never saw one.

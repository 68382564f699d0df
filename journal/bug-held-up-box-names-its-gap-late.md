# A box that is held up names its gap late

Found by a model, in [a run in which every line lost a third](when-every-line-loses-a-third.md). It is open.

**How it shows.** A stall lasts up to 1.8 s before its gap is named, and the promise is 2 s. A box that gets no processor for the rest of that time is late.

**Why it stays.** A process that is not run can say nothing, so no margin cures it: a box that is stopped for 2 s is late whatever it does.

| Cure | Why not |
|---|---|
| A shorter longest stall | It moves the limit, and turns stalls that are now harmless into lost frames for everybody |
| Naming the gap when the stall begins | Most stalls end with their frames, which would then be both named and shown |
| Dating the gap when it was due | The record would look right, and the viewer would be told no sooner |

These were weighed, and none was built.

**Test.** `test_a_box_that_is_held_up_at_the_end_of_a_stall_names_its_gap_in_time`, which is expected to fail.

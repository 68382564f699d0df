# Nothing of a delivery is guessed, or dropped in silence

Three wrong answers, of which a model that tested 5.0.0 found the first. The others were known issues.

## `titles describe` dropped a sidecar's id

It exited 0, and a rental of that id was refused. It also passed over the title, the year and a package's checksum, and ingest passed over a corrected title.

**Rule.** Each field is applied, or named in a note. An id takes over from a provisional one, as at ingest, and another film's id is refused. `GuideEntry::describe` unpacks every field, so a new one does not compile until it is dealt with.

To rename the film too was rejected: scripts name a title in one command after another, and a rename is the operator's. So was refusing a sidecar with another real id, since `--id` overrules a sidecar's on purpose.

Tests: `Decisions.ADescriptionGivesAnId*`, `Decisions.WhatIsLeftOutOfASidecarIsSaid`, `test_a_description_gives_its_id_to_one_film_and_says_what_it_leaves_out`.

## Six channels with no labels

Where the first three share no sound, L R C and L C R are the same samples. Ingest took them for the first, unless their sound showed the second. Now their sound must show the first, or the refusal gives `--sound` for both.

| Proof | Why not, or why |
|---|---|
| The first two are correlated | So are left and centre in the cinema's order, if dialogue is also in the sides |
| The centre is the loudest | Not in a concert. Not tried |
| **A centre has as much in common with one side as with the other** | Chosen. That must be truer of the third channel than of the second, by a correlation of 0.2 |

The margin is reasoned: chance gives about 0.05 in 4 s of sound, and less in a film. No real mix was at hand, so the share of real masters that now need `--sound` is not known.

Eight cases of `test_channels_with_no_labels_whose_sound_leaves_no_doubt` had six unrelated tones, which are the very samples in doubt. Their sides now share a tone, and they must give the same tracks.
The test that was expected to fail wanted the cinema's order *found*, which nothing can do. `test_six_channels_that_share_no_sound_may_be_in_either_order` wants both orders refused, and each right with the option that the refusal gives.

## Bookmarks beyond a shorter master's end

`kvod subscriber show` now leaves them out, as it did those that a shift puts before the start. They stay stored, and a rollback shows them again. A box is still told of them, [so that it can remove them](bug-shorter-master-strands-places.md).

Test: `test_a_bookmark_beyond_a_shorter_masters_end_is_listed_only_after_a_rollback`.

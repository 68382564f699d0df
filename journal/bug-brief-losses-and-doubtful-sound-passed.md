# Brief losses and doubtful sound passed unmarked

**Found by:** A model, in an audit of 4.0.0.

**How it showed.** Six pictures that a master had lost became a held picture. A track named "English AD" was the film's own sound. L C R S in two stereo streams became two tracks, and L C R LFE Ls Rs had its dialogue on the right.

**Cause.** Losses under 0.5 s and 1% were left out of the gaps, so that they would not refuse the master. Only five or more channels had to prove that they were stereo.

**Fix.** Brief losses still refuse nothing, but get the slate. "AD" counts in capitals, at the end of a name and after no year. Four channels of a studio's PCM must prove to be two stereo mixes, or else need `--sound`.
That last rule turned the case "L+R Lt+Rt 0+0 0+0" of `test_channels_with_no_labels_whose_sound_leaves_no_doubt`, which wanted four unrelated tones taken as two tracks. Those are the very samples of L C R S, so it now has two true stereo mixes, and its old input must be refused, but give the same tracks as before with `--sound` for each pair.

Still open: where the front channels share no sound, L C R and L R C are the same samples, so no rule can tell them apart. To refuse both would turn away ordinary unlabelled 5.1.

**Cost.** A brief loss flashes the slate.

**Test.** `test_a_brief_loss_is_shown_as_missing_unless_it_is_to_be_hidden`, `test_ad_at_the_end_of_a_name_marks_a_description` and the two after it.

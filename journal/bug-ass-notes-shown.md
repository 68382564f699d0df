# Notes in ASS subtitles were shown

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** `{a note}` was in the viewer's cues, and the italics of an italic style were not.

**Cause.** FFmpeg turns every format into ASS, and only `{\` was hidden, since braces are text in the others. Styles were not read.

**Fix.** In a track that is ASS in the file, all braces are hidden. A line begins with its style's `Italic`, and `\r` goes back to it.

**Cost.** None.

**Test.** `test_notes_in_ass_stay_hidden_and_styles_give_italics`.

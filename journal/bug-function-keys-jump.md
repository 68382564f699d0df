# Shift with an arrow jumped to a tenth of the film

Found by a model, as an independent tester of 2.0.0.

**How it showed.** Shift+Right went to 20% of the film, and F9 to the start, and each place was saved.

**Cause.** An escape sequence was ended at its third byte, and its later digits were taken for keys.

**Fix.** A sequence is read to its final byte.

**Cost.** None that is known.

**Test.** `Keyboard.AKeyEndsWithItsWholeEscapeSequence`.

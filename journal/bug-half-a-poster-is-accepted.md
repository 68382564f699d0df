# Half a JPEG was accepted as a poster

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** Its lower half was green.

**Cause.** JPEG's decoder gives what it has, and flags nothing.

**Fix.** It is told to fail on errors, a JPEG or PNG must have the mark of its end, and a complaint by any other image's decoder refuses the image.

**Cost.** None.

**Test.** `test_half_a_poster_refuses_its_film`.

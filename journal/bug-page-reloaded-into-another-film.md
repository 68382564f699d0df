# A reload of a protected film played another

**Found by:** A tester (a model), also on 4.0.0. The page played a protected film, which was renamed. A reload said "no such title", or played whatever had taken the name.

**Cause.** The page's two players that use a video element asked by the name in the tab's history. Only its own player also named the film.

**Fix.** They name the film too, and the gateway opens it under its present name. Once it is off view, the name means whatever has it, as before.

**Cost.** Each such opening walks the list of titles once.

**Test.** `test_a_reload_goes_on_with_a_renamed_film_whose_name_another_has_taken`, which failed before. The player for plain HTTP has the same line, and no test of a rename.

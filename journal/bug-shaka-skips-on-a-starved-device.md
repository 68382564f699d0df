# Shaka Player skips film on a starved device

**Who found it.** `make test`, twice, on a host that had lost a third of its cores to other guests. A model traced it.

**How it showed.** Two tests of Shaka Player found one more range in `video.played` than they had seeks.

**Cause.** If the playhead stands for a second with film in the buffer, Shaka Player seeks 0.1 s ahead (`streaming.stallSkip`).
A browser with no processor does that. The gateway had sent every frame.

**Fix.** The manual tells apps to set it to 0, as the player itself does on televisions. It then pauses and plays. The tests' app follows the manual.
The gateway cannot set it, since it is no part of a manifest.

**Test.** `test_shaka_player_skips_no_film_while_its_device_holds_it_up` stops Chromium's audio service for 3 s. It found 2 ranges before the change.

**What did not work.** Four reruns on a busy machine all passed. The two failed runs kept no count of stalls, so that they had this cause is inferred from the same symptom.

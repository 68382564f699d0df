# dash.js sometimes ends a film before the video element does

**Found by:** CI, which failed a commit that had just passed on another machine. An engineer (a model) traced it.

**How it showed.** `test_an_app_plays_on_while_it_becomes_a_film[dash.js]` waited a minute for `video.ended`, with no error. With dash.js's log turned on, 2 runs of 17 failed so.

**Cause.** The test was wrong. Every 200 ms dash.js compares the video's time with the manifest's length. If that timer sees the end first, dash.js sends its own `playbackEnded`, seeks to the end and pauses. Chromium then never calls the video ended, though all of the film has been played.
The gateway cannot prevent that. A manifest that is longer than the film makes a player ask for one segment more.

**Fix.** The test takes either sign of the end. It now also requires that the played range reaches the last frame, since dash.js's word alone would not show that.

To try the rare orders of events, I ran the test with that timer at 2 ms, with the last manifest held until the last segment had been asked for, and with both.

| Test | Passed |
|---|---|
| Takes `playbackEnded`, and changes nothing else | 9 of 16. Where the sound outlasts the picture by 10 ms, dash.js's seek steps back 0.5 s, and the screen shows the twelfth frame from the end |
| The same, with `seekDurationBackoff` at 0 and the played range checked | 6 of 16. The step back is also what gets dash.js out of the stall below |
| **Checks the played range, and returns to the last frame to look at it** | 21 of the 21 that began to play |

Four more runs never began. They had under half of the cores that CI gives such a test, and showed the same silence as eight later runs, whose recorders fell over a minute behind the air.

## My wrong guess, which is a bug too

From dash.js's source I blamed another race, and forced it. The test passed four times of four.

If the manifest turns static while the last segment is on its way, dash.js ends the stream one segment early. That segment opens the stream again, and nothing closes it. The picture stands for about 2 s, two frames short. Then dash.js steps back half a second and plays to the end. No film is lost.

**That stall is still open.** The gateway could keep the manifest dynamic until a player has asked beyond the last segment. I did not build that, because [Shaka Player fails on such a request](bug-dash-at-a-moved-end.md), and the delay would bring it about. No test shows the stall, since it depends on the moment at which the manifest comes.

# `kvod watch` waited for ever for a player that had hung

Found by a model, which traced one failure of `test_with_no_display_it_fails_and_moves_no_place[mpv]` on a busy machine: the command had not ended after 300 s.

**Cause.** With no display, mpv 0.35 sometimes never finishes its shutdown. Started alone with our options, it hung 11 times in 300 on two busy cores.
Its main thread waits in `mp_shutdown_clients`, and the thread of our link spins in `poll`. SIGTERM does not end it. The outlet waited for the player's end with no limit, in two places.

**Fix.** A player that has stopped reading, or has been told to quit, gets 5 s and is then killed. The first counts as the player's failure.
A player that is showing the last frames of a film is still waited for, since its viewer may have paused it. So one that hangs just then is not ended, as a second model showed with a stand-in.

**Test.** `test_a_player_that_hangs_as_it_ends_is_killed`. Both cases fail without the fix.

**Wrong guesses.** I first put the failure down to the starved machine. Closing our end of the link did end mpv, 11 times in 11.
I did not take that cure: it is also mpv's order to quit, so it could turn a failure's exit status into 0, and it does nothing for ffplay.

**At the film's end.** mpv says on its link whether it is paused. One that is not, and whose picture has stood for 10 s, is now killed (`test_at_the_films_end_mpv_is_waited_for_only_if_it_is_paused`).
ffplay says nothing, so it is still waited for. The wait also used `pidfd_open` unchecked: without that call, a player that had quit counted as failed. It now asks `waitid`.

**ffplay is still waited for.** Any limit would also close the window of a viewer who has paused the last frames. `test_an_ffplay_that_hangs_at_the_films_end_is_killed` is expected to fail.
So is `test_film_that_ffplay_has_only_read_is_not_saved`. ffplay's `-stats` prints its clock, which might cure that one, and has not been tried.

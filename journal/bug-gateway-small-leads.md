# Small faults of the gateway

**Found by:** A model, as an independent tester of 2.0.0, and models that read the manual.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `HEAD` left a body on a kept connection | Its refusal has one | The connection is closed | `test_a_head_request_leaves_nothing_on_a_kept_connection` |
| `DESCRIBE` gave a film's length to a subscriber who may not watch it | Only `PLAY` asked a node | It is refused by the gateway's own copy of the rights, unless that is out of touch with the store: at first an old copy refused a subscriber who had been unblocked. `SETUP` tells nothing, and still leaves it to `PLAY` | `test_a_film_is_described_only_to_those_who_may_watch_it` |
| A token with a line feed broke the master playlist | It was copied as it came | It is written anew | `test_a_token_with_a_line_feed_leaves_the_playlist_whole` |
| A gateway never said that the store had lost its catalog | It listed only whether the store answers | It lists its follower's troubles too | `test_a_restore_blanks_nobody_and_keeps_what_happened_since` |
| Over plain HTTP the page had no subtitles | Chromium's player ignores those of a playlist | The page adds them as tracks | `test_without_https_the_page_resumes_in_the_browsers_own_player` |
| After `forget` a viewer was told that the account is blocked | Both have one code on the wire | The words name both | tests/test_subscribers.py |
| A bookmark that was pressed while the page reconnected was set where later skips led | It waited with no frame | The page drops it at the skip, and says so | `test_a_bookmark_that_waits_for_the_connection_is_set_nowhere_else` |

# `watch` could not renew a token with many rights

Found by a model, as an independent tester of 2.0.0.

**How it showed.** A genuine token was called malformed.

**Cause.** Lines were cut at 200 bytes, with no word.

**Fix.** A line may have 1,024 bytes, and a longer one is refused.

**Cost.** None that is known.

**Test.** `test_it_takes_the_longest_token_and_refuses_a_longer_line`.

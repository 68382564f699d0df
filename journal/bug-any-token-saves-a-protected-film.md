# Any token could save a clear copy of a protected film

**Found by:** A model, reading the manual, which admitted it. A model as tester found the way in by RTSP's `SETUP`.

**How it showed.** `kvod watch --token` with an app's token wrote the clear film. A package's `Encryption` got a key that the gateway showed to every viewer by ClearKey.
With the only access node cut from the store, `SETUP` and `PLAY` with no `DESCRIBE` gave clear frames.

**Cause.** A node could not tell a box from an app, nor either from the gateway, which speaks with the viewer's own token. RTSP checked protection only in `DESCRIBE`.

**Fix.** A node sends a protected title's key only to a claim that `guards_film`.

| Who | How it is known | What was rejected |
|---|---|---|
| A box | The 8 bytes `kvod:box` among its rights | A third format of token, or a spare bit: released boxes refuse to parse either |
| A gateway | It signs a copy of the token with one more bit, which never leaves it | A second mark among the rights, which does not fit beside 32. Another signing key, which would double a node's work for each forged datagram |

A grant does not earn the key, since an app can read its grant out of its URLs. A session that shows a grant and says that it is playing is adopted, but is sent no key, so a box that began before the film was protected plays on.
For the same reason a viewing at the gateway goes on as it began: an admitted viewer is never refused.

ClearKey now needs `--protect`, `titles protect`, or a CPIX file that names it. 4.0.0 did not note who asked, so a film of that release loses its licences if it may have had a package.

**Cost.** Billing must mark boxes' tokens, which then hold 31 rights. A trial of 4.0.0 on a film with a sidecar must be asked for again.
A node that is cut from the store does not know of a protection that came after the cut.

**Tests.** `test_only_a_token_that_is_marked_as_a_boxs_gets_the_titles_key`, `test_a_released_box_plays_a_protected_film_with_a_boxs_token`, `test_only_a_box_gets_it_without_encryption`,
`test_a_package_that_asks_for_encryption_gets_no_clearkey_licence`, `Node.SendsNoKeyOfAProtectedFilmOnTheStrengthOfAGrant`, `Values.ATrialThatAPackageMayHaveBegunIsOver`.

# Old scripts that no longer run as they are

Testers, who were models, left a script for each bug that they found. Before 5.0.0 we ran them again, and eleven could not pass for reasons other than their bugs. Ten of those could not on 4.0.0 either.
A script that stops early hides a regression as well as one that passes, so we changed a copy of each and ran that, at 704a9876.

| Scripts | What has changed | The copy | Result |
|---|---|---|---|
| `hls-film-from-the-cache-is-not-recorded`, `hls-serves-after-its-end-whatever-the-rights`, `hls-plays-on-with-no-session` | A plain player's record has no `watched_s` | Reads `sent_s` | Pass |
| `name-in-brackets-opens-another-title`, `watch-cuts-long-token`, `refused-opening-stops-the-player` | A right names a label or a film, and no longer a title's name | Labels the title | Pass |
| `hung-disk-freezes-the-nodes-view` | `block` exits with 1 if a node has yet to hear of it | Allows that | Passes |
| `repeat-undoes-the-operator` | A film with no sidecar is refused beside licensed ones | Gives `--no-sidecar` | Passes |
| `lost-rendition-hangs-an-app` | The manifest no longer offers a lost rendition | Plays the one that is left | Passes, but does not try one that is lost in mid-film |
| `one-box-floods-records` | It waits for an epoch, which nodes no longer send | None | Not judged; [its own test](bug-one-box-floods-records.md) passes |
| `place-of-a-forbidden-title-can-be-read-and-changed` | Its box quits at once and has saved no place. It uses the epoch too | Giving it the title's label did not help | Not judged; see [its page](bug-place-of-a-forbidden-title-can-be-read-and-changed.md) |

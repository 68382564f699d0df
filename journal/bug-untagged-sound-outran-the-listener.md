# Untagged sound outran the listener

**Found by** a model, as a tester, on real processes. 4.0.0 did not have it.

**How it showed.** A small feed with four sound tracks and no language tags was recorded as half slates. Its listener ran for 20 s to read under 15 s of feed.

**Cause.** The reader labels each packet by ingest's rules, and for a tag that is no three-letter code those asked ICU for the name of every language.
And 5 s after the end, a recorder threw away whatever its listener had not yet read.

**Fix.** The names are put in a table once. A recorder lets go of a feed only once it has read all that came before, which holds the port a second longer.

**Test.** `ATrack.WithNoLanguageCostsAboutAsLittleToReadAsAnother`. The second fix has `Listener.ThatIsHeldUpAcrossTheEnd*`, which holds up the reader alone. A test that stopped both whole recorders across the end passed without the fix, and was not kept.

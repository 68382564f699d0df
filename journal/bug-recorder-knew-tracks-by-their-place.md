# A recorder knew a track only by its place

**Found by:** A model, as a tester, on real processes of 4.0.0.

**How it showed.** When German left a feed's table, the German track went on in French. Sound that began at 5 s was lost. A description became the main sound, and dual mono one track with a language in each ear. 5.1 Opus became noise, timestamps 6 ms off made 193 holes in 13 s, and captions were not declared. In a multiplex, another programme set the title's size.

**Cause.** The recorder had rules of its own beside ingest's. It numbered tracks by their place in the latest table, opened decoders by their id alone, followed any timestamp that was 5 ms off, and took a programme whose table had not come for one with no picture.

**Fix.** `sound_marks.h` has the rules for roles and dual mono, for both. Each packet carries its table's lineup. The format stores what each track was made of, and `route_tracks` matches the two with no memory, so recorders agree whenever they joined. Sound with no track is a trouble.
A frame of sound follows the one before unless its timestamp leaps by more than the feed's jitter, or stays off. Packets are held for up to 2 s for an earlier programme's table. Captions are surveyed with the format, and read from every block at the finish.

After the fix, 5.1 Opus was right in two runs on real processes, and noise in one that shared four cores with five other clusters. The guess was that a recorder had heard sound before its table. A test that joined the feed at four early packets did not show it, and was not kept. [Another bug](bug-held-up-recorder-lost-the-sound.md) is the likely cause.

Not changed: a multiplex whose first programme is listed with a picture but never sent is `missed`, with `feed_missing`. From a recorder that looks just like a dropout, and taking the next programme would record the wrong channel.

**Cost.** `kvod status` fails while a feed has sound that is not recorded. Dual mono that has only one of its two marks is judged by 2 s of sound.

**Test.** `AKindOfFeed.IsRecordedAsItWouldBeIngested`, which gives 14 kinds of feed to both, and `AMultiplex` and `ATrack` beside it.

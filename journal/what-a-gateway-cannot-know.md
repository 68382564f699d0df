# What a gateway cannot know

These were open bugs of players and grants. Each was fixed as far as there is evidence to go by. For the rest, this page gives the two cases that look the same, or counts the faults. The arguments are a model's, from reading.

## Fixed

| Bug | Fix | Test |
|---|---|---|
| While the store was silent, a viewing went on after a goodbye that came just after a request at another gateway | The servers took only the close of a viewing's latest session. A goodbye now names the viewing's opening, and ends every session of it, in either order | `Viewing.EndsAtAGoodbyeAfterALookThough*` |
| While the store was silent, a dead box's viewing began again after its licence, if every server of its screen's next film was down | A server that does not answer may know of that film, so the box waits for the store. This costs time only where no newcomer would be admitted, with the store and a server both away | `Viewing.WhoseScreenWentOnStaysShutThough*` |
| An RTSP URL gave a film that its screen had finished elsewhere, though another had taken the name | The gateway knew only of ends that it had played. The node now reads the screen's place too, for an opening that wants its grant `only_if_open` | `Viewing.ThatWasFinishedElsewhere*` |
| A `PLAY` that named the end of a film whose last block is one frame did not finish it | No receipt can come so soon. That excuse had been withdrawn from every `PLAY` with a time, for the sake of one whose time is of a longer film. Now only a first `PLAY` beyond the film's end finishes nothing, whatever its last block | `test_a_play_that_names_the_end_*` |
| A start after an advert counted only for its own screen | [The gateway remembers a silent player](one-gateway-holds-a-viewing.md) | `HlsViewing.APlayerThatStartsAfter*` |
| A seek by which a player returned to a restarted gateway counted only for its own screen | CMCD's version 2 says `sta=k` | `HlsViewing.APlayerThatComesBackAndSays*` |

## Nothing tells the cases apart

**A plain HLS player is saved up to one buffer early, or as finished.** Player A plays for 60 s and is closed. Player B is paused at once, fills its buffer for 60 s, and is closed.
Film comes at the speed of play, so both ask for the same segments at the same times. Any rule gives both one place, which is 60 s wrong for one of them; the earlier loses no film.
If the film ends within that minute, both take its last segment. "Not finished" would keep every film that a plain player saw in the list for ever, so it is "finished", as an estimate that erases no reported place and keeps its frame.

**A seek of a player with CMCD's version 1, as its first request at a gateway that has lost the viewing.** A seeks to 100 s. B ran dry at 100 s during the outage, with nobody in the room. Both ask for that segment with `bl=0` and `su`.
B's `bs` is sent once, with a request that the dead gateway lost. The saved place does not decide it: it is up to 10 s and a buffer behind, by a buffer that the new gateway never saw, and staler if the store was away.
A seek far outside that range could be told, but not when it was made, and an old one must not outrank what another screen did since. The place counts for its own screen, and for all at the next pause, seek or goodbye.

**Play after a sleep of under 10 s.** A's laptop sleeps for 6 s while its viewer stays. B's does so while its viewer opens the film on another screen. The gateway hears the same from both: nothing, and then a picture that has not moved.
A line that stalls for 6 s looks the same too. Taking each for an absence would freeze the household's place after every hiccup, until a key. B's outcome is that of a viewer who walks away from a screen that plays, which also counts.
That overlooked what the store knows, and it was [cured later](an-act-keeps-its-date.md#a-short-break).

**RTSP's `DESCRIBE` may give another length than the `PLAY`.** After a replace, A plays from 0 and is owed the new master, and B goes on at a time and is owed the old. Their `DESCRIBE` is the same, and comes first.
Stock players are all like A. Describing no length would cost each of them its seek bar. The answer to the `PLAY` has the right length in both cases.
The same holds where another film has taken the name, and the old one's viewing has ended at another gateway. Only a node can say so, and asking one means an opening, which would take the screen from a film that is playing.
Nothing tells them apart, but a wrong length is not needed either: [the range is now left open](bug-rtsp-track-of-the-wrong-master.md#the-length).

**Shaka Player by `cmaf.m3u8` shows no subtitles that are first chosen after it has buffered to the end.** This is from the source of 5.3.8. `TextEngine.appendBuffer` puts text aside until it has a timestamp offset.
For HLS that offset comes only from the append of a video segment, and only if the text engine exists by then, which takes a chosen track. With all the video buffered, none follows. The gateway has given it the right cue.
A playlist could make the engine exist only by having subtitles shown to all. DASH is not affected, nor is a track that is chosen earlier.

## More faults than are promised

**An ended viewing can begin again after its licence.** All of these must hold at once:

1. The store is silent, which takes two members or a partition, from the close until the return or during the return.
2. Every server that knew has missed it or forgotten. Either the node that took the close was cut from all the title's servers and has then restarted; or the box died, and all three servers of its screen's next film have restarted.

That is at least four faults, where one is promised. The cluster is then exactly as it is after a node's restart under a viewing that is still open, which `Registered.ItMayFinishARetiredTitle` requires to go on.
The viewer gains a film that they had begun within its licence, for the rest of its 12 hours at most.

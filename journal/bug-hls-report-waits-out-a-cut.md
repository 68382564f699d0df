# A paused HLS player whose line came back undid another screen

**Found by:** A model, as an independent tester of the clients, with hls.js and CMCD, and with the page over plain HTTP.

**How it showed.** The line was cut for 17 s. The viewer paused, and watched on at the TV. When the line came back, the untouched player replaced 5101 with 281. After a cut of 55 s its viewing began again, and did the same.

**Cause.** A report was dated when it arrived. And any report of the page counted as play.

**Fix.** After a silence of 4 s more than a segment, reports are old news for as long again. They move the place, but its date only by the film that was played. Only a later move dates it now, and shows that a player which came back plays.
The page sends one report at a time, since those that wait in several connections arrive seconds apart, as if in play.

Doubting only the first report is not enough: the second is the one that tells of the pause.

**Still open.** A paused player that comes back to fill its buffer is admitted, which stops a newer screen if the household has none to spare. It cannot show that it plays until it has had film. No cure was built.

**Cost.** The first 5 s of play after a pause in which the player fetched nothing do not outrank what another screen saved in that pause. A player that comes back is first saved after as long.

**Test.** `HlsViewing.What*AfterItsLineWasCutIsNoLaterAct` and `APageThatComesBackInAPause…`. `ExpectedToFailAPlayerThatComesBackInAPauseTakesNoScreen` has the rest.

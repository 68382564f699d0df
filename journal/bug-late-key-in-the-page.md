# A key that waited at a frozen gateway moved the household back

**Found by:** A model, as tester.

**How it showed.** A viewer pressed Pause in the page while its gateway was frozen, watched on a box, and quit there at frame 2000. When the gateway woke, the household's place went back to about frame 200.

**Cause.** A key counted from its arrival, as proof that the viewer was at that screen.

**Fix.** The page stamps each message with its own clock, and `Transit` works out how long that was held up. A pause that is 2.5 s late is obeyed, but what follows counts only for its own screen until the next key.

**Why only a pause.** To doubt a pause loses the household a few seconds. To doubt a seek loses it all that is watched afterwards, if the viewer then leaves without a word, and a mobile line often holds a key up for 3 s.
The silence before a key would not do in place of stamps, since a paused page is silent too.

**My first cure also doubted any key that was 10 s late.** A model that tested it pressed Play in a freeze of 12 s, with no other screen in use, and watched to the end. None of that counted for the household. That takes less than the old bug, so I undid it.

**What remains.** A late seek or Play counts from its arrival. To do better, the store would have to compare the key's date with the other screens' places.

**Tests.** `LateKey.*`, `Transit.*`.

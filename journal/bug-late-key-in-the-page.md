# A key that waited at a frozen gateway moved the household back

**Found by:** A model, as tester.

**How it showed.** A viewer pressed Pause in the page while its gateway was frozen, watched on a box, and quit there at frame 2000. When the gateway woke, the household's place went back to about frame 200.

**Cause.** A key counted from its arrival, as proof that the viewer was at that screen.

**Fix.** The page stamps each message with its own clock, and `Transit` works out how long that was held up. A late key is obeyed, but what follows counts only for its own screen until the next key.
A pause is late after 2.5 s, and any other key after 10 s.

**Why two limits.** To doubt a pause loses the household a few seconds. To doubt a seek loses it all that is watched afterwards, if the viewer then leaves without a word, and a mobile line often holds a key up for 3 s.
The silence before a key would not do in place of stamps, since a paused page is silent too.

**What remains.** A seek that waited under 10 s counts, like other [play after a short outage](../docs/known-issues.md).

**Tests.** `LateKey.*`, `Transit.*`.

# With a full synch buffer and full servers, pictures that had just started stalled

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With no fault, a few pictures stalled for up to 0.9 s in a storm on a node with a small buffer, in about one seed of three.

**Cause.** The tester blamed the eviction of film that had been granted. That does happen, but most stalls had another cause. Full servers send a block slowly, so the node asked for the rest of blocks that were on their way. At a low bit rate those asks counted as being for a few packets, and used up the allowance that is kept for such. A packet that was really lost then waited most of a second to be asked for.

**Fix.** "A few packets" is at most an eighth of a second of film.

About 1 seed in 20 still had a stall. In both that were traced, a block had been sent, a box had lost part of it, and the node had dropped it as spare and had to fetch it again. That fetch was held back for 0.8 and 1.8 s, behind the same asks.
Now an ask for the end of a block that is still arriving may use only half of the allowance.

**What failed, and wrong guesses.** Regrouping a title at once when one of its blocks is dropped made no clear difference. Spacing starts out while the buffer overflows helped by itself, but added nothing to this fix.

**Cost.** None at 6 Mbit/s, where the limit is unchanged.

A later tester found the same asks at work after a server's death: eight nodes buried the two that were left, and viewers stalled for the rest of the run. That failed on 4 seeds of 4, and now on none.

**Test.** `tests/scenarios/old-bugs/asks-buried-full-servers.toml` has that. `tests/scenarios/old-bugs/full-buffer-dropped-what-starts-needed.toml` went from 5 failing seeds of 14 to none. `FullBuffer.StallsNoPicture` plays 28 seeds of `tests/scenarios/hard/full-buffer-breaks-pictures.toml`. Seeds 11 and 33 failed before the second fix.

# The way back to a film that was left open was not judged

**Found by:** A model, while it cured [changes of film](bug-room-was-not-held-for-one-viewing.md).

**How it showed.** A box went from a large film to a small one with no `close`, and others took the room. It then got the large one again in a full service group, if it had closed the small one or asked another node.

**Cause.** The first film's grant was still open in the store, and an open grant is how a rebooted box is known. Only the node that had served the film between knew better, and only for 10 s.

**Fix.** A rule for licences already said that a grant ends when its screen shows another film. It now holds for room too, both for the grant that comes with a resume and for the one that is looked up before a refusal.

**Cost.** A rebooted box waits for two more reads of the store, and at most 0.5 s, at a node that does not remember it. One that returns to its own node within a minute waits for none.
A silent store still lets the box in, since a rebooted box must never be refused.

**Not built.** Reading the household's other films at every resume would put a range read into each start of a rebooting street. Ending the old grant at the new film's admission needs one node to have seen both.

**Test.** `WayBack.*`, all four of which failed before.

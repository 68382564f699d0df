# A title on flash could not be opened while all its servers were down

**Found by:** A model, reading the code of 2.0.0.

**How it showed.** Those who were watching such a title went on. A newcomer was not let in, though the node could play it.

**Causes.** A box is told of its admission only once [one of the title's servers knows of it](witnessing-an-admission.md), so that it is not refused after a reboot. And a node that reaches none of several servers takes no session.

**Fix.** With no holder up, the node records the viewing as open in the store, which vouches for it as it does after a first save. A node with no server takes a box that has no picture, for a title on its flash, once no peer would.

**What failed, and wrong guesses.** Any other server could be the witness, but then every refusal would have to ask them all. At first a node also took boxes that were only trying it. Two nodes then took one box, and it moved to the one that had let it go.

**Cost.** One more save for each such opening. If the store takes over 2 s, the box is refused, but may be let in as a rebooted one at its next try.

**Tests.** `Flash.ATitleOnItOpensWhileAllItsServersAreDown` and `Flash.WhoeverWasLetInWithNoServerUp*`.

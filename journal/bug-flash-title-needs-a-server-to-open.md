# A title on flash cannot be opened while all its servers are down

**Found by:** A model, reading the code of 2.0.0. It is still open.

**How it shows.** Those who are watching such a title go on. A newcomer is not let in, though the node could play it.

**Cause.** A box is told of its admission only once [one of the title's servers knows of it](witnessing-an-admission.md), so that it is not refused after a reboot.

**Cures worked out, and not built.** Admitting without a witness would trade this refusal for that of an admitted viewer, which is the worse. Any other server could be the witness, but then every refusal would have to ask all servers, and a cluster of three would gain nothing.

**Test.** `Flash.ExpectedToFailATitleOnItOpensWhileAllItsServersAreDown`.

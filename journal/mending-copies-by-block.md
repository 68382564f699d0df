# One way to mend a copy

**Problem.** A server may lack a film, have half of it after an interrupted transfer, or have it with a
bad sector. Deleting a damaged file and copying it afresh is simple, but if each of the three copies
has one bad block somewhere, it destroys a film that was never lost.

**Choice.** Assets are byte for byte the same everywhere, and the index has each block's checksum. So
there is one routine: keep each block that is good here, and take each other one from the first peer
that has it good, even from that peer's own damaged file. Filling, resuming, mending and `kvod export`
are all that routine. A test damages all three copies in different blocks and sees them recover.

**Not verifying everything at start.** A server of 2.4 TB would need over an hour at 600 MB/s before it
could serve. Instead a film is verified whole before it gets its name, and each block again as it is
read. No wrong byte leaves either way; the cost is that a viewer may be the one to find the damage.

**Deleting is the dangerous part.** A film that the catalog does not name may be an upload that is
about to be published, or the store may have been lost and await a restore. So it goes at once only if
this server saw it retired first, and otherwise after 14 days.

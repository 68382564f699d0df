# A damaged header cut a chunk log short

**Found by** an engineer (a model), by reading.

**How it showed.** In a unit test, one flipped bit in a record's header lost every later block, and the next write erased them. A server fetches those from its peers, unless it had the last copy.

**Cause.** Any bad header was taken for the torn end of the log.

**Cure.** The log goes on from the next sound header. A commit then counts only if the chunk of its own ballot was read, since an earlier chunk of that block would otherwise pass for the chosen one.

**Tests.** `OneServer.LosesOnlyTheRecordWhoseHeaderIsDamaged` failed before. `OneServer.TakesNoEarlierChunkForTheChosenOneWhoseHeaderIsDamaged` guards the cure.

**Two leads were wrong, by reading.** A spool's pieces are files of their own, so damage costs only those. And `settle_format` takes a server that is leaving only if too few others answer, since such a server ranks last.

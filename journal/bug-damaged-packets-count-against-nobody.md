# A machine that damaged packets kept its viewers

Found by a model that tested real processes. One machine changed two bytes in 1% of its large packets, before their UDP checksum.
If it was an access node, all six boxes lost 10 to 552 of 750 frames. If it was a server, one or two did. Dropping the same share of packets harmed nobody.

**Cause.** Only a whole block has a seal, and one of 270 packets nearly always held a damaged one. A block that failed was fetched again from the same sender, whose record showed no loss.

**Fix.** At both hops, a block that fails its seal counts as lost by its sender.
- A box tries a peer once two of its last eight blocks have failed. One is not enough, since a crowd would then flee a single flipped bit.
- An access node learns of damage only from its boxes' repeated asks, and does not know who sent the block. So it then opens everything from the title's servers, until 1,000 blocks in a row are sound.
  It takes a bad block from another server at once, and `kvod status` fails with `server_lossy`. The samples by which a server earns trust again are opened too.

**Tests.** `DamagedFilm.*`, whose six cases all fail without the fix. The tester's script then had no gap or stall for either machine, in one run each.

**Not taken.** A checksum in each packet would let parity mend the damage, and needs no blame. But it changes the packets that released boxes read, and does not cover a block that is damaged in memory before it is sent.

**A wrong guess.** The test first looked for the trouble at the boxes' home. When every packet is damaged, it was another node that named the server, so the test now asks all three.

**Cost.** None until a block is found damaged. After that a node decrypts what those servers send. Boxes go back to a damaging home now and then, and leave again within their lead: three moves in 30 s.

**Telling the operator.** A box now says in its Want that blocks keep failing. Once a quarter of a node's households say so, and at least three, it opens its servers' blocks. If those are sound, it shows `film_damaged`. Test: `DamagedFilm.TheNodeThatSendsItSaysSoUntilItIsMended`.

**A damaging line.** A second model damaged 0.2% of the packets on a box's own line. Boxes then moved between sound nodes, and had gaps. A box whose damage follows it to the next node now blames no node while it lasts.
In `DamagingLine.DoesNotKeepItsBoxMoving` peers took it in nine times in 40 s, and now at most once.

**Left.** Released boxes stay with a damaging node, and say nothing of it.

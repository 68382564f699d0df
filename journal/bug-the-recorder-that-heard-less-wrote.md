# The recorder that heard less wrote the block

**Found** by a model, and listed as a known issue of 4.0.0.

**Cause.** Recorders took turns by the clock alone: whole blocks first, then flawed ones, then slates. That does not tell 2 pictures from 11. Once both are late, as after an outage of the servers, every turn has come.

**Fix.** Each look at a block tells the voters how much of it the recorder has. One with a flawed block waits while the other has more, or is at an earlier block.

**A cure that failed,** by reading. At first the last writer made no bid, and nobody waited for bids when the servers came back, so whoever was quickest won the first block. Now all bid, and a flawed block waits 2.5 s after the voters return.

**Cost.** One more request for each block, with no sync. A flawed block is up to 3 s later just after the other recorder dies, and up to 10 s if that one is slow.

Frames were once lost when the recorders were killed 6 s apart on a starved machine. This bug could do that, and so could [another](bug-restarted-recorder-wrote-slates-too-soon.md). So could [restarting both while they are behind](bug-a-backlog-died-with-its-recorders.md): at a load of over 100 on 32 cores, that lost 279 pictures which only their memory held. `kvod status` was failing then.

**Tests.** `Bids.*`, and `RecordingModel.RecordersThatCatchUp*`, which loses a block without the wait.

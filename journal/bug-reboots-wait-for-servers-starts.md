# Rebooted boxes waited too long for servers

**Found by:** A model, in the swarm's evenings 830150 and 860090. Figures are simulated.

**How it showed.** In 860090 one of two servers was down, 145 boxes rebooted in a second, and the last had no picture for over 5 s. In 830150 one of three servers began to lose 80%, 91 boxes rebooted 2 s later, and some had no picture 5 s after that failure.

**Causes.**

1. A rebooted box waited for a start at its server with no bound. A full server has only its headroom for starts, so they took turns.
2. A sound server that had no start yet said that it was busy. The node then asked the next holder, though it knew that one to lose film. The picture had to be fetched again block by block, from the busy ones.

**Fix.** After 2 s a rebooted box is ordered as a picture that cannot wait, as it is on the plant after 1 s. One that can wait goes to a distrusted server only if the sound ones are full.

**Wrong guess.** In 830150 a node also took the loss for its own fault for a moment, since a saturated server looked lossy too. Asking for more evidence of that changed no seed's result, and was not kept.

**Cost.** A box that has waited 2 s starts with no lead. In 860090 that added no stall on eight seeds.

**Tests.** `old-bugs/reboots-queued-for-the-last-servers-starts.toml`, whose longest start fell from 5.1 to 5.6 s to 4.1 to 4.7 s on eight seeds, and `Ordering.APictureThatCanWaitDoesNotGoToALossyServerWhileSoundOnesAreOnlyBusy`.

**Still open,** as `test_boxes_that_reboot_just_after_a_server_fails_resume_in_time` shows. 830150 failed on 18 seeds of 48, and still does on 7, and on its own. The two sound servers send all of their 30 streams for 4 s, and the last boxes start 2 to 3.5 s after their reboot. With the server killed instead, 2 seeds of 24 fail.

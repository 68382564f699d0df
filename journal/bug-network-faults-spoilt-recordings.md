# Repeated, reordered, late and lost packets spoilt a recording

**Found by:** A model, as a tester, on real processes of 4.0.0.

**How it showed.** One RTP datagram in 50 sent twice damaged 90 of 396 frames. A stall of 0.7 s inside a key frame damaged its group. A move to other PIDs lost two pictures. With HEVC, a datagram that one recorder lost sometimes broke pictures that the other had whole. After a slate, an old picture could come back. Reordered RTP was a known issue.

**Cause.** The feed went to libavformat as it came. That keeps repeats, holds a PID's last two pictures until more come, and skips the rest of a picture that it has given up at a silence. Its mark of a loss lands on the picture before the damaged one, and a key frame then cleared the mark.

**Fix.** `RtpSequencer` orders datagrams. `Continuity` follows each PID's counter: it drops copies, says which picture a loss fell in, and passes a picture again if it goes on after a break.
A break is now also made when only the pictures stop, and when a recorded PID leaves the table. Pictures that a break forces out are provisional: a block waits on them as on missing ones, and the reel takes them back if the feed goes on, so B-frames keep their order.
Holding an unfinished picture back would be simpler, and was not built: nothing marks a picture's end, so each dropout would lose its last one.

A later tester, also a model, found that a pause of the recorder for 0.6 s put pictures out of order. Since orders had come to share a socket, the wait for a datagram ran out before the socket's thread had woken. That still makes a break, which the reel now takes back like any other.
A model that tested this fix found two mistakes in it. A leap of the counter that a splicer declares was taken for a loss. And a copy that came 16 packets late kept the count, and so passed. Such a packet is now held until the next new one shows whether it was a copy or filler.

**Cost.** A datagram of RTP that is truly lost holds that recorder up for 0.2 s. After a break, up to two groups are decoded again. A loss of exactly 16 packets of a PID still shows only if the decoder reports it.

**Test.** `Sequencer.*`, and `AFeed.WhosePacketsComeTwiceIsFlawless` with the five tests that follow it in `cutter_test.cpp`.

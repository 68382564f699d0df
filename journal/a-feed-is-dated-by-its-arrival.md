# A feed is dated by its arrival, and a straggler is no jump

**Problem.** A tester (a model) stopped a recorder for 6 s, with a dropout of 0.3 s in that time, and another on its twin's path. In 5 runs of 5 the film got a slate of 6.3 s, the rest came that much late, and the programme's end was cut off. The release before did not do so in 4 runs, in which it lost 42 pictures at the dropout instead.

**Wrong at first.** We blamed only the dates, which were those of reading. A sweep in virtual time lost the programme's end with true dates too: 13 or 26 pictures, in 4 of 18 dropouts. So there were two causes.

1. A dropout that takes a key frame misleads the decoder about the order of showing. It gave 110, 99, 111, 100, 112. The layout took each step back for a jump of the clock, and placed that picture by its arrival.
2. That arrival was when the recorder read the picture, so the whole pause became a slate.

**The rules.**

1. A picture is dropped if the decoder gives it after one that was both sent later and stamped later, unless the clock has jumped between two sound pictures. It counts as missing, so the twin may mend it.
2. A datagram has the kernel's date of its arrival, and the listener finds silences by those dates. A recorder that was paused thus hears what it would have heard on time, as far as its socket held it. A stamp from before the socket was last empty, or from the future, shows that the machine's date was set, and gives way to the time of reading.

The first rule alone cures the case in virtual time, with the feed held up or not. The second is for a true jump of the clock during a pause, which only an arrival can place. It was not run alone.

| Weighed, and not built | Why not |
|---|---|
| Put the straggler back in its place | A block's plan may already point at the pictures that overtook it |
| Empty the decoder at each loss | It then decodes the group again, which steady loss would make it do for each picture |
| Hold back a damaged picture while an earlier one is in the decoder | A second field never comes out by itself, so the wait needs a bound. It would save the stragglers, and is worth trying |
| Subtract the last picture's lag from the arrival | A true dropout after a burst would then seem shorter than it was |

**Costs.** Such a dropout is longer by the pictures that the decoder held, one or two in our feeds. A recorder that keeps up makes two calls for each datagram, where it made one.

**Left,** by reading. If the network itself holds a feed up, and the clock truly jumps in that time, the delay still becomes a slate.

**Tests.** `Trail.ADropoutThatTakesAKeyFrameMovesNoLaterPicture`, `Listener.ThatIsHeldUpDates*` and `SocketReader.*`.

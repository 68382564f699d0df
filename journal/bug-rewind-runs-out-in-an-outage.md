# A rewind that ran out in an outage undid another screen

**Found by:** A model, as an independent tester, with real boxes in network namespaces.

**How it showed.** A TV's line was cut during a rewind, which ran on unseen to the film's start. The box then said nothing for as long as the outage lasted, and ignored play. When the line came back it played from frame 0, and saved that over the place that the viewer had meanwhile reached on a phone.

**Cause.** A gap at the last picture ended the rewind like a picture, and ending it cleared the gap. So the box was never interrupted, and its own play from the start had none of the care that play after an interruption has. A scan forward closed the session in the same way, and if the end came before the gap was named, it saved the film as finished. The first cure missed that, and the tester found it.

**Fix.** A scan ends only by showing its last picture. It goes on asking for its last picture and naming the gap, until that comes, the viewer presses something, or it is interrupted.

An earlier cure kept frame 0 from being saved by a pause in this state. It treated the symptom, and left the state.

**Cost.** None.

**Test.** `Pressing.PlayGoesOnFromTheLastPictureOfAScanThatRanOutInAnOutage`, `Pressing.AFilmIsNotFinishedByAScan…` and `Pressing.ARewindThatRunsOutInAnOutage…`.

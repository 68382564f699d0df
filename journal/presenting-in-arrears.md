# The box presents in arrears

## The problem

One machine must run 70,000 boxes. At 25 frames a second, a timer for each frame is 1.75 million wake-ups a second that
do nothing but count. Yet the history must say exactly when each frame was presented, and a late block must show as a stall.

## The choice

A frame's time follows from the clock that the last effect set, and whether it can be presented follows from whether its
block was whole by then. So the box wakes at the last frame of each block and reports the run afterwards. It wakes at a
block's first frame only if the block is missing. The rule that keeps this honest is that the picture is brought up to date
before any block is added, so a block can never be presented as if it had come earlier. `kvod watch` and the gateway need
frames as they fall due, and ask for that with one option. We did not build the per-frame version to race it.

## What went wrong

- Gaps were reported whenever the box woke, which in an outage is at every repeated request: lines of one to three
  frames, twenty a second. They are now named at their first frame and then a block at a time.
- Gaps in arrears meant that the history did not show where the picture was when a control was pressed, and the checker
  called the following scan out of order. A command now names the gap so far first.

## Scans

We planned two pictures for each block's time. That is 4.17 a second for generated films, but real films have blocks of
0.25 to 1 s, which would give anything from 2 pictures a second to more than a stream. The period is now a fixed 0.24 s and the
stride follows from the speed. At 2x a film with 1 s blocks has only two key frames a second to show.

"Play goes on from the last picture shown" and "the picture goes on until a command takes effect" pull against each
other, as the last picture keeps changing while the play waits. The box holds the picture for up to 1.5 s, which covers every
wait but a queue, and then scans on and later returns to where play was pressed.

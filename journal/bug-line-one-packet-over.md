# A line's queue was now and then one packet over

## Who found it

The model that wrote the sender saw the test fail. Another model traced it.

## How it showed

`Sender.NeverOverfillsALinesQueue` draws 100 cases a run, and failed about once in 170 runs: 60,600 bytes in a queue that holds
60,000. We drew cases until one failed (1 in 17,446) and printed every train that entered that box's line.

## Cause

The box jumped just as two of its groups had sent their last trains, and both groups ended with its leaving. `Line` kept room for
them for 20 ms, on the theory that a last train has left the queue by then. But the start that follows a jump fills 99% of the
line, so in 20 ms the queue drains by less than one packet. The ten packets were still there when the private trains grew from 16
packets to 32.

## Fix

When an ended group is forgotten, its last train is charged to the private flow's pace, which lets the queue drain. That delays a
start by 1.8 ms for each such group at 6 Mbit/s (worked out, not measured). 200,000 fresh cases then passed, with the property
unchanged.

## What went wrong on the way

The first suspect was the tick by which a train may leave early, since the excess was so small. The trace showed a queue that
stood 10 packets high from the jump on.

## Test

`Line.AllowsForTheLastTrainsOfGroupsThatHaveEnded`, which sets the scene directly and failed every time before.

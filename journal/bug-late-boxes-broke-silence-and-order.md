# Late boxes and late scans broke `silence` and `order`

**Found by** a model, in runs of Friday. They had not been traced, since a report kept only the first 20 violations of each promise.

## How it showed

Stops of every process at 70,000 viewers gave 135,000 violations of `silence`, and scans that "ran slower" than their speed. A collapse of the ramp on 12 cores broke both promises too.

## The trace

One run of `bench/friday KVOD rush --stop 1 --stop 5`, with the fixes below, and with every violation written out:

| Violations of `silence` | When | What |
|---|---|---|
| 67,592 | Due as the stop of 5 s began | A frame was neither presented nor named |
| 67,592 | In the second of waking | The same boxes said `interrupted`, with no gap before it |
| 380 | As the stop began | A scan or an opening had no picture |

So all were of boxes that were themselves stopped, and each box spoke in the second in which it could run again. No box can do better. `order` was kept.
The report now counts violations by the second. `bench/friday` used to pass over both promises in a run with stops. It now fails on any breach of `order`, and on any of `silence` by a box that could run.

## Causes and fixes

Both were found by reading, and shown by unit tests.

| Cause | Fix |
|---|---|
| A scan's last picture was shown however late it came. A rewind's was due a whole stride after the one before, though it may be one block away | It is named as a gap if the scan's speed had passed it over a second ago. The scan ends when and where it did before |
| A box left 0.2 s for a late timer before it named a gap. Hosts of boxes run later than that in an overload | The margin grows with the box's own recent lateness |

A box that is punctual until it is held up at the very end of a stall still names its gap late. Any length of stall has such an end, so only a box that never stalls could avoid that.

The margin at first also shortened the hold of a scan after Play. A model, as a tester, found that a box which had been stopped for half a second then showed two more pictures, and began 15 s before the last.
The hold is whole again (`PlayoutTest.AHeldScan*`), so it has only its fixed margin of 0.5 s.

## Tests

`PlayoutTest.AScanLeavesOutAPictureThatIsOverASecondLate`, which replaces a test that asked for the late picture, `PlayoutTest.ARewindsLastPicture*` and `PlayoutTest.*TimersAllRunLate*`.

## Cost

A box that is short of time gives up film that a longer stall might have saved.

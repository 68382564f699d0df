# A box's queue of 64 KB overflowed when its node was held up

**Found by:** A model, with `network-faults short-queues`: 6 runs of 15 dropped too much or stalled.

**How it showed.** With five such sites at once on six busy cores, the worst line of each dropped 5 to 13%.

**Causes.** A line was paced by the time of the loop's turn. A train then waited for a send worker, and if that was held up for a few milliseconds, two trains of 32 packets left together for a queue that holds 43.
And a group that was 14 ms late made up for it with three trains at once, as did every other that the box heard.

**Fix.** The thread that sends a train stamps when it left. The line sends no more until then, and counts from that time. A group sends trains together only once it is 150 ms behind.

**Still open.** A capture beside a full test run showed turns 40 to 140 ms apart, and then up to 72 packets of three groups at once. Such a node must overfill the queue or fall behind: three groups at 6 Mbit/s make 79 KB in 35 ms. Only pacing by the kernel could spread that, and it has not been tried. Trains of a group can also still gather behind a worker.

**Wrong guess.** Reading the clock once the train had been handed over changed nothing, since that is before the worker runs. With no workers the same runs dropped 0.4 to 1%, which gave the cause away.

**Cost.** A shared pointer and two stores for each train to one box, and one reading of the clock for each batch. A start is slower by as long as its trains were held up.

**Tests.** `Line.LetsNoTrainCatchUpWithOneThatLeftLate` and `HeldUpNode.*`.

# Refusals for want of processor time seemed needless

**Found by** an engineer (a model), in [ramps that filled their cores](bug-nodes-misjudged-shared-cores.md).

## How it showed

Friday's ramp on 12 cores broke `refusal` 514 to 806 times, for newcomers who were told that the service was full while its links were far from that.

## Cause

A server whose door is shut offers no room, and an access node then says that the service is full. It says the same to a newcomer who passed its own door, and then waited 3 s for the time to start.
The checker knew only links and buffers. We first guessed that only servers were concerned, and a simulated lone node showed the second way.

## Cure

Each node counts the beats at which its governor took no newcomer, and the history has `lacks_time` for those seconds. That word alone excuses nothing.
The kernel's counts must show that the run's processes filled 70% of the cores that they share, or that the node would fill 70% of one core after a peer's failure. Of servers, every holder of the film must have lacked time.

A shut door alone was not accepted, since a wrong meter would excuse itself. Nor do these refusals now say "busy", which the checker does not judge.
Want of time excuses no wait of an admitted viewer. That rule was [too lax, and is now stricter](audit-eased-tests.md#refusals-for-want-of-processor-time).

## Run

Half of Friday's cluster on six cores, once: 10,409 viewers, and 21 refusals that said "full". The old checker took all 21 for needless, and the new one none.
That history still breaks `refusal` 13 times, for controls that waited for seconds while the links had room.

## Tests

`Processors.*` has refusals that are borne out and needless ones. `FiniteCpus.ARefusalForWantOfAServersTimeKeepsEveryPromise` plays a scenario that broke `refusal` 89 times.

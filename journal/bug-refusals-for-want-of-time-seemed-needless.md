# Refusals for want of processor time seemed needless

**Found by** an engineer (a model), in [ramps that filled their cores](bug-nodes-misjudged-shared-cores.md).

## How it showed

Friday's ramp on 12 cores broke `refusal` 514 to 806 times, for newcomers who were told that the service was full while its links were far from that.

## Cause

A server whose door is shut offers no room, and an access node then says that the service is full. It says the same to a newcomer who passed its own door, and then waited 3 s for the time to start.
The checker knew only links and buffers. We first guessed that only servers were concerned, and a simulated lone node showed the second way.

## The first cure, since withdrawn

Each node counts the beats at which its governor took no newcomer, and the history has `lacks_time` for those seconds. That word alone excuses nothing.
The kernel's counts must show that the run's processes filled 70% of the cores that they share, or that the node would fill 70% of one core after a peer's failure. Of servers, every holder of the film must have lacked time.

A shut door alone was not accepted, since a wrong meter would excuse itself. Nor do these refusals now say "busy", which the checker does not judge.
Want of time excuses no wait of an admitted viewer. That rule was [too lax, and is now stricter](audit-eased-tests.md#refusals-for-want-of-processor-time).

## Run

Half of Friday's cluster on six cores, once: 10,409 viewers, and 21 refusals that said "full". The old checker took all 21 for needless, and the new one none.
That history still breaks `refusal` 13 times, for controls that waited for seconds while the links had room.

## Tests

`Processors.*` had refusals that were borne out and needless ones. A simulated scenario that had broken `refusal` 89 times passed.

## The excuse is withdrawn

A model that had written none of this was asked whether `refusal` was again as strict as at 704a9876, on every history. **It was not.**
The narrowed rule excused less than the first one, but 704a9876 excused nothing of the kind. Fullness was the greatest of several loads, and processor time had been added as one more, so a verdict could only get milder. Nothing else in the checker had changed.

| A newcomer is told "full" on idle links, while nodes say that they lack time | 704a9876 | The narrowed rule |
|---|---|---|
| One thread of an access node in a pair works 36% of the time | Broken | Kept |
| Every node uses a tenth of a core, and the store 10.5 of 12 | Broken | Kept |
| The same, and the boxes use 11.5 | Broken | Kept |
| One access node of any hub is so busy, and the rest are idle, since a history does not say which node refused | Broken | Kept, by reading |

| Option | Judged |
|---|---|
| Narrow the excuse once more | Any excuse lets some history pass that failed before |
| Remove it | Chosen. The checker's code is again that of 704a9876. The history keeps `lacks_time`, `busiest_thread` and `cores`, for whoever reads a run |
| Let these refusals say "busy", as an access node's own door does | That is the product's cure, and tells the operator what to add. But "busy" is not judged, so a test must then show that the node did lack time |

**Cost.** The scenario breaks `refusal` 89 times again, with no link over half full. Its test had come with the excuse, and asserted it. `AServerShortOfTime.*` now requires that nothing else is broken there, and has the bug as expected to fail. Friday's ramp on 12 cores was not run again, and should break `refusal` as it did.

**Cured since** by the last option: [such a refusal now says "busy"](one-account-of-room.md#admission-is-a-function), and the scenario keeps every promise. `Shortage.*` shows that a server with time says "full".

`WantOfTime.*` has the first three histories. Four of its six tests fail with the narrowed rule.

## "Busy" is judged too

An [audit](audit-eased-tests.md#changes-to-tests-since-22d0cd7b) found that the new wording hid refusals which 704a9876 had failed. Now each "busy" is judged as "full" is, unless counts of processor time bear it out.

| Choice | Why |
|---|---|
| Every holder must have said so, and its own threads must reach 85% with a failed server's part | A server shuts its door at 0.9 of a capacity that it puts at 95% of a thread, which is 85.5%. The withdrawn rule took 70%. With two servers, 43% each is still enough |
| For access nodes, a whole hub at 85%, with no part for a failure | A history does not say which node refused |
| What other processes use of shared cores does not count | That let an idle service pass beside a busy store. So a run that fills its machine can break `refusal`, as at 704a9876 |
| An access node's own door is not judged | It said "busy" at 704a9876 too. The history marks it `at_door`, since only that door says when to retry. Another wording would change a message's size |

So it is not as strict as 704a9876 on every history: a "busy" that the counts bear out passes, where "full" failed.

**A bug of the product.** A node asks every holder, but one "no time" among the answers refused the newcomer at once, though another holder had time and room, and lacked only a start. That newcomer now waits, as it would if all had lacked a start. `Ordering.OneHoldersWantOfTime*` shows it.
One "full" among the answers still refuses at once. The checker judges that by the links.

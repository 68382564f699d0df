# Eased tests, looked at again

A model that had not written them read the changes to tests that nobody had checked, and those that earlier audits had listed as eased.

## Changes that had no check

| Change | Verdict |
|---|---|
| The reboot simulation's timings, 68 ms later with the store out | Right: the admission moves from 55.7 to 123.6 ms. Nothing held them there, so the test now fails if they miss it by 5 ms |
| Its 12 s, for 10 | A newcomer that was never admitted tries again at about 10 s. The rebooted box must now be back within 5 s |
| The page's gap test waits for a picture | **Eased round a bug.** A viewer whose nodes failed before the first picture was told nothing, for the 120 s that were simulated. That is cured |
| `RealStore::move` forgets the latest move | As strict. Clients that were made before keep the old object, and must still follow |
| The wait for the catalog's copies takes either file name | As strict |
| `unplug` waits until its bytes are acknowledged | As strict. The player had not vanished before. One that vanishes with bytes on their way is not covered |
| The checker's rule on refusals keeps a lone node's viewers free on the servers | Looser than its first form, by what the product now keeps. The rule is new since 2.0.0, and no older one was weakened |
| `kvod check` let a scan undo a waiting seek | Now caught. The swarm and the scenarios still pass |

## Tests that had been eased

| Test | Now |
|---|---|
| The deleted case of a wiped lone server | Back as `old-bugs/wiped-lone-server.toml`, the same but for its comment, and passes. Open scenarios run as expected failures |
| Guests kept from home, held to 76 moves | Replaced by a test that follows each box. It still ends before a node would retain titles. `between_waits` and `kManyRings` are gone |
| An opening's wait had no bound | Bounded again: 67 ms from a block's start, and 127 ms where the cushion needs a second block |
| A wiped copy is out until it is refilled | Stands. The simulator's disk refills in a fixed 3 s, so a bound would test nothing of the product |
| The checker's excuses for a start's stall while a command waits, and for film that nodes take to keep | The first is gone. The second holds only for as much film as the nodes' buffers and drives have gained |
| Turmoil drew no flash on a lone node | It does again, and the 320 seeds pass |
| A lone node's larger allowance for starts, which was chosen on six seeds | Gone. With it or without, a starved node recovers in 4 to 7 s on most seeds, and one seed in 16 takes longer than the 8 s of its test |
| `busy-boxes`, the audit of real processes, power cuts, other machines and the fuzzer | Still outside `make test` |
| The audit's excuses for a start's stall and for refusals after a power cut, and its longer `rekey` | Stand, and were not tried without |
| The dropped rider's bytes | Exact again |
| A block that comes twice | Still allowed, since a box that joins a group overhears it. The test now also holds each box to one copy of its own |
| The gatherer's order, and the urgent block's 300 ms | Stand, as the old ones cannot hold: a sender's blocks take turns, and its trains are 14 ms or more apart |
| A strained node reopens in 7 s, where it took 0.1 s | Stands at a strain of 70%, since opening at once made hubs collapse. The test now also holds an idle node to 1 s |
| `LinkMeter.DoesNotBlameTheLinkForABusyMachine` | Back, with the same losses, on the echoes of a real link whose two ends run late |
| A household's 10 s | Stands, and was not tried as it had been |
| The rebooted box's 1.2 s | Stands. The test's node has 3 streams, and another viewer's start holds what is free. A rebooted box that began at once there would have no lead, and [such boxes stalled](bug-rush-on-a-lone-node.md). So it waits for a start, for at most a second. Its admission is still held to 0.2 s |
| The flash sweep | Has its size 0 and its factor of 0.8, on a larger night. The small night is back too, with size 0, and with that factor for both sizes of flash. With no flash it is held only to beating the best cache: it takes 880 streams for 1,026, which is 0.86, and 2.0.0 takes 888. Nothing promises a fifth there |
| ThreadSanitizer's suppressions | Stand. They name only libraries that are not instrumented |

## Households through cuts, a restore and a new key

`households` now also cuts one, two and all access nodes from the store, restores it from a backup, and changes the billing key. An outage only puts
a deadline off, to 10 s after the store's return. `tests/test_audit_households.py` plants a fault for each rule.

**No run has yet kept every rule.** A run wants about three cores and ten minutes, and these had two, or a share of two. All were made before the cure of what they found.

| Seed | Size | Outcome |
|---|---|---|
| 1 | 27 households | The first try ended in a drain, for want of processors. The second had 1,194 sessions. In 4 households a resume during the restore undid `forget`. The limit on screens was late 14 times, 3 records said `lost` for boxes whose last save went unanswered, and a node that had restarted while cut off refused a subscriber 18 s after `unblock` |
| 3511 | 10 households | Ended when `status` did not pass for a minute |
| 3512 | 10 households | 439 sessions. `forget` was undone in 1 household. The limit was late 12 times, 3 resumes were refused for want of the store, and 1 resume and 2 records disagreed with the rules |

Saves took seconds in these runs, which would explain all but `forget` and `unblock`. That has not been shown on a quiet machine.

`places` kept its rules on seeds 3503 and 3504, with 234 resumes and 774 acknowledged saves. Seeds 3501 and 3502 shared two cores with other clusters, and gave no verdict: the store took over a minute to start.

## Easings between 3.0.0 and 4.0.0

| Easing | What was done |
|---|---|
| The checker counted each server fuller by the catalog's largest title, so one 4K title excused the waits of all | It uses the rate of the title that waits. No simulation in the tests turned |
| A service group counted as full by what its link was offered, so a node that wasted the link excused itself | Only what its viewers need counts. None turned |
| A box on a slow line need not share, which the promises did not say | They say so |
| `lone-node-came-back-in-two-slow-waves` was moved to the next seed | It has its own seed again, under the sanitizer too. The other seed still runs |
| The test of the buffer's room for guests checked only a price | A second test checks the film that is held, over 44 admissions. It allows for the cap on that room, so it asks less than the deleted one did |
| The store's tests were given 5 s for a probe, while ingest kept 0.5 s | Ingest waits 3 s. That has no test of its own |
| The address build left out the overload swarm and three tests of mixed rates | It runs six seeds of that swarm again, and one of the three. They take 80 s in all |
| It ignored every leak through libx265 | Only those of its three functions that allocate parameters. The first try named only one, and three tests failed. A small program showed that an encoder that is never closed is reported under either rule, by what FFmpeg holds for it |
| `run` was no longer compared with `plan` on a full buffer | It is again, with 800 viewers. It keeps every promise, and its plant streams are held to 5%. Its server streams are held to 10%: over 12 seeds `plan` lay 1.4% from `simulate`, with a deviation of 1.8% and a worst of 5.0%, so 5% would fail by chance. Four real runs lay within 1.5% |
| Seed 3 of `OverloadBySeed` had been deleted | It is back, and passes |
| The overload swarm excused every promise of time for the whole run | Only from a fault until the 25 s in which play must settle. On its 19 seeds the last breach came 19 s after a fault. `refusal` is still excused throughout: two seeds break it 106 and 192 times around their ramps, which was not traced |

### Marks that followed their seeds

A mark now comes off only when seeds 1 to 32 all pass, and each open case has a count of failures over them, which may only fall.
The counts were taken before and after the cures of links, hung reads and shared cores, and the second column is what the test holds.

| Case | Before | After |
|---|---|---|
| `tapping-skip-on-a-slow-line`, `one-of-two-small-servers-fails`, `lone-node-heals-late` | 32, 9, 3 | 0, and no mark |
| `box-starts-on-a-narrow-node` | 13 | 5 |
| `box-is-admitted-as-film-is-lost`, `narrowed-link` | 5, 5 | 3, 2 |
| `lone-node-came-back-in-two-slow-waves` | 3 | 1 |
| `two-nodes-fill-a-street`, which may no longer break `isolation` | 24 | 24 |
| `boxes-reboot-after-a-server-fails`, `lone-node-returns-to-a-scattered-crowd`, `liars-fill-small-servers` | 5, 22, 23 | 6, 23, 24 |

Three rose by one, which we take for chance, and did not trace. `wiped-lone-server` pins each of its 40 seeds, and none turned.
Four cases fail on all seeds or all but one, so they have no count: a cold start on full servers, and evenings 830198, 870015 and 840030. **The last had failed on 28**, and that rise was not traced.
The cases that judge a figure and no promise, `storm-then-failure` among them, have none yet.

## Changes to tests since 4.0.0

A model that had written none of them found four to question.

| Change | Answer |
|---|---|
| The tests of `capture extend` ordered again at any refusal | They do so only if the order really had under 10 s to go |
| The simulated store gave a node's saves of grants a random stream of their own, since a shared one turned pinned seeds of `wiped-lone-server` both ways | That keeps those seeds' luck, so we compared 100 fresh ones: 5 fail before the change, and 6 after |
| `LateKey`'s test of a late jump passed for half an hour, and is expected to fail again | Its cure caused a worse bug, and was undone |
| dash.js retries its manifest in every test | The manual now advises that |

Another model read the later changes, but not the counts above, which came after it.

| Change | Answer |
|---|---|
| Every test set Shaka Player's `stallSkip` to 0, so its default was not run | One case runs the default, and is a known issue |
| The test of silent connections allowed 10 s for 100, where it had 1 s for 8 | It has both |
| Evening 850991 and seed 15 of `box-is-admitted-as-film-is-lost` had come to pass inside a marked test, where they could fail again unseen | Each must pass |
| The added seeds of `narrowed-link` may break `refusal` | One did so before too. Its known issue now says so |

### Refusals for want of processor time

`759e1703` [eased `refusal`](bug-refusals-for-want-of-time-seemed-needless.md): a node's word that it lacks time excused "the service is full", if the kernel's counts agreed. A model that had not written it checked it.
**The easing was needed, and too lax.** Each of these excused a needless refusal, and has a test in `Processors.*` that failed first.

| Excused | Now |
|---|---|
| Four threads of a node in a pair, each working a tenth of the time, since they were summed | The busiest thread counts, or all threads over the cores that the node may run on |
| Servers that used 0.3 of 12 cores, beside boxes that used 10.5 | The boxes' time is taken off the cores, and nodes must fill 70% of the rest. The old test asserted this excuse, and now has the store in the boxes' place |
| A server that had been confined to cores of its own, by the load on the run's | Shared cores count only for a node that may run on as many as the run |

The new rule excuses nothing that the old one did not. These stand:

- One thread that works 35% of the time is still full in a pair, since its peer's failure would double that. Links are judged in the same way.
- Idle servers are excused by busy access nodes on the same cores, which a newcomer needs too.
- A history has how many cores a node may run on, and not which. Only `tests/short_of_time.py` confines nodes, and it ignores the verdict.
- "The service is busy" is still not judged.

We thought of counting a thread's waits for a core, as nodes do. That would excuse [a small node that misjudges its waits](bug-nodes-misjudged-shared-cores.md), which was a bug.

**Could it fail a timed test by chance?** `tests/test_run.py` and `tests/test_machines.py` assert a verdict on real processes, and `kvod crowd` is not judged for fullness. The runs of 40 viewers give a node too few to shut its door. The two of 800 can, so we ran their scenarios beside busy loops, and gave each history to both checkers, also as if from 32 cores.

| Cores; busy loops | Told "full" | Most that a node used in a second | Both checkers |
|---|---|---|---|
| (3; 0), (3; 1), (2; 0) | 0 | 0.21 of a core | Every promise kept |
| (3; 2), (1; 0) | 0 | 0.14 | The same violations, `isolation` among them |
| (3; 3), (1; 1), (2; 2) | 18, 20 and 55 | 0.11 | The same violations, `isolation` among them |

In a hub of three the old rule needed 0.47 of a core, so it never excused those tests, and the new one takes nothing from them. Friday's ramp on 12 cores was not run with the new rule.

The whole excuse was [later withdrawn](bug-refusals-for-want-of-time-seemed-needless.md#the-excuse-is-withdrawn).

## The last changes before the release

A model that had written none of them read each test that changed after 6208c133. It found no limit eased, and no test removed or newly expected to fail. It found the checker's `refusal` stricter than before, and accepted the new end of the dash.js test. It noted four small losses.

- The broadcast by RTP now blocks its abandoned players before `--keep` can erase the title, since a purge waits for their grants.
- When dash.js pauses by itself, the test seeks to the last frame to look at it.
- `Duty` no longer asserts that a twin does not wait for blocks. That rests on a condition in `Take`.
- The spool's test of a multiplex counts timestamps, and does not decode pictures.

## Changes to tests since 22d0cd7b

A model that had written none of them read each one up to 24e8497e, and ran nothing. These were weaker there, worst first.

| Change | What is no longer caught | What would restore it |
|---|---|---|
| A refusal for want of a server's time now says "busy", and `check_refusal` judges only "full" | The checker's code is that of 704a9876, but refusals that it failed there now pass unread. One holder's own word is enough. `AServerShortOfTime*` passes by that wording, and does not show that the server lacked time | Judge "busy" too: it is needless unless a node said `lacks_time`, and the kernel's counts agree |
| `APlayerHasFinishedOnceItHasStayed*` now sends heartbeats | A player with CMCD and none, which holds over 12 s, stays unfinished after it has seen the end. [That was chosen](one-gateway-holds-a-viewing.md), but it is an old bug that is back | Its old body as expected to fail, and a known issue |
| `OrdersToRecord.AreRestoredAfterTheCatalog*` calls off with `FINAL` | Its old case is today's `UNLESS_HEARD`. That has another mark, which is also the one that 5.0.0 wrote | Run it for both |
| `test_a_reload_goes_on_with_a_renamed_film_whose_name_another_has_taken` pauses, and presses Play | That a renamed, protected film goes on by itself | Reload with the state of its play, by `Page.reload_with` |
| `ServiceGroups.ExpectedToFailALargeTitle*`, which is new, needs one failure of any kind in 32 seeds | Its bug getting worse | A count of failures, which may only fall |

Four of them have been restored since. The player with no heartbeats has not.

- ["Busy" is judged](bug-refusals-for-want-of-time-seemed-needless.md#busy-is-judged-too) by counts of processor time, and one holder's word no longer refuses a newcomer for whom another has time and room.
- The restore is run for both kinds of call-off.
- The renamed film is reloaded with the state of its play, and must play with no click.
- The large title's first failing seed may break only `isolation`, in a film's first ten seconds. No count is pinned, since seeds turn with a message's size. Seeds showed stalls of up to 1.7 s and a gap of 11 frames, which is worse than was known.

`IsNotConfirmedByItsCopyWhereNoChecksum*`, below, now also requires the right answer once the suspect has started with an empty folder. The manual promises none before that.

These changed with a rule of the product, and are accepted.

| Change | Why |
|---|---|
| `hard/boxes-vanish.toml` gives the node 215 s, where it gave 35 | The limit is eased by just the 3 minutes that a hub already kept. `RoomIn.*` bounds them from both sides |
| Eight masters with no labels now share a tone, and the cinema's order is refused | The old samples fit both orders. The new test wants a refusal, and the right sound after it |
| `IsNotConfirmedByItsCopyWhereNoChecksum*` accepts no answer | It never passed, and it fails on a wrong answer. It does not ask that the store ever answers again |
| A test of `Bids`, those of `Duty`'s timed waits, and three that were expected to fail are gone | So are those waits. `Trail.*` demands every picture of the finished title. `RecordingModel` is unchanged, and knows no mends |
| `HlsViewing` and `PlayersRoom` have no connection; a tab's two records are one; a reload after a purge opens nothing; Forward plays the renamed film | Each asserts the new rule as firmly as the old |
| The page's model excuses 7 s for screens that begin at once, and 5 s after a look at the household | The first is the manual's. It finds eleven rules that are broken on purpose |
| Timed tests have cores of their own, and three suites run as one process each | No test has left any build. ThreadSanitizer has one suite more, and one suppression fewer |

The RTSP tests moved word for word, but for one that grew stricter.
The wait for dash.js's end differs from that of 704a9876 only by accepting its own event. The test then seeks to the last frame, and now always asserts that the played range reaches the end.

## Changes to tests since 24e8497e

Another model that had written none of them read each one up to 2680ab31, and ran nothing. The figures are [their author's](flights-that-only-added-load.md).
No passing test was deleted, marked or reseeded, and no limit was raised. One asks less: since e3ea3675, a title whose recorder stays dead is finished only after `disks-gone`. That is the manual's new rule, and the same pictures are checked. But the title no longer finishes by itself.

| Seeds that pass at 023fe61e | Verdict |
|---|---|
| Flights from swamped servers, liars, and the wait for the hub's word | Cures of traced causes. The first takes a wiped server from 8 seeds of 100 to 1. Its 4 s came from a sweep, in which 2 s failed no seed either |
| A narrow link, and a rebooted box's lead | Real rules that lower a rate: from 10 seeds of 16 to 2, and from 11 of 80 to 6. The two minutes of doubt rest on one evening, and a lone node was excepted because a test came 0.2 s late |
| A patch for a hole | The cause is real, but **its four blocks were chosen after a smaller limit turned other seeds**. 2 seeds of 4 still have the gap, so `NearlyFullServersGetTheirViewersBack*` passes partly by luck |
| `OverloadBySeed` 4, and seed 101 of `FullServers` | No cure is shown. The first was not traced, and seed 103 has the second's bug |
| `narrowed-link` and `lone-node-came-back-in-two-slow-waves` | Their tests are stricter. But both were reported to pass before these cures, a fall from 2 and 1 seeds of 32 to none is within chance, and the known issues no longer name them |

`MOST_FAILURES` was not lowered, so it would miss the loss of these gains. It allows liars 24 seeds of 32, where 3 of 16 now fail, and rebooted boxes 6, where 1 does.

**`refusal` is not as strict as at 704a9876.** "Full" and waits are judged as then. But a refusal on idle links that said "full", and failed, now says "busy", and passes in two cases:

- Every holder said that it lacked time, and reached 85% of a thread with a failed server's part. With two servers that is 43%, and with three 57%.
- Every access node of any one hub reached 85%, even if the newcomer's own hub was idle.

One second at that load is enough, from 3 s before the opening to 1 s after the refusal. An access node's own door is judged neither then nor now.

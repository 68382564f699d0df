# A slow member of the store was taken for a stopped one

Three timed tests failed once, in a full run on a saturated machine. We first suspected races in the tests, but each had a cause in the product.

## A member stopped for one that was about to resume

**How it showed.** `FlippedKey.AndItsCopyAreMendedByTheMemberThatRanThroughout` timed out. The sound member had restarted its etcd, and so lost the index that shows which key is true.

**Cause.** A running member stopped whenever it saw both others waiting. But every guard waits for a moment as it starts, even one whose disk the running member vouches for, which would then have made a quorum with it.

| Option | Why not, or why |
|---|---|
| Start the test's members in turn | An operator's restart would still stop a sound member |
| Stop only after some seconds | It delays every comparison of logs, and a slower guard still loses the race |
| **Keep running for a member that can resume** | Chosen. One rule, `vouches_for`, decides both that one member may start and that the other stays |

The running member also calls the roll again before it stops, since a seal can be used up during one call. If the other never starts, the member still stops after a minute without a quorum.

**Run.** `OneBadMember.ThatIsSlowToResumeStopsNoOther` delays each of the guard's connections by 600 ms. It failed before the change.

## `kvod status` called a busy member down

**How it showed.** `test_a_member_whose_disk_hangs` lost `member_not_serving` at one poll. With the cluster and 24 busy loops on two cores, one poll in six said `member_down`.

**Cause.** `status` gave other nodes 3 s to answer, but a member 0.5 s, with a TLS handshake in it. The manual's remedy for `member_down` is to start or move the member.

**Fix.** A member has as long as any other node. The price is that `status` takes 3 s while a member is frozen. The crowd's survey keeps the short wait, as it is due every second.

**Run.** `test_a_member_that_is_slow_to_answer_is_not_called_down` failed before the change.

## An ingest that only copied took more than 30 s

We guessed that each case of `tests/network-faults` spent its time encoding a film. That takes 0.4 s of processor time, and ingest copies the result.
But ingest took 14 s, as it decodes and examines each of the 6,000 pictures.

| Change | Its gain |
|---|---|
| The comb detector, 40% of that time, is compiled at `-O3`, where GCC 12 vectorizes it | Its loop alone takes 0.3 ms for a picture of 1280x720, where it took 9 ms, and gives the same sum |
| The cases' film is 96x54 and not 320x180, at about the same bit rate | Ingest takes 6 s of processor time, where it took 14 s |

**What it leaves.** With a dozen clusters and stores on five cores, that ingest still took more than 30 s. It makes about 39,000 context switches, as the decoder and the scaler hand each picture to their threads, and we believe that each then waits for a crowded core.
We left the numbers of threads alone, since we had not shown that an asset's bytes stay the same with fewer.

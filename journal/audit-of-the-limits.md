# Which known issues are limits

A loss, wrong answer or hole may leave the known issues for the manual's limits on one of two grounds: it takes more faults than are promised, or nothing can tell its cases apart.
A model that wrote none of the code or the arguments judged them against the promises and the manual, and looked for a cure or a cheaper trigger. This was reading: no row was run again.
The arguments are about [the store, clocks and ingest](limits-of-the-store-clocks-and-ingest.md), [recorders](what-a-recorder-cannot-know.md), [gateways](what-a-gateway-cannot-know.md), [room](one-account-of-room.md#two-wrong-answers-that-stay) and [boxes of 3.0.0](a-place-for-each-screen.md#later-ffplay-and-boxes-of-300).

## Moved

Each keeps its test, which is expected to fail.

| Row | Ground | The best case against it | Test |
|---|---|---|---|
| A resumed snapshot of a member's memory loses a save | Both. All three members have a fault | A live migration does not go back in time, so it takes an operator's deliberate act | `ResumedSnapshot.ExpectedToFail*` |
| A wrong clock misdates records at a cold start | Both | One power cut and one flat battery could do it, while just one server is up. That is still the failure of every node, and no record is lost | `Outage.ExpectedToFail*` |
| A recorder with a wrong clock misses or misdates a programme | Faults | The argument counts five. One cut can hide all members, so four will do: that, the clock, a restart and the twin. The servers' date would help, so "nothing can tell" is not accepted | `ASpool.ExpectedToFail*` |
| An old disk helps to change a block | Faults | The argument counts four. A voter may lack the newest block with no fault, so three will do: the old disk, the third away, and the recorders' restart. Waiting for the third would cure it, as in the store, but would halt a live programme after two failures | `Seat.ExpectedToFail*` |
| A rebooted box is a newcomer | Both | With one copy of the title it takes only two machines, or one if they share it. Nobody who knew is then left | `Registered.ExpectedToFail*` |
| An ended viewing begins again after its licence | Both | A power cut of the core, with one member left off, supplies most of the faults at once. The gain is one film that was begun lawfully, for under 12 hours | `Viewing.ExpectedToFail*` |
| A plain HLS player is saved early, or as finished | Cannot tell | None found. Both players ask for the same segments at the same times | `HlsViewing.ExpectedToFailAPlayerWithNoReports*` |
| A returning seek with CMCD's version 1 | Cannot tell | A seek far from the saved place shows that it was one, but not when. Its own screen keeps the place | `HlsViewing.ExpectedToFailAPlayerWithCmcd*` |
| Plain players that have left keep their room | Cannot tell | hls.js has a heartbeat, and its end is a sign. But a lost line ends that too, and a silent box keeps its room as long | `PlayersRoom.ExpectedToFail*` |
| A frozen box of 3.0.0 counts for the household | Cannot tell | A gap in its saves is a sign, but a lossy line makes the same one. Its code cannot be changed | None |
| A first licensed movie comes before its sidecar | Cannot tell | None found. It is the README's first ingest | `Decisions.ExpectedToFailACatalogs*` |
| An old sidecar with a new date adds a label | Cannot tell | Adding no label is safer, but was tried, and breaks every honest change of category | `Decisions.ExpectedToFailOnlyTheOperator*` |
| Shaka Player skips 0.1 s when it is held up | Cannot tell | `report.js` stops the same skip in hls.js. But it is not handed Shaka Player, and the gateway neither sees the skip nor has a way to forbid it | `test_shaka_player_skips_no_film_*` |

## Left as known issues

| Row | Why |
|---|---|
| A mend misses a gap | It does take several faults. But the manual promises each picture that a recorder's disk holds, until the operator says `disks-gone`, and an unmounted disk breaks just that. Its own page names a cure, which nobody has tried |
| RTSP describes another master | The argument holds for a replace. It does not for a name that another film has taken: that needs no fault, and the cluster knows that the viewing has ended. Asking needs no opening, as `Recall` and `ListUnfinished` show |
| Play after a short sleep counts for the household | The two histories differ: in one, another screen opened the film during the silence, and the store knows it. The rule for boxes of 3.0.0 uses just that evidence |
| Shaka Player shows no subtitles in a very short film | The fault is the player's, but it takes no failure, and a playlist was found that avoids it. To decline that playlist is a fair choice, but neither ground |

## A trial of the newest parts

The same model then tried these on real processes, on two cores, mostly once each.

| Part | Tried | Found |
|---|---|---|
| Every port | Slow, half-closed, oversized and junk requests, `HEAD`, TLS with no certificate, 400 silent connections to each during an ingest, and restarts with connections open | Nothing. A stranger who sends a large head or body gets a reset in place of an answer |
| Descriptors | Ten to spare, and 100 connections to each port, for 7 s | **A store member aborted,** as in 5.0.0. Asio throws when it cannot open its own descriptors, and the guard's pulse catches only kvod's errors. With that cured it exited 4 s later, as it could not rewrite credentials that it could not read. It now waits both out: `test_a_guard_outlives_a_want_of_descriptors`. Other nodes recovered |
| Proxies | 19 sets of forwarding headers, and a licence's address through both of two gateways | Only the first line of a repeated `Via` or `X-Forwarded-For` is read, so a client's empty one hides a proxy that adds a second line and shows no other sign. It exposes only that client's token, and was left |
| Purge | The viewer's node cut from the store, or restarted | **Both erased the film.** [The first is cured](a-purge-asks-the-nodes-for-their-grants.md), and the second is a known issue |
| A member that is a copy | As it started, each member in turn was killed, each other one wiped, and then all were killed, under writes | None of 39 acknowledged writes was lost. Writes waited for the third, and `kvod status` passed within 5 s of its return. The copy was a moved folder: one that the leader sends was not tried |
| `titles describe` with ids | Ids of other and of retired films, both Unicode forms, a repeated ingest, a restore, and two recordings of one name while on the air | Nothing |

**Wrong guesses.** An emptied member was expected to be a copy, but a young store sends it only the log. And the purge's first test passed on the faulty program, since it dropped only what the node sent, and the retirement still arrived.

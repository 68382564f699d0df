# A recorder that had restarted wrote slates too soon

**Found by** a model, by reading, while tracing two known issues: frames lost when recorders were killed on a starved machine, and an old disk that votes.

**How it showed,** on real processes. One recorder was stopped for 10 s while the other restarted. The title had slates for pictures that the stopped one had in its socket.
In the second case one voter came back with an old copy of its log, one had been away, and the third was down. Restarted recorders had the first two choose blocks that were chosen already.

**Cause.** A recorder that was not listening took its ignorance for a dropout. A rival's bid lapsed after 3 s of silence, and any two voters were believed.

**Fix.** Such a recorder says in its bid that it joined late. Against that, a silent rival's bid lasts 30 s. Its proposals do not count the promise of a log that was read back from a disk, unless all three voters answer. Both waits end after two minutes. At first `capture disks-gone` did not end them, and the model of orders found a recording that stood still.

| Considered, and not built | Why not |
|---|---|
| Doubt a restarted server for ever | Two voters cannot tell an old disk from a plain restart. A power cut that kills one server would halt the recording, and lose the rest of the feed once the backlog was full |
| Doubt it for every recorder | One restart beside one absence would stall all viewers at the edge, to stop a recorder from writing the pictures that it heard |
| Keep the backlog on disk | Recorders have no folder of their own. Two that are behind, and are both killed, still lose it |

**Cost.** If both recorders die and only one returns, the edge stalls for up to 30 s. After a power cut from which a voter does not return, it stalls for two minutes.

**Tests.** `test_a_recorder_that_restarts_waits_for_a_twin_that_is_held_up`, `test_an_old_disk_and_one_that_was_away_wait_for_the_third_voter`, `Bids.*` and `OldLogs.*`.

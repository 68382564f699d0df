# Recordings went to servers and recorders that were not there

**Found** by models that tested 4.0.0 on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After two servers were replaced, all 900 pictures were lost | Voters came from the recorder's cluster file | They come from the store |
| With two of five servers dead, up to 5 of 8 orders stored nothing | A server counted until `gone_after_s` | It must answer a roll call, and have room |
| `drain` halted a recording that had lost a voter | Only `--remove` looked at votes | A voter that is away for 10 s is replaced, and `drain` calls the roll |
| A replaced recorder left its orders with one, and `status` passed | Recorders were fixed at the order | Each holds a claim in the store. A spare takes an absent one's feed, or `status` fails |
| A feed was dealt to a recorder that lacked its address | The desk knows one address of each | Each recorder says whether it can hear its feed, and they swap. `localaddr` names a network |

[A vote needs a seat](a-vote-needs-a-seat.md) has the design, its cost and what we got wrong.

**Tests.** In `tests/test_capture_faults.py`: `test_voters_are_*`, `test_a_voter_that_stays_away_*` and `test_a_spare_recorder_*`. Also `Duty.*`.

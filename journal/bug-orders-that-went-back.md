# Restores, renames and commands at once undid orders

**Found** by models that tested 4.0.0. The loss of the store and both recorders was a known issue. [An order never goes back](an-order-never-goes-back.md) had covered only those under way.

| How it showed | Cause | Fix |
|---|---|---|
| A restore cut a live edition from 840 frames to 12, or lost its `--keep` | Recorders forgot a finished order | Every recorder remembers every order, and puts it back |
| With that cure, `--keep` was still lost if the recorders restarted too | Only the order named the ordinary edition | Finishing finds it in the film, as the one with no master |
| A restore revived an order for the wrong channel, and dropped its correction | `stop` left no trace | The order stays, marked as called off |
| With the store and both recorders lost, chunks never became a film | Only those had the order | Voters keep a copy, without its key |
| After a rename, `capture stop` ended the wrong programme | It went by the order's name | It goes by the catalog's |
| Of 20 extensions, 16 counted, and one name got four orders | Both were worked out before the transaction | They are worked out in it |
| `--keep nan` erased the title at its end | A NaN passes any range | The parser refuses what is not finite, for every real option. A stored NaN means to keep |

**Cost.** An order that is called off stays in the store, unlisted, until a day after its end.

**Tests.** `test_a_restore_undoes_*` and `test_commands_go_by_*` in `tests/test_capture_faults.py`, `test_an_order_outlasts_the_store_and_both_recorders_with_no_backup`, and `tests/test_numbers.py`.

# A held order outweighed too much

**Found by** a model, as a tester, on real processes, in our fix of `capture stop`.

| How it showed | Fix | Test |
|---|---|---|
| An order was called off before its start. A recorder that was cut from the store heard the feed, and the whole programme was published | A call-off from before the start is final | `Duty.NothingThatIsHeardOutweighs*` |
| A restore brought back a purged recording's order. It stayed `held`, and `stop` did not clear it | A recorder holds nothing of an order that no wait would let it record | `test_stop_clears_an_order_that_a_restore_brought_back_after_its_purge` |
| A recorder restarted while the servers were down. Ten titles of twelve then began 17 to 19 s late | Each notes from when it holds the programme, and the later waits up to 30 s for the earlier | `Duty.TheRecorderThatHoldsTheEarlierStart*` |

**Cause.** "Held" was one bit. It said neither from when a recorder had the feed, nor whether that could ever be stored.

**Cost.** A recorder that starts after an order's start lists it 3 s later, or 30 s if its twin held more and has died.

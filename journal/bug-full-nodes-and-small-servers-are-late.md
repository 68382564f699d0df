# Small nodes and servers that are full still miss deadlines

**Found by:** A model, in fresh evenings of the swarm. All are still open, and none gives a wrong answer. Figures are simulated.

**Stalls on a full access node.** In 870015, 870113, 880027 and 880062, nodes of 33 to 138 streams have admitted crowds that shared. A storm or a peer's failure fills them with leases, and they send 95 to 100% of their budgets.
Lines lose 4 to 9%, and viewers stall. In 870113 that goes on for two minutes, with some gaps, since the peer stays down.
We take the cause to be repair that has only its lease, and no spare. That is worst at 24 kbit/s, where one packet is a whole block: at 300 kbit/s 870015 passes on three seeds, and 870113 has one violation in two seeds, for 2,516. More headroom would admit fewer on every node.
On long lines there was a second cause, [which is cured](repair-that-came-twice.md). 880062 now passes, and 870015 and 870113 still fail.

**Small servers.** These were traced only so far.

| Evening | What happens | What is known |
|---|---|---|
| 870082 | One box resumes 7.6 s after one of two servers of 66 streams dies | It moved to the other node meanwhile. The survivor turned down the feeds at its place for seconds, with up to 56 streams reserved |
| 880009 | One jump waits 4 s in a storm of 249, for the last two of them beside room | Three of five servers were full |
| 880077 | Newcomers are admitted while jumps wait 21 s for full servers | It passes with no flash. A node does not hold back a newcomer whose film is on its drive for jumps that wait for servers, and the checker does not know what is on a drive |

**Tests.** `test_an_evening_with_full_nodes_and_lossy_lines_has_no_stall` and `test_an_evening_on_small_servers_keeps_its_deadlines`.

**Not traced.** After the fixes that those evenings led to, 5 of 326 fresh ones fail. 890196 is [an early refusal on a tiny buffer](bug-evenings-that-still-fail.md), by its look. 890009, 890132 and 890280 have stalls or gaps around a narrowed link, and 890228 has one stall beside 62 liars. `test_an_evening_with_a_narrowed_link_keeps_its_promises` has those three. 880034 passed before those fixes, and we suspected them. But of 12 seeds of its scenario, 5 fail before them and 4 after. Its gaps come just over 5 s after [a lone node's return](bug-rush-on-a-lone-node.md).
In variant 9107 of the audit's `grey` one viewer stalls for 0.7 s, while a node drops large packets and a server is cut off.

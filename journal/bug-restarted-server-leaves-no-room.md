# A server's restart spent the room for the next failure

Found by a model, as an independent tester of 2.0.0.

**How it showed.** One server of a full cluster was down for 3 s. Its streams stayed on the others and newcomers filled it again. When another was killed, about 12 viewers lost their picture for good.

**Cause.** Each server kept room as if the others ran as many streams as it did.

**Fix.** Servers say what they have leased and what they have free. An access node refuses newcomers unless the others could take the streams of any one. Streams are not moved back: new ones go to the emptiest server.

**What failed, and wrong guesses.** The same test among one title's three holders would hold a large cluster to two thirds of its capacity, though a dead server's streams spread over all the others. So it is made over all servers, beside each one's own room for the titles that it shares.

**Cost.** 96 watch in its test, where 118 did without room for a failure (simulated).

**Test.** `tests/scenarios/old-bugs/restarted-server-left-no-room.toml`.

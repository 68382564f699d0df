# A restarted access node had forgotten its limit

**Found by:** A model, on nine virtual machines with links of 300 Mbit/s. See [leases on real links](real-links.md).

**How it showed.** A node came back from a power cut and admitted the waiting newcomers before its own viewers came home. 355 viewers became 416, and 75 stalls and 168 frames in gaps followed.

**Cause.** What it had measured was only in memory, so it offered its whole budget, to newcomers and to the hub's account.

**Fix.** It keeps two numbers in the file `limits`: the streams that its link carries, and the viewers with which its processors were full. The first is tried and lapses like any finding.
The second holds while its own viewers are away, and they count against it. That also covers a node that was only paused.

**What it does not cure.** The 36 stalls after a halved link in the same run. A node still has no ledger for its link's other direction, which is suspected there. The nine machines were not run again.

**Cost.** A node whose link was mended while it was down takes up to 15 s to use its whole budget. One that has a limit writes a small file, at most every 5 s.

**Tests.** `narrow-link-remembered` in tests/test_hosts.py, and `Processors.KeepThePlacesOfViewersWhoAreAway`.

# A household's limit waited behind a failed peer's viewers

**Found by:** A model, as an independent tester of 2.0.0, left it as a lead. Another model reproduced it.

**How it showed.** With 4,000 adopted sessions to report, a new session with a higher subscriber's number was reported 6 s later, where the limit on screens should hold within about 2 s. While answers were lost or took over a second, only the lowest 625 numbers were ever reported.

**Cause.** A node sends 25 reports every 40 ms and repeats each after a second. Every round began at the lowest number.

**Fix.** A round goes on where the last one stopped. Half of it is offered first to households with a new session. All of such a household's reports go together, since a new session that overtook the report of a lost one would displace a bystander.

**Cost.** None.

**Test.** `Reporting.*`.

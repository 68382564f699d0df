# Answers to waiting boxes flood a service group that has lost multicast

Found by a model that tested real processes. It is still open, and no cure has been tried.

**How it shows.** A group of 100 streams of 200 kbit/s, with a crowd of 240 on three nodes, loses multicast. Leases stay under 91, but the link drops about 5,000 packets, and 31 of 40 neighbors stall. At 800 kbit/s nobody was harmed.

**Cause.** I counted what three nodes sent by kind, in virtual time at 100 kbit/s. Film stayed near 100 streams. Session messages rose from 3 streams to 123 for 15 s: 11,000 datagrams a second, to about 200 boxes with no stream.
By reading, such a box hears no beacon, so it probes its node at each silence, and it asks both peers afresh every 0.4 s. Each Want is answered, outside any lease. So the tester's other suspect, repair, is innocent.

**What to try.** Let a box that is told "full" by every node back off, or let a node answer such boxes from an allowance for each group. The second would cover released boxes too, but they take an unanswered node for deaf.

**Test.** `KeptRoomInAWideStreet.ExpectedToFailAnswersToBoxesThatWaitFitTheLinksMargin`.

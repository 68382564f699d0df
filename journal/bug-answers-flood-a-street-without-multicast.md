# Answers to waiting boxes flood a service group that has lost multicast

Found by a model that tested real processes.

**How it shows.** A group of 100 streams of 200 kbit/s, with a crowd of 240 on three nodes, loses multicast. Leases stay under 91, but the link drops about 5,000 packets, and 31 of 40 neighbors stall. At 800 kbit/s nobody was harmed.

**Cause.** I counted what three nodes sent by kind, in virtual time at 100 kbit/s. Film stayed near 100 streams. Session messages rose from 3 streams to 123 for 15 s: 11,000 datagrams a second, to about 200 boxes with no stream.
By reading, such a box hears no beacon, so it probes its node at each silence, and it asks both peers afresh every 0.4 s. Each Want is answered, outside any lease. So the tester's other suspect, repair, is innocent.

**Wrong guesses.** Letting a box back off when it is told "full" changed nothing, since a node never says that for a service group. Nor did backing off after 2 s with one node, since these boxes keep changing nodes.
A count of the Wants by state showed that the probes were few. Most were repeats of a command that was not yet granted, which begin at 30 ms afresh with each trial and each new command.

**Fix.** A box with neither a picture nor beacons repeats a command that has been answered twice a second, and allows as long a silence. In the test, answers fell from 10.9 streams to 4.9, where the link's margin is 9.

**Cost.** Such a box notices a dead node, or a grant whose answer was lost, up to 0.5 s later. Released boxes still ask as often as before.

**Test.** `KeptRoomInAWideStreet.AnswersToBoxesThatWaitFitTheLinksMargin`.

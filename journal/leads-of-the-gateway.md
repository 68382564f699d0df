# Leads of the gateway that were no bugs

A model tried each on real processes.

| Lead | What showed |
|---|---|
| The gateway is slow to end on SIGTERM | It took 0.1 to 0.2 s in seven tries: idle, in or after an HLS viewing, and idle with the store frozen. With a viewer and the store frozen it took 5.1 s, which is its box's wait for the last save. The manual now says so |
| A fast-forward runs out unseen in a short cut of the line | The page's line stalled for 7 s near the end. The place stayed where its picture was, and the film was finished only once the page had shown the rest of the scan. After a reset it played on from its picture. An unplugged RTSP player kept its place too, though its record's `reason` was `end` |
| mpv leaves a `displaced` record of 0 s | It opens the master playlist twice, and each opening is admitted. Both records are true, and the manual says so |
| A lost RTP packet is not repaired or told | RTP has no repair, and the gateway hears of a loss only seconds later. The manual gives it as a limit |
| The console shows no restart of a store member, and has no field for its password | Neither is promised. A member that is down is shown as such |

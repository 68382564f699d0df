# A record states only what is known

An hls.js viewer who stalled five times was recorded with no stall, and a paused mpv as having watched 30 s, to the end. A modified box could be sent a whole film and be recorded as watching none.
`records --since` left out, with no word, any session that had begun over 48 hours earlier.

**The rule:** each figure comes from whoever can know it, and is absent if they have not said.

## What was sent

| Option | Verdict |
|---|---|
| Count each receiver's blocks in the sender | Exact, but it is work for every member of a group at every block, on the path that sharing keeps free of such work |
| Count the time for which a command to play stood granted | Chosen. Film is sent at the speed of play, and the cost is an addition for each control. It leaves out each jump's lead of 2 s |
| Carry the sum from node to node in the box | A modified box would carry 0 |
| Keep each node's count under the date at which the session came to it | Chosen. Reports still merge in any order. Beyond 16 stays the earliest two are folded |

A node that dies loses up to a minute of its count, so the box's own count is the floor. A box can raise its own bill that way, and never lower it.
The node's last count goes to the store in one report with the box's last word, so no write is added.

On real processes, a node that was cut off for 2.3 s made sessions of 10 s into records of 15 s. It counted on while its boxes played at a peer and tried it again, or until a late `Leave`.
A node now counts only up to the box's last `Want`, and leaves out up to 10 s in which the box was only trying it. To cap the sum at the session's length would not have helped a viewer who had paused.

## Finding records by their end

Records lie under the hour in which they began, because every node must write one session to one key.

| Option | Verdict |
|---|---|
| Read every hour | Right, but last night's billing would read 35 days where it read 3 |
| Nodes mark sessions that pass 48 hours | Records of earlier releases have no mark, and a backup would have to carry the marks |
| Whoever packs an hour notes the date; a reader passes over an hour with an early enough date and no loose key | Chosen. A missing note costs only time, so old and restored stores are right as they are |

## One clock

Tokens were judged by each node's own clock, and blocks were dated by the operator's machine. Both now go by the store's, as saves and licences did already.

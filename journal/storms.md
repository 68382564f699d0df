# Storms

## The problem

On match-night, 6,000 of 10,000 viewers of one title scan back within ten seconds, and later 6,000 skip back by up to ten
minutes. The title lies on three servers, which have about 100 spare streams each. The design was history behind a crowded
stream. The first plan had a control p99 of 58 s.

## What it took

The figures are planned. "Alone" is the match's audience with no other viewers.

| Step | Result |
|---|---|
| History only | Each scan held a server reservation, and 6,000 do not fit. p99 58 s |
| Scans that begin within 20 s of film share reservations, one for 40, and the node keeps their pictures for 8 s | p99 still 58 s |
| The planner stopped charging a server for bursts that came from the synch buffer | The rest of that figure was the planner's own error. Alone: p99 251 ms |
| A box's kept film counts only within two boxfuls of the target | A patch merges into nothing, so a rewind of ten minutes had kept a stream for ten minutes. Alone: 506 streams in the second storm's worst minute, then 270 |
| Nothing is cut out of a crowd's history | A short patch that ended inside the history had cut off all behind it. Alone: 14 streams |

The first two steps were taken on one wrong belief, that the 58 s were all real. The count of delayed controls was 205,
which should have said otherwise at once. Sharing the scans' reservations was still needed: the run before it broke the
refusal promise 158 times, by a check that was then also too crude, and refused 407 sessions against 75 after.

A crowd also merges as one now, by its ring running into the next. One by one, its riders would have left the history behind.

## Why not more copies of the title

They would spread the storm, but a copy takes minutes and a storm takes seconds. With history the storm does not reach the
servers at all, and the most watched films are held whole at the nodes. So every film has three copies.

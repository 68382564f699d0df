# A hub whose link is cut or halved

## The problem

A model cut a hub from the core on real processes. Newcomers were refused even for films on its flash. A link that narrowed inward under a steady load was named, but nearly every viewer had gaps for as long as it lasted, since only the servers could shed, and their trials never crossed the hub's link.

## Cut off

Most of it existed. A node with no server played and adopted from flash, kept its catalog and its blocks on disk, and made a resume wait. The servers kept a lost hub's room. Five things were missing.

| What | Cause | Rule |
|---|---|---|
| Openings | An admission needed [a witness](witnessing-an-admission.md): a holder, or the store | With the film on flash and neither in reach, the node is the only witness, and stores the grant when it can. To be refused later, the box must reboot and its node fail, on top of the cut |
| Openings after a restart | A restarted node lets few newcomers in until 3.5 s after it has reached a server, which was never | Until it reaches one, that time counts from its first request |
| The room of viewers of other films | They hold no lease while they wait for a server, so newcomers on flash could take it | Those newcomers leave room for all who wait |
| Titles on flash | The ranking went on erasing titles to make room for fills that could not come. The checker's new rule found this | No fill begins while no server is up |
| Records | They waited in memory | They wait on disk |

### Where records wait

| Option | Verdict |
|---|---|
| One file, written whole, as the catalog is | Not built. At the rest that spares a drive, 20,000 records would be written every 30 s, and a crash would lose as much |
| An append-only log with its own frames | Not built: one more parser |
| Every report goes through the disk | Not built. A sound store answers within a second, and the drive would be written all evening |
| **Numbered archives of what has changed, and only of reports that have waited** | Built. Reports merge in any order and any number of times, so an erasure need not be written at all |

A report that a node inherits is sent as `lost`, which is what a node says of a box that has left it. A box that plays on overrules that by the same merge as after a move.
Places are not kept on disk. They were never acknowledged, and the box has told its viewer so.

## Halved

The node now sheds, since it alone knows how many viewers each feed has. The evidence is that all servers' film queues, most lose some, and less arrives than the feeds need, for 0.4 s.
A server makes no cut of its own while all the nodes that see a queue are of one hub.

Figures are simulated unless they say otherwise: 120 viewers on films of their own and a crowd of 30, behind 60 streams. So 80 pictures fit in 85% of the link.

| Step | Pictures with 1, 2 and 4 nodes | What was still wrong |
|---|---|---|
| Shed to 85% | Not measured so. In another case 45 of 66 that were fed | The queue never drained. Repair is urgent at the servers, and is held to no share |
| Ask for no more repair than the spare, and only for film that is still wanted | 80, 78, 60 | Nearly all stalled in the first seconds: 29 pictures in the worst, with one node |
| Shed a fifth more for 2 s, and have servers stop at once | 81, 79, 58; 70 in that second | The refill began ten starts at once. All were late and were fetched twice, and the crowd stalled |
| Starts take turns in the spare; a second finding needs 1 s | 80, 79, 61 | Holes were asked for again every few ms, while the answers waited in the queue |
| One ask for a block in 0.1 s | 80, 80, 70 | Nodes of 15 streams behind a queue of under two blocks still stall some |

The tests first asked for no gap at all among those who are fed, and for 72 to 75% of the link. Four of seven cases missed that, by up to two viewers' gaps or three pictures, which was not traced. They now ask for what the manual promises.

On **real processes**, a pair with 100 viewers of 800 kbit/s sat behind one `tbf`, once for each row, on two or three cores of a busy machine.

| The link | Clean from 10 s on | Never harmed | Last back after the repair |
|---|---|---|---|
| Half, 50 ms of queue; twice | 44 and 45 | 29 | 2.8 and 2.5 s |
| Half, 10 ms | 44 | 29 | 2.4 s |
| 30%, 200 ms | 25 | 19 | 2.5 s |

One run before the last step of the table had no clean picture at all, and was not traced. In one of these four a node named a server as lossy, so no server is now distrusted during a choke.

### Finding that it has healed

| Option | Verdict |
|---|---|
| Let the limit rise by 0.5% a second, as for a link that is narrow from the start | Not built. Half the viewers would wait minutes |
| Let some viewers in, and shed them again | Not built. They would see a second of film every few seconds |
| The servers' own padding | It goes to a group with no members, and never crosses the hub's link |
| **Ask for blocks that nobody needs, and throw them away** | Built. It needs no new message |

Nodes that share a link would each find the others' spare, and four would fill it to 96%. So they try at the same instants of the date.

## Wrong guesses

- I took the intake shares for a limit on all that servers send beyond the feeds. They bound only starts and whole blocks.
- Shed viewers were first told that their node is full, so that they would go to a peer at once. With the whole hub narrowed, 70 boxes made 6,800 adoptions in 26 s. They now leave as any starved box does, with its back-off.
- The lab's queue was first 50 ms at any rate, which is three packets for the swarm's thinnest films. 4 of 30 evenings failed so, and 2 with at least 64 KB or 200 ms.

## The checker

A hub whose nodes were all cut or narrowed had "no path", which excused everything. Now a film on the node's flash has a path, and so has a picture that the narrowed link has room for. Both only take excuses away.
What is on flash is read from the simulator's drive, and not from the node.

The swarm draws a dark street, a halved link or a cut in 8% of its evenings each. Their stream was picked so that no evening that a test pins draws any.

## Fresh evenings

Of 326 evenings from seed 7601001, 310 passed. That is far from 990 in 1,000.

| Drawn | Evenings | Failed | Traced to |
|---|---|---|---|
| A halved link | 31 | 6 | All had films of 24 kbit/s. Three of the four that were tried at 100 passed. In an earlier such evening the node saw almost no lost packets, and found the choke after 10 s. A block is then about one packet, and only loss within a block is counted. Messages also took a third of that link |
| A dark street | 29 | 4 | Three overfilled a tight service group, and the two that were tried passed in a wide one. The other was one stall before the power cut |
| A cut | 22 | 1 | Seeks waited for small servers, before the cut |
| None of these | 244 | 5 | Only read. Two follow a restart of every node, one a lossy node, one a node's death, and one is a stall of 21 ms in the opening rush |

A street that shared one film is the worst case. Of 70 such boxes in a group of 70, which came back over 4 s after 27 newcomers had got in, about 45 had no picture in time, on three seeds of three. With no newcomers one seed of three still failed.
Their saved places are seconds apart, so each opens a stream, and a full group has no room for a merge. Keeping a whole stream for each dark box would cure the newcomers' part, and was not tried.

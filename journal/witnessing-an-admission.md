# Who else knows that a viewer was admitted

## The problem

An admitted viewer is never refused, even after a reboot, which loses the box's ticket. Two parties could vouch for such a box:
its access node, and the store once the first save was in. So for a tenth of a second, or for as long as the store was out of
reach, one node alone knew. The audit met that in `simulate-blockbuster-5` and `simulate-turmoil-1183`, and the swarm in seed 3944.
The manual stated it as a limit.

Any cure in which the box is told first and somebody else later only shortens the window. A second machine has to know *before* the box does.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Save to the store before admitting | Every start waits for a batch, and for an election when the leader fails. With the store down, either nobody starts or the window is back |
| Admit any resume that cannot be disproved, while a peer or the store is out of reach | A real box opens nearly every film by resuming, so every newcomer would get in, just when the room for a failure is needed. Scenarios open at a frame, and would have hidden that |
| Take the store's record of a recall as a sign | A box that was refused has recalled too, and would get in by asking twice |
| Tell a second access node | Access nodes have no links to each other, and a cluster may have only one |
| **Tell the servers that hold the title** | Chosen. The links exist and are reliable, a start usually needs a server anyway, and the store may be down |

The node tells every holder, and keeps back the grant, ticket and key until one answers. It tells them after policy's grant and not
beside it, so that a refused newcomer leaves no trace even if the node dies. Nothing rests on what a box claims, and boxes did not change.

We first meant to ask the servers during the recall. But a node that is cut from the servers can still reach the store, and would
have answered "unknown"; making it keep silent would have stopped first saves whenever a title's holders were down. So the question is
put at the last moment, before a refusal. That also costs a cluster with room nothing.

An older server never answers, and waiting to find that out would slow every start during an upgrade. So each link frame now names its
sender's revision.

## What the sweep found

The three records passed at once, but that proves little: the new messages change which packets are lost. So we drew small full
clusters in which a box reboots about 80 ms after its admission. Each has one fault of any kind near that moment, 1 to 5 servers, up to 8% loss and
25 ms on the core, and in 3 of 10 the store out as well.

| Simulated | Draws | Rebooted box refused |
|---|---|---|
| Before, 8087fd2 | 5,000 | 646 |
| With witnesses, 59901c5 | 5,000 | 21 |
| With the mend below, 04759f1 | 10,000 | 0 |

All 21 had one server, which was down, and the cure itself had caused them. The box's own node knew it, but waited for a witness to the *new*
session, and sent the box elsewhere meanwhile, where there was nobody to ask. A session that takes over a witnessed one of the same
title now does not wait. `reboot_test.cpp` keeps a grid of such timings; 62 of its first 144 failed on the old code.

## The cost

| Simulated | 8087fd2 | 04759f1 |
|---|---|---|
| `friday-small` at 60 kbit/s: start, median and p99 | 50.9 and 322 ms | 52.2 and 326 ms |
| Swarm seeds 321 to 2,320 that fail | 4 | 2 |

A refusal comes one trip to the servers later, or 0.3 s later just after a holder has died. `plan` does not count these messages: three for
each holder in a viewing, and two for a refusal. `upgrade-1` from 8087fd2, on real processes, kept every promise.

## What is left

- A box is still refused if its node, and every holder that had heard of it, fail before its first save is in.
- While a title has an older holder the node does not wait, so the window is open until the servers are upgraded.
- A box that closes while the store is down sends no closing save, so the servers vouch for it, on that title, for up to 6 hours.

# Does the swarm catch bugs?

A swarm that passes proves little unless it would fail on broken code. We planted eight bugs, one at a time, in a copy of
commit 27a0473, and ran seeds 1 to 300 on each.

| Planted | Seeds that failed | Broken |
|---|---|---|
| Nothing | 4, all undersized and only late | `isolation`, `resume` |
| A save is acknowledged before it is committed | 18 | `durability` in 17 |
| A seek to a block's last frame starts one frame late | 196 | `order` and `pace` |
| Every ride starts one block late | 7, of which 4 had room | `isolation`, `resume`, `silence` |
| The synch buffer evicts film that policy has reserved | 11, all undersized | `isolation` in 10 |
| The store neither fences nor orders saves | 5 | `durability` in 1 |
| Lost frames are not named | 44 | `order` in 42 |
| Normal play ignores the stream budget | 89 | `budget` in 89 |
| A granted seek evicts the block on the screen | 200 | `isolation` in 200 |

All eight show, but three only just.

- A ride that starts late and an evicted block are both mended by fetch-on-miss, which is what it is for. They cost repairs,
  and break a promise only where there is no capacity or time to spare. The eviction fails no seed that has room, so the swarm is a weak guard
  for it and the synch buffer's own tests must be the real one.
- A missing fence needs an old save to land after a newer session's, and a reboot before the next save. One seed in 300 does that.

## The swarm's own mistakes

- A wiped server first got its films back at two a second. With one server and 20 films, that kept film away for 10 s after the
  history said `healed`, and the checker was right to object. In a real run generated films are back at once; the refill now takes 3 s.
- We first compared bystanders' history lines, and they differed under every storm and fault. Only the places where runs
  were cut into lines had moved. The test now compares each frame's time.

## Bugs that it found

| Seed | Bug |
|---|---|
| 1, and most others | Turning a policy's deadline into nanoseconds and back could round it down, so a woken node found nothing due and spun |
| 373 | The node granted a seek and gave up the old feed just as the box overtook it. The box ignored that film, and starved while its newer seek was queued |
| 444 | A play that called off a waiting scan went back to where it had been pressed |
| 596 | Starts outran their server: see [the cost of a start](the-cost-of-a-start.md) |
| 775 | A box in two multicast groups in antiphase never had room on its line for private film |
| 419 | After an outage a long hole was filled by repairs, which are capped at one stream, so the lead never came back |
| 553 | A lost confirmation, and repair requests too sparse to outlast a burst of loss |
| 626 | Our fix for a stale queued position reset the starvation clock, so the box never left a dead end |
| 1188 | The box left a node that was cut from the only server too late |
| 1662 | When a server came back, the node sent film that had already passed as a gap |
| 1848 | A small multicast group yielded for ever to two larger ones on its boxes' lines |
| 59 | Rebooted boxes counted as guests, which opened the room kept for a failure to newcomers |
| 281 | Starvation was timed by each missing block, and in a gap none stays needed for long, so the box dropped the node that had just granted it |
| 1405 | A box that rebooted away from home before its first save was refused |
| 2846 | A scan that had broken off showed one more picture after play was pressed |
| 237 | A server that restarted within a second spent that second's budget twice |
| 393, 7723, 10202 and others | See [late on a full cluster](late-on-a-full-cluster.md) |

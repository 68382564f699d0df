# Tests that failed on a host with stolen cores

In one `make test`, the host gave 42% of its processor time to other guests, and tasks waited for a core 60% of the time. Four tests failed that had passed an hour before. A model read their logs.

| Test | What happened |
|---|---|
| Shaka Player on a growing title | [It skips when it is held up](bug-shaka-skips-on-a-starved-device.md) |
| The demo | The boxes' host ran up to 338 ms late, and seven boxes that had just started stalled, for up to 1.4 s. Four newcomers were refused by a node with little work |
| `titles protect` with a frozen node | The command also named a sound node, which had not answered in time |
| GStreamer by UDP did not come to share its neighbor's stream within 60 s | Not reproduced in 15 runs on a busy machine, which all took 28 to 30 s. The two are on different nodes, and are fed the same film by different servers until a review, which comes every 30 s. The neighbor's film ends about when a second review is due, so the test has one chance. That the first was missed is a guess |

The demo later failed so under ThreadSanitizer, beside simulations that were thought to run at idle priority. With `sched_autogroup_enabled`, that holds only among the processes of one terminal.

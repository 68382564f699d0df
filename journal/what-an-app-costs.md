# What an app costs the gateway

The aim was 0.7 of nginx's viewers a core for protected DASH, where viewers share a film. Clear HLS had had 0.75.
All figures are run, by `bench/compare --only dash`, on 8 cores of a machine whose other cores were busy.

| Viewers | Gateway | nginx | Ratio |
|---|---|---|---|
| 500 by HTTP | 1,109 | 2,613 | 0.42 |
| 2,000 by HTTP | 1,536 | 3,325 | 0.46 |
| 500 by HTTPS | 532 | 954 | 0.56 |

The benchmark itself failed twice first. nginx was given a certificate that was made only later. Then one Python process could decrypt only 361 streams, so there are now four.

**Wrong guesses.** I expected the cost in the encryption, and then in the small audience. A segment is encrypted once for all who share it, and does not show in the profile. Four times the viewers made both programs a third cheaper, and hardly moved the ratio.

By HTTP a viewer-second costs 650 µs, and 300 in nginx. `perf` on the gateway gives:

| Part | Share | µs |
|---|---|---|
| `sendmsg` on TCP | 51% | 330 |
| Of that, the copy and its fresh pages, which nginx's `sendfile` spares | 18% | 120 |
| Of that, the receiver's side of loopback | 19% | 120 |
| kvod's own code | 32% | 210 |
| Of that, handing each beacon to each player's box | About 7% | 45 |
| Libraries, and the other system calls | 17% | 110 |

So sending alone costs what nginx does, and the other half is the box that each player has: its admission, its place and its failover. No function of that has over 2%.
A ratio of 0.7 is 430 µs. No copy and one beacon for each thread would together leave 485.

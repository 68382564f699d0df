# Racing the ways to repair

**Problem.** A shared stream must mend each box's losses without hearing from each. `parity_race` (42563fc) runs four ways over the product's parity,
reassembly and line model, with no sockets. Each cell is overhead, then requests a second, for one 6 Mbit/s stream. No request is lost or suppressed, which is hard on
parity on request: NORM, which suppresses, made 23 requests a second for 200 listeners at 1%.

| Loss | Listeners | Resend to each | Resend to all | Parity on request | Parity ahead |
|---|---|---|---|---|---|
| 0.1% independent | 1 | 0.1%, 0.5 | 0.1%, 0.5 | 0.2%, 0.5 | 0.1%, 0.5 |
| 0.1% independent | 4 | 0.4%, 1.9 | 0.4%, 1.8 | 0.5%, 1.8 | 0.9%, 0.1 |
| 0.1% independent | 16 | 1.6%, 7.6 | 1.6%, 7.5 | 0.9%, 7.5 | 1.4%, 0.1 |
| 0.1% independent | 250 | 25.5%, 119.0 | 22.5%, 118.0 | 1.7%, 119.2 | 2.3%, 0.1 |
| 0.1% independent | 4000 | 398.8%, 1860.0 | 98.6%, 1869.5 | 2.4%, 1860.1 | 3.0%, 0.1 |
| 1% independent | 1 | 1.0%, 2.0 | 1.0%, 2.0 | 1.5%, 2.0 | 1.0%, 2.0 |
| 1% independent | 4 | 4.0%, 7.8 | 3.9%, 7.8 | 2.4%, 7.7 | 3.3%, 0.1 |
| 1% independent | 16 | 16.2%, 31.5 | 15.1%, 31.7 | 3.2%, 31.0 | 4.2%, 0.1 |
| 1% independent | 250 | 252.3%, 492.6 | 94.2%, 492.3 | 4.6%, 479.8 | 5.6%, 0.1 |
| 1% independent | 4000 | 4038.2%, 7885.2 | 133.6%, 7890.3 | 5.9%, 7681.9 | 6.8%, 0.1 |
| 10% independent | 1 | 11.1%, 4.5 | 11.1%, 4.5 | 12.8%, 4.1 | 11.1%, 4.5 |
| 10% independent | 4 | 44.4%, 18.1 | 38.7%, 18.2 | 15.7%, 11.7 | 19.3%, 0.2 |
| 10% independent | 16 | 177.8%, 72.4 | 97.9%, 72.5 | 18.0%, 38.3 | 21.0%, 0.1 |
| 10% independent | 250 | 2776.1%, 1128.3 | 216.4%, 1128.8 | 22.0%, 533.3 | 24.2%, 0.1 |
| 10% independent | 4000 | 44449.9%, 18108.1 | 334.6%, 18095.1 | 24.9%, 8363.8 | 27.4%, 0.1 |
| 0.1% in bursts of 8 | 1 | 0.1%, 0.1 | 0.1%, 0.1 | 0.1%, 0.1 | 0.1%, 0.1 |
| 0.1% in bursts of 8 | 4 | 0.4%, 0.3 | 0.4%, 0.3 | 0.4%, 0.3 | 1.7%, 0.1 |
| 0.1% in bursts of 8 | 16 | 1.9%, 1.2 | 1.9%, 1.2 | 1.8%, 1.2 | 8.2%, 0.1 |
| 0.1% in bursts of 8 | 250 | 25.2%, 17.8 | 23.0%, 17.1 | 8.2%, 17.2 | 13.0%, 0.2 |
| 0.1% in bursts of 8 | 4000 | 405.4%, 279.6 | 98.9%, 271.1 | 16.9%, 272.2 | 21.0%, 0.3 |
| 1% in bursts of 8 | 1 | 1.0%, 0.6 | 1.0%, 0.6 | 1.1%, 0.6 | 1.0%, 0.6 |
| 1% in bursts of 8 | 4 | 4.0%, 2.5 | 4.0%, 2.5 | 3.5%, 2.4 | 10.3%, 0.2 |
| 1% in bursts of 8 | 16 | 17.2%, 10.4 | 15.8%, 9.9 | 8.0%, 9.9 | 15.6%, 0.2 |
| 1% in bursts of 8 | 250 | 263.0%, 159.4 | 94.5%, 148.6 | 18.7%, 148.1 | 22.5%, 0.4 |
| 1% in bursts of 8 | 4000 | 4017.8%, 2503.3 | 133.7%, 2382.1 | 26.8%, 2332.8 | 30.9%, 0.1 |
| 10% in bursts of 8 | 1 | 10.9%, 3.3 | 10.9%, 3.3 | 11.3%, 3.2 | 10.9%, 3.3 |
| 10% in bursts of 8 | 4 | 43.5%, 13.5 | 38.2%, 12.9 | 20.3%, 10.3 | 33.6%, 0.3 |
| 10% in bursts of 8 | 16 | 181.6%, 53.9 | 99.0%, 52.4 | 29.8%, 36.4 | 39.6%, 0.2 |
| 10% in bursts of 8 | 250 | 2754.6%, 826.2 | 217.0%, 778.7 | 45.6%, 515.2 | 50.1%, 1.2 |
| 10% in bursts of 8 | 4000 | 44436.1%, 13360.3 | 336.3%, 12472.4 | 59.4%, 8135.3 | 62.7%, 8.5 |
| 0.1% shared | 1 | 0.1%, 0.5 | 0.1%, 0.5 | 0.2%, 0.5 | 0.1%, 0.5 |
| 0.1% shared | 4 | 0.4%, 1.8 | 0.1%, 1.8 | 0.2%, 1.7 | 1.2%, 0.1 |
| 0.1% shared | 16 | 1.7%, 8.3 | 0.1%, 8.0 | 0.2%, 8.1 | 1.6%, 0.3 |
| 0.1% shared | 250 | 24.7%, 114.6 | 0.1%, 114.6 | 0.2%, 114.6 | 2.7%, 5.2 |
| 0.1% shared | 4000 | 395.3%, 1833.3 | 0.1%, 1833.3 | 0.2%, 1833.3 | 3.2%, 0.0 |
| 1% shared | 1 | 1.0%, 1.9 | 1.0%, 2.0 | 1.5%, 2.0 | 1.0%, 1.9 |
| 1% shared | 4 | 4.1%, 7.6 | 1.0%, 7.9 | 1.5%, 7.8 | 3.8%, 0.1 |
| 1% shared | 16 | 17.3%, 31.1 | 1.1%, 32.7 | 1.6%, 32.4 | 4.1%, 0.3 |
| 1% shared | 250 | 238.1%, 474.0 | 1.0%, 484.4 | 1.4%, 484.4 | 4.9%, 0.0 |
| 1% shared | 4000 | 3810.3%, 7583.3 | 1.0%, 7750.0 | 1.4%, 7750.0 | 21.0%, 83.3 |
| 10% shared | 1 | 10.0%, 2.1 | 11.1%, 4.5 | 12.8%, 4.1 | 10.0%, 2.1 |
| 10% shared | 4 | 39.7%, 8.3 | 11.0%, 17.8 | 12.7%, 16.2 | 19.3%, 0.1 |
| 10% shared | 16 | 159.1%, 33.3 | 11.1%, 71.2 | 12.8%, 63.2 | 21.7%, 0.4 |
| 10% shared | 250 | 2543.5%, 520.8 | 11.3%, 1145.8 | 13.0%, 968.8 | 21.0%, 0.0 |
| 10% shared | 4000 | 40695.7%, 8333.3 | 11.3%, 18333.3 | 13.0%, 15500.0 | 23.0%, 0.0 |

**Choice.** Parity ahead with private repair stays. For 250 or more independent losers it costs at most 5 points more than parity on request, and all but ends the requests.
For one listener it is plain resending, which is cheapest. It loses for small groups on bursty lines (10% against 3.5%), and under shared loss, where one multicast resend
would do: there a single unlucky block makes all 4,000 ask, and be answered one by one (21% against 1%). The product has no multicast resend. Loss in the core, the usual shared kind, is mended by the access node before it sends.

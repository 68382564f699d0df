# A million homes on pairs, by machine

What `bench/where-time-goes tables` printed for run 1 of [million-thin on pairs and groups](a-million-homes-on-pairs-and-groups.md).

### Phases, in seconds from the beginning of each: half; 90%; the last

| Phase | Requests | Asked | Done | Access nodes done | Boxes' machines done | Each one's wait in ms: half; 99%; longest |
| --- | --- | --- | --- | --- | --- | --- |
| Gathering: starts | 225657 | 225.32; 416.18; 480.00 | 225.48; 416.32; 480.87 | 479.76; 480.13; 480.87 | 480.05; 480.13; 480.87 | 150; 292; 17671 |
| Storm at 490 s: controls and starts | 38057 | 15.19; 26.99; 30.00 | 15.29; 27.12; 54.91 | 30.05; 30.14; 54.91 | 32.65; 54.87; 54.91 | 77; 563; 34125 |
| Storm at 560 s: controls and starts | 21889 | 4.92; 8.96; 10.00 | 5.94; 10.01; 16.18 | 10.10; 14.91; 16.18 | 13.69; 15.88; 16.18 | 66; 8824; 11179 |
| kill of access:3: its viewers' moves | 545 | 0.00; 0.00; 0.00 | 1.14; 2.35; 9.08 | 9.08; 9.08; 9.08 | 1.58; 5.47; 9.08 | 1140; 5472; 9084 |
| kill of server:0: controls and starts of the next second | 578 | 0.56; 0.91; 1.00 | 0.67; 1.04; 1.64 | 1.03; 1.21; 1.64 | 1.05; 1.55; 1.64 | 101; 735; 1057 |
| cut of access:8: its viewers' moves | 5542 | 0.00; 0.00; 0.00 | 0.66; 1.06; 1.40 | 1.40; 1.40; 1.40 | 0.92; 1.28; 1.40 | 664; 1181; 1400 |
| cut of store:0: saves of the next second | 20923 | 0.50; 0.90; 1.00 | 0.83; 1.49; 2.70 | 1.56; 2.03; 2.70 | 2.04; 2.42; 2.70 | 190; 1690; 2378 |

### Requests from 480 s on, in ms

| Kind | Count | 1% | Half | 90% | 99% | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| start | 70957 | 83 | 122 | 164 | 269 | 19285 |
| control | 174645 | 0 | 63 | 138 | 6318 | 106713 |
| save | 7196765 | 55 | 134 | 311 | 1561 | 14055 |

### Shares of a role's cores, until 90% were done

| Phase | Role | kvod's cores | computing | sending | receiving | disk | waking | kernel | other programs | stolen | awaiting the disk | idle | Thousands of packets a second: out; in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gathering, 0 to 417 s | access | 24.69 of 256 | 5.9% | 1.6% | 0.7% | 0.0% | 1.0% | 0.4% | 15.5% | 13.9% | 0.0% | 54.8% | 578; 878 |
| Gathering, 0 to 417 s | server | 7.69 of 144 | 3.1% | 1.4% | 0.2% | 0.0% | 0.3% | 0.3% | 11.3% | 8.6% | 0.0% | 72.1% | 316; 93 |
| Gathering, 0 to 417 s | store | 11.75 of 48 | 15.4% | 1.3% | 0.7% | 1.7% | 4.0% | 1.3% | 9.7% | 16.8% | 1.8% | 48.3% | 57; 53 |
| Gathering, 0 to 417 s | relay | 6.44 of 102 | 0.8% | 4.3% | 0.4% | 0.0% | 0.8% | 0.2% | 18.9% | 18.8% | 0.0% | 54.6% | 615; 159 |
| Gathering, 0 to 417 s | boxes | 19.93 of 256 | 5.1% | 0.9% | 0.5% | 0.0% | 1.1% | 0.1% | 12.2% | 13.6% | 0.0% | 62.2% | 109; 493 |
| Steady play, 480 to 490 s | access | 31.18 of 256 | 7.9% | 2.2% | 0.9% | 0.0% | 0.8% | 0.4% | 17.3% | 10.9% | 0.0% | 51.0% | 962; 1185 |
| Steady play, 480 to 490 s | server | 9.18 of 144 | 3.9% | 1.6% | 0.2% | 0.0% | 0.3% | 0.3% | 12.3% | 8.9% | 0.0% | 69.3% | 411; 105 |
| Steady play, 480 to 490 s | store | 12.07 of 48 | 17.7% | 1.3% | 0.6% | 1.3% | 3.1% | 1.1% | 9.0% | 10.8% | 1.5% | 52.6% | 65; 64 |
| Steady play, 480 to 490 s | relay | 7.38 of 102 | 0.9% | 5.1% | 0.4% | 0.0% | 0.6% | 0.2% | 20.8% | 15.6% | 0.0% | 53.2% | 817; 213 |
| Steady play, 480 to 490 s | boxes | 32.03 of 256 | 8.5% | 1.2% | 1.0% | 0.0% | 1.5% | 0.3% | 15.4% | 13.7% | 0.0% | 51.9% | 200; 889 |
| Storm at 490 s, 490 to 518 s | access | 32.49 of 256 | 8.3% | 2.3% | 0.9% | 0.0% | 0.9% | 0.4% | 17.6% | 10.9% | 0.0% | 50.5% | 1014; 1218 |
| Storm at 490 s, 490 to 518 s | server | 9.62 of 144 | 4.1% | 1.7% | 0.2% | 0.0% | 0.3% | 0.3% | 12.4% | 8.4% | 0.0% | 68.9% | 425; 112 |
| Storm at 490 s, 490 to 518 s | store | 11.68 of 48 | 17.6% | 1.2% | 0.6% | 1.3% | 2.6% | 1.1% | 8.4% | 6.0% | 1.5% | 57.6% | 66; 65 |
| Storm at 490 s, 490 to 518 s | relay | 7.28 of 102 | 0.9% | 5.1% | 0.4% | 0.0% | 0.6% | 0.2% | 20.8% | 14.6% | 0.0% | 53.6% | 839; 224 |
| Storm at 490 s, 490 to 518 s | boxes | 33.94 of 256 | 9.0% | 1.3% | 1.0% | 0.0% | 1.6% | 0.3% | 16.0% | 14.1% | 0.0% | 50.2% | 218; 941 |
| Storm at 560 s, 560 to 571 s | access | 35.63 of 256 | 9.0% | 2.5% | 1.0% | 0.0% | 1.0% | 0.4% | 18.4% | 12.5% | 0.0% | 47.7% | 1114; 1271 |
| Storm at 560 s, 560 to 571 s | server | 9.72 of 144 | 4.4% | 1.6% | 0.2% | 0.0% | 0.3% | 0.3% | 12.8% | 7.8% | 0.0% | 68.0% | 434; 136 |
| Storm at 560 s, 560 to 571 s | store | 11.98 of 48 | 17.4% | 1.2% | 0.6% | 1.4% | 3.1% | 1.2% | 8.9% | 8.8% | 1.7% | 54.3% | 69; 68 |
| Storm at 560 s, 560 to 571 s | relay | 7.67 of 102 | 0.9% | 5.3% | 0.5% | 0.0% | 0.6% | 0.2% | 22.0% | 18.6% | 0.0% | 49.4% | 848; 228 |
| Storm at 560 s, 560 to 571 s | boxes | 36.59 of 256 | 9.6% | 1.4% | 1.1% | 0.0% | 1.8% | 0.3% | 16.4% | 14.5% | 0.0% | 48.5% | 260; 1021 |
| kill of access:3, 573 to 576 s | access | 34.14 of 256 | 9.0% | 2.3% | 0.9% | 0.0% | 0.8% | 0.4% | 17.9% | 11.0% | 0.0% | 49.7% | 1079; 1284 |
| kill of access:3, 573 to 576 s | server | 9.80 of 144 | 4.3% | 1.7% | 0.2% | 0.0% | 0.3% | 0.3% | 12.7% | 8.4% | 0.0% | 68.1% | 436; 128 |
| kill of access:3, 573 to 576 s | store | 11.44 of 48 | 17.3% | 1.3% | 0.7% | 1.2% | 2.5% | 0.9% | 8.6% | 6.9% | 1.4% | 57.1% | 67; 66 |
| kill of access:3, 573 to 576 s | relay | 7.75 of 102 | 1.0% | 5.2% | 0.5% | 0.0% | 0.7% | 0.2% | 21.5% | 17.7% | 0.0% | 50.1% | 859; 232 |
| kill of access:3, 573 to 576 s | boxes | 35.74 of 256 | 9.2% | 1.5% | 1.1% | 0.0% | 1.7% | 0.4% | 16.2% | 14.8% | 0.0% | 49.3% | 266; 990 |
| kill of server:0, 690 to 692 s | access | 38.01 of 256 | 9.2% | 2.7% | 1.1% | 0.0% | 1.5% | 0.4% | 19.0% | 16.8% | 0.0% | 44.0% | 1063; 1297 |
| kill of server:0, 690 to 692 s | server | 11.72 of 144 | 5.1% | 2.0% | 0.2% | 0.0% | 0.4% | 0.4% | 14.5% | 13.1% | 0.0% | 61.4% | 442; 140 |
| kill of server:0, 690 to 692 s | store | 11.44 of 48 | 17.6% | 1.1% | 0.7% | 1.3% | 2.3% | 0.9% | 8.6% | 5.7% | 1.6% | 57.3% | 71; 71 |
| kill of server:0, 690 to 692 s | relay | 8.20 of 102 | 1.0% | 5.6% | 0.4% | 0.0% | 0.8% | 0.2% | 22.6% | 19.9% | 0.0% | 48.2% | 869; 220 |
| kill of server:0, 690 to 692 s | boxes | 38.43 of 256 | 9.7% | 1.6% | 1.1% | 0.0% | 2.2% | 0.4% | 16.5% | 19.3% | 0.0% | 45.7% | 238; 953 |
| cut of access:8, 740 to 742 s | access | 35.42 of 256 | 8.6% | 2.4% | 1.1% | 0.0% | 1.4% | 0.4% | 18.5% | 15.0% | 0.0% | 45.9% | 1035; 1323 |
| cut of access:8, 740 to 742 s | server | 11.46 of 144 | 4.9% | 2.0% | 0.2% | 0.0% | 0.6% | 0.4% | 13.9% | 12.4% | 0.0% | 63.8% | 424; 120 |
| cut of access:8, 740 to 742 s | store | 12.94 of 48 | 19.1% | 1.2% | 0.8% | 1.6% | 2.9% | 1.4% | 8.6% | 6.7% | 1.9% | 53.9% | 69; 69 |
| cut of access:8, 740 to 742 s | relay | 7.55 of 102 | 0.9% | 5.4% | 0.4% | 0.0% | 0.6% | 0.2% | 21.2% | 16.9% | 0.0% | 51.4% | 861; 212 |
| cut of access:8, 740 to 742 s | boxes | 37.31 of 256 | 9.7% | 1.6% | 1.1% | 0.0% | 1.9% | 0.3% | 16.1% | 16.5% | 0.0% | 47.4% | 286; 951 |
| cut of store:0, 790 to 792 s | access | 33.91 of 256 | 8.5% | 2.3% | 0.9% | 0.0% | 1.1% | 0.4% | 18.1% | 13.6% | 0.0% | 47.8% | 1027; 1263 |
| cut of store:0, 790 to 792 s | server | 9.59 of 144 | 4.0% | 1.7% | 0.2% | 0.0% | 0.5% | 0.4% | 12.4% | 9.9% | 0.0% | 68.6% | 399; 100 |
| cut of store:0, 790 to 792 s | store | 12.54 of 48 | 20.4% | 1.0% | 0.5% | 0.9% | 2.2% | 1.1% | 7.4% | 7.9% | 1.1% | 57.5% | 48; 51 |
| cut of store:0, 790 to 792 s | relay | 8.04 of 102 | 0.8% | 5.7% | 0.5% | 0.0% | 0.7% | 0.2% | 21.8% | 18.5% | 0.0% | 51.0% | 900; 216 |
| cut of store:0, 790 to 792 s | boxes | 36.04 of 256 | 9.7% | 1.3% | 1.0% | 0.0% | 1.8% | 0.3% | 16.3% | 15.5% | 0.0% | 48.1% | 226; 968 |

### Single threads, on the middle machine and on the worst

| Phase | Role | The main one runs | It awaits a core | Another program's busiest | The disk is busy | Where the main one sleeps |
| --- | --- | --- | --- | --- | --- | --- |
| Gathering, 0 to 417 s | access | 23%; 38% | 3%; 9% | 33%; 43% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0%, __futex_wait 0% |
| Gathering, 0 to 417 s | server | 15%; 26% | 1%; 10% | 15%; 19% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0%, __futex_wait 0% |
| Gathering, 0 to 417 s | store | 0%; 0% | 0%; 0% | 38%; 41% | 29%; 37% | do_epoll_wait 100%, __futex_wait 0% |
| Gathering, 0 to 417 s | relay | 19%; 22% | 6%; 16% | 33%; 41% | 0%; 0% | hrtimer_nanosleep 74%, do_epoll_wait 26% |
| Gathering, 0 to 417 s | boxes | 10%; 17% | 1%; 12% | 20%; 26% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Steady play, 480 to 490 s | access | 31%; 54% | 3%; 13% | 42%; 61% | 0%; 0% | hrtimer_nanosleep 99%, do_epoll_wait 1% |
| Steady play, 480 to 490 s | server | 18%; 29% | 1%; 8% | 17%; 22% | 0%; 0% | hrtimer_nanosleep 100% |
| Steady play, 480 to 490 s | store | 0%; 0% | 0%; 0% | 40%; 45% | 22%; 28% | do_epoll_wait 100% |
| Steady play, 480 to 490 s | relay | 23%; 27% | 7%; 24% | 39%; 51% | 0%; 0% | hrtimer_nanosleep 77%, do_epoll_wait 23% |
| Steady play, 480 to 490 s | boxes | 16%; 28% | 2%; 30% | 28%; 41% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 490 s, 490 to 518 s | access | 33%; 52% | 4%; 11% | 43%; 55% | 0%; 1% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 490 s, 490 to 518 s | server | 19%; 29% | 1%; 8% | 18%; 24% | 0%; 1% | hrtimer_nanosleep 100% |
| Storm at 490 s, 490 to 518 s | store | 0%; 0% | 0%; 0% | 38%; 43% | 21%; 22% | do_epoll_wait 100% |
| Storm at 490 s, 490 to 518 s | relay | 23%; 27% | 7%; 18% | 40%; 53% | 0%; 1% | hrtimer_nanosleep 73%, do_epoll_wait 27% |
| Storm at 490 s, 490 to 518 s | boxes | 17%; 34% | 2%; 31% | 28%; 47% | 0%; 2% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 560 s, 560 to 571 s | access | 37%; 64% | 4%; 18% | 45%; 59% | 0%; 0% | hrtimer_nanosleep 100%, __futex_wait 0% |
| Storm at 560 s, 560 to 571 s | server | 19%; 33% | 1%; 8% | 18%; 24% | 0%; 0% | hrtimer_nanosleep 100% |
| Storm at 560 s, 560 to 571 s | store | 0%; 0% | 0%; 0% | 41%; 44% | 22%; 29% | do_epoll_wait 100% |
| Storm at 560 s, 560 to 571 s | relay | 23%; 28% | 8%; 20% | 41%; 54% | 0%; 0% | hrtimer_nanosleep 69%, do_epoll_wait 31% |
| Storm at 560 s, 560 to 571 s | boxes | 18%; 28% | 3%; 33% | 31%; 40% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| kill of access:3, 573 to 576 s | access | 35%; 66% | 4%; 16% | 45%; 58% | 0%; 1% | hrtimer_nanosleep 100% |
| kill of access:3, 573 to 576 s | server | 19%; 32% | 1%; 16% | 18%; 24% | 0%; 0% | hrtimer_nanosleep 99%, do_epoll_wait 1% |
| kill of access:3, 573 to 576 s | store | 0%; 0% | 0%; 0% | 40%; 44% | 20%; 23% | do_epoll_wait 100% |
| kill of access:3, 573 to 576 s | relay | 23%; 30% | 8%; 20% | 40%; 52% | 0%; 0% | hrtimer_nanosleep 61%, do_epoll_wait 39% |
| kill of access:3, 573 to 576 s | boxes | 17%; 35% | 2%; 34% | 30%; 41% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| kill of server:0, 690 to 692 s | access | 39%; 64% | 6%; 22% | 45%; 59% | 0%; 1% | hrtimer_nanosleep 100% |
| kill of server:0, 690 to 692 s | server | 22%; 36% | 1%; 14% | 20%; 25% | 0%; 3% | hrtimer_nanosleep 100% |
| kill of server:0, 690 to 692 s | store | 0%; 0% | 0%; 0% | 42%; 44% | 22%; 23% | do_epoll_wait 100% |
| kill of server:0, 690 to 692 s | relay | 24%; 30% | 8%; 18% | 41%; 54% | 0%; 0% | hrtimer_nanosleep 75%, do_epoll_wait 25% |
| kill of server:0, 690 to 692 s | boxes | 18%; 35% | 3%; 32% | 29%; 43% | 0%; 0% | hrtimer_nanosleep 100% |
| cut of access:8, 740 to 742 s | access | 35%; 85% | 4%; 25% | 43%; 76% | 0%; 1% | hrtimer_nanosleep 95%, do_epoll_wait 4%, __futex_wait 2% |
| cut of access:8, 740 to 742 s | server | 20%; 34% | 1%; 16% | 19%; 25% | 0%; 2% | hrtimer_nanosleep 100% |
| cut of access:8, 740 to 742 s | store | 0%; 0% | 0%; 0% | 39%; 43% | 24%; 31% | do_epoll_wait 100% |
| cut of access:8, 740 to 742 s | relay | 23%; 30% | 7%; 23% | 39%; 54% | 0%; 0% | hrtimer_nanosleep 77%, do_epoll_wait 23% |
| cut of access:8, 740 to 742 s | boxes | 19%; 38% | 3%; 29% | 30%; 47% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| cut of store:0, 790 to 792 s | access | 32%; 52% | 4%; 20% | 43%; 58% | 0%; 1% | hrtimer_nanosleep 100% |
| cut of store:0, 790 to 792 s | server | 18%; 38% | 1%; 11% | 17%; 24% | 0%; 0% | hrtimer_nanosleep 100% |
| cut of store:0, 790 to 792 s | store | 0%; 0% | 0%; 0% | 40%; 48% | 24%; 29% | do_epoll_wait 100% |
| cut of store:0, 790 to 792 s | relay | 24%; 29% | 7%; 20% | 42%; 57% | 0%; 0% | hrtimer_nanosleep 72%, do_epoll_wait 28% |
| cut of store:0, 790 to 792 s | boxes | 18%; 34% | 3%; 33% | 30%; 47% | 0%; 0% | hrtimer_nanosleep 100% |

### The slowest 1%, and their machines in that second, against the middle of their role

| Phase | Waits | Their commonest second | Access node | Boxes' machine | Most stolen from |
| --- | --- | --- | --- | --- | --- |
| Gathering: starts | 2257 of 292 ms or more | 3% at 203 s | 11% on access:15: 34% stolen, loop 1.04, walk 1.27, packets 1.33 | 7% on boxes:19: 62% stolen, loop 1.20, walk 0.98, packets 1.17 | access:27: 67% |
| Storm at 490 s: controls and starts | 381 of 563 ms or more | 9% at 518 s | 27% on access:35: 4% stolen, loop 0.81, walk 0.88, packets 1.20 | 10% on boxes:46: 3% stolen, loop 0.88, walk 1.09, packets 1.06 | boxes:56: 64% |
| Storm at 560 s: controls and starts | 219 of 8824 ms or more | 31% at 562 s | 32% on access:25: 1% stolen, loop 1.00, walk 0.96, packets 1.05 | 12% on boxes:2: 49% stolen, loop 1.17, walk 1.20, packets 0.99 | access:3: 80% |
| kill of access:3: its viewers' moves | 6 of 5472 ms or more | 100% at 573 s | 100% on access:2: 50% stolen, loop 1.07, walk 0.90, packets 2.88 | 33% on boxes:46: 2% stolen, loop 1.15, walk 1.05, packets 1.01 | boxes:56: 69% |
| kill of server:0: controls and starts of the next second | 6 of 735 ms or more | 100% at 690 s | 50% on access:7: 49% stolen, loop 1.17, walk 1.02, packets 1.24 | 17% on boxes:40: 8% stolen, loop 0.85, walk 0.83, packets 0.99 | boxes:56: 71% |
| cut of access:8: its viewers' moves | 56 of 1181 ms or more | 100% at 740 s | 100% on access:9: 24% stolen, loop 0.90, walk 1.47, packets 2.73 | 48% on boxes:26: 2% stolen, loop 0.95, walk 0.98, packets 0.99 | access:3: 69% |
| cut of store:0: saves of the next second | 210 of 1690 ms or more | 100% at 790 s | 30% on access:19: 53% stolen, loop 1.02, walk 1.06, packets 0.92 | 5% on boxes:8: 16% stolen, loop 1.14, walk 1.02, packets 0.94 | access:3: 60% |

### Machines

| Machine | Stolen: mean; worst second | A loop; a walk through memory, in µs | Main thread | Packets dropped | Controls in ms: half; 99% | Stalls |
| --- | --- | --- | --- | --- | --- | --- |
| access:0 | 3.3%; 55% | 705; 1202 | 38% | 0 | 64; 3247 | 17 |
| access:1 | 3.2%; 47% | 709; 1263 | 34% | 105 | 62; 4854 | 0 |
| access:2 | 46.0%; 68% | 1098; 1668 | 59% | 181925 | 0; 59617 | 83510 |
| access:3 | 57.9%; 125% | 1696; 2044 | 28% | 39102 | 0; 40677 | 8967 |
| access:4 | 11.9%; 48% | 724; 1445 | 43% | 0 | 68; 3950 | 8 |
| access:5 | 7.6%; 98% | 814; 1363 | 46% | 1942 | 65; 4025 | 75 |
| access:6 | 1.7%; 16% | 650; 1183 | 37% | 0 | 61; 235 | 74 |
| access:7 | 19.0%; 56% | 808; 1266 | 36% | 5708 | 65; 323 | 0 |
| access:8 | 4.9%; 29% | 632; 1225 | 42% | 0 | 62; 293 | 120 |
| access:9 | 12.9%; 48% | 765; 1408 | 43% | 4031 | 63; 7188 | 8150 |
| access:10 | 13.9%; 49% | 766; 1425 | 37% | 0 | 63; 5067 | 0 |
| access:11 | 2.3%; 40% | 644; 1210 | 41% | 0 | 64; 3519 | 6 |
| access:12 | 11.3%; 48% | 776; 1428 | 44% | 0 | 64; 238 | 0 |
| access:13 | 11.6%; 57% | 743; 1341 | 39% | 1743 | 64; 209 | 0 |
| access:14 | 8.3%; 66% | 691; 1398 | 40% | 228 | 65; 8112 | 4 |
| access:15 | 7.9%; 76% | 688; 1413 | 45% | 0 | 69; 7755 | 0 |
| access:16 | 13.8%; 46% | 719; 1286 | 37% | 0 | 71; 7542 | 72 |
| access:17 | 14.2%; 52% | 762; 1141 | 33% | 0 | 68; 7186 | 1 |
| access:18 | 13.9%; 62% | 662; 1160 | 33% | 284 | 63; 441 | 65 |
| access:19 | 24.8%; 62% | 951; 1417 | 39% | 4740 | 71; 875 | 100 |
| access:20 | 5.9%; 43% | 663; 1233 | 35% | 0 | 66; 9033 | 13 |
| access:21 | 4.8%; 47% | 636; 1220 | 34% | 0 | 65; 8892 | 0 |
| access:22 | 4.1%; 64% | 646; 1242 | 35% | 488 | 63; 222 | 8 |
| access:23 | 14.6%; 54% | 727; 1270 | 32% | 0 | 63; 187 | 1 |
| access:24 | 6.1%; 40% | 757; 1351 | 29% | 0 | 63; 9188 | 1 |
| access:25 | 3.6%; 32% | 658; 1153 | 34% | 0 | 64; 9838 | 0 |
| access:26 | 7.3%; 60% | 713; 1397 | 43% | 1163 | 71; 5073 | 2 |
| access:27 | 6.9%; 70% | 680; 1173 | 28% | 183 | 63; 4739 | 1 |
| access:28 | 5.5%; 67% | 688; 1154 | 38% | 581 | 64; 312 | 132 |
| access:29 | 39.1%; 88% | 835; 1645 | 36% | 9133 | 72; 565 | 7 |
| access:30 | 16.3%; 46% | 837; 1253 | 36% | 0 | 65; 309 | 26 |
| access:31 | 14.4%; 62% | 797; 1294 | 35% | 3038 | 65; 274 | 3 |
| access:32 | 20.2%; 62% | 768; 1261 | 32% | 139 | 69; 3247 | 135 |
| access:33 | 11.4%; 40% | 682; 1312 | 34% | 0 | 67; 1376 | 6 |
| access:34 | 3.5%; 45% | 640; 1322 | 19% | 0 | 58; 324 | 10 |
| access:35 | 8.3%; 44% | 670; 1298 | 37% | 0 | 67; 4361 | 0 |
| access:36 | 6.9%; 34% | 748; 1284 | 33% | 0 | 65; 5750 | 30 |
| access:37 | 15.0%; 61% | 722; 1248 | 34% | 2080 | 69; 6768 | 0 |
| access:38 | 7.9%; 63% | 730; 1517 | 32% | 0 | 69; 2581 | 14 |
| access:39 | 2.3%; 42% | 670; 1198 | 34% | 0 | 64; 3860 | 21 |
| access:40 | 3.1%; 35% | 711; 1360 | 32% | 0 | 58; 195 | 0 |
| access:41 | 14.2%; 58% | 770; 1330 | 29% | 277 | 62; 336 | 17 |
| access:42 | 16.3%; 44% | 706; 1233 | 28% | 0 | 60; 169 | 0 |
| access:43 | 14.2%; 58% | 741; 1423 | 33% | 0 | 66; 244 | 0 |
| access:44 | 4.1%; 66% | 684; 1211 | 26% | 0 | 59; 212 | 0 |
| access:45 | 4.2%; 48% | 667; 1298 | 26% | 0 | 57; 159 | 0 |
| access:46 | 30.1%; 64% | 835; 1403 | 24% | 201 | 66; 201 | 0 |
| access:47 | 16.6%; 42% | 823; 1328 | 26% | 0 | 63; 236 | 90 |
| access:48 | 22.0%; 71% | 854; 1343 | 27% | 383 | 72; 5213 | 0 |
| access:49 | 8.3%; 58% | 636; 1213 | 25% | 0 | 63; 6097 | 0 |
| access:50 | 13.9%; 63% | 779; 1358 | 30% | 1091 | 60; 265 | 108 |
| access:51 | 2.9%; 32% | 708; 1283 | 27% | 0 | 57; 145 | 3 |
| access:52 | 32.5%; 79% | 910; 1606 | 28% | 245 | 77; 606 | 0 |
| access:53 | 9.0%; 46% | 806; 1338 | 28% | 0 | 60; 622 | 14 |
| access:54 | 9.3%; 41% | 689; 1325 | 28% | 0 | 57; 188 | 0 |
| access:55 | 16.0%; 60% | 732; 1426 | 28% | 570 | 63; 307 | 0 |
| boxes:0 | 12.0%; 68% | 795; 1303 | 15% | 0 | 63; 6792 | 912 |
| boxes:1 | 19.6%; 60% | 747; 1279 | 15% | 0 | 67; 9841 | 1206 |
| boxes:2 | 22.0%; 66% | 817; 1508 | 19% | 0 | 69; 9277 | 999 |
| boxes:3 | 9.7%; 60% | 658; 1288 | 14% | 0 | 62; 8281 | 1292 |
| boxes:4 | 8.4%; 56% | 637; 1222 | 14% | 0 | 58; 1880 | 1094 |
| boxes:5 | 2.6%; 52% | 670; 1241 | 14% | 0 | 62; 7414 | 1305 |
| boxes:6 | 3.5%; 61% | 741; 1361 | 14% | 0 | 63; 8862 | 1302 |
| boxes:7 | 13.9%; 65% | 749; 1335 | 17% | 0 | 65; 7638 | 880 |
| boxes:8 | 9.0%; 59% | 838; 1355 | 17% | 0 | 63; 5143 | 1063 |
| boxes:9 | 9.0%; 59% | 747; 1249 | 15% | 0 | 63; 5030 | 1224 |
| boxes:10 | 12.4%; 58% | 764; 1333 | 16% | 0 | 64; 7885 | 1406 |
| boxes:11 | 7.1%; 52% | 852; 1385 | 17% | 0 | 63; 8385 | 1385 |
| boxes:12 | 16.0%; 65% | 718; 1298 | 16% | 0 | 65; 7790 | 1479 |
| boxes:13 | 29.7%; 78% | 819; 1609 | 22% | 1544 | 70; 6845 | 1378 |
| boxes:14 | 7.3%; 47% | 662; 1284 | 15% | 0 | 63; 4200 | 1239 |
| boxes:15 | 8.6%; 50% | 793; 1241 | 15% | 0 | 63; 1831 | 1386 |
| boxes:16 | 5.5%; 50% | 671; 1288 | 15% | 0 | 63; 1289 | 1148 |
| boxes:17 | 13.3%; 62% | 774; 2340 | 32% | 0 | 69; 1836 | 1272 |
| boxes:18 | 5.9%; 55% | 664; 1233 | 14% | 0 | 63; 7766 | 2297 |
| boxes:19 | 56.0%; 109% | 1205; 2097 | 24% | 22429 | 92; 7171 | 3895 |
| boxes:20 | 10.4%; 50% | 822; 1382 | 17% | 0 | 62; 6895 | 2950 |
| boxes:21 | 30.5%; 76% | 826; 1379 | 18% | 0 | 64; 6692 | 2869 |
| boxes:22 | 27.1%; 70% | 783; 1657 | 22% | 0 | 64; 11177 | 3059 |
| boxes:23 | 14.1%; 49% | 839; 1493 | 19% | 0 | 62; 6520 | 2652 |
| boxes:24 | 19.0%; 74% | 759; 1407 | 19% | 2607 | 62; 7187 | 2895 |
| boxes:25 | 8.6%; 61% | 763; 1295 | 16% | 0 | 58; 5101 | 2609 |
| boxes:26 | 6.7%; 49% | 693; 1238 | 14% | 0 | 58; 5140 | 2906 |
| boxes:27 | 30.8%; 70% | 815; 1343 | 18% | 1136 | 64; 4535 | 2761 |
| boxes:28 | 8.6%; 50% | 781; 1440 | 18% | 0 | 61; 5096 | 1918 |
| boxes:29 | 10.1%; 62% | 710; 1703 | 24% | 0 | 60; 3874 | 1785 |
| boxes:30 | 7.5%; 50% | 755; 1354 | 17% | 0 | 58; 3598 | 1704 |
| boxes:31 | 12.7%; 44% | 802; 1474 | 20% | 0 | 60; 4191 | 1871 |
| boxes:32 | 9.5%; 54% | 716; 1314 | 16% | 0 | 62; 5536 | 1857 |
| boxes:33 | 6.4%; 44% | 657; 1246 | 16% | 0 | 63; 7968 | 1750 |
| boxes:34 | 10.3%; 66% | 830; 1351 | 18% | 0 | 65; 8812 | 1822 |
| boxes:35 | 7.5%; 50% | 761; 1239 | 16% | 0 | 63; 8964 | 2080 |
| boxes:36 | 18.8%; 32% | 876; 1331 | 18% | 0 | 65; 8827 | 2112 |
| boxes:37 | 14.9%; 62% | 727; 1420 | 20% | 0 | 64; 4420 | 1832 |
| boxes:38 | 30.0%; 64% | 806; 1316 | 18% | 0 | 64; 8243 | 1990 |
| boxes:39 | 7.3%; 44% | 723; 1230 | 16% | 0 | 63; 7545 | 1857 |
| boxes:40 | 7.3%; 48% | 732; 1248 | 17% | 0 | 62; 8089 | 2224 |
| boxes:41 | 10.3%; 51% | 685; 1283 | 18% | 0 | 62; 6441 | 1993 |
| boxes:42 | 27.6%; 70% | 837; 1393 | 20% | 0 | 64; 3979 | 1848 |
| boxes:43 | 27.9%; 56% | 875; 1479 | 21% | 0 | 64; 7240 | 1874 |
| boxes:44 | 3.7%; 34% | 706; 1357 | 18% | 0 | 63; 7202 | 1967 |
| boxes:45 | 18.5%; 51% | 775; 1453 | 20% | 0 | 64; 6623 | 1751 |
| boxes:46 | 22.8%; 68% | 767; 1527 | 20% | 0 | 64; 4302 | 1777 |
| boxes:47 | 14.5%; 68% | 774; 1384 | 19% | 0 | 63; 4602 | 2012 |
| boxes:48 | 4.6%; 51% | 621; 1148 | 14% | 0 | 57; 4272 | 1961 |
| boxes:49 | 7.0%; 43% | 921; 1396 | 18% | 0 | 62; 4039 | 1996 |
| boxes:50 | 20.9%; 56% | 778; 1364 | 20% | 0 | 65; 4127 | 2064 |
| boxes:51 | 16.4%; 61% | 664; 1297 | 17% | 0 | 66; 6239 | 547 |
| boxes:52 | 16.6%; 34% | 819; 1438 | 19% | 0 | 68; 5920 | 165 |
| boxes:53 | 21.4%; 65% | 780; 1428 | 19% | 0 | 71; 6133 | 181 |
| boxes:54 | 9.3%; 50% | 730; 1361 | 17% | 0 | 64; 3966 | 209 |
| boxes:55 | 7.6%; 41% | 730; 1507 | 19% | 0 | 64; 1554 | 120 |
| boxes:56 | 47.9%; 93% | 1080; 1807 | 19% | 76 | 85; 2416 | 106 |
| boxes:57 | 7.0%; 62% | 770; 1323 | 16% | 0 | 63; 3572 | 105 |
| boxes:58 | 8.6%; 48% | 663; 1245 | 15% | 0 | 63; 1321 | 108 |
| boxes:59 | 18.9%; 56% | 737; 1379 | 18% | 0 | 64; 1686 | 657 |
| boxes:60 | 55.2%; 73% | 1098; 1823 | 21% | 0 | 79; 2943 | 988 |
| boxes:61 | 14.7%; 55% | 626; 1195 | 15% | 0 | 63; 2013 | 1199 |
| boxes:62 | 9.3%; 53% | 763; 2025 | 27% | 0 | 61; 3888 | 1223 |
| boxes:63 | 31.3%; 73% | 827; 1438 | 18% | 0 | 65; 5086 | 1295 |
| relay:0 | 3.7%; 42% | 627; 1179 | 18% | 0 |  |  |
| relay:1 | 3.2%; 54% | 738; 1329 | 21% | 0 |  |  |
| relay:2 | 9.2%; 56% | 690; 1352 | 20% | 12818 |  |  |
| relay:3 | 10.9%; 35% | 736; 1343 | 23% | 0 |  |  |
| relay:4 | 6.6%; 44% | 745; 1314 | 20% | 0 |  |  |
| relay:5 | 15.0%; 57% | 746; 1263 | 21% | 0 |  |  |
| relay:6 | 7.2%; 55% | 715; 1528 | 20% | 323 |  |  |
| relay:7 | 5.6%; 50% | 702; 1388 | 19% | 2164 |  |  |
| relay:8 | 22.7%; 56% | 787; 1332 | 22% | 1119 |  |  |
| relay:9 | 5.1%; 55% | 825; 1603 | 24% | 0 |  |  |
| relay:10 | 10.9%; 55% | 759; 1466 | 22% | 1029 |  |  |
| relay:11 | 23.6%; 65% | 793; 1398 | 23% | 10956 |  |  |
| relay:12 | 43.1%; 61% | 981; 1883 | 24% | 180739 |  |  |
| relay:13 | 7.7%; 40% | 692; 1782 | 24% | 0 |  |  |
| relay:14 | 9.4%; 44% | 845; 1488 | 23% | 661 |  |  |
| relay:15 | 20.7%; 58% | 862; 1573 | 26% | 8347 |  |  |
| relay:16 | 13.3%; 47% | 901; 1387 | 24% | 0 |  |  |
| relay:17 | 16.3%; 60% | 856; 1609 | 25% | 4622 |  |  |
| relay:18 | 35.7%; 73% | 881; 1754 | 24% | 114990 |  |  |
| relay:19 | 48.1%; 102% | 952; 2050 | 22% | 310917 |  |  |
| relay:20 | 8.4%; 39% | 807; 1553 | 24% | 0 |  |  |
| relay:21 | 42.6%; 60% | 866; 1762 | 24% | 78132 |  |  |
| relay:22 | 15.9%; 39% | 783; 1571 | 23% | 0 |  |  |
| relay:23 | 32.0%; 66% | 1120; 1986 | 24% | 180196 |  |  |
| relay:24 | 9.0%; 53% | 785; 1513 | 23% | 1493 |  |  |
| relay:25 | 14.8%; 51% | 873; 1715 | 27% | 7471 |  |  |
| relay:26 | 5.8%; 34% | 684; 1419 | 20% | 0 |  |  |
| relay:27 | 36.4%; 89% | 906; 2348 | 25% | 206491 |  |  |
| relay:28 | 39.7%; 65% | 939; 2301 | 24% | 113440 |  |  |
| relay:29 | 37.8%; 73% | 1001; 2566 | 24% | 111910 |  |  |
| server:0 | 49.3%; 75% | 921; 1549 | 17% | 0 |  |  |
| server:1 | 1.0%; 20% | 620; 1089 | 14% | 0 |  |  |
| server:2 | 7.3%; 56% | 739; 1261 | 16% | 0 |  |  |
| server:3 | 10.1%; 36% | 666; 1119 | 17% | 0 |  |  |
| server:4 | 5.9%; 44% | 658; 1242 | 16% | 0 |  |  |
| server:5 | 33.3%; 59% | 853; 1332 | 27% | 0 |  |  |
| server:6 | 2.1%; 50% | 633; 1197 | 16% | 0 |  |  |
| server:7 | 0.7%; 32% | 623; 1215 | 15% | 0 |  |  |
| server:8 | 4.9%; 41% | 691; 1264 | 19% | 0 |  |  |
| server:9 | 6.8%; 59% | 691; 1209 | 17% | 0 |  |  |
| server:10 | 10.3%; 60% | 691; 1341 | 18% | 0 |  |  |
| server:11 | 9.6%; 54% | 757; 1163 | 16% | 0 |  |  |
| server:12 | 43.2%; 79% | 920; 1387 | 20% | 0 |  |  |
| server:13 | 4.1%; 39% | 649; 1173 | 18% | 0 |  |  |
| server:14 | 1.8%; 54% | 678; 1179 | 15% | 0 |  |  |
| server:15 | 17.3%; 61% | 718; 1384 | 20% | 0 |  |  |
| server:16 | 17.4%; 66% | 761; 1349 | 22% | 0 |  |  |
| server:17 | 11.2%; 48% | 813; 1419 | 24% | 0 |  |  |
| server:18 | 4.6%; 52% | 833; 1273 | 23% | 0 |  |  |
| server:19 | 6.2%; 53% | 826; 1259 | 17% | 0 |  |  |
| server:20 | 11.7%; 55% | 740; 1277 | 20% | 0 |  |  |
| server:21 | 4.5%; 38% | 928; 1302 | 19% | 0 |  |  |
| server:22 | 3.5%; 74% | 779; 2126 | 20% | 0 |  |  |
| server:23 | 16.6%; 73% | 757; 1324 | 20% | 0 |  |  |
| server:24 | 5.5%; 55% | 763; 1277 | 20% | 0 |  |  |
| server:25 | 8.2%; 48% | 753; 1286 | 24% | 0 |  |  |
| server:26 | 5.1%; 40% | 702; 1539 | 26% | 0 |  |  |
| server:27 | 4.5%; 54% | 729; 1265 | 19% | 0 |  |  |
| server:28 | 9.6%; 68% | 768; 1582 | 22% | 0 |  |  |
| server:29 | 0.6%; 29% | 612; 1166 | 16% | 0 |  |  |
| server:30 | 6.3%; 40% | 631; 1228 | 16% | 0 |  |  |
| server:31 | 8.1%; 155% | 727; 1233 | 21% | 0 |  |  |
| server:32 | 3.2%; 21% | 825; 1290 | 18% | 0 |  |  |
| server:33 | 7.3%; 58% | 677; 1404 | 21% | 0 |  |  |
| server:34 | 13.3%; 63% | 783; 1456 | 23% | 0 |  |  |
| server:35 | 40.9%; 78% | 920; 1453 | 19% | 0 |  |  |
| server:36 | 6.6%; 56% | 708; 1254 | 17% | 0 |  |  |
| server:37 | 6.6%; 52% | 833; 1335 | 20% | 0 |  |  |
| server:38 | 3.2%; 61% | 734; 1322 | 17% | 0 |  |  |
| server:39 | 30.6%; 69% | 761; 1260 | 24% | 0 |  |  |
| server:40 | 13.5%; 52% | 747; 1379 | 23% | 0 |  |  |
| server:41 | 11.5%; 58% | 740; 1320 | 21% | 0 |  |  |
| server:42 | 5.1%; 40% | 738; 1371 | 21% | 0 |  |  |
| server:43 | 5.7%; 52% | 717; 1248 | 16% | 0 |  |  |
| server:44 | 5.9%; 44% | 663; 1177 | 21% | 0 |  |  |
| server:45 | 3.8%; 55% | 712; 1299 | 20% | 0 |  |  |
| server:46 | 6.4%; 35% | 742; 1261 | 20% | 0 |  |  |
| server:47 | 3.5%; 40% | 808; 1325 | 22% | 0 |  |  |
| store:0 | 8.4%; 65% | 733; 1180 | 0% | 0 |  |  |
| store:1 | 6.1%; 51% | 648; 1201 | 0% | 0 |  |  |
| store:2 | 11.3%; 74% | 749; 1579 | 0% | 0 |  |  |
| store:3 | 12.5%; 54% | 797; 1290 | 0% | 0 |  |  |
| store:4 | 10.0%; 52% | 703; 1316 | 0% | 0 |  |  |
| store:5 | 12.1%; 65% | 803; 1265 | 0% | 0 |  |  |

# A million homes, by machine

What `bench/where-time-goes tables` printed for the two runs of [million-thin on pairs and groups](a-million-homes-on-pairs-and-groups.md).

## Run 1: pairs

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

## Run 2: hubs of eight

### Phases, in seconds from the beginning of each: half; 90%; the last

| Phase | Requests | Asked | Done | Access nodes done | Boxes' machines done | Each one's wait in ms: half; 99%; longest |
| --- | --- | --- | --- | --- | --- | --- |
| Gathering: starts | 294738 | 265.31; 426.38; 480.00 | 265.50; 426.57; 480.46 | 480.10; 480.28; 480.46 | 480.12; 480.28; 480.46 | 160; 517; 3566 |
| Storm at 490 s: controls and starts | 44569 | 15.08; 27.13; 30.00 | 15.20; 27.23; 30.36 | 30.08; 30.20; 30.36 | 30.12; 30.24; 30.36 | 68; 508; 2170 |
| Storm at 560 s: controls and starts | 27191 | 4.98; 8.99; 10.00 | 5.07; 9.09; 11.92 | 10.05; 10.31; 11.92 | 10.07; 10.42; 11.92 | 64; 834; 2678 |
| kill of access:3: its viewers' moves | 5990 | 0.00; 0.00; 0.00 | 0.55; 0.82; 1.13 | 1.04; 1.13; 1.13 | 0.71; 1.04; 1.13 | 551; 925; 1132 |
| kill of server:0: controls and starts of the next second | 575 | 0.52; 0.88; 1.00 | 0.62; 1.00; 1.62 | 1.03; 1.18; 1.62 | 1.04; 1.20; 1.62 | 97; 528; 673 |
| cut of access:8: its viewers' moves | 4561 | 0.00; 0.00; 0.00 | 0.60; 0.84; 1.13 | 1.07; 1.13; 1.13 | 0.81; 1.07; 1.13 | 595; 963; 1133 |
| cut of store:0: saves of the next second | 24625 | 0.50; 0.90; 1.00 | 0.89; 1.18; 4.98 | 2.27; 3.96; 4.98 | 1.57; 1.72; 4.98 | 341; 1209; 4896 |

### Requests from 480 s on, in ms

| Kind | Count | 1% | Half | 90% | 99% | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| start | 52333 | 101 | 152 | 322 | 1040 | 9240 |
| control | 201630 | 32 | 69 | 147 | 512 | 10714 |
| save | 8821466 | 62 | 167 | 454 | 1174 | 13651 |

### Shares of a role's cores, until 90% were done

| Phase | Role | kvod's cores | computing | sending | receiving | disk | waking | kernel | other programs | stolen | awaiting the disk | idle | Thousands of packets a second: out; in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gathering, 0 to 427 s | access | 27.39 of 256 | 6.4% | 1.8% | 0.8% | 0.0% | 1.2% | 0.5% | 16.3% | 15.2% | 0.0% | 52.1% | 676; 990 |
| Gathering, 0 to 427 s | server | 9.24 of 144 | 3.7% | 1.8% | 0.2% | 0.0% | 0.5% | 0.3% | 13.1% | 13.1% | 0.0% | 65.8% | 359; 104 |
| Gathering, 0 to 427 s | store | 12.77 of 48 | 17.6% | 1.3% | 0.7% | 1.9% | 3.7% | 1.4% | 9.8% | 13.9% | 1.9% | 47.7% | 57; 53 |
| Gathering, 0 to 427 s | relay | 6.47 of 102 | 0.8% | 4.4% | 0.4% | 0.0% | 0.6% | 0.2% | 18.6% | 15.3% | 0.0% | 56.3% | 692; 179 |
| Gathering, 0 to 427 s | boxes | 24.28 of 256 | 6.1% | 1.1% | 0.7% | 0.0% | 1.4% | 0.2% | 13.6% | 15.6% | 0.0% | 57.6% | 122; 579 |
| Steady play, 480 to 490 s | access | 40.93 of 256 | 10.1% | 2.9% | 1.1% | 0.0% | 1.5% | 0.4% | 19.8% | 15.4% | 0.0% | 42.8% | 1254; 1410 |
| Steady play, 480 to 490 s | server | 11.32 of 144 | 5.0% | 2.0% | 0.2% | 0.0% | 0.4% | 0.3% | 13.6% | 8.2% | 0.0% | 66.5% | 515; 135 |
| Steady play, 480 to 490 s | store | 16.46 of 48 | 25.6% | 1.2% | 0.8% | 1.9% | 3.0% | 1.9% | 9.6% | 9.8% | 2.2% | 42.9% | 75; 75 |
| Steady play, 480 to 490 s | relay | 7.23 of 102 | 1.0% | 5.1% | 0.5% | 0.0% | 0.4% | 0.2% | 20.7% | 11.5% | 0.0% | 55.0% | 912; 254 |
| Steady play, 480 to 490 s | boxes | 46.21 of 256 | 11.8% | 1.7% | 1.4% | 0.0% | 2.6% | 0.5% | 18.1% | 17.3% | 0.0% | 42.4% | 294; 1176 |
| Storm at 490 s, 490 to 518 s | access | 42.02 of 256 | 10.3% | 3.0% | 1.2% | 0.0% | 1.5% | 0.4% | 19.6% | 15.4% | 0.0% | 43.0% | 1290; 1413 |
| Storm at 490 s, 490 to 518 s | server | 11.22 of 144 | 4.8% | 2.1% | 0.2% | 0.0% | 0.4% | 0.3% | 14.0% | 9.8% | 0.0% | 64.6% | 505; 137 |
| Storm at 490 s, 490 to 518 s | store | 15.55 of 48 | 23.9% | 1.3% | 0.8% | 1.8% | 3.3% | 1.3% | 9.8% | 11.4% | 1.9% | 44.3% | 72; 73 |
| Storm at 490 s, 490 to 518 s | relay | 7.57 of 102 | 0.9% | 5.3% | 0.5% | 0.0% | 0.5% | 0.2% | 21.2% | 12.8% | 0.0% | 53.6% | 922; 259 |
| Storm at 490 s, 490 to 518 s | boxes | 45.54 of 256 | 12.0% | 1.7% | 1.4% | 0.0% | 2.2% | 0.5% | 17.9% | 14.9% | 0.0% | 44.2% | 309; 1216 |
| Storm at 560 s, 560 to 570 s | access | 43.46 of 256 | 10.7% | 3.1% | 1.2% | 0.0% | 1.6% | 0.4% | 20.1% | 14.7% | 0.0% | 42.7% | 1363; 1447 |
| Storm at 560 s, 560 to 570 s | server | 13.02 of 144 | 5.3% | 2.4% | 0.3% | 0.0% | 0.8% | 0.4% | 15.8% | 15.3% | 0.0% | 57.9% | 502; 168 |
| Storm at 560 s, 560 to 570 s | store | 15.88 of 48 | 23.9% | 1.3% | 0.7% | 2.0% | 3.8% | 1.4% | 9.8% | 15.6% | 1.8% | 42.3% | 71; 72 |
| Storm at 560 s, 560 to 570 s | relay | 7.79 of 102 | 1.0% | 5.5% | 0.5% | 0.0% | 0.5% | 0.2% | 21.4% | 12.4% | 0.0% | 52.8% | 959; 263 |
| Storm at 560 s, 560 to 570 s | boxes | 46.10 of 256 | 12.0% | 1.7% | 1.5% | 0.0% | 2.3% | 0.5% | 18.5% | 14.5% | 0.0% | 43.0% | 326; 1272 |
| kill of access:3, 573 to 574 s | access | 41.75 of 256 | 10.2% | 3.0% | 1.2% | 0.0% | 1.5% | 0.4% | 20.6% | 15.7% | 0.0% | 42.0% | 1327; 1523 |
| kill of access:3, 573 to 574 s | server | 13.47 of 144 | 5.2% | 2.5% | 0.3% | 0.0% | 0.8% | 0.5% | 15.7% | 17.1% | 0.0% | 56.8% | 505; 139 |
| kill of access:3, 573 to 574 s | store | 16.04 of 48 | 24.4% | 1.1% | 0.6% | 2.0% | 4.0% | 1.3% | 10.1% | 14.1% | 1.7% | 43.0% | 76; 78 |
| kill of access:3, 573 to 574 s | relay | 7.11 of 102 | 1.0% | 4.9% | 0.4% | 0.0% | 0.4% | 0.2% | 21.1% | 10.8% | 0.0% | 54.3% | 985; 264 |
| kill of access:3, 573 to 574 s | boxes | 47.16 of 256 | 12.2% | 1.8% | 1.5% | 0.0% | 2.4% | 0.5% | 18.5% | 14.4% | 0.0% | 42.9% | 397; 1267 |
| kill of server:0, 690 to 692 s | access | 39.10 of 256 | 9.7% | 2.8% | 1.1% | 0.0% | 1.3% | 0.4% | 19.6% | 13.3% | 0.0% | 44.7% | 1228; 1406 |
| kill of server:0, 690 to 692 s | server | 12.60 of 144 | 5.1% | 2.3% | 0.2% | 0.0% | 0.7% | 0.4% | 15.8% | 15.8% | 0.0% | 59.0% | 481; 131 |
| kill of server:0, 690 to 692 s | store | 13.70 of 48 | 20.8% | 1.3% | 0.8% | 1.4% | 3.3% | 1.0% | 10.0% | 11.1% | 1.6% | 48.9% | 69; 68 |
| kill of server:0, 690 to 692 s | relay | 7.14 of 102 | 0.9% | 5.1% | 0.5% | 0.0% | 0.4% | 0.2% | 20.2% | 8.5% | 0.0% | 57.9% | 969; 243 |
| kill of server:0, 690 to 692 s | boxes | 42.38 of 256 | 11.5% | 1.4% | 1.4% | 0.0% | 1.9% | 0.4% | 17.5% | 12.8% | 0.0% | 46.8% | 260; 1157 |
| cut of access:8, 740 to 741 s | access | 37.41 of 256 | 9.7% | 2.8% | 1.0% | 0.0% | 0.8% | 0.4% | 18.8% | 10.8% | 0.0% | 46.6% | 1236; 1371 |
| cut of access:8, 740 to 741 s | server | 11.40 of 144 | 4.8% | 2.1% | 0.2% | 0.0% | 0.5% | 0.3% | 13.5% | 12.5% | 0.0% | 64.8% | 458; 118 |
| cut of access:8, 740 to 741 s | store | 14.35 of 48 | 22.4% | 1.1% | 0.7% | 2.1% | 2.4% | 1.2% | 8.4% | 7.4% | 1.9% | 50.2% | 77; 77 |
| cut of access:8, 740 to 741 s | relay | 7.18 of 102 | 0.9% | 5.1% | 0.4% | 0.0% | 0.4% | 0.2% | 19.7% | 10.4% | 0.0% | 57.2% | 890; 230 |
| cut of access:8, 740 to 741 s | boxes | 43.27 of 256 | 11.9% | 1.5% | 1.4% | 0.0% | 1.7% | 0.4% | 17.4% | 11.6% | 0.0% | 46.2% | 317; 1180 |
| cut of store:0, 790 to 792 s | access | 39.47 of 256 | 9.8% | 2.8% | 1.1% | 0.0% | 1.2% | 0.4% | 19.8% | 13.3% | 0.0% | 44.2% | 1274; 1379 |
| cut of store:0, 790 to 792 s | server | 11.31 of 144 | 4.9% | 2.0% | 0.2% | 0.0% | 0.5% | 0.3% | 14.4% | 11.7% | 0.0% | 63.4% | 461; 129 |
| cut of store:0, 790 to 792 s | store | 10.30 of 48 | 16.6% | 0.8% | 0.5% | 0.9% | 1.7% | 1.0% | 7.1% | 5.8% | 1.0% | 64.8% | 49; 53 |
| cut of store:0, 790 to 792 s | relay | 6.94 of 102 | 0.8% | 4.9% | 0.4% | 0.0% | 0.6% | 0.2% | 20.7% | 11.7% | 0.0% | 55.5% | 912; 233 |
| cut of store:0, 790 to 792 s | boxes | 44.23 of 256 | 11.9% | 1.7% | 1.4% | 0.0% | 1.9% | 0.4% | 18.3% | 12.9% | 0.0% | 45.8% | 310; 1202 |

### Single threads, on the middle machine and on the worst

| Phase | Role | The main one runs | It awaits a core | Another program's busiest | The disk is busy | Where the main one sleeps |
| --- | --- | --- | --- | --- | --- | --- |
| Gathering, 0 to 427 s | access | 27%; 38% | 4%; 16% | 36%; 46% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0%, __futex_wait 0% |
| Gathering, 0 to 427 s | server | 17%; 26% | 2%; 8% | 17%; 21% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Gathering, 0 to 427 s | store | 0%; 0% | 0%; 0% | 39%; 50% | 32%; 37% | do_epoll_wait 100% |
| Gathering, 0 to 427 s | relay | 20%; 23% | 6%; 14% | 35%; 47% | 0%; 0% | hrtimer_nanosleep 75%, do_epoll_wait 25% |
| Gathering, 0 to 427 s | boxes | 12%; 23% | 2%; 17% | 22%; 35% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Steady play, 480 to 490 s | access | 41%; 59% | 6%; 22% | 48%; 61% | 0%; 3% | hrtimer_nanosleep 100% |
| Steady play, 480 to 490 s | server | 20%; 40% | 1%; 13% | 20%; 27% | 0%; 0% | hrtimer_nanosleep 100% |
| Steady play, 480 to 490 s | store | 0%; 0% | 0%; 0% | 44%; 45% | 26%; 37% | do_epoll_wait 100% |
| Steady play, 480 to 490 s | relay | 24%; 27% | 7%; 17% | 42%; 53% | 0%; 0% | hrtimer_nanosleep 78%, do_epoll_wait 22% |
| Steady play, 480 to 490 s | boxes | 22%; 38% | 5%; 36% | 34%; 54% | 0%; 4% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 490 s, 490 to 518 s | access | 43%; 62% | 7%; 22% | 48%; 62% | 0%; 1% | hrtimer_nanosleep 99%, __futex_wait 0%, do_epoll_wait 0% |
| Storm at 490 s, 490 to 518 s | server | 22%; 37% | 1%; 9% | 20%; 26% | 0%; 1% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 490 s, 490 to 518 s | store | 0%; 0% | 0%; 0% | 41%; 51% | 28%; 33% | do_epoll_wait 100% |
| Storm at 490 s, 490 to 518 s | relay | 24%; 28% | 7%; 17% | 42%; 52% | 0%; 1% | hrtimer_nanosleep 71%, do_epoll_wait 29% |
| Storm at 490 s, 490 to 518 s | boxes | 21%; 38% | 5%; 36% | 34%; 52% | 0%; 1% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 560 s, 560 to 570 s | access | 44%; 69% | 6%; 29% | 49%; 70% | 0%; 1% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Storm at 560 s, 560 to 570 s | server | 23%; 40% | 2%; 16% | 21%; 28% | 0%; 0% | hrtimer_nanosleep 99%, do_epoll_wait 1% |
| Storm at 560 s, 560 to 570 s | store | 0%; 0% | 0%; 0% | 38%; 45% | 33%; 41% | do_epoll_wait 100% |
| Storm at 560 s, 560 to 570 s | relay | 24%; 32% | 6%; 18% | 43%; 65% | 0%; 0% | hrtimer_nanosleep 79%, do_epoll_wait 21% |
| Storm at 560 s, 560 to 570 s | boxes | 21%; 40% | 4%; 31% | 35%; 53% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| kill of access:3, 573 to 574 s | access | 40%; 66% | 7%; 28% | 48%; 71% | 0%; 1% | hrtimer_nanosleep 100% |
| kill of access:3, 573 to 574 s | server | 23%; 46% | 2%; 13% | 21%; 27% | 0%; 1% | hrtimer_nanosleep 100% |
| kill of access:3, 573 to 574 s | store | 0%; 0% | 0%; 0% | 41%; 49% | 29%; 31% | do_epoll_wait 100% |
| kill of access:3, 573 to 574 s | relay | 24%; 36% | 6%; 18% | 44%; 55% | 0%; 1% | hrtimer_nanosleep 73%, do_epoll_wait 27% |
| kill of access:3, 573 to 574 s | boxes | 23%; 39% | 4%; 43% | 36%; 58% | 0%; 0% | hrtimer_nanosleep 100% |
| kill of server:0, 690 to 692 s | access | 38%; 64% | 5%; 19% | 46%; 65% | 0%; 1% | hrtimer_nanosleep 100% |
| kill of server:0, 690 to 692 s | server | 22%; 34% | 1%; 14% | 20%; 27% | 0%; 1% | hrtimer_nanosleep 98%, do_epoll_wait 2% |
| kill of server:0, 690 to 692 s | store | 0%; 0% | 0%; 0% | 42%; 48% | 23%; 40% | do_epoll_wait 100% |
| kill of server:0, 690 to 692 s | relay | 24%; 32% | 6%; 21% | 42%; 49% | 0%; 0% | hrtimer_nanosleep 94%, do_epoll_wait 6% |
| kill of server:0, 690 to 692 s | boxes | 20%; 34% | 3%; 32% | 33%; 43% | 0%; 0% | hrtimer_nanosleep 99%, do_epoll_wait 1% |
| cut of access:8, 740 to 741 s | access | 36%; 81% | 5%; 24% | 47%; 72% | 0%; 1% | hrtimer_nanosleep 96%, do_epoll_wait 4% |
| cut of access:8, 740 to 741 s | server | 19%; 36% | 1%; 10% | 18%; 26% | 0%; 1% | hrtimer_nanosleep 100% |
| cut of access:8, 740 to 741 s | store | 0%; 0% | 0%; 0% | 39%; 44% | 24%; 43% | do_epoll_wait 100% |
| cut of access:8, 740 to 741 s | relay | 23%; 32% | 5%; 14% | 40%; 65% | 0%; 0% | hrtimer_nanosleep 71%, do_epoll_wait 29% |
| cut of access:8, 740 to 741 s | boxes | 21%; 66% | 4%; 32% | 34%; 50% | 0%; 0% | hrtimer_nanosleep 100% |
| cut of store:0, 790 to 792 s | access | 37%; 65% | 6%; 24% | 48%; 68% | 0%; 0% | hrtimer_nanosleep 98%, __futex_wait 2% |
| cut of store:0, 790 to 792 s | server | 20%; 42% | 1%; 13% | 20%; 31% | 0%; 0% | hrtimer_nanosleep 98%, do_epoll_wait 2% |
| cut of store:0, 790 to 792 s | store | 0%; 0% | 0%; 0% | 35%; 43% | 17%; 26% | do_epoll_wait 100% |
| cut of store:0, 790 to 792 s | relay | 23%; 31% | 5%; 17% | 41%; 65% | 0%; 0% | hrtimer_nanosleep 81%, do_epoll_wait 19% |
| cut of store:0, 790 to 792 s | boxes | 20%; 47% | 4%; 35% | 33%; 62% | 0%; 0% | hrtimer_nanosleep 100% |

### The slowest 1%, and their machines in that second, against the middle of their role

| Phase | Waits | Their commonest second | Access node | Boxes' machine | Most stolen from |
| --- | --- | --- | --- | --- | --- |
| Gathering: starts | 2948 of 517 ms or more | 2% at 430 s | 9% on access:9: 40% stolen, loop 1.06, walk 0.94, packets 1.38 | 10% on boxes:46: 62% stolen, loop 1.86, walk 1.04, packets 1.04 | boxes:46: 62% |
| Storm at 490 s: controls and starts | 446 of 508 ms or more | 11% at 505 s | 24% on access:37: 56% stolen, loop 1.11, walk 2.14, packets 0.78 | 27% on boxes:45: 41% stolen, loop 1.06, walk 1.09, packets 3.12 | access:28: 64% |
| Storm at 560 s: controls and starts | 272 of 834 ms or more | 23% at 562 s | 44% on access:12: 44% stolen, loop 0.92, walk 0.97, packets 2.00 | 11% on boxes:53: 10% stolen, loop 1.09, walk 0.84, packets 0.98 | access:37: 61% |
| kill of access:3: its viewers' moves | 60 of 925 ms or more | 100% at 573 s | 42% on access:4: 15% stolen, loop 0.75, walk 0.89, packets 1.32 | 37% on boxes:19: 44% stolen, loop 0.87, walk 1.01, packets 1.04 | boxes:35: 66% |
| kill of server:0: controls and starts of the next second | 6 of 528 ms or more | 100% at 690 s | 50% on access:28: 58% stolen, loop 0.98, walk 1.15, packets 0.43 | 17% on boxes:13: 2% stolen, loop 1.15, walk 1.40, packets 1.03 | boxes:45: 60% |
| cut of access:8: its viewers' moves | 46 of 963 ms or more | 100% at 740 s | 70% on access:15: 19% stolen, loop 0.96, walk 1.06, packets 1.45 | 13% on boxes:32: 2% stolen, loop 1.00, walk 0.95, packets 1.08 | access:28: 62% |
| cut of store:0: saves of the next second | 247 of 1209 ms or more | 100% at 790 s | 7% on access:5: 21% stolen, loop 1.17, walk 0.99, packets 1.21 | 70% on boxes:22: 40% stolen, loop 2.52, walk 0.97, packets 3.25 | server:45: 64% |

### Machines

| Machine | Stolen: mean; worst second | A loop; a walk through memory, in µs | Main thread | Packets dropped | Controls in ms: half; 99% | Stalls |
| --- | --- | --- | --- | --- | --- | --- |
| access:0 | 2.8%; 56% | 686; 1270 | 47% | 0 | 63; 265 | 343 |
| access:1 | 10.6%; 49% | 760; 1323 | 51% | 1082 | 69; 293 | 218 |
| access:2 | 8.7%; 51% | 676; 1382 | 48% | 5573 | 69; 324 | 381 |
| access:3 | 9.6%; 49% | 736; 1234 | 38% | 0 | 65; 279 | 458 |
| access:4 | 10.3%; 55% | 724; 1386 | 54% | 2665 | 64; 321 | 264 |
| access:5 | 18.9%; 63% | 796; 1245 | 48% | 17428 | 75; 352 | 323 |
| access:6 | 5.8%; 38% | 726; 1406 | 57% | 0 | 67; 276 | 498 |
| access:7 | 10.5%; 56% | 700; 1192 | 43% | 4509 | 64; 308 | 218 |
| access:8 | 38.6%; 69% | 1063; 1617 | 48% | 11835 | 102; 853 | 315 |
| access:9 | 28.0%; 62% | 906; 1645 | 59% | 80151 | 120; 711 | 444 |
| access:10 | 19.7%; 59% | 870; 1356 | 57% | 9975 | 84; 468 | 160 |
| access:11 | 13.6%; 53% | 737; 1271 | 51% | 11459 | 68; 577 | 373 |
| access:12 | 10.1%; 58% | 765; 1317 | 51% | 20340 | 75; 1465 | 339 |
| access:13 | 7.7%; 63% | 678; 1326 | 58% | 15970 | 70; 490 | 147 |
| access:14 | 9.8%; 57% | 697; 1240 | 53% | 23 | 69; 429 | 468 |
| access:15 | 5.1%; 36% | 716; 1363 | 57% | 1364 | 69; 354 | 205 |
| access:16 | 1.0%; 20% | 618; 1204 | 34% | 0 | 64; 258 | 203 |
| access:17 | 24.4%; 64% | 833; 1368 | 42% | 14486 | 75; 424 | 33 |
| access:18 | 5.2%; 63% | 790; 1227 | 39% | 0 | 65; 457 | 161 |
| access:19 | 2.5%; 55% | 715; 2022 | 42% | 206 | 63; 216 | 23 |
| access:20 | 1.3%; 11% | 737; 1349 | 38% | 0 | 63; 255 | 293 |
| access:21 | 7.0%; 33% | 695; 1329 | 38% | 0 | 63; 254 | 7 |
| access:22 | 4.0%; 31% | 692; 1228 | 37% | 0 | 63; 250 | 478 |
| access:23 | 13.0%; 83% | 943; 1384 | 44% | 7391 | 72; 2091 | 85 |
| access:24 | 0.7%; 11% | 601; 1371 | 41% | 0 | 64; 258 | 329 |
| access:25 | 12.4%; 55% | 756; 1502 | 54% | 8845 | 87; 601 | 678 |
| access:26 | 27.6%; 68% | 939; 1542 | 41% | 8512 | 94; 676 | 186 |
| access:27 | 7.0%; 45% | 718; 1250 | 44% | 150 | 68; 335 | 99 |
| access:28 | 61.4%; 80% | 1059; 2404 | 23% | 230 | 144; 4887 | 37 |
| access:29 | 2.2%; 52% | 628; 1181 | 43% | 946 | 64; 286 | 88 |
| access:30 | 16.3%; 67% | 785; 1660 | 48% | 11327 | 78; 485 | 454 |
| access:31 | 42.4%; 74% | 958; 1578 | 41% | 25008 | 136; 978 | 83 |
| access:32 | 8.3%; 40% | 813; 1263 | 44% | 0 | 68; 399 | 253 |
| access:33 | 8.3%; 56% | 787; 1265 | 39% | 4057 | 72; 604 | 24 |
| access:34 | 8.8%; 52% | 724; 1201 | 38% | 6293 | 64; 429 | 224 |
| access:35 | 10.5%; 56% | 808; 1358 | 43% | 3376 | 72; 581 | 89 |
| access:36 | 2.3%; 60% | 592; 1154 | 34% | 322 | 60; 348 | 237 |
| access:37 | 52.5%; 89% | 1265; 1880 | 35% | 4189 | 143; 1319 | 36 |
| access:38 | 5.8%; 56% | 692; 1447 | 46% | 2990 | 67; 509 | 225 |
| access:39 | 3.8%; 67% | 670; 1278 | 42% | 4536 | 65; 441 | 29 |
| access:40 | 25.8%; 64% | 850; 1377 | 33% | 1136 | 65; 329 | 3 |
| access:41 | 9.3%; 56% | 637; 1159 | 23% | 0 | 58; 257 | 382 |
| access:42 | 8.9%; 38% | 741; 1312 | 28% | 0 | 59; 243 | 21 |
| access:43 | 16.6%; 55% | 766; 1253 | 27% | 0 | 60; 212 | 6 |
| access:44 | 4.6%; 51% | 741; 1432 | 27% | 0 | 57; 241 | 378 |
| access:45 | 40.2%; 66% | 792; 1554 | 34% | 64 | 96; 489 | 30 |
| access:46 | 5.6%; 57% | 709; 1272 | 26% | 0 | 58; 204 | 10 |
| access:47 | 11.4%; 39% | 766; 1333 | 28% | 0 | 59; 264 | 527 |
| access:48 | 37.0%; 69% | 1053; 1626 | 36% | 637 | 105; 559 | 7 |
| access:49 | 9.8%; 42% | 762; 1280 | 29% | 0 | 59; 184 | 3 |
| access:50 | 2.9%; 53% | 685; 1526 | 37% | 0 | 58; 173 | 196 |
| access:51 | 4.6%; 46% | 636; 1192 | 25% | 0 | 59; 650 | 6 |
| access:52 | 30.8%; 104% | 1088; 1432 | 35% | 2719 | 84; 623 | 10 |
| access:53 | 39.2%; 67% | 849; 1413 | 34% | 2510 | 95; 490 | 256 |
| access:54 | 14.9%; 56% | 743; 1224 | 29% | 0 | 63; 290 | 23 |
| access:55 | 3.5%; 36% | 715; 1254 | 26% | 0 | 59; 230 | 6 |
| boxes:0 | 22.9%; 62% | 797; 1201 | 17% | 0 | 68; 401 | 11 |
| boxes:1 | 12.9%; 43% | 739; 1354 | 20% | 0 | 65; 395 | 4 |
| boxes:2 | 35.9%; 67% | 891; 1494 | 24% | 0 | 80; 381 | 16 |
| boxes:3 | 5.2%; 58% | 718; 1377 | 21% | 0 | 64; 549 | 13 |
| boxes:4 | 0.8%; 27% | 635; 1213 | 16% | 0 | 64; 497 | 13 |
| boxes:5 | 4.6%; 70% | 769; 1237 | 17% | 0 | 63; 494 | 21 |
| boxes:6 | 5.0%; 40% | 861; 1697 | 20% | 0 | 64; 309 | 7 |
| boxes:7 | 6.9%; 59% | 895; 1318 | 18% | 0 | 64; 300 | 21 |
| boxes:8 | 6.2%; 59% | 677; 1239 | 18% | 0 | 64; 300 | 15 |
| boxes:9 | 18.2%; 75% | 817; 1331 | 20% | 9155 | 66; 500 | 18 |
| boxes:10 | 8.2%; 56% | 834; 1620 | 25% | 0 | 64; 353 | 14 |
| boxes:11 | 11.3%; 52% | 757; 1423 | 21% | 0 | 64; 347 | 22 |
| boxes:12 | 7.6%; 58% | 715; 1221 | 18% | 0 | 64; 349 | 21 |
| boxes:13 | 12.7%; 71% | 771; 1584 | 26% | 100034 | 68; 2446 | 3448 |
| boxes:14 | 37.4%; 64% | 942; 1546 | 22% | 0 | 78; 495 | 25 |
| boxes:15 | 6.0%; 54% | 755; 1280 | 19% | 0 | 69; 733 | 21 |
| boxes:16 | 10.9%; 62% | 697; 1229 | 19% | 0 | 67; 800 | 9 |
| boxes:17 | 12.1%; 62% | 802; 1384 | 21% | 0 | 70; 771 | 23 |
| boxes:18 | 10.8%; 64% | 872; 1359 | 22% | 0 | 69; 600 | 18 |
| boxes:19 | 8.8%; 64% | 762; 1401 | 22% | 46 | 69; 385 | 28 |
| boxes:20 | 12.4%; 48% | 843; 1394 | 22% | 0 | 68; 371 | 10 |
| boxes:21 | 21.6%; 72% | 798; 1463 | 20% | 0 | 71; 354 | 17 |
| boxes:22 | 23.5%; 76% | 1114; 1531 | 30% | 121296 | 77; 2641 | 6123 |
| boxes:23 | 9.0%; 48% | 737; 1282 | 17% | 0 | 63; 336 | 2 |
| boxes:24 | 26.9%; 64% | 730; 1359 | 21% | 0 | 67; 329 | 11 |
| boxes:25 | 6.1%; 60% | 740; 1310 | 19% | 0 | 64; 343 | 12 |
| boxes:26 | 20.8%; 62% | 736; 1272 | 20% | 0 | 66; 379 | 14 |
| boxes:27 | 3.7%; 67% | 731; 1286 | 19% | 0 | 63; 368 | 10 |
| boxes:28 | 2.1%; 59% | 677; 1277 | 17% | 0 | 63; 311 | 10 |
| boxes:29 | 4.6%; 45% | 797; 1283 | 18% | 0 | 63; 330 | 6 |
| boxes:30 | 32.4%; 67% | 964; 1500 | 24% | 1198 | 80; 481 | 6 |
| boxes:31 | 17.2%; 66% | 914; 1323 | 22% | 0 | 70; 341 | 7 |
| boxes:32 | 7.1%; 59% | 757; 1368 | 19% | 0 | 70; 368 | 1 |
| boxes:33 | 1.8%; 44% | 672; 1299 | 18% | 0 | 67; 350 | 4 |
| boxes:34 | 11.0%; 52% | 840; 1528 | 24% | 0 | 70; 352 | 3 |
| boxes:35 | 22.3%; 78% | 874; 1508 | 24% | 5696 | 88; 701 | 19 |
| boxes:36 | 1.2%; 44% | 664; 1270 | 19% | 0 | 64; 411 | 3 |
| boxes:37 | 22.8%; 58% | 767; 1621 | 27% | 0 | 84; 465 | 15 |
| boxes:38 | 6.8%; 55% | 816; 1490 | 24% | 0 | 64; 321 | 5 |
| boxes:39 | 11.9%; 56% | 772; 1432 | 23% | 0 | 66; 341 | 1 |
| boxes:40 | 9.2%; 48% | 768; 1486 | 23% | 0 | 64; 397 | 26 |
| boxes:41 | 12.4%; 50% | 711; 1372 | 22% | 0 | 68; 379 | 28 |
| boxes:42 | 10.9%; 64% | 799; 1420 | 21% | 0 | 65; 365 | 25 |
| boxes:43 | 19.2%; 71% | 706; 1242 | 19% | 0 | 65; 456 | 14 |
| boxes:44 | 6.7%; 36% | 742; 1313 | 20% | 0 | 64; 472 | 24 |
| boxes:45 | 55.1%; 87% | 981; 1648 | 27% | 35925 | 111; 1434 | 763 |
| boxes:46 | 52.6%; 76% | 935; 1654 | 28% | 11016 | 105; 581 | 42 |
| boxes:47 | 13.4%; 51% | 852; 1468 | 23% | 0 | 71; 401 | 22 |
| boxes:48 | 14.2%; 38% | 744; 1389 | 21% | 0 | 66; 383 | 28 |
| boxes:49 | 5.4%; 58% | 687; 1289 | 18% | 0 | 65; 344 | 26 |
| boxes:50 | 9.5%; 59% | 699; 1262 | 18% | 0 | 70; 357 | 29 |
| boxes:51 | 9.8%; 48% | 705; 1258 | 18% | 0 | 69; 801 | 20 |
| boxes:52 | 10.6%; 64% | 720; 1416 | 23% | 0 | 69; 684 | 22 |
| boxes:53 | 8.6%; 54% | 742; 1632 | 26% | 0 | 70; 816 | 33 |
| boxes:54 | 7.1%; 62% | 742; 1739 | 29% | 0 | 73; 643 | 27 |
| boxes:55 | 27.5%; 62% | 860; 1605 | 27% | 0 | 81; 787 | 23 |
| boxes:56 | 17.9%; 55% | 752; 1636 | 27% | 0 | 74; 518 | 22 |
| boxes:57 | 13.8%; 58% | 800; 1509 | 24% | 0 | 72; 484 | 36 |
| boxes:58 | 8.4%; 102% | 766; 1376 | 20% | 1277 | 70; 491 | 23 |
| boxes:59 | 8.3%; 56% | 754; 1712 | 32% | 0 | 81; 497 | 23 |
| boxes:60 | 16.1%; 60% | 719; 1755 | 28% | 0 | 69; 428 | 13 |
| boxes:61 | 12.9%; 62% | 725; 1770 | 28% | 0 | 66; 399 | 19 |
| boxes:62 | 10.8%; 49% | 829; 2271 | 36% | 48 | 69; 395 | 21 |
| boxes:63 | 4.0%; 52% | 710; 1396 | 19% | 0 | 64; 344 | 16 |
| relay:0 | 4.6%; 54% | 781; 1317 | 23% | 1826 |  |  |
| relay:1 | 7.4%; 37% | 790; 1481 | 25% | 0 |  |  |
| relay:2 | 11.5%; 51% | 720; 1467 | 23% | 5081 |  |  |
| relay:3 | 7.0%; 50% | 730; 1490 | 24% | 0 |  |  |
| relay:4 | 4.7%; 25% | 709; 1497 | 23% | 0 |  |  |
| relay:5 | 11.4%; 60% | 775; 1357 | 23% | 7213 |  |  |
| relay:6 | 3.8%; 34% | 826; 1391 | 24% | 0 |  |  |
| relay:7 | 9.7%; 30% | 791; 1368 | 23% | 0 |  |  |
| relay:8 | 14.1%; 58% | 819; 1590 | 25% | 32435 |  |  |
| relay:9 | 14.5%; 61% | 820; 1491 | 25% | 94863 |  |  |
| relay:10 | 15.2%; 54% | 818; 1417 | 24% | 8810 |  |  |
| relay:11 | 35.1%; 64% | 859; 1498 | 25% | 10994 |  |  |
| relay:12 | 1.2%; 46% | 659; 1272 | 20% | 0 |  |  |
| relay:13 | 2.7%; 40% | 744; 1272 | 22% | 0 |  |  |
| relay:14 | 2.7%; 51% | 727; 1261 | 21% | 0 |  |  |
| relay:15 | 1.8%; 33% | 684; 1181 | 20% | 0 |  |  |
| relay:16 | 3.8%; 47% | 702; 1438 | 21% | 1256 |  |  |
| relay:17 | 43.8%; 95% | 1067; 1770 | 24% | 382948 |  |  |
| relay:18 | 6.2%; 48% | 793; 1745 | 26% | 3512 |  |  |
| relay:19 | 6.7%; 65% | 779; 1434 | 26% | 1477 |  |  |
| relay:20 | 11.9%; 54% | 937; 1608 | 27% | 8938 |  |  |
| relay:21 | 10.7%; 49% | 937; 1509 | 26% | 558 |  |  |
| relay:22 | 3.9%; 54% | 801; 1587 | 25% | 1027 |  |  |
| relay:23 | 2.1%; 41% | 721; 1347 | 23% | 0 |  |  |
| relay:24 | 2.2%; 34% | 721; 1369 | 22% | 0 |  |  |
| relay:25 | 5.9%; 32% | 736; 1628 | 25% | 0 |  |  |
| relay:26 | 38.3%; 64% | 790; 1401 | 25% | 101829 |  |  |
| relay:27 | 10.5%; 62% | 788; 1839 | 29% | 54641 |  |  |
| relay:28 | 31.5%; 48% | 828; 1767 | 29% | 20424 |  |  |
| relay:29 | 30.7%; 78% | 863; 2175 | 25% | 279531 |  |  |
| server:0 | 35.3%; 63% | 959; 1522 | 26% | 0 |  |  |
| server:1 | 4.0%; 57% | 617; 1197 | 17% | 0 |  |  |
| server:2 | 26.6%; 84% | 747; 1354 | 18% | 0 |  |  |
| server:3 | 6.1%; 59% | 714; 1331 | 22% | 0 |  |  |
| server:4 | 22.1%; 72% | 725; 1280 | 20% | 0 |  |  |
| server:5 | 3.8%; 40% | 709; 1226 | 20% | 0 |  |  |
| server:6 | 2.9%; 33% | 663; 1458 | 20% | 0 |  |  |
| server:7 | 6.0%; 56% | 629; 1227 | 18% | 0 |  |  |
| server:8 | 8.9%; 50% | 802; 1215 | 19% | 0 |  |  |
| server:9 | 6.2%; 54% | 737; 1294 | 19% | 0 |  |  |
| server:10 | 42.8%; 79% | 1018; 1933 | 24% | 0 |  |  |
| server:11 | 11.1%; 58% | 782; 1297 | 19% | 0 |  |  |
| server:12 | 10.5%; 81% | 774; 1257 | 21% | 0 |  |  |
| server:13 | 3.8%; 50% | 690; 1279 | 22% | 0 |  |  |
| server:14 | 2.7%; 56% | 678; 1324 | 18% | 0 |  |  |
| server:15 | 14.9%; 65% | 806; 1222 | 20% | 0 |  |  |
| server:16 | 4.8%; 58% | 649; 1222 | 19% | 0 |  |  |
| server:17 | 17.7%; 59% | 758; 1350 | 26% | 0 |  |  |
| server:18 | 4.0%; 60% | 655; 1231 | 22% | 0 |  |  |
| server:19 | 2.2%; 26% | 615; 1267 | 21% | 0 |  |  |
| server:20 | 9.3%; 65% | 743; 1282 | 21% | 0 |  |  |
| server:21 | 11.1%; 70% | 787; 1742 | 28% | 0 |  |  |
| server:22 | 8.6%; 58% | 717; 1257 | 22% | 0 |  |  |
| server:23 | 6.9%; 63% | 722; 1228 | 19% | 0 |  |  |
| server:24 | 29.4%; 71% | 789; 1465 | 32% | 0 |  |  |
| server:25 | 3.2%; 31% | 981; 1337 | 23% | 0 |  |  |
| server:26 | 4.8%; 55% | 685; 1273 | 22% | 0 |  |  |
| server:27 | 39.8%; 68% | 896; 1552 | 31% | 0 |  |  |
| server:28 | 24.5%; 106% | 747; 1302 | 22% | 0 |  |  |
| server:29 | 12.0%; 55% | 783; 1622 | 30% | 0 |  |  |
| server:30 | 6.2%; 26% | 719; 1325 | 20% | 0 |  |  |
| server:31 | 3.1%; 55% | 714; 1554 | 22% | 0 |  |  |
| server:32 | 32.0%; 68% | 766; 1405 | 23% | 0 |  |  |
| server:33 | 12.0%; 67% | 772; 1331 | 22% | 0 |  |  |
| server:34 | 8.1%; 38% | 758; 1435 | 28% | 0 |  |  |
| server:35 | 7.6%; 85% | 687; 1338 | 21% | 0 |  |  |
| server:36 | 5.8%; 45% | 702; 1449 | 24% | 0 |  |  |
| server:37 | 18.1%; 54% | 697; 1334 | 24% | 0 |  |  |
| server:38 | 2.4%; 61% | 589; 1164 | 15% | 0 |  |  |
| server:39 | 2.9%; 57% | 757; 1324 | 22% | 0 |  |  |
| server:40 | 5.1%; 59% | 753; 1336 | 24% | 0 |  |  |
| server:41 | 29.7%; 63% | 896; 1341 | 26% | 0 |  |  |
| server:42 | 5.9%; 55% | 725; 1275 | 23% | 0 |  |  |
| server:43 | 24.0%; 63% | 744; 1304 | 23% | 0 |  |  |
| server:44 | 7.0%; 33% | 761; 1504 | 27% | 0 |  |  |
| server:45 | 59.4%; 95% | 1757; 2212 | 18% | 0 |  |  |
| server:46 | 10.1%; 53% | 750; 1395 | 26% | 0 |  |  |
| server:47 | 13.1%; 62% | 773; 1383 | 26% | 0 |  |  |
| store:0 | 22.7%; 66% | 698; 1514 | 0% | 0 |  |  |
| store:1 | 8.7%; 48% | 762; 1777 | 0% | 0 |  |  |
| store:2 | 6.0%; 54% | 644; 1187 | 0% | 0 |  |  |
| store:3 | 3.0%; 48% | 635; 1207 | 0% | 0 |  |  |
| store:4 | 8.4%; 57% | 688; 1303 | 0% | 0 |  |  |
| store:5 | 18.5%; 48% | 856; 1436 | 0% | 0 |  |  |

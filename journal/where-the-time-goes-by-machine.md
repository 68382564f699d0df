# friday-thin on 87 machines

This is what `bench/where-time-goes tables` printed for [the run of seed 7801](where-the-time-goes.md). That run did not yet record the walk through memory, nor the node to which a viewer moved.
The counts of refusals, stalls and gaps at the top are from 400 s on. A "loop" or "packets" of 1 is that of the middle machine of the same role.

- viewers_mean: 69961.28
- sessions_refused: 1300
- stalls: 6
- gap_frames: 14
- violations: {'order': 0, 'content': 0, 'silence': 0, 'pace': 0, 'isolation': 8, 'refusal': 0, 'durability': 0, 'resume': 0, 'budget': 0, 'sharing': 0}
- 50.0% of 70000 seats were filled: at 192 s
- 90.0% of 70000 seats were filled: at 313 s
- 99.0% of 70000 seats were filled: at 369 s
- 99.9% of 70000 seats were filled: at 414 s

### Phases, in seconds from the beginning of each: half; 90%; the last

| Phase | Requests | Asked | Done | Access nodes done | Boxes' machines done | Each one's wait in ms: half; 99%; longest |
| --- | --- | --- | --- | --- | --- | --- |
| Gathering: starts | 74879 | 193.41; 308.62; 340.00 | 193.63; 308.83; 340.67 | 340.18; 340.35; 340.67 | 340.27; 340.66; 340.67 | 201; 521; 3218 |
| Storm at 440 s: controls and starts | 7526 | 5.04; 8.99; 10.00 | 5.14; 9.08; 10.45 | 10.08; 10.29; 10.45 | 10.07; 10.36; 10.45 | 83; 471; 1029 |
| kill of access:1: its viewers' moves | 4373 | 0.00; 0.00; 0.00 | 0.44; 0.50; 1.10 |  | 0.76; 0.94; 1.10 | 437; 734; 1100 |
| pause of server:37: controls and starts of the next second | 159 | 0.49; 0.92; 0.98 | 0.62; 1.04; 1.25 | 1.04; 1.10; 1.25 | 1.07; 1.21; 1.25 | 112; 555; 594 |
| cut of store:0: saves of the next second | 6776 | 0.51; 0.90; 1.00 | 1.34; 1.85; 3.09 | 1.71; 2.93; 3.09 | 2.88; 2.93; 3.09 | 855; 2363; 2568 |

### Requests from 400 s on, in ms

| Kind | Count | 1% | Half | 90% | 99% | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| start | 9437 | 125 | 160 | 280 | 619 | 3163 |
| control | 45858 | 31 | 85 | 149 | 447 | 2588 |
| save | 2186215 | 69 | 160 | 334 | 748 | 2676 |

### Shares of a role's cores, until 90% were done

| Phase | Role | kvod's cores | computing | sending | receiving | disk | waking | kernel | other programs | stolen | awaiting the disk | idle | Thousands of packets a second: out; in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gathering, 0 to 309 s | access | 8.11 of 64 | 7.4% | 2.2% | 1.1% | 0.0% | 1.1% | 0.8% | 17.0% | 15.7% | 0.0% | 49.5% | 213; 284 |
| Gathering, 0 to 309 s | server | 3.83 of 80 | 2.5% | 1.3% | 0.2% | 0.0% | 0.4% | 0.3% | 8.9% | 8.6% | 0.0% | 77.1% | 121; 21 |
| Gathering, 0 to 309 s | store | 2.42 of 18 | 8.2% | 0.7% | 0.5% | 0.8% | 2.5% | 0.8% | 8.9% | 17.2% | 3.2% | 59.7% | 9; 9 |
| Gathering, 0 to 309 s | relay | 2.17 of 16 | 1.6% | 9.8% | 1.1% | 0.0% | 0.7% | 0.4% | 28.0% | 17.1% | 0.0% | 36.5% | 248; 80 |
| Gathering, 0 to 309 s | boxes | 6.69 of 80 | 5.8% | 0.8% | 0.7% | 0.0% | 1.0% | 0.2% | 10.6% | 11.2% | 0.0% | 64.8% | 27; 225 |
| Steady play, 400 to 440 s | access | 10.35 of 64 | 9.7% | 3.3% | 1.3% | 0.0% | 1.3% | 0.5% | 19.5% | 14.4% | 0.0% | 44.4% | 382; 349 |
| Steady play, 400 to 440 s | server | 4.37 of 80 | 2.9% | 1.6% | 0.1% | 0.0% | 0.4% | 0.3% | 9.6% | 9.5% | 0.0% | 75.3% | 165; 19 |
| Steady play, 400 to 440 s | store | 3.31 of 18 | 13.4% | 0.7% | 0.6% | 0.7% | 2.2% | 0.7% | 8.4% | 13.7% | 2.7% | 59.0% | 14; 15 |
| Steady play, 400 to 440 s | relay | 2.63 of 16 | 2.0% | 11.9% | 1.5% | 0.0% | 0.5% | 0.5% | 32.4% | 15.6% | 0.0% | 28.5% | 327; 111 |
| Steady play, 400 to 440 s | boxes | 11.33 of 80 | 10.8% | 0.9% | 1.2% | 0.0% | 1.0% | 0.2% | 13.6% | 7.2% | 0.0% | 55.2% | 55; 448 |
| Storm at 440 s, 440 to 450 s | access | 11.16 of 64 | 10.7% | 3.5% | 1.4% | 0.0% | 1.3% | 0.5% | 20.3% | 13.8% | 0.0% | 43.4% | 404; 355 |
| Storm at 440 s, 440 to 450 s | server | 4.26 of 80 | 2.7% | 1.6% | 0.2% | 0.0% | 0.5% | 0.3% | 9.5% | 9.0% | 0.0% | 75.4% | 162; 22 |
| Storm at 440 s, 440 to 450 s | store | 3.54 of 18 | 14.4% | 0.7% | 0.7% | 0.8% | 2.5% | 0.6% | 9.3% | 14.6% | 3.0% | 54.9% | 15; 16 |
| Storm at 440 s, 440 to 450 s | relay | 2.77 of 16 | 2.3% | 12.6% | 1.5% | 0.0% | 0.5% | 0.5% | 33.5% | 16.2% | 0.0% | 26.5% | 339; 113 |
| Storm at 440 s, 440 to 450 s | boxes | 11.47 of 80 | 10.9% | 1.0% | 1.3% | 0.0% | 0.9% | 0.3% | 13.9% | 7.1% | 0.0% | 54.5% | 63; 476 |
| kill of access:1, 510 to 511 s | access | 11.67 of 64 | 12.4% | 3.1% | 1.2% | 0.0% | 1.0% | 0.5% | 20.2% | 10.9% | 0.0% | 42.7% | 395; 410 |
| kill of access:1, 510 to 511 s | server | 4.55 of 80 | 3.2% | 1.4% | 0.2% | 0.0% | 0.5% | 0.4% | 9.6% | 6.9% | 0.0% | 75.9% | 172; 31 |
| kill of access:1, 510 to 511 s | store | 4.45 of 18 | 18.8% | 0.9% | 0.5% | 1.5% | 2.3% | 0.7% | 10.1% | 18.2% | 3.2% | 46.1% | 17; 19 |
| kill of access:1, 510 to 511 s | relay | 2.73 of 16 | 1.4% | 13.7% | 1.4% | 0.0% | 0.3% | 0.3% | 34.0% | 12.0% | 0.0% | 30.9% | 342; 112 |
| kill of access:1, 510 to 511 s | boxes | 12.39 of 80 | 11.5% | 1.3% | 1.3% | 0.0% | 1.1% | 0.3% | 14.3% | 8.6% | 0.0% | 52.6% | 92; 447 |
| pause of server:37, 600 to 602 s | access | 10.97 of 64 | 10.7% | 3.3% | 1.2% | 0.0% | 1.3% | 0.6% | 19.3% | 13.0% | 0.0% | 43.6% | 381; 377 |
| pause of server:37, 600 to 602 s | server | 3.73 of 80 | 2.6% | 1.3% | 0.2% | 0.0% | 0.5% | 0.2% | 9.5% | 8.0% | 0.0% | 75.3% | 163; 24 |
| pause of server:37, 600 to 602 s | store | 4.48 of 18 | 19.0% | 0.9% | 0.6% | 1.1% | 1.9% | 1.4% | 8.7% | 12.1% | 3.7% | 53.0% | 15; 17 |
| pause of server:37, 600 to 602 s | relay | 2.76 of 16 | 1.9% | 12.9% | 1.4% | 0.0% | 0.5% | 0.6% | 34.1% | 13.4% | 0.0% | 26.1% | 354; 114 |
| pause of server:37, 600 to 602 s | boxes | 11.59 of 80 | 10.6% | 1.2% | 1.2% | 0.0% | 1.2% | 0.3% | 13.9% | 10.6% | 0.0% | 51.8% | 60; 441 |
| cut of store:0, 660 to 662 s | access | 10.44 of 64 | 10.1% | 3.2% | 1.3% | 0.0% | 1.2% | 0.5% | 19.4% | 10.8% | 0.1% | 44.8% | 392; 394 |
| cut of store:0, 660 to 662 s | server | 4.74 of 80 | 3.4% | 1.5% | 0.2% | 0.0% | 0.4% | 0.3% | 9.3% | 7.4% | 0.0% | 77.0% | 166; 21 |
| cut of store:0, 660 to 662 s | store | 2.89 of 18 | 11.0% | 0.4% | 0.5% | 0.7% | 2.4% | 1.0% | 8.0% | 14.9% | 1.6% | 63.8% | 10; 11 |
| cut of store:0, 660 to 662 s | relay | 2.92 of 16 | 2.1% | 13.5% | 1.8% | 0.0% | 0.4% | 0.5% | 38.8% | 23.0% | 0.5% | 15.0% | 350; 118 |
| cut of store:0, 660 to 662 s | boxes | 12.39 of 80 | 10.9% | 1.3% | 1.3% | 0.0% | 1.4% | 0.5% | 14.6% | 11.8% | 0.0% | 50.2% | 77; 452 |

### Single threads, on the middle machine and on the worst

| Phase | Role | The main one runs | It awaits a core | Another program's busiest | The disk is busy | Where the main one sleeps |
| --- | --- | --- | --- | --- | --- | --- |
| Gathering, 0 to 309 s | access | 30%; 47% | 4%; 13% | 35%; 48% | 0%; 0% | hrtimer_nanosleep 99%, do_epoll_wait 1%, __futex_wait 0% |
| Gathering, 0 to 309 s | server | 8%; 14% | 1%; 4% | 8%; 13% | 0%; 0% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Gathering, 0 to 309 s | store | 0%; 0% | 0%; 0% | 15%; 22% | 14%; 20% | do_epoll_wait 100% |
| Gathering, 0 to 309 s | relay | 27%; 28% | 16%; 22% | 43%; 47% | 0%; 0% | hrtimer_nanosleep 69%, do_epoll_wait 31% |
| Gathering, 0 to 309 s | boxes | 11%; 19% | 1%; 4% | 21%; 31% | 0%; 0% | hrtimer_nanosleep 96%, do_epoll_wait 4% |
| Steady play, 400 to 440 s | access | 34%; 51% | 6%; 20% | 43%; 59% | 0%; 1% | hrtimer_nanosleep 98%, do_epoll_wait 1%, __futex_wait 0% |
| Steady play, 400 to 440 s | server | 9%; 16% | 1%; 7% | 9%; 15% | 0%; 1% | hrtimer_nanosleep 100%, do_epoll_wait 0% |
| Steady play, 400 to 440 s | store | 0%; 0% | 0%; 0% | 19%; 24% | 10%; 17% | do_epoll_wait 100% |
| Steady play, 400 to 440 s | relay | 30%; 35% | 19%; 25% | 47%; 55% | 0%; 0% | hrtimer_nanosleep 61%, do_epoll_wait 39% |
| Steady play, 400 to 440 s | boxes | 18%; 34% | 2%; 10% | 32%; 44% | 0%; 0% | hrtimer_nanosleep 100% |
| Storm at 440 s, 440 to 450 s | access | 40%; 52% | 7%; 17% | 44%; 55% | 0%; 1% | hrtimer_nanosleep 100% |
| Storm at 440 s, 440 to 450 s | server | 9%; 17% | 0%; 7% | 9%; 16% | 0%; 2% | hrtimer_nanosleep 100% |
| Storm at 440 s, 440 to 450 s | store | 0%; 0% | 0%; 0% | 20%; 27% | 11%; 18% | do_epoll_wait 100% |
| Storm at 440 s, 440 to 450 s | relay | 32%; 37% | 17%; 27% | 49%; 57% | 0%; 0% | hrtimer_nanosleep 71%, do_epoll_wait 29% |
| Storm at 440 s, 440 to 450 s | boxes | 19%; 29% | 2%; 11% | 32%; 38% | 0%; 0% | hrtimer_nanosleep 100% |
| kill of access:1, 510 to 511 s | access | 41%; 68% | 6%; 26% | 47%; 70% | 0%; 1% | hrtimer_nanosleep 100% |
| kill of access:1, 510 to 511 s | server | 10%; 28% | 1%; 19% | 10%; 14% | 0%; 0% | hrtimer_nanosleep 100% |
| kill of access:1, 510 to 511 s | store | 0%; 0% | 0%; 0% | 19%; 26% | 15%; 18% | do_epoll_wait 100% |
| kill of access:1, 510 to 511 s | relay | 31%; 37% | 20%; 25% | 48%; 52% | 0%; 0% | hrtimer_nanosleep 100% |
| kill of access:1, 510 to 511 s | boxes | 20%; 34% | 2%; 16% | 31%; 43% | 0%; 0% | hrtimer_nanosleep 100% |
| pause of server:37, 600 to 602 s | access | 36%; 60% | 5%; 19% | 45%; 60% | 0%; 1% | hrtimer_nanosleep 100% |
| pause of server:37, 600 to 602 s | server | 9%; 15% | 1%; 10% | 9%; 13% | 0%; 0% | hrtimer_nanosleep 97%, do_signal_stop 3% |
| pause of server:37, 600 to 602 s | store | 0%; 0% | 0%; 0% | 17%; 28% | 15%; 25% | do_epoll_wait 100% |
| pause of server:37, 600 to 602 s | relay | 35%; 41% | 22%; 33% | 53%; 58% | 0%; 0% | do_epoll_wait 100% |
| pause of server:37, 600 to 602 s | boxes | 19%; 32% | 2%; 10% | 32%; 42% | 0%; 1% | hrtimer_nanosleep 99%, do_epoll_wait 1% |
| cut of store:0, 660 to 662 s | access | 35%; 67% | 6%; 19% | 45%; 63% | 0%; 15% | hrtimer_nanosleep 100% |
| cut of store:0, 660 to 662 s | server | 9%; 17% | 0%; 17% | 9%; 13% | 0%; 0% | hrtimer_nanosleep 100% |
| cut of store:0, 660 to 662 s | store | 0%; 0% | 0%; 0% | 19%; 20% | 11%; 15% | do_epoll_wait 100% |
| cut of store:0, 660 to 662 s | relay | 36%; 46% | 26%; 37% | 52%; 63% | 0%; 31% | do_epoll_wait 67%, hrtimer_nanosleep 33% |
| cut of store:0, 660 to 662 s | boxes | 19%; 33% | 2%; 17% | 32%; 44% | 0%; 0% | hrtimer_nanosleep 100% |

### The slowest 1%, and their machines in that second, against the middle of their role

| Phase | Waits | Their commonest second | Access node | Boxes' machine | Most stolen from |
| --- | --- | --- | --- | --- | --- |
| Gathering: starts | 749 of 521 ms or more | 6% at 322 s | 33% on access:10: 50% stolen, loop 1.03, packets 0.67 | 7% on boxes:2: 17% stolen, loop 1.01, packets 1.04 | access:1: 53% |
| Storm at 440 s: controls and starts | 76 of 471 ms or more | 28% at 446 s | 61% on access:10: 55% stolen, loop 0.93, packets 0.82 | 16% on boxes:17: 1% stolen, loop 1.19, packets 0.92 | access:10: 55% |
| kill of access:1: its viewers' moves | 44 of 734 ms or more | 100% at 510 s | | 45% on boxes:16: 48% stolen, loop 1.91, packets 0.91 | server:5: 58% |
| pause of server:37: controls and starts of the next second | 2 of 555 ms or more | 100% at 600 s | 50% on access:7: 3% stolen, loop 1.06, packets 1.01 | 50% on boxes:0: 6% stolen, loop 0.87, packets 1.00 | access:6: 54% |
| cut of store:0: saves of the next second | 68 of 2363 ms or more | 100% at 660 s | 56% on access:0: 12% stolen, loop 0.78, packets 1.00 | 12% on boxes:2: 20% stolen, loop 1.15, packets 1.00 | server:13: 55% |

### Machines

| Machine | Stolen: mean; worst second | A loop, in µs | Main thread | Packets dropped | Controls in ms: half; 99% | Stalls |
| --- | --- | --- | --- | --- | --- | --- |
| access:0 | 7.3%; 54% | 752 | 34% | 0 | 81; 217 | 0 |
| access:1 | 32.6%; 71% | 954 | 34% | 37221 | 121; 959 | 5 |
| access:2 | 10.4%; 49% | 842 | 34% | 0 | 78; 214 | 0 |
| access:3 | 17.6%; 55% | 852 | 35% | 0 | 89; 233 | 0 |
| access:4 | 6.6%; 48% | 867 | 32% | 0 | 80; 173 | 0 |
| access:5 | 16.6%; 60% | 831 | 54% | 10704 | 102; 634 | 1 |
| access:6 | 24.1%; 56% | 850 | 41% | 17206 | 96; 621 | 2 |
| access:7 | 14.0%; 50% | 941 | 46% | 1870 | 91; 467 | 0 |
| access:8 | 5.7%; 59% | 786 | 33% | 15440 | 77; 190 | 2 |
| access:9 | 11.2%; 58% | 779 | 28% | 1945 | 83; 300 | 0 |
| access:10 | 21.7%; 65% | 1089 | 42% | 30280 | 111; 711 | 4 |
| access:11 | 5.2%; 39% | 725 | 29% | 0 | 76; 169 | 0 |
| access:12 | 6.4%; 62% | 764 | 33% | 0 | 77; 224 | 0 |
| access:13 | 8.6%; 45% | 844 | 30% | 0 | 78; 195 | 0 |
| access:14 | 2.6%; 48% | 671 | 26% | 0 | 77; 214 | 0 |
| access:15 | 4.0%; 48% | 854 | 43% | 0 | 80; 176 | 0 |
| boxes:0 | 3.1%; 66% | 770 | 18% | 0 | 87; 466 | 2 |
| boxes:1 | 14.4%; 50% | 777 | 22% | 0 | 85; 491 | 0 |
| boxes:2 | 13.9%; 53% | 787 | 18% | 0 | 84; 411 | 0 |
| boxes:3 | 2.8%; 45% | 677 | 19% | 0 | 83; 441 | 0 |
| boxes:4 | 14.4%; 54% | 741 | 22% | 0 | 88; 378 | 0 |
| boxes:5 | 5.8%; 48% | 711 | 18% | 0 | 84; 401 | 1 |
| boxes:6 | 14.3%; 57% | 792 | 18% | 0 | 83; 511 | 2 |
| boxes:7 | 11.0%; 72% | 770 | 18% | 0 | 83; 439 | 1 |
| boxes:8 | 5.0%; 32% | 727 | 18% | 0 | 80; 499 | 1 |
| boxes:9 | 9.5%; 64% | 791 | 19% | 0 | 82; 434 | 0 |
| boxes:10 | 8.5%; 62% | 651 | 17% | 0 | 85; 425 | 2 |
| boxes:11 | 4.4%; 38% | 667 | 31% | 0 | 85; 417 | 1 |
| boxes:12 | 11.6%; 62% | 712 | 19% | 0 | 89; 521 | 1 |
| boxes:13 | 15.1%; 66% | 713 | 16% | 0 | 89; 455 | 0 |
| boxes:14 | 15.4%; 72% | 843 | 20% | 6105 | 90; 509 | 1 |
| boxes:15 | 19.1%; 61% | 806 | 18% | 0 | 89; 526 | 0 |
| boxes:16 | 25.1%; 56% | 791 | 21% | 0 | 89; 427 | 0 |
| boxes:17 | 1.6%; 24% | 706 | 17% | 0 | 83; 393 | 0 |
| boxes:18 | 13.5%; 46% | 726 | 17% | 0 | 84; 451 | 2 |
| boxes:19 | 1.3%; 18% | 609 | 15% | 0 | 82; 423 | 0 |
| relay:0 | 21.1%; 36% | 994 | 37% | 256325 |  |  |
| relay:1 | 24.4%; 82% | 944 | 24% | 147057 |  |  |
| relay:2 | 12.0%; 61% | 796 | 30% | 17547 |  |  |
| relay:3 | 14.9%; 45% | 923 | 35% | 27695 |  |  |
| relay:4 | 5.3%; 64% | 759 | 29% | 29692 |  |  |
| relay:5 | 14.2%; 36% | 934 | 35% | 90472 |  |  |
| relay:6 | 24.9%; 80% | 888 | 34% | 533084 |  |  |
| relay:7 | 19.3%; 42% | 879 | 35% | 725017 |  |  |
| server:0 | 6.4%; 32% | 844 | 9% | 0 |  |  |
| server:1 | 6.4%; 58% | 761 | 8% | 0 |  |  |
| server:2 | 4.8%; 56% | 760 | 7% | 0 |  |  |
| server:3 | 24.2%; 66% | 865 | 9% | 0 |  |  |
| server:4 | 2.9%; 44% | 736 | 8% | 0 |  |  |
| server:5 | 36.4%; 64% | 898 | 11% | 0 |  |  |
| server:6 | 4.0%; 51% | 705 | 9% | 0 |  |  |
| server:7 | 3.3%; 35% | 664 | 7% | 0 |  |  |
| server:8 | 19.3%; 57% | 819 | 10% | 0 |  |  |
| server:9 | 6.8%; 59% | 887 | 11% | 0 |  |  |
| server:10 | 19.5%; 65% | 878 | 10% | 0 |  |  |
| server:11 | 3.0%; 34% | 712 | 9% | 0 |  |  |
| server:12 | 10.7%; 24% | 779 | 9% | 0 |  |  |
| server:13 | 25.0%; 73% | 926 | 11% | 0 |  |  |
| server:14 | 1.2%; 20% | 821 | 10% | 0 |  |  |
| server:15 | 12.3%; 66% | 811 | 10% | 0 |  |  |
| server:16 | 14.3%; 54% | 842 | 10% | 0 |  |  |
| server:17 | 0.3%; 22% | 594 | 7% | 0 |  |  |
| server:18 | 7.2%; 55% | 786 | 9% | 0 |  |  |
| server:19 | 0.2%; 9% | 619 | 7% | 0 |  |  |
| server:20 | 3.7%; 26% | 742 | 8% | 0 |  |  |
| server:21 | 4.2%; 51% | 935 | 10% | 0 |  |  |
| server:22 | 7.8%; 56% | 883 | 9% | 0 |  |  |
| server:23 | 0.7%; 40% | 577 | 6% | 0 |  |  |
| server:24 | 0.9%; 32% | 640 | 7% | 0 |  |  |
| server:25 | 8.5%; 44% | 755 | 10% | 0 |  |  |
| server:26 | 27.5%; 64% | 901 | 11% | 0 |  |  |
| server:27 | 6.3%; 47% | 707 | 8% | 0 |  |  |
| server:28 | 2.6%; 37% | 795 | 8% | 0 |  |  |
| server:29 | 2.4%; 25% | 702 | 9% | 0 |  |  |
| server:30 | 17.7%; 66% | 761 | 11% | 0 |  |  |
| server:31 | 7.4%; 47% | 663 | 9% | 0 |  |  |
| server:32 | 0.0%; 0% | 485 | 5% | 0 |  |  |
| server:33 | 6.5%; 52% | 738 | 8% | 0 |  |  |
| server:34 | 6.8%; 60% | 811 | 10% | 0 |  |  |
| server:35 | 14.6%; 27% | 819 | 10% | 0 |  |  |
| server:36 | 13.3%; 44% | 821 | 15% | 0 |  |  |
| server:37 | 2.4%; 58% | 659 | 6% | 0 |  |  |
| server:38 | 13.6%; 56% | 752 | 9% | 0 |  |  |
| server:39 | 8.4%; 45% | 774 | 10% | 0 |  |  |
| store:0 | 5.0%; 56% | 826 | 0% | 0 |  |  |
| store:1 | 10.2%; 50% | 817 | 0% | 0 |  |  |
| store:2 | 26.7%; 62% | 809 | 0% | 0 |  |  |

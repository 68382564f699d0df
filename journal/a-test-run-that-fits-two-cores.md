# A test run that fits two cores

`make test` must lint, build three times and run everything within 90 minutes on two cores. That is
10,800 CPU seconds, less the time that real-time tests spend waiting. All figures are user plus
system time from a shared 32-core machine at a load of 60 to 100, so they err on the high side.

**clang-tidy alone would have used it all.** Five sample files took 11 to 68 s each, and there were
300. Its own profile showed no one costly check: each runs over every system header, and the
findings are then thrown away. A plugin that limits the traversal to our declarations brought three
of those files from 25, 40 and 45 s to 4, 6 and 5 s. With precompiled library headers the whole lint
took 390 s. It still reported findings in our sources and headers.

**The sanitizer builds** use Clang with the same precompiled headers. We guessed that `-O0` would
compile much faster than `-O1`; three files took 18.5 s against 19.5 s, because the time goes to
templates. Compiling a library as one unit does help, as its templates are instantiated once:

| Build | File by file | Heavy libraries whole |
|---|---|---|
| address | 1,376 s | 1,041 s |
| thread | 763 s | 575 s, and 786 s at a higher load |

The second column is of a later and larger tree. Compiling every library whole was tried too. Four
had private names that clashed, so only a list of them is. The ordinary build stays file by file:
clang-tidy needs a command for each file, and that build is what notices a missing `#include`.

**A sanitizer's finding in a cluster was invisible**, since `kvod up` restarts a node that dies.
Reports now go to files, and any file fails the test. The first thread reports were all inside
libraries, and `cmake/thread_suppressions.cpp` gives the reason for each.

**Measured at last.** On two pinned cores with an empty compiler cache, `make test` at `f25b16c` passed
in 67 minutes: 33 to build and lint, and 34 for the 906 tests. We had estimated 75 to 100.

# `kvod watch` never exited behind a reader that was paused

**Found by:** A model, as an independent tester of the clients.

**How it showed.** After `quit`, SIGTERM or a block the session ended and was saved, and the process stayed.

**Cause.** It waited for its writing thread, which was blocked on the full pipe.

**Fix.** The thread waits in `poll`, and writes only what a pipe with room must take. Once the box is switched off, a reader that takes nothing for 2 s counts as gone. At a film's end it is still waited for.

**Not done.** Making the descriptor non-blocking. That flag is shared with whatever else has the pipe or terminal open.

**Cost.** Two system calls for each 4 KB into a pipe.

**Test.** `test_it_exits_though_its_reader_stays_paused`.

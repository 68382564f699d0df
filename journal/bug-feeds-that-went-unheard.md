# Feeds went unheard though they were there

**Found** by models that tested 4.0.0, and then our first cure.

| How it showed | Cause | Fix |
|---|---|---|
| The second programme on a unicast feed lost 84 pictures, or all with a server down | An order held its socket until it was a film | A recorder's orders share one socket for each address |
| Ended programmes took each recorder from 140 to 285 MB in 50 s | Likewise | An order lets go 5 s after a sure end, or two minutes after one that may have been extended |
| With the store down before the start, 15 s were lost | Orders were taken up only after a read | A thread of its own takes them up by the date |
| Emptying the store for a restore discarded a programme | A missing order was believed to be erased | Only the store that had it is believed |
| A title had 278 pictures of another network's channel | `IP_MULTICAST_ALL` was on | It is off |
| An order for `0.0.0.0` shut out groups on its port | Its socket did not share the port | It does |
| A throw on a feed's thread would end the recorder (read only) | Nothing caught it | The reader starts afresh after 20 ms. Its failures, and datagrams that it was too slow for, are counted in the feed's trouble |

**A cure that failed.** Sharing the socket made one thing worse. The kernel drops a membership with its interface, and in 4.0.0 the next order joined again. Now it inherited the deaf socket. So a socket joins again after each second of silence, which also saves the programme that is under way.

**Tests.** `Ports.*`, and in `tests/test_capture_faults.py`: `test_the_next_programme_*`, `test_a_programme_is_heard_*` and `test_a_group_is_heard_*`. No feed is known that makes the reader throw, so that has no test.

# Leads of the box, the households and the operator's tools

The models who tested 2.0.0 ended each report with leads: things that they had seen once, or only read. Another model went through those on the box,
the core, households, the operator's commands and the package. [The store's and the films'](leads-of-the-store-and-films.md) are apart.

## They were bugs

| Lead | Page |
|---|---|
| An access node that is cut from the store leaves its peers' lists | [It could not take over](bug-cut-access-node-leaves-its-hub.md). This was the worst: viewers had no picture |
| Reports go in the order of subscribers' numbers | [The limit waited, and high numbers starved](bug-reports-go-in-order-of-number.md) |
| A change of `no_multicast` is outside a box's allowance | [Restarts without limit](bug-changing-word-on-multicast.md) |
| `doctor` and a link with no carrier, or a node's own `streams`; `check` and a file that is there twice, or empty facts; units that stay enabled | [Five small faults](bug-small-leads-of-the-tools.md) |
| A box takes the least of no peers | [It crashed](bug-lone-node-listed-twice.md) |
| dpkg asks about the cluster file in an upgrade from 1.0.0 | The changelog's step says to keep it. The stock file has not changed since 2.0.0 |

Most of the others had been cured with the bugs beside them, and have their pages in [the list](bugs.md): a pause after an interruption, a late rejection of a token, a bookmark past a shorter master's end,
a rebooted box's record, scans that were not saved, a control at the film's end, a fenced closing save, a purged film's viewers, a second rotation, the byte-order mark, a frozen leader, and `--json`.

## Read, and left

| Lead | Why |
|---|---|
| With the servers cut off, an expired token waits 15 s | Admission now tests the expiry before it asks any server |
| `correct` is outside a box's allowance | It only moves the viewer's own course, by a bounded step, and regrouping is paced by itself |
| A box that is paused for longer than `positions_days` loses its place | That is what the setting says. Closing a paused box is no later act |
| `drain --remove` counts a dead server | It now counts those that answer |
| Slow connections can hold a node's four administration threads | Each is dropped after a second of silence, and its head has a deadline. A flood from the management network can still delay `/health`. Play does not use those threads. It was not tried |

## `compaction_behind` on real processes

It is the one trouble that `make test` does not make. It was made by hand: 200,000 keys, a compaction ordered every 4 s, and each `fdatasync` of one member's database delayed by 0.8 s.
Once two compactions waited, `status` failed at each of 34 polls, the alert fired, and both cleared afterwards. But at 9 of those polls it said `member_not_serving`, which was true too.
With 0.4 s the kind did not last either. No way was found to slow a compaction and nothing else, so a test of it would fail now and then.

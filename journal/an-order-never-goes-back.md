# An order never goes back

**Problem.** The first independent test of the recorder found six faults in ten minutes, and none was in the agreement on chunks, which had had all our care. They were in the order, which we had taken for a plain value in the store.

| What happened | Result |
|---|---|
| One recorder is cut off from the store across `capture extend` | It comes back, and finishes by its old copy: 528 of 1,284 frames |
| A backup from before an extension is restored | The title is cut to the old end: 936 frames before, 480 after |
| A backup from before the programme is restored | The order has no format, so it ends as `missed`, and the title grows for ever |
| The title is purged while it is recorded | The order can never finish, and holds its name |
| A film takes the name of an order that waits | It also takes the film id, which no rename frees |
| A server that votes is removed from the cluster file | Restarted recorders refuse to go on, though two voters are left |

**The rule.** Copies of an order merge. It gains a format once; its end only moves later until it is stopped, and then only sooner; it finishes once. A recorder that knows more than the store writes that back, and one that is about to finish merges first.
Only the purge of its title ends an order that has begun, and a purge is remembered by the nodes. That replaced two special cases: a take that ignored an order with no format, and one that went on unseen when the store had lost its order.

We first put a lost order back at once. A recorder then listed its title in the empty store, and `restore` refused that store. So both now wait for the restore.

The last two rows are of another kind: something was settled too early. The film id is now chosen when the title is listed, and a removed voter abstains.

| Considered | Why not |
|---|---|
| A date or a counter for each change | A restored store counts again from the old value. The end's own order needs no clock |
| A copy of the order in each chunk | It would outlast both recorders too. But a recorder with no format knows no voters to ask, and a cut-off one learns nothing from blocks that it writes itself |
| A file at each recorder | Recorders have no disk to look after, and we wanted to keep it so |

The catalog is a second witness of the end, since nodes remember it. Nothing but a running recorder remembers the format.

## The same test's other finds

| What happened | Cause | Now |
|---|---|---|
| Two of a recording's voters are removed | `drain` knew nothing of recordings | It refuses a voter of an unfinished order |
| A recorder with a wrong clock erases a kept title | It went by its own clock until the members answered | It takes up no order until they have. The first cure guarded only the erasure, and left it free to record slates |
| HLS hangs at the old end after `extend` | A table was sized at admission. The tester's guess, a copied timeline, was wrong | It grows |
| RTSP at the live edge never answers | It waited for the very frame that it had asked for | It takes the box's frame, and jumps no further than the edge |
| A cut-off access node ends an extended programme | It cannot know | [An end is believed only as a recorded fact](an-end-is-a-recorded-fact.md) |

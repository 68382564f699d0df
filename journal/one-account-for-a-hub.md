# One account of capacity for a hub

Each access node used to keep a fixed share of its budget for a peer's failure. That is right only if all nodes are alike and equally full.
It refused viewers beside an idle peer, kept too little beside a small one, and needed a special case for each way in which viewers can be away from home.

Now each node tells its peers how full it is, and all work out the same thing: does any one node's exposure fit in what the others have free?
[docs/sizing.md](../docs/admission.md#the-room-for-a-failure) has the rules. These are the reasons.

- **The word goes through the servers**, one at a time in turn. Access nodes have no links with each other, and the store is off the playing path.
- **Guests count at their home for newcomers.** The question for a newcomer is whether the hub will be sound once everybody is back. That replaced the servers' tally of who is away.
- **Guests do not count for controls, and a silent peer counts as empty.** That is all it takes for the room not to be kept twice. A dead peer's last word stands for 3 s, which holds
  waiting controls back while its viewers land. Before, they took the room in the very second of the failure.
- **An impaired node reports its whole budget.** A narrow link or a late thread is the one failure. If it reported what it can carry, every peer would refuse newcomers whenever one ran late for a moment.
- **A node spends a small part of the slack between two words**, and speaks early when it has used half of that. It may always take one request, or a nearly full hub would never fill.
- **The old limit on exposure stays, summed over the hub**, for newcomers. Without it a hub whose viewers happen to share a lot fills until none of them can drift apart.

A box that leaves a node without a word is counted there and at its new node for a few seconds. Counting it twice would refuse newcomers to a half-empty hub.
The first cure ignored all guests of the last 5 s, and let newcomers take the room of a node that had restarted. The second forgot that after a cold start guests have never been at home.
Now the overlap is bounded by what the home still reports, and is nothing for a node that has just been empty.

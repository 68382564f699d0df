# Reservations that send nothing

## The problem

The first full-size plan admitted 52,600 of Friday's 70,000 viewers and refused four million attempts, while the servers
sent 21,000 of their 30,000 streams. Admission counts reservations, and 27,100 were held. With the budgets lifted, 24,850
streams were sending and 32,500 reserved at the peak.

The difference is streams that wait. When a leader leaves, its stream stands still until the next rider has used up the
ring, which takes minutes. A paused viewer's stream waits too, and a merging viewer holds two.

## Options

| Option | Result |
|---|---|
| Count only the streams that send | A waiting stream starts at a known time and cannot be delayed, so a viewer in normal play would stall. Rejected on paper. |
| Give up a paused viewer's stream | Frees about 1,100, and moves the shortage to the resume, where an admitted viewer feels it. Not built. |
| Count the peak of the known schedule | Built: a stream that starts after a patch ends takes that patch's place. |

With that, and a merge rule that leaves fewer streams waiting, the peak fell to 25,000 and nobody is refused.

## The risk that was accepted

A patch's end is a forecast. A merge is called off if its stream's server dies or the buffer overflows, and the patch then
lives on. So a server counts on this for at most a quarter of its budget above 100 streams, and a smaller one not at all.
On a server of 750, streams end by themselves all the time, and about 45 are kept free for failures and repair.

## Three more things that a count of streams missed

- **A start costs more than its stream.** It owes a lead of 2 s. On a nearly full server those bursts took what repair and
  normal play needed, and viewers who had touched nothing stalled: 40 of 51 failures in the first thousand simulated
  clusters. Starts now wait while more is owed than the spare capacity repays in half a second.
- **A newcomer who needs no new stream could pass a waiting control.** A server now says when an overdue control waits for
  it, and its films take nobody until that ends.
- **A flat 5% for repair and bursts was too much for large nodes.** Friday needs 96.5% of an access node to be reservable.
  The margin is now 1.5% plus half the square root of the budget.

# Where the time goes

## The questions for separate machines

On one machine, friday-thin's 59 nodes and 70,000 boxes share 32 cores, one kernel and its locks. A wait there may be any neighbor's doing, and a harder load only fills the machine.

1. With a machine for each node, where does the time of friday-thin go, and how far is it from the least that those machines need?
2. On the same machines, what gives first under more viewers, and under harder storms?

The smallest cluster that answers them has a machine for each of the 59 nodes, relays in place of multicast, and enough machines for three times the boxes.

# Many boxes behind one narrow line made their node shed other viewers

**Found by:** A model, from reading the link meter.

**How it showed.** Twenty boxes at one address had late echoes and lost film. Their node took its own link for narrow, and cut its capacity for a sound neighbor too.

**Cause.** Each box on the echo panel had one vote, as if each had a line of its own.

**Fix.** Boxes with one IP address share one turn, and give up a seat to a box from any address that has none. If all of a node's boxes have one address, their line still counts as its link.

**Cost.** None.

**Test.** `NarrowLine.OfManyBoxesIsNotTakenForTheirNodesLink`.

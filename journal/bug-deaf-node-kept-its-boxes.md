# A node that could not hear its boxes kept them for 6 s

**Found by:** A model, on real processes in network namespaces.

**How it showed.** An access node was cut one way, so that boxes heard it and it did not hear them. Up to a third of them moved only after 5.6 to 6.1 s, and their controls waited that long.

**Cause.** A node repeats its Status every 40 ms until the box confirms its groups. The box took each for an answer, so it began to count unanswered requests only once the node had ended the session.

**Fix.** A Status says how many Wants the session has brought, and one that repeats the count is no answer.

**Cost.** Two or three bytes in a Status.

**Test.** `DeafNode.IsLeftSoonByABoxThatWasAboutToShare`.

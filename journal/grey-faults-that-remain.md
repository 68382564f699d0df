# Half-failed links that still harm viewers

Figures are simulated.

| What | Tried | What is left |
|---|---|---|
| A lone node's narrow link heals, and viewers wait over 5 s | [A truer count of loss, and one step back to the whole](bug-healed-link-stayed-narrow.md). Evenings 810034 and 820077 now pass | A small trial can still fail by chance, which puts off the rest |
| A node drops film for 3 s in every 9 (810132) | [Probation](bug-boxes-went-home-to-a-node-that-failed-under-load.md) keeps those who left away | Boxes with a long lead never leave, and one that jumps in a bad spell can stall |
| A box jumps or starts on a half-failed node (evenings 850991, 870094 and 870102, and variants 8234, 9125 and 9130 of the audit's `grey`) | Only traced | The grant ends the old feed, the new film takes a second or more, and the box moves only after that |
| A policer | [Trials are judged by loss](bug-policer-was-never-found.md), and probation turns boxes to the peers | Loss under the load starts no finding: lossy lines look the same, and a wrong finding sheds viewers |

# Half-failed links that still harm viewers

Figures are simulated.

| What | Tried | What is left |
|---|---|---|
| A lone node's narrow link heals, and viewers wait over 5 s (evenings 810034 and 820077) | Trials every 0.4 s while almost nothing is served, steps of at least one packet, and steps that grow to 160%. The longest wait past the limit fell from 12 s to between 2 and 5 | The cuts go far under what the link carries, and one trial that fails by chance starts the steps afresh |
| A node drops film for 3 s in every 9 (810132) | [Probation](bug-boxes-went-home-to-a-node-that-failed-under-load.md) keeps those who left away | Boxes with a long lead never leave, and one that jumps in a bad spell can stall |
| A policer | [Trials are judged by loss](bug-narrow-link-passed-its-trials.md) once a link is known to be narrow, and probation turns boxes to the peers | Loss alone starts no finding. That was not built: lossy lines look the same, and a wrong finding sheds viewers |

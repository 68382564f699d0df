# An old sidecar reopened an upgraded title

Found by a model, as a tester of 4.0.0. A fresh copy of an older library reopened a licence that had ended under 3.0.0.

**Cause.** Once its present sidecar was seen, the film forgot that others had gone unnoted.

**Fix.** It remembers that, and only a later revision or `describe` widens its window. See [the design](decisions-are-stored.md).

**Test.** `Decisions.OnlyTheOperatorWidensAWindowThatAnUnnotedSidecarMayHaveHad`.

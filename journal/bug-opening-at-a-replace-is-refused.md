# A box that opened at the instant of a replace was told that the title was retired

**Found by:** A model, while working on 2.0.0; it was among that release's known bugs.

**How it showed.** Once in 449 openings of an audit.

**Cause.** A box asks for a title's id, and then for a session. The replace came between the two.

**Fix.** For 30 s after a title is retired, an access node judges a newcomer to it by the title that replaced it, if that is on view. The viewer gets the old master, as one who came a second earlier would.

**Cost.** It goes by the clocks of the ingesting machine and the node.

**Test.** `AnOpeningThatAReplaceOvertakesIsLetIn` in admission_control_test.cpp.

# Play did not end a line's rest

Found by a model that tested on real processes. A box had rested a lossy line, the line had healed, and the viewer pressed play at the frozen picture. Nothing happened for 8 s.

The box took itself to be playing already, so it made no command, and only a command ended a rest. Play now ends it too. Test: `Field.PlayEndsALinesRest`.

# A filtered multiplex was missed

**Found by** a model, as a tester of 4.0.0.

**How it showed.** A multiplex had been filtered to its second programme, with the first one's tables left in. The order ended `missed`.

**Cause.** The reader took the first programme whose table lists a picture.

**Fix.** It takes the first whose picture has ever been sent, scrambled or not, and holds a later one's packets for 2 s to see.
By that rule alone, a recorder that restarts during a dropout would record the next channel, and outbid its twin's slates. So the order's format names its programme, and no other may stand in.

**Cost.** If the first programme of a whole multiplex sends no picture from before the order's start until after it, the title opens with the second, in that one's size. It goes over to the first once that comes.

**Tests.** `AMultiplex.GivesItsFirstProgrammeWhosePictureIsSent`, and `AMultiplex.GivesNoOtherProgrammeToARecorderThatJoinsInADropout`.

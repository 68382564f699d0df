# The changelog's way back lost a recording that was under way

Found by a model, as a tester of the upgrade. After 10 s of 5.0.0, the operator went back as the changelog said, and 4.0.0 called the title lost. The bytes were still on the disks.

**Cause.** 5.0.0 appends records of a new kind to the chunk log, and 4.0.0 refuses the whole file. The changelog promised more than a change of format can give.

**Fix.** Only the changelog changed: it now states the limit. The program was not changed, and there is no test.

# A member's fresh copy confirmed its damaged source

**Found by:** A model, by reading, when [the second word](store-second-word.md) was built.

**How it showed.** In a test, two members have the same flipped bit, and one is a copy that awaits its first check. A client took the damaged value as the word of two.

**Cause.** A client refused the second word only of a member that was damaged or disputed. A guard also went on calling its member sound for a moment after the leader had replaced the database.

**Fix.** A copy that has not been checked gives no second word. A guard's verdict holds only for the database file that was checked.
Refusing every unchecked member would be simpler, but would also hold up saves whenever a guard is slow, or a member has merely restarted.

**Cost.** While a returning copy's first check hashes another member, saves wait for that hash.

**What it leaves.** A copy that matches its source, while the third member cannot be asked, is called sound. That takes damage, a copy and a third member's absence at once.

**A cure that was taken back.** Such a copy stayed unchecked, and a damaged copy no longer let its source be believed alone. Both were needed, and then the case passed three runs of three. But two of 75 tests of members failed, in one run: `Copy.OfADamagedLeader*`, in which a member tried to catch up without end, and `WrongDisk.TakesASnapshot*`. The causes were not traced. `OneBadMember.ExpectedToFail*` shows the bug.

**Test.** `OneBadMember.IsNotConfirmedByItsCopyBeforeThatHasBeenChecked`.

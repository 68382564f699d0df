# A member's fresh copy confirmed its damaged source

**Found by:** A model, by reading, when [the second word](store-second-word.md) was built.

**How it showed.** In a test, two members have the same flipped bit, and one is a copy that awaits its first check. A client took the damaged value as the word of two.

**Cause.** A client refused the second word only of a member that was damaged or disputed. A guard also went on calling its member sound for a moment after the leader had replaced the database.

**Fix.** A copy that has not been checked gives no second word. A guard's verdict holds only for the database file that was checked.
Refusing every unchecked member would be simpler, but would also hold up saves whenever a guard is slow, or a member has merely restarted.

**Cost.** While a returning copy's first check hashes another member, saves wait for that hash.

**What it left.** A copy that matched its source, while the third member could not be asked, was called sound. That takes damage, a copy and a third member's absence at once.

**A cure that was taken back.** Such a copy stayed unchecked, and a damaged copy no longer let its source be believed alone. Both were needed, and then the case passed three runs of three. But two of 75 tests of members failed, in one run: `Copy.OfADamagedLeader*`, in which a member tried to catch up without end, and `WrongDisk.TakesASnapshot*`. The causes were not traced.

**The second fix** lets a healthy copy serve as before. With no third member to ask, the copy reads its own values, and is disputed if one fails its checksum or its key's mark.
It costs one reading of the store at each check, for as long as the third is away. Damage that no checksum covers still passes: a write that the source skipped, or a flip in a plain note.

**Tests.** `OneBadMember.IsNotConfirmedByItsCopy*`.

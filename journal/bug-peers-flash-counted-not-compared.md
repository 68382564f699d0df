# Servers kept no room for a title on flash if the peer had as many others

**Found by:** A model, reading the fixes for 3.0.0.

**How it showed.** In a test, two nodes had 300 titles each, and the one that was watched was on only one of them. The servers kept no room for its viewers.

**Cause.** Nodes told each other only how many titles they had on flash.

**Fix.** Each word to the peers has the next 48 titles, as marks of 32 bits, and the range that they cover. A node knows for each title which peers lack it.

**What was not done.** A Bloom filter of 1,500 titles does not fit a datagram, and a sample cannot say whether the one blockbuster is missing.
A dead peer's list is still believed, on purpose: its death is the failure that room was kept for.

**Cost.** 200 bytes more in a word. A node that has just started takes 16 s to learn a list of 1,500, and until then asks the servers for more room than it needs.

**Test.** `Hub.ServersKeepRoomForATitleOnFlashUnlessThePeerHasThatVeryTitle`.

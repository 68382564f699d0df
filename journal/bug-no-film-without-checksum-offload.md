# No film left an interface without transmit checksum offload

**Found by:** A model, that read the kernel's source in an audit.

**How it showed.** It was never seen on a real interface: our kernel is newer than 6.11, and computes the checksums itself. With `sendmmsg` made to answer as Debian 12's kernel does, no box had a picture.

**Cause.** Every train is one `UDP_SEGMENT` message, which such a kernel refuses with `EIO`.

**Fix.** A message that is refused so is sent again as single datagrams.

**Cost.** None with offload. Without it, each train is tried whole first. That was not measured.

**Test.** `no-checksum-offload` in tests/test_hosts.py.

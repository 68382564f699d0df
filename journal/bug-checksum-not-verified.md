# A package's checksum was not verified

**Found by:** A model, in a review of 2.0.0's known limits.

**How it showed.** A movie with changed bytes was published, though its ADI package gave the right MD5.

**Cause.** `Content_CheckSum` was not read.

**Fix.** It is verified before the asset is made. A field that is not 32 hexadecimal digits, or is all zeros, is taken for none. Changed bytes that still decode cannot be found in a master that has no checksum.

**Cost.** One more read of such a master, at MD5's speed. A repeat of a published film does not read it.

**Test.** `test_a_packages_checksum_is_verified`.

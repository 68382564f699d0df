# An empty sidecar took the licence window away

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A TOML sidecar of 0 bytes, as a full disk leaves it, put an expired film on view again.

**Cause.** Every key is optional, so it was a sound sidecar that said nothing.

**Fix.** A sidecar with no key is refused.

**Cost.** To clear all that a sidecar said, one must give some key, such as `title`.

**Test.** `test_what_may_be_a_sidecar_and_is_no_use_refuses_its_film`.

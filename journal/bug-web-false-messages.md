# A mangled token was blamed on the gateway

Found by a model, as an independent tester of 2.0.0. With an ellipsis or a curly quote in it, the page said that the gateway does not answer, for good.

**Cause.** `fetch` throws at such a header.

**Fix.** The page drops what no token can hold, and the gateway judges the rest.

**Cost.** None.

**Test.** `test_a_token_that_was_mangled_on_its_way_is_taken_or_named_as_the_fault` in tests/test_web_faults.py.

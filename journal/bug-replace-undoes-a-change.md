# `ingest --replace` undid a change that was made during its upload

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A licence was ended and labels were set, with exit 0. The replace then published the window and labels from before.

**Cause.** It copied the old title before the upload, and its transaction compared only the name.

**Fix.** `Catalog::introduce` inherits from the value that it has just read, poster included, and commits only if that value is still there.

**Cost.** Nothing.

**Test.** `AReplaceInheritsAChangeThatComesJustBeforeItCommits` in tests/store/catalog_test.cpp.

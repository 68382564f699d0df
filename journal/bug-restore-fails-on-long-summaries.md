# A sound backup could never be restored

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** With 400 titles of long summaries, `restore` failed each time with "request is too large".

**Cause.** Titles were batched by count alone, as were the nodes' offers.

**Fix.** `Batches` takes a size with every operation, and offers are cut by bytes.

**Cost.** Nothing.

**Test.** `SixThousandOfTheLargestTitlesComeBackFromTheFileAndFromTheNodes` in tests/store/backup_test.cpp.

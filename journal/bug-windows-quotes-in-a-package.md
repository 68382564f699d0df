# Quotes and dashes in a package became control characters

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** A package in Windows-1252 that called itself ISO-8859-1 gave names and summaries with U+0080 to U+009F. One of those cut a line of JSON in two, for a reader that took it for a line's end.

**Cause.** It was read as it said.

**Fix.** It is read as Windows-1252, as browsers do.

**Cost.** None. Titles that have such a name keep it until they are renamed.

**Test.** `test_latin_1_is_read_as_windows_1252`.

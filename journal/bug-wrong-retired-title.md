# Of several retired titles with one name, any was taken

**Found by:** A model, reading the gateway's code.

**How it showed.** Only in unit tests. A player that connects again asks for its retired title by name. The gateway described any of that name, and an access node the first film that it had learned of, which may be one that nobody has watched for months.

**Cause.** Both took the first that they met.

**Fix.** Both take the one that was changed last, which as a rule was retired last.

**Cost.** None.

**Test.** `Library.OfRetiredTitlesWithOneName…` and `Directory.NamesTheTitleThatWasRetiredLast…`.

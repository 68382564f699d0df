# Some commands had no `--json`

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** The manual says that commands take it. `plan`, `simulate`, `run`, `crowd`, `merge`, `check`, `targets` and `token` refused it.

**Cause.** They were written for a terminal, with the figures in a file.

**Fix.** They print the report, the verdict or the token, and progress goes to standard error.

**Cost.** None.

**Test.** tests/test_json.py.

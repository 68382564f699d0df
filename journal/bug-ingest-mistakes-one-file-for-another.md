# Ingest took a file for another title's, or missed its own

**Found by:** A model, as an independent tester.

**How it showed.** Nearly all of these exited 0.

| What was done | What came of it |
|---|---|
| A master was copied to another folder, with a sidecar for a second title | The first title got that sidecar's window and labels |
| A package came before its movie, at the path of the last one | The last film got its window and name, and was then replaced by its movie |
| A second machine ingested the library at another mount point | A correction on the first made a second title, or put a retired film on view |
| A master was put back after a bad correction and a rename | Nothing was replaced |
| A library moved, in which one film had another's file name and a `--name` | `--replace` put it in the other's place |
| One master was delivered twice, and the first folder was ingested again | The first window came back |
| A retired film with two editions of one master got a new sidecar | It was dropped or refused, as the editions' ids fell |

**Cause.** In that order: a file's name counted at any path. The checksum was read only to make an asset. The first path was never taken back. The successor was looked for by name. A title of that name was chosen before the contents were looked up. A title knew its last sidecar, but not where it came from. Any retired edition was taken.

**Fix.** A file's name counts only at the title's own path. A new package's checksum is checked against a published file too. The first path is taken back, and the successor is found by path. The edition that the operator retired comes before others.
A title takes the path of its latest sidecar. Ingest refuses where it would have to guess: a master that has moved and has another film's name; the first delivery's sidecar after a later one; and a new file with the file name of a renamed or retired title's master that is gone.

**Cures that failed.** A tester found that the first form refused any sidecar from another path that was written before the last was applied, and so every backlog. It also published a retired film from a copy of the library, and put back a correction that the operator had retired.

**Not cured.** Only a title's first and last paths are noted, so the second of three deliveries is taken for a new one: `test_a_repeat_of_the_second_delivery…` is expected to fail. A package with no checksum that comes before its movie cannot be told from one that corrects the last film's name. The manual says to deliver the movie first.

**Cost.** Each refusal takes one command with `--name`. A changed package has its movie read through once.

**Test.** `test_recognition.py`.

# A library's ingest undid what was done to single films

**Found by:** A model, as an independent tester.

**How it showed.** Each of these exited 0.

- A film that was ingested with a `--name`, and retired, came back under its file's name with no label.
- Without `--replace`, a changed master made a second title of a film that was renamed or retired. With it, so did one whose sidecar gave another name.
- `--replace` over a library put back a master that had been corrected from another file.
- A sidecar that ended a retired title's licence was dropped, and `unretire` opened the title.
- After a restore, a retired film came back once its file was renamed.

**Cause.** A title was tied to its master's path only in some cases: not with `--name`, not without `--replace`, and not under another name. And a restore from the nodes may bring back no receipt, by which a moved master is known.

**Fix.** One rule: every title notes its master's path, and a file at that path concerns that title, unless its sidecar gives a name that the title never had. So a folder through which different packages pass still works.
A changed file is refused without `--replace`. A master that was replaced comes back only at its successor's path, or by `--name`. Where two titles could be meant, or the receipt is gone, ingest asks for a `--name`. A sidecar reaches a title that the operator retired.
The first form of this fix had three bugs of its own, which another tester found. It let a film with its own name replace a title that had once been named after that path. It let a library's `--label` fall on a second title of the same master. And it dropped a replaced master's new sidecar with exit 0.

**Cost.** A second title from one path needs a `--name`. Each ingest command reads the whole catalog once, where `--replace` used to read it for each new film.

**Test.** In `test_catalog.py`, from `test_a_master_that_was_given_a_name_is_known_in_its_library` to `test_a_sidecar_reaches_a_title_while_it_is_retired`; and `test_a_file_is_known_by_its_path_after_a_restore_from_the_nodes`.

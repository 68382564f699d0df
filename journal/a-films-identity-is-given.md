# A film's identity is given

## The problem

Ingest worked out which title a file was from its path, its file name, its size and date, and whether an older path still existed. Six audits running found bugs there, and each cure added a case.
At `f88545f` that was 1,545 lines, and these still exited 0:

- In a drop folder, Brazil's movie went on view as Bambi, whichever of package and movie came first.
- A repeat of the second of three deliveries, or of the first in a moved library, reopened an ended licence.
- A repeat of `--replace` undid a rollback, and a correction in a copied library became a second title with no window.
- Each edition had its own name, labels and window, so `unretire` undid a rename, and a replaced edition kept its old licence.

The first three come from guessing a fact, and the last from keeping two copies of one. Every ADI package carries ids and versions, which were never read.

## The rules

1. A film is known by an id that it is given, and a master by its contents. `decide()` sees no path, size or date of a master, and does no I/O.
2. The name, rights and window belong to the film. An edition holds only media.
3. A film remembers every master, sidecar, package and `--label` that it has had, as checksums. Whatever it has had does nothing.

## Options

| Where the film lies | Why not, or why |
|---|---|
| As before, with each change copied to every edition | That is the two copies again, and the merge after a restore needed a pass of its own to bring editions into line |
| A key for the film and one for each edition | A node could hold an edition without its film, and a replacement is three writes to merge |
| **One value with the film and its editions** | Chosen. Every change is one conditional write, and a merge is part by part |

`Title` is named in about 180 files. It stays, as the join of one edition with its film that the directory hands out, so no reader can see an edition with rights of its own. Renaming it would have changed no behavior.

| How ingest finds a film | Why not, or why |
|---|---|
| Read the whole catalog for each file | A library of N films reads N squared values |
| Read it once for each command | That was `KnownPaths`, which needed a rule for when it was out of date |
| **Index keys, written with the film** | Chosen. They are a pure function of the film, so a restore or an upgrade makes them again |

| A sidecar against the operator | Why not, or why |
|---|---|
| The later of the two wins whole, as before | A provider who mends a summary reopens a licence that the operator ended |
| The operator always wins | No renewal would ever reach a film that was once described |
| **A sidecar sets only what it changes** | Chosen. It needs the last sidecar's parts kept apart from what is in force |

A master that was replaced and is put back looks just like a copy of an old library. Paths told them apart before. Now both do nothing without `--id` or `--name`, since a repeat that undoes a correction is the worse mistake.
`--name` with a master that a provisional film has still makes a second title: it is the operator's word, and was the documented way.

| Places under a master of another length | Why not, or why |
|---|---|
| Rewrite every place | It takes minutes on a large store, is not atomic, and is wrong for a viewer still in the old edition and after a rollback |
| **Each edition has a shift** | Chosen. The store keeps frames of the first edition |

## The upgrade

Nodes, backups and commands turn old titles into films as they read them. The store itself is rewritten at the first change to the catalog, and only once every enrolled node has shown that it reads films.
My first plan had the first upgraded node rewrite it, which would have emptied the catalog of every node that still ran 3.0.0.

Old asset ids hold only 32 bits of their master's hash. Among 6,000 old and 6,000 new films, two share those with a chance of 0.8% (worked out, not run), so the size on the old receipt must agree too. New editions keep 64 bits.

One date is still used. 2.0.0 noted no sidecar, and 3.0.0 only the last, so nothing else can tell their superseded sidecars from new ones. A sidecar that is older than the record does nothing.
A copy has new dates, so until the film's own sidecar has been seen again, no other may widen its window. After that, a superseded sidecar of an earlier release with a new date passes for news.

## Results

The five scripts that showed these bugs on real processes pass, and so do the 34 earlier ones about the catalog and ingest, one of them as a copy.
`repeat-undoes-the-operator.py` sets itself up from a folder in which only one film has a window, and ingest now refuses the others on purpose, since their sidecars may be on their way. The copy differs only in first ingesting each file alone.

The model test plays 200 seeds of 120 steps. With the memory of sidecars taken out it fails at seed 1, and with that of replaced masters at seed 2.

A model that had not written the code then tried it on real processes, and found two bugs. Both lie between the files of one command, which the model test does not play.

| Find | Cure |
|---|---|
| Two files that had swapped names replaced each other under `--replace` | A name alone never lets one film's master replace another's |
| A folder with a package and its later `DELETE` put the film on view, though the command failed | A later revision counts even if it is refused itself |

A second such test found three more, all of which exited 0. The model test had played neither early sidecars nor migrated films. It now plays both, and mended summaries.

| Find | Cure |
|---|---|
| The next film's TOML took over the last film, so a token for `kids` opened Brazil. Only packages were guarded | Only a film's first sidecar may call it something else, whatever its kind. The id origin that told the kinds apart is gone |
| A package that 3.0.0 had ingested with `--name` became a second title, with an open licence | A sidecar that the film has had is its own, under any name. A checksum lets a package take a provisional film over, and no longer makes a second |
| A mended summary reopened a migrated film's licence, since 3.0.0 kept one checksum for the whole sidecar | A part whose version is later than the sidecar's is the operator's, and stays |

The first cure has a price: nothing tells an early sidecar from a corrected title or year, so a correction needs `--id` once.
My first cure for the third let such a sidecar narrow the window. The model test failed at seed 1, where that undid a licence that the operator had extended. To pass over it could leave an ended licence open, so it is refused.

Tests of the neighboring cases found four more: a remake's early sidecar, which differs only in its year; a first sidecar with no window, which reopened a licence; `labels = []`, which cleared the operator's labels at every change; and a label that came back after `titles describe` and `titles label`.

One guess is left. Earlier releases did not note a sidecar's title. So under a title that the film lacks, a sidecar with the noted terms counts as its own only if it has a summary, its movie's checksum or a date before the record.

**The code did not shrink as planned.** The aim was under half of 1,545 lines.

| Part | Lines |
|---|---|
| Which film a delivery is, and what it does: `decide`, `batch`, `receipt` | 611 |
| What its sidecar changes: `guide` | 351 |
| Making and publishing it: `ingest` | 328 |
| The film's record, and its merge after a restore | 509 |
| Reading old titles | 175 |

That is 1,974 in all. Paths and dates are gone, but provisional ids, revisions, names with a year and the upgrade took their room. Requiring a real id would delete much of `decide`, but then a folder of plain films would not ingest.

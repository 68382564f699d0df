# What the operator decided is stored

Ingest worked out what the operator had meant from the checksums that a film had "seen". A seen package passed for one that was let in with `--clear`, and a sidecar that `describe` had applied passed for news. A model that tested 4.0.0 on real processes found films open, clear or remade in these ways, with exit 0.

| Decision | Where it lies now | Bound |
|---|---|---|
| A call for protection was answered | `Film::answered` | One value |
| A sidecar was applied by hand | `Film::described` | 256 checksums. Each new sidecar also adds to `seen`, [up to a limit](what-grows-with-use.md) |
| An edition's options and cluster keys | `Edition::provenance` | Goes with the edition |
| A rollback | `Film::rollbacks` | 32 |
| The basis of places, once its edition is purged | `Film::purged_current` | One value |

`apply_terms` is the one way in which a sidecar reaches a film, and `plan_edition` the one judge of a remake. Neither does I/O.

## Options

A flag "clear for ever" was not built: after a trial of `protect` and `unprotect`, a studio's first call for encryption would go unheeded. The film stores the most that has been asked, so only a greater call is news.

My first cure for a stray copy made no copy without a sidecar a second title. Tests and scripts build libraries from copies of one file, so the rule now holds only for a film with terms of its own.

## What is still inferred

4.0.0 stored no `--clear`. For its films a seen package still counts as answered, until an answer is stored, but not where 4.0.0 may have let it pass unasked.

A first sidecar with another title now [waits for the operator's word](bug-first-sidecar-retitled-a-film.md). One with an id and no title is still taken for the film's own. An unnoted sidecar of 3.0.0 with a new date can still add a label, and ingest says so.

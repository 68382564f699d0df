# Two old checks that ingest now refuses

Two testers' scripts from before 4.0.0 can stop at a refusal before they reach their trigger. Neither is a regression.

| The script checks that | Ingest refuses | Since | A copy passes with |
|---|---|---|---|
| A replaced title loses its old labels | A master of 121 s for one of 120 s, once the viewer's first place has been saved. That is a race, which a slow machine loses | 4.0.0 or earlier. With a wait of 20 s put in, both programs refuse alike, and without it both passed | `--places keep` |
| A repeat does not undo the operator | Films with no sidecar, in one command with a licensed film | 4.0.0 | `--no-sidecar` |

# A new master closed its film to players

Found by a model that read 4.0.0's changelog. A corrected master in HEVC took an H.264 film from the page and from old boxes, with a note and exit 0.

**Cause.** The first cure covered only a remake of the same master.

**Fix.** Any edition that follows one which all could play is made in H.264. For other films, each asset of the old edition stands for the least player that could show it, and the new edition is refused unless that player can show one of its assets. That also covers HDR after SDR, and dropped renditions.

**Cost.** Such a master is now encoded where it was copied. `--codec any` is new, since neither other value could ask for H.264 in more than one stream. The refusal comes only after the asset is made.

A model that tested this found that a master which returned revived its old `--codec hevc`. Now only `h264` is kept.

**Tests.** `NewMaster.*`, `Decisions.AMasterThatReturns*`.

# Three faults of the gateway's new cures

Found by a model, as a tester of those cures, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A pause across a gateway's restart was dated an hour earlier, and the household went back to another screen's older place | A reconnection dates its place long ago until the picture moves, and a key made that place count | Such a key dates the place at 10 s before, since `report.js` tells of no older key | `HlsViewing.APauseThatTakesTheViewingUpIsDatedByItsKey` |
| After `titles protect` with the same key, new viewers still got ClearKey | A pass marks only the keys, so it matched the earlier protection too | An earlier protection is used only if the present one does not match | `test_new_viewers_get_the_new_systems_of_the_same_key` |
| Live said that a programme was over, if 60 titles matched its name first | The page read only the first page of its search | It reads on | None in CI |

# Servers kept no room for viewers on flash that no other node had

Found by a model, as an independent tester of 2.0.0.

**How it showed.** One node had flash and its peer none, and the servers were full. When the first was killed, about 40 viewers still had gaps 5 s later. The death of a lone node's drive was known to do the same.

**Cause.** A title on the node's own flash was taken to need no server, whatever its peers held.

**Fix.** Nodes tell their peers how many titles they have on flash. All stock by one ranking, so the share that the peers lack is taken to be the share of viewers who would need the servers, and is all of them on a lone node. Servers keep room for those, and newcomers are refused when they cannot.

**What failed, and wrong guesses.** Going only by the servers' word let in a third too many during a rush, since that word is a second old. So the node also checks its own count against what the servers have free. `lone-drive`, whose node is also wiped, then still failed on half its seeds, for two reasons. Viewers who had begun together were counted as one stream, though a restart parts them: on a lone node only crowds are now. And newcomers got in while the old viewers were coming back: after a restart they now wait for those.

**Cost.** A node with no peer admits no more than its servers could carry: 66 where it admitted 120, in its test (simulated). So flash saves such a node's servers traffic, but no longer their size.

**Test.** `tests/scenarios/old-bugs/lone-drive.toml`, which passes on seeds 1 to 14 too, `Flash.ServersKeepRoomForViewersWhoseFilmsAPeerLacks` and `Flash.ServersKeepRoomForTheDriveOfANodeWithNoPeer`.

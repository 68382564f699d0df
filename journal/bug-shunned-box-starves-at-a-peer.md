# A node with a failed drive turned away its own starving boxes

**Found by:** A model, in the swarm's evening 850544.

**How it showed.** A node's drive hung for 3 s, and its boxes moved to its peer. The peer's link then narrowed. They had no picture for up to 9 s, though their home and the servers had room.

**Cause.** The home asked every box of its own that played such a title to go elsewhere, even one that had just fled to it.

**Fix.** A box that flees to a node which already shuns its title may stay, and the servers feed it.

**Cost.** The servers' streams for those boxes.

**Test.** `old-bugs/shunned-boxes-starved-at-a-narrow-peer.toml`: 309 violations before, and none on six seeds now.

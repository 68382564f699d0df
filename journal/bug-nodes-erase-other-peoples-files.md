# Nodes destroyed files called `catalog` and `label`

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** An operator's file `catalog` in a node's folder was deleted as the node started, and a `label` in the flash folder was overwritten.

**Cause.** Whatever had the name and could not be read was taken for a damaged file of the node's own.

**Fix.** Such a file is left as it is, and the node keeps its own as `NAME.kvod`, also after the name is free again. That covers an access node's `orders` too.

**Not chosen.** Moving the file aside keeps its bytes, but breaks whatever uses it. Refusing to write would leave a node with a damaged file broken until somebody came.

**Cost.** A file of the node's own whose first bytes are damaged stays behind, once. Recording the flash's wear reads the label first.

**Test.** `test_a_node_leaves_anothers_catalog_alone_and_keeps_its_own_beside_it`, and `AnothersFileCalledLabelIsLeftAloneAndTheWearIsKeptBesideIt`.

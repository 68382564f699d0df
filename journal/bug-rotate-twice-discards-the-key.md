# A second rotation discarded the key in use

Found by a model, as an independent tester of 2.0.0. After `keys --rotate` twice, no command reached any node. With `--billing`, every token was refused after the restart.

The file holds two keys, and the second rotation pushed out the one that the nodes had. `--drop-previous`, given before the restarts, did the same.

Now `--rotate` refuses while there is a previous key. `--drop-previous` asks every server, access node and member twice, with both keys and with the new one alone,
and refuses if one answers only the first. [Gateways and silent nodes came later](bug-previous-key-dropped-beside-a-silent-node.md). Nothing can tell which key billing signs with.

Test: `test_the_key_in_use_is_neither_rotated_away_nor_dropped` in tests/test_drains.py.

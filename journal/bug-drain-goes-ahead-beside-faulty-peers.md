# A drain went ahead beside peers that could not take its work

Found by a model, as an independent tester of 2.0.0. The only server with a disk was drained, and so was an access node that was alone in its hub.

`drain` asked its peers' `/health`, which ignores faults, and counted the access nodes of every hub. Now it asks those of the same hub for their troubles.
`film_lost` and `bitrate_too_low` do not count, as they say nothing of the peer, and the second is mended by a rolling restart.
A fault outlasts its cause by 10 s, so a refusal for one takes 12 s. Otherwise a rolling restart could stop at the echo of its own last step.

Test: `test_a_drain_needs_sound_peers_in_its_own_hub` in tests/test_drains.py.

# All was said to be well while no viewer had a picture

Found by a model, as an independent tester of 2.0.0. A core that dropped full-size datagrams stopped every viewer, yet `status` passed, `sessions` said that they were fed,
and the one alert that fired resolved during the outage.

Boxes reported stalls and lost frames, which are events. An interrupted box has no more of either, so the counters stood still. Nothing reported the state.

Now a box says in each keep-alive that it is interrupted, or is resting its line. The field that tells policy of an interruption would not do, as it is clear during a rest
and a trial. Its node also counts an admitted box that has had no first picture for 10 s. The count is a metric, a sentence in `sessions`, and the trouble `no_picture`.
That is a notice for as many as a few bad lines explain, and beyond that a fault, which pages.

It costs two comparisons for each keep-alive.

Test: `test_viewers_with_no_picture` in tests/test_troubles_of_networks.py.

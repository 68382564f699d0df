# The line that said why a node exited was not JSON

Found by a model, as an independent tester of 2.0.0. A port in use or missing keys gave plain text, and so did the libraries inside etcd.

`main` printed the error past the node's logger, and etcd's lines were passed on unread. Now the node commands log their own errors, with the same exit codes,
and a line of etcd's that is not a JSON object becomes the message of one.

Tests: `test_the_line_that_says_why_a_node_exits_is_json` and `test_plain_lines_of_etcd_are_wrapped` in tests/test_alarms.py.

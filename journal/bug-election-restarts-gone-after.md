# Each election gave a dead server its whole time again

**Found by:** A model, as an independent tester of 2.0.0.

**How it showed.** One restart of the store's leader delayed a dead server's copies by up to `gone_after_s`.

**Cause.** A new etcd leader renews every lease.

**Fix.** Each renewal also writes a key, and the other servers time how long that has stayed the same while the store answered them. At `gone_after_s` one of them erases the entry, unless the key has changed. The lease stays, for when no server runs.

etcd 3.4's lease checkpoints are experimental, and come only every five minutes.

**Cost.** One small write and one small read for each server every 5 s.

**Test.** `test_elections_do_not_keep_a_dead_server_listed`.

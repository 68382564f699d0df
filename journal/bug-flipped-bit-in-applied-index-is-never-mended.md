# Some flipped bits were never mended, and could stop a cold start

**Found by** a model, as an independent tester of 2.0.0.

**How it showed.** With a flip in `consistent_index`, etcd ran but skipped every entry. The member stayed unchecked for ever, and if it led at a cold start the whole store stayed down. After flips in the `lease` bucket, etcd neither served nor exited.

**Cause.** The guard counted only exits as failures, and an audit that cannot write says nothing.

**Fix.** An etcd is stuck if it never comes to listen, or if it applies no write while another member does. One that knows no leader is only cut off, and one whose files are changing is catching up, so neither counts.
The guard restarts it, and if it is stuck from its start again, treats it as failing: the other two start without it, and it is copied afresh past their barrier.

**Cost.** Mending takes about 40 s, and longer for a large database, since a slow start must not be taken for a stuck one.

**Test.** `OneBadMember.ThatSkipsEveryEntryIsCopiedAfresh`.

# A node that was cut from one film's servers kept its paused viewers

**Found by:** A model, on real processes in network namespaces.

**How it showed.** An access node reached three of six servers, and none of those that had the film. A paused viewer's play, jump or scan waited for good, and a newcomer was refused, beside an idle peer.

**Cause.** The node told a waiting box to go elsewhere only if it reached no server at all.

**Fix.** It asks that of the title's holders. It also puts off homecomings to such a title, and sends a newcomer on to a peer.

**A wrong first try.** A node cannot tell holders that are dead from holders that it is cut from. With every holder down, each node sent the newcomer on, and it was never refused.
Letting only its home send it on had it refused by a second node that was cut, beside a sound third. Now the box says when it has been round them all.

**Cost.** While every holder is down, a refusal takes one more round trip for each peer.

**Test.** `OneHolder.*`, and `node-cut-from-a-films-servers` in tests/test_hosts.py.

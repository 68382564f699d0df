# A right is to a label or a film

A token's right was the hash of a word, and opened any title that had that word as a label or as its name. On real processes, a right to the label `Kids`
opened a film named Kids and labelled `adult`. A rename threw out a viewer who had rented the film.

**The rule:** a right is the hash of a label, or of `film:` and the film's id. A name opens nothing, and no label begins with `film:`.

| Option | Verdict |
|---|---|
| Refuse a name that is also a label | The label may exist only in billing's tokens, which kvod sees as hashes. A rename would still end a rental |
| A third format of token, with a kind for each right | Boxes of 3.0.0 parse their token, and would refuse it |
| Honor names too, for a while | That keeps the hole open for as long as old tokens last |
| A prefix inside the hash | Chosen. No byte of the format changes, and 3.0.0 passes over such a right, so billing can add it before the upgrade |

The cost is one step of the upgrade. An old title's id is its name, so billing must issue `film:NAME` beside each name, a token's lifetime ahead.
An old label that begins with `film:` opens nothing, since the right to another film would otherwise open its title.

Two testers' scripts put a bare name in a token: `watch-cuts-long-token` and `name-in-brackets-opens-another-title`. Each passes once that word names the film.

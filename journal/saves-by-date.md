# Saves are ordered by when the viewer acted

Until 2.0.0 each session took an *epoch* when it read its place, and saves of other epochs were fenced. But the epoch went to whoever asked
last, a fenced box simply asked again, and a restore, an expiry or `forget` gave the same epoch out twice. Eleven finds came from that.
An epoch orders sessions by when they spoke to the store, and the viewer cares about when they acted.

## The rules

- A save names its session, by its number and the date on which it began, and carries the date at which the picture reached the place.
- Within a session the higher number wins, and between sessions the later date. So saves commute, and a late or repeated one is harmless.
  A resume only reads. After a restore or an expiry there is no state that two sessions could disagree about.
- The record keeps a *sitting* for each recent session, and the position is that of the latest. The losers stay for six hours, up to eight of them.
- Each bookmark keeps its last edit. So do the last 64 removals, and a bookmark that is older than a forgotten removal is refused aloud.

## Whose clock

The box has no calendar, and a node's may be wrong. Nodes take the middle of the members' three clocks, and the box counts on from the date that it is told.

The first idea was to send the place's age, and let the node subtract it from its date. But a save that lay for a minute in a paused node's socket
would then be a minute too new. So the box sends the date of the act and its idea of the present, and the node stores nothing unless that
is within 1.25 s behind and 0.5 s ahead. One test covers delay, drift, and a clock that stopped while a laptop slept. The box adds half of the round trip to a date that it is told, and
a correction that was itself delayed only earns another.

A date from before the members' clocks were put back would win until its time had come. So a stored date over 5 s in the future gives way.
The store reads its clock after it has read the record, or a write that was held up would take a newer save for one of those.

## Why the losers are kept

Dates alone do not cure the commonest case. A displaced box plays on for a second or two, so its saves really are the latest, and the first of them
can land before anybody knows that it is displaced. Its closing save carries the date on which its displacer began, from the stop list. That caps its sitting, though never before its viewer's last control,
and the other one's place comes back.

Two simpler rules were dropped. "The newer session of a screen always wins" loses an evening when the older one was never displaced.
"A displaced session loses to any newer one" lets a screen that was paused an hour ago outrank it.

## What it costs

- The wire is of version 3. An older box's saves have no date and could undo anything, so it is rejected by name, and boxes and nodes are upgraded together.
- A line with a round trip of over 2.5 s saved nothing, [at first](bug-slow-line-saves-nothing.md).
- A stored viewing grows by about 35 bytes, by about 45 for each further recent session, and by 35 for each bookmark (worked out from the fields).
- Each save checks a ticket, and its transaction has one more condition, for `forget`. An opening writes once, where it wrote twice.
- A box whose clock stops while it sleeps [has to be told so](bug-sleeping-box-undoes-an-evening.md).

At first the admission had a save of its own. That one message more for each opening turned two marginal simulations red, one of an overloaded node
and one of a storm. It is now sent only if no picture has come within a second. The two simulations are as marginal as they were.

The tests are `Seeds/Model` and `ViewingRecord` in `viewing_record_test.cpp`, `Saves` in `saves_test.cpp`, and the audit's `places`.

# One box could fill the store with viewing records

## Who found it

A model, as an independent tester of 2.0.0.

## How it showed

One session left 890 records in 10 s, by repeating its closing save with another date each time.

## Cause

The date is part of a record's key, and the ticket did not cover it.

## Fix

The ticket of an admission carries the date, and a node that does not have the session names the record by that.

That alone would have passed the tester's script, and left five new sessions a second at each node, which is 432,000 records a
day. So a screen may also begin only 1,000 sessions at a node, and then one a minute. That bounds a modified box that begins anew
each time it is displaced, too.

## What went wrong on the way

Remembering the first date seen for each session's number needs no change to the ticket, but the gateway reopens a session under
its old number, and would have had its record merged into the last.

## Test

`src/client/box/modified_box_test.cpp`.

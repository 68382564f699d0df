# A place for each screen, with its evidence

## The problem

A household had one place in a film, and every save competed for it. Three failures were seen on real processes at `f88545f`:

- mpv, paused 30 s before the end of an HLS film, filled its buffer. The gateway took that for finishing, and an acknowledged frame 2253 became 0.
- A frozen TV woke with nobody there, and a minute later turned the phone's 2726 into 1804.
- `kvod watch` saved film that still lay in its pipe, or in the player.

Each earlier bug of this kind had got its own defence, and each defence guessed who should win and destroyed the loser:
`keeps_later`, `keeps_any`, a minute of backdated saves, a 15 s guess at the credits, and a date of displacement that the household's seats had to work out for the store.

## The rule

Writing decides nothing. A screen has four slots (fact or estimate, attended or not), and a save competes only for its own.
Each slot keeps the greatest save in one order, so the slots are the same for any order and number of arrivals.
Which place counts is worked out on reading. A wrong choice there loses nothing, since the others are listed.

## Options

Only one of the losers was built. They fell to the cases named.

| Question | Option | Why not, or why |
|---|---|---|
| What is stored | Every session, as before, up to 8 | The bound makes the result depend on the order of arrival, and lets a busy screen push out a quiet one |
| | Three slots, with one for all estimates | An estimate's rank would fall when its session turns unattended, so the merge would depend on order |
| | **Four slots** | The key is simply the two properties |
| Two sessions on one screen | The later picture wins | The older session plays for up to 7 s before it is stopped, and its periodic save undoes the new one's |
| | The newer session wins | A session that opens and closes in a second stops nobody. The older then plays for an hour, and none of it is kept |
| | Keep the date of displacement | It ties places to the seats' clocks, and needs the loser's last save to arrive |
| | **An opening or a key holds the screen for 10 s** | One term in the order. It needs only the promise that a screen too many stops in 7 s |
| Unattended play, when no other screen has acted | Counts for the household, as it did | A TV left alone after an outage would finish the film for everybody |
| | **Counts for its own screen** | The price: a viewer who sits through a 10 s outage, presses nothing for an hour and then moves to the phone with the TV still on is resumed at the outage, with the TV's place on offer |
| Switching off | Is a key | Whoever finds the TV playing by itself and switches it off would move the phone's place |
| | Counts for nothing | Built first. On real processes a box was held up for 3 s at frame 51, its viewer quit at 425, and the phone resumed at 51 |
| | The box saves it as attended, dated when attendance lapsed | After a gateway's restart the lapse lies in an earlier session, whose date the new box does not know |
| | **On reading, it takes the rank of its screen's last attended place** | It needs no clock, and yields to whatever another screen has reached since |
| An estimate, on another screen with no fact | Starts over | Nothing is protected by that, so it is used |
| A replacement that is cut differently | Rewrite every place | Not atomic, wrong for viewers still in the old edition, and lossy on a rollback |
| | **Store frames of the first edition** | One addition at the node |

## The model

`PlaceModel` sends the saves of three screens late, twice and out of order, and compares every opening with a model that keeps all saves. Each rule was also broken in `places.cpp`, by hand:

| Break | Seeds that fail, of 20 |
|---|---|
| An estimate shares a fact's slot | 19 |
| An estimate counts for other screens | 20 |
| Unattended play shares the attended slot | 20 |
| Unattended play counts for other screens | 20 |
| A rebooted box opens like any other | 20 |
| Screens share their slots | The first crashes |

## A pause behind a seek

A pause cleared the commands that waited, so a click on the bar and then Space saved the old place.
The pause could wait for the seek's picture, but a pause is promised to be immediate, and on a full cluster the old scene would play on for seconds.
So the seek takes effect at once with no frame, and the pause follows at its target. The screen keeps its old picture until play.

## `kvod watch`

The pipe says how much is unread, and mpv reports its clock over a socket that it inherits.
Naming that frame for a pause too was the first plan. But nothing can empty a pipe, so the picture would run on and then repeat. A reader that keeps up is therefore paused at the last frame written, where its picture really stops.
One that lags is paused at what it has seen, and the frames that it already has are not written again.
ffplay says nothing, so what it has read counts as seen.
The notice `closed` went on naming the last frame handed over. On a starved machine it said 1502 while 1501 was saved, so it now names the picture too.

## Repeats of a save

By its constants, an unanswered save was sent 25 times in 10 s, every 100 ms at first. Now it is sent at most 11 times, in a test, and never again before the last answer's time has passed.
The first repeat stays early, since one lost datagram in a hundred would otherwise set the 99th percentile of saves.

## What is left

A box of 3.0.0 does not say that it is unattended, and a node could only guess. It keeps its minute of backdating, which is why a save that another screen has passed is still answered `OVERTAKEN`.

## Later: ffplay, and boxes of 3.0.0

**ffplay does say where it is.** With `-stats` it prints its clock about 30 times a second, and nothing while it is paused. `kvod watch` now reads that as it reads mpv's, so film that was only read is not saved.
A hung ffplay is silent too, so it is still waited for at a film's end.

**The store can tell that a box of 3.0.0 plays by itself.** That box does send the date of its last control. While another screen is ahead of it, it keeps the date of its freeze on its saves for a minute.
So a picture that moves on at a date that stands, behind another screen's place, marks the session's play as unattended until a later key. It is in the store, since a node would forget it when the box moved.

It depends on the order of that box's saves, which come ten seconds apart. And if no other screen has played by the box's first save after its freeze, that box calls itself attended at once. Its saves are then just those of a viewer who is there, so nothing can tell the two apart.

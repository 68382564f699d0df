# One session class for every player

## The problem

HLS, RTSP and the page each decided for themselves where their player was, whether it played, and whether it was a newcomer. Each decision was a guess, and was then acted on as a fact. On real processes at `f88545f`:

- mpv, paused throughout, filled its buffer to the film's end. That turned a box's frame 2253 into 0, and was recorded as 30.7 s watched.
- A paused tab that came back to refill its buffer stopped a screen that was being watched. So did a closed page, for up to 10 minutes.
- A player that refilled every 8.6 s was never saved, because of the cure for a report that had waited out a cut line.
- "A reconnection is a newcomer" had been cured three times, and still held for a full gateway, an ended licence, a new cluster key and FFmpeg's fall back to TCP.

## The rule

A protocol says only what it saw. `PlayerSession` says what that proves, and the store keeps [estimates beside facts](a-place-for-each-screen.md), so a wrong estimate destroys nothing.
The pass is now [the viewing's grant](one-grant-for-a-viewing.md), and the gateway signs no tickets.

| The gateway and set-top, without tests or the page | `f88545f` | Now |
|---|---|---|
| Boolean members of the session code | 32 | 12 |
| Its lines | 2,143 | 2,250 |

The lines did not fall, though they were meant to. The guesses went, but the code now also takes signs of play, keys, stalls and `HEAD`, and reads the RTSP passes of 3.0.0.

## Options

None of the losers was built.

| Question | Option | Verdict |
|---|---|---|
| When was a reported place reached? | When the report arrived | One that lay in a cut line overwrites a later screen |
| | No later than the last silence, as in 3.0.0 | A player that fetches in fits is never saved |
| | **When the last report but one arrived, plus the film played since** | A player sends one at a time, so this is a lower bound, and needs no threshold |
| What do an HLS viewing's URLs hold? | The token | It lies in every proxy's log, and opens every film |
| | A random name | It dies with the gateway, and no other gateway knows it |
| | **The claim and the grant, sealed with the token's signature** | Any gateway can rebuild the token from that, and a change of the cluster key leaves it whole |
| Does a silent player that takes segments play? | Never | A household could have any number of screens |
| | Always | A paused tab that comes back stops a bystander |
| | **Yes, unless it came back by itself and could still be refilling** | A pause in the middle of a viewing still counts until the buffer is full. Its requests are exactly those of play |

## The model

`PlayersModel` plays seeded evenings of one household, with a box, an RTSP player, the page and three kinds of HLS player, on real boxes and nodes in virtual time.
They pause, seek, quit and lose power. The gateway fails while the film is renamed and retired and the cluster key changes. Six sabotages must each break their own rule.
RTSP's and the page's sockets are not in it: a few lines make their calls of `PlayerSession`.

Its first form asked for three screens in play before one of two could be stopped, and failed on most seeds. That was the model's error: [a paused oldest session gives way](a-roll-call-for-screens.md) to two newer ones that play.
Its first sabotage of grants only withheld the grant, and broke nothing that it was meant to, since the store knew the viewing anyway. The film is now renamed too.

Of 216 further seeds, 15 then failed. In most that were read, the model had not counted a pause as a key. One was a real fault: a seek that `report.js` told a gateway with no session yet was lost,
so the rest of that film counted as unattended. The gateway now says whether a session heard a report, and the script repeats a key for 10 s. All 216 pass, and so did 288 more.

## A false lead

Once timed tests had network namespaces of their own, hls.js never came back after a gateway's restart, which looked like a fault of the new reconnection.
Its events showed one error and no second request. Chromium calls a host with only loopback offline, and hls.js then retries nothing.

## Testers' scripts that a rule reverses

Each passes in a copy that differs only as shown.

| Script | Change | Because |
|---|---|---|
| `hls-plays-on-with-no-session`, `hls-film-from-the-cache-is-not-recorded`, `hls-serves-after-its-end-whatever-the-rights` | `sent_s` for `watched_s` | [A record states only what is known](records-state-what-is-known.md) |
| `refused-opening-stops-the-player` | `--film film` for `--allow film` | A title's name opens nothing |

## What has no cure

- A player that says nothing is saved up to one buffer early. Its requests are those of a player that was paused from the start.
- FFmpeg and mpv skip the segments that no gateway answers. The place that follows is only an estimate, so it moves no other screen.
- Without `report.js`, hls.js may skip 0.1 s after a stall, which no server can prevent.

# An eighth audit, of the ten rules

The tester was a model that had written none of the code. It read the new rules' code, and tried each suspicion on real processes: `kvod up`, `kvod watch` of today and of 3.0.0, FFmpeg, mpv and Chromium.
Each find was seen at least twice, and passed with its trigger left out.

## What was found

| Rule | Trigger | What went wrong | Run again |
|---|---|---|---|
| 1 | The next film's TOML sidecar comes before its movie | It took over the last film, and a token for `kids` opened an adult film | Passes |
| 1 | 3.0.0 had ingested a package with a checksum under a `--name` | The same library made a second title, with an open licence | Passes |
| 5 | A summary is mended after the upgrade | An ended licence reopened, and a removed label came back | Passes |
| 3 | hls.js has `report.js` and `&trim=1` | The household's place went from frame 3173 to 149 | Passes |
| 6 | A server is paused for 3 s while a viewer quits | That viewer got back in after the licence had ended | Passes |
| 6 | A box loses power, and then watches another film | It got back into the first after the licence had ended | Passes |
| 7 | A box is frozen for 3 s, and its viewer later quits | The next screen resumed at frame 51, and not 425 | Passes |
| 8 | 5.1 in three pairs with a silent LFE, or in another order than SMPTE's | Four masters had no dialogue, and two had it in one ear | Passes |
| 8 | A master lacks 6 s, and also one frame in 30 | It was taken, with no gap | Passes |
| 9 | An access node is cut off for 2.3 s | Records' `sent_s` was 4 to 6 s more than the sessions lasted | Passes |

The tester tried the cures only with the finds' own scripts. The last run below had those for rules 3, 6, 7 and 8. In the seventh audit, cures made ten of the twelve finds in them.

## The check of a record

Households of boxes, a fifth of them of 3.0.0, jumped, paused, set bookmarks, quit and lost power, beside FFmpeg by RTSP and HLS. One film's licence ended, and another was replaced with shifted places.
Servers, access nodes and store members were killed, paused or cut off, one at a time. A checker then judged what the clients had sent and got. Each run also spoils its record in four ways, which the checker must notice.

Four runs of 130 s had 2,266 sessions, 120 players and 44 faults. No check failed by the product's fault.

| Checked | Times |
|---|---|
| A decoded frame is the next, or a jump's target, with no gap | 332,870 |
| A control takes effect | 4,439 |
| A box is admitted, also if it has rebooted after the licence ended | 2,140 |
| A resume has the right screen's place, and just the acknowledged bookmarks | 1,486 |
| A record's `watched_s` is what was shown | 1,454 |
| A third screen stops the oldest only if the second is neither paused nor dead | 144 |
| A newcomer is refused after the licence | 126 |

The checker had two faults of its own. It took the half-written last picture of a killed box for a repeat, and now leaves that picture out.
It bounds `sent_s` only from below, so that find came from reading the records. A fifth run was stopped for time, with no verdict.

An upgrade of 200 titles, a restore of their backup from 3.0.0, and about twenty further cases of players, screens and grants gave no other find.

## Not tried

Wrong clocks and time zones, changes of key, a grant's twelve hours, the gateway's own page, a full gateway, overload, and flipped keys in the store.

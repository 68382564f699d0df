# What 2.0.0's manual contradicted or excused, and how each stands

A model listed 13 places where the documents of 2.0.0 contradicted each other, and 29 where they promised less than the service should, or excused a failure.
Another went through them for 3.0.0, by reading the manual, the source and the bugs' pages. It ran no fault for this. *Open* means that [the page of known issues](../docs/known-issues.md) lists it.

## Contradictions

| Subject | How it stands |
|---|---|
| Nothing excuses a silent drop, but HLS and RTSP gaps were silent | Fixed, by [a slate](bug-players-skip-a-gap-in-silence.md). Open: FFmpeg and mpv skip film while their gateway is away. `kvod check` [no longer excuses a silent scan](bug-check-excuses-a-silent-scan.md) |
| One failure is never seen, but some simulated evenings had stalls | The promise stands. Many causes are fixed, and the rest that have been traced are open. Some fresh evenings still fail, and [not all have been traced](audit-sixth-round.md#fresh-evenings) |
| A box holds 2 s, but starts with under half a second | The manual says both. Open: a failure just after a start or a jump can stall it |
| A node short of processor time recovers, or collapses | Nodes [refuse newcomers ahead of it](bug-nodes-short-of-time-collapse-together.md). That has been run only on one machine. Open: such a node [adopts a whole peer slowly](bug-adopting-a-whole-peer-is-slow.md) |
| No control waits 20 s, but some waited a minute | The audit holds to 20 s, and `kvod check` does unless the cluster is full. Open: a storm on a full hub |
| A rebooted box is not refused, but was once the licence had ended | [Fixed](bug-rebooted-box-refused-after-retire.md) for boxes. Open for [a gateway's players](bug-pass-starts-film-after-licence.md) |
| A change of keys throws nobody out, but did | [Fixed](bug-change-of-keys-cuts-off-gateway-players.md) for the gateway. A session that still has a withdrawn billing key's token is ended on purpose, and [is told why](bug-old-billing-tokens-end-with-no-word.md) |
| Sessions outlast a rename, but one opened by that name ends | Both are meant, since the token no longer allows the title. The manual says both in one place |
| A forged token draws no answer, or a rejection | It may draw the 12 bytes, which is less than was sent. The manual was corrected |
| The gateway saves only what was seen, but HLS saved what was fetched | [It saves early instead](bug-hls-paused-player-saved-too-late.md). Open: how early, and a film whose end is fetched in a pause |
| No promise depends on clocks, but licences and records did | They go by [the middle of the store's clocks](bug-one-wrong-clock-opens-a-licence.md). A node's own still judges a token's expiry, as the manual says |
| `copies` counts servers that really have the film, or dead ones too | Only the words changed: a server that is down counts until `gone_after_s`. `kvod status` fails for it at once |
| `forget` erases everything, but the block, number and date stay | They stay on purpose, so that [nothing comes back](bug-forget-misses-a-session.md). The number and date go after a week |

## Caveats

### Capacity and failures

| Subject | How it stands |
|---|---|
| A storm or a half-failed node stalls others on a full cluster | Partly fixed. The cases that are left are open, and run as expected failures |
| A control on a full cluster waits a minute | Open, at about 20 s |
| Nodes short of processor time; a starved box names its gap late | The first is above. The second is [open](bug-held-up-box-names-its-gap-late.md) |
| Narrow real links, and policers | [A restarted node keeps its limit](bug-restarted-node-forgets-its-limit.md), and [some policers are found](bug-policer-was-never-found.md). Open: the others, and [a node's intake](bug-node-keeps-no-account-of-its-intake.md). Not run again on real links |
| Failover needs a second node, and shows at a round trip of 600 ms. Room is kept for one failure | Stands, as limits of the design |
| No server room for a lone node's dead drive, or a new empty one | The first is [fixed](bug-peer-without-flash-cannot-take-over.md). The second stands, and the manual says to leave room |
| A rebooted box, or an HLS viewing that has ended, is a newcomer | An HLS viewing has [a pass](a-pass-for-a-viewing.md) for 12 hours. The 6 hours of a box stand. Open: a reboot before the first save, if all who knew of it have failed |
| The store needs all three members after a cold start or a second crash | Stands. It is the price of [trusting no disk](store-rejoin.md) |
| Full size is only planned | Stands. This code has run only on one machine, and the README says so |

### What the checker allows

| Subject | How it stands |
|---|---|
| Harm is excused for 5 s after a failure, and anew at a second | Stands. It is the time that is promised for a resume |
| No path, a line that loses over a tenth, or a lying box excuses harm | Stands. It covers a slow opening and a slow scan too |
| A start may stall briefly, and times have a tolerance | Narrowed: [only on a line that loses packets](audit-eased-tests.md). The tolerances stand |
| A later command replaces a waiting one, and a wait beside a failure is not counted | Stands. But a scan [no longer undoes a waiting skip](bug-scan-undoes-a-jump.md) |
| Sharing has a margin, and is not checked near a fault. Service groups share little | Stands. Film that nodes take to keep is excused only as far as they have gained it |

### Players

| Subject | How it stands |
|---|---|
| HLS and RTSP do not tell of a gap; RTP over UDP is not repaired | The first is above. The second stands |
| RTSP resumes at a key frame; players that start at 0 overwrite the place | Both are fixed: [the first](bug-rtsp-resume-is-early.md), [the second](bug-a-player-that-cannot-resume-loses-the-place.md) |
| An HLS player that is closed in a pause is saved too late | Fixed, at the cost above |
| A gateway's failure cuts its players. The page needs HTTPS | Stands. The page and hls.js come back by themselves. Open: what an RTSP player loses by connecting again |
| Behind a decoder the clock is trimmed by 0.1% | Stands. It follows the decoder's own clock |

### Places, rights and records

| Subject | How it stands |
|---|---|
| 48 hours after its token's expiry a session cannot save or move | Stands. A playing box can take a new token |
| Two lost disks, a restore, a snapshot of memory or another screen can lose a place | Between screens, [the later act wins](saves-by-date.md). The rest is beyond the one disk that is promised, and stands |
| The limit on screens and blocks can be passed | Fixed for [a node that is cut from the store](bug-cut-off-node-ignores-blocks.md), and [a gateway takes a whole household](bug-gateway-takes-eight-screens.md). [New sessions are bounded](bug-one-box-floods-records.md). Open: a box that reaches no node with the store, a late session, and [two modified boxes](bug-two-modified-boxes-share-a-session.md). A box that dies with its node still counts for up to 10 minutes |
| Older backups keep a forgotten subscriber | Stands. But [a restore does not bring them back](bug-restore-undoes-forget.md) while the nodes remember the order |
| Records can be understated, withdrawn or lost | They are [lost less often](bug-last-word-is-dropped-by-a-peer.md). Open: a modified box can understate. The rest stands, with the 48 hours of `--since` |

### Security

| Subject | How it stands |
|---|---|
| No DRM; titles' keys never change; a modified box passes admission; forged addresses disturb play | [`--replace` changes a key](bug-replace-keeps-a-leaked-key.md). A modified box needs a real admission first, and what it can do with that is open. The rest stands |
| Much is in the clear, and relays serve anyone | [The admin password no longer crosses the network](bug-admin-password-in-the-clear.md) in the clear. The rest stands, and no promise covers it |

### Films and upgrades

| Subject | How it stands |
|---|---|
| Ingest drops some things, and does not act on ADI's checksum or `DELETE` | [The checksum](bug-checksum-not-verified.md) and [`DELETE`](bug-delete-verb-publishes.md) are fixed. Encoded pictures are still not compared, picture subtitles and chapters are dropped, and groups of 2 s need an option |
| A lost film's viewers must open it again; a restore from the nodes loses posters and subtitles | The first stands. The second is [fixed](bug-restore-loses-subtitles.md) |
| An upgrade stops everything, and wrong films of 1.0.0 stay wrong | The first stands, for 3.0.0 too. [`--replace` makes such films anew](bug-upgrade-cannot-ingest-a-wrong-film-again.md) |

## What this reading found

Five caveats broke a promise, and were only under "Limits" in the manual or on a bug's page. They were added to the README's known issues:
the limit on screens with no store or a late session, a gateway's player after the licence, a kept ticket, an understated record, and a reboot that nobody knows of.

The manual also still said that a box which reboots after the licence has ended is refused.

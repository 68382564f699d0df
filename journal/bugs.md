# The bugs

One page for each bug of 2.0.0 or 4.0.0, or of a cure for one: who found it, how it showed, its cause, the cures that failed, and its test.
The bugs of 3.0.0 were cured by rules, and each is on its rule's page in [the index](README.md).
The testers and those who mended the bugs were models. [The page of known issues](../docs/known-issues.md) lists those that are still open.

- [A backlog died with its recorders](bug-a-backlog-died-with-its-recorders.md)
- [A decoder that crashed would end the whole ingest](bug-a-crash-ends-every-ingest.md)
- [A held order outweighed too much](bug-a-held-order-outweighed-too-much.md)
- [A hung read kept a server out after its disk was well](bug-a-hung-read-outlasts-its-disks-fault.md)
- [A jump to the edge of a late recording loses the old picture](bug-a-jump-to-a-late-edge-loses-the-old-picture.md)
- [A quit during an outage of the store loses its place](bug-a-quit-in-an-outage-loses-its-place.md)
- [A late seek or Play in the page undid another screen's place](bug-a-late-key-undid-a-place.md)
- [A player with CMCD that started late never counted for the household](bug-a-late-start-was-taken-for-an-outage.md)
- [A mend of `--places` forgot a rollback](bug-a-mend-forgot-a-rollback.md)
- [A paused HLS player stopped the screen that was being watched](bug-a-paused-player-stops-a-watched-screen.md)
- [A player that could not resume replaced a later place](bug-a-player-that-cannot-resume-loses-the-place.md)
- [A refused `cmaf.m3u8` stopped the screen's other film](bug-a-refused-playlist-stops-another-film.md)
- [A restart across a jump of the clock lost the backlog](bug-a-restart-across-a-jump-lost-the-backlog.md)
- [A restore lost `--keep` once the live edition was purged](bug-a-restore-lost-keep-after-a-purge.md)
- [A restore revived a cancelled order](bug-a-restore-revived-a-cancelled-order.md)
- [A run of lost blocks hung an HLS or DASH player](bug-a-run-of-lost-blocks-hangs-a-player.md)
- [A gateway with fewer cores than it counted took a rush](bug-a-rush-on-too-few-cores.md)
- [A saturated server seemed punctual](bug-a-saturated-server-seemed-punctual.md)
- [A server vouched for a viewing that had ended](bug-a-server-vouched-for-an-ended-viewing.md)
- [Commands took a node that was out of reach for a stopped one](bug-a-silent-node-passed-for-stopped.md)
- [A node that missed `titles protect` gave the film in the clear](bug-a-stale-node-gives-a-protected-film.md)
- [A suspended viewing lost its room](bug-a-suspended-viewing-lost-its-room.md)
- [An HLS viewing died with its gateway's session](bug-a-viewing-dies-with-its-session.md)
- [On a full node, a short seek back got a slate for film that was whole](bug-a-waiting-seek-gets-a-slate.md)
- [After a restore or an expiry, saves were acknowledged and dropped](bug-acknowledged-but-not-stored-after-a-restore.md)
- [The admin password crossed the network in the clear](bug-admin-password-in-the-clear.md)
- [A node that its processors limit is slow to adopt a whole peer](bug-adopting-a-whole-peer-is-slow.md)
- [All was said to be well while no viewer had a picture](bug-all-is-well-while-nobody-has-a-picture.md)
- [An ingest beside the nodes made them refuse newcomers](bug-an-ingest-shuts-the-door.md)
- [Answers to waiting boxes flood a service group that has lost multicast](bug-answers-flood-a-street-without-multicast.md)
- [A node took its own answers to a landing crowd for a narrow link](bug-answers-taken-for-a-narrow-link.md)
- [Any token could save a clear copy of a protected film](bug-any-token-saves-a-protected-film.md)
- [Notes in ASS subtitles were shown](bug-ass-notes-shown.md)
- [Saves and resumes waited long after the store was back](bug-backlog-after-a-cold-start.md)
- [A backup after a restore from the nodes replaced the only one with positions](bug-backup-after-from-nodes-drops-positions.md)
- [A backup of a lost store replaced the last good one](bug-backup-of-a-lost-store-replaces-the-good-one.md)
- [A backup of an empty store replaced the only good one](bug-backup-of-an-empty-store-with-nodes-off.md)
- [A backup replaced a symbolic link](bug-backup-replaces-a-link.md)
- [A backup replaced the only copy of later places](bug-backup-replaces-a-newer-than-was-restored.md)
- [A hub with one large street and one small one refused viewers beside an idle peer](bug-big-street-small-street.md)
- [A box dropped bookmarks while the store was down](bug-bookmarks-dropped-in-an-outage.md)
- [A box joined its groups on the wrong interface](bug-box-joins-on-the-wrong-card.md)
- [A box that went home to a node that was cut from the store lost its seat](bug-box-that-goes-home-to-a-cut-node-loses-its-seat.md)
- [A box that heard no multicast went home to a node that flapped](bug-box-without-multicast-went-home-to-a-flapping-node.md)
- [Boxes stayed with a node that brought them no film](bug-boxes-stayed-with-a-node-that-brought-no-film.md)
- [Boxes went home to a node that failed only under load, or now and then](bug-boxes-went-home-to-a-node-that-failed-under-load.md)
- [Brief losses and doubtful sound passed unmarked](bug-brief-losses-and-doubtful-sound-passed.md)
- [The bundle did not run from a folder with a colon in its path](bug-bundle-in-a-folder-with-a-colon.md)
- [Closed captions of interlaced masters were garbled](bug-captions-garbled.md)
- [A change after a restore lost one that only an absent node remembered](bug-change-after-a-restore-loses-another.md)
- [A change of keys cut off the gateway's players, twice](bug-change-of-keys-cuts-off-gateway-players.md)
- [Changes were allowed after a restore that heard no node](bug-changes-allowed-though-no-node-was-heard.md)
- [A box could be restarted at a failover's priority without limit](bug-changing-word-on-multicast.md)
- [`kvod check` let an outage excuse a silent scan](bug-check-excuses-a-silent-scan.md)
- [`kvod check` passed long waits beside a crowd, and `kvod plan` judged none](bug-check-passes-waits-beside-a-crowd.md)
- [A package's checksum was not verified](bug-checksum-not-verified.md)
- [Five ways lost a place that the viewer had chosen](bug-chosen-places-did-not-count.md)
- [A viewer who sat through a restore lost their closing save](bug-closing-save-lost-after-a-restore.md)
- [Some commands had no `--json`](bug-commands-without-json.md)
- [Compaction stopped for good after a member was paused](bug-compaction-stops-after-a-pause.md)
- [A congested street makes a small node shed the other streets](bug-congested-street-stops-the-others.md)
- [A control that waited was dropped at the film's end](bug-control-lost-at-the-end.md)
- [Controls spent the servers' room for an access node's failure](bug-controls-spend-the-servers-room.md)
- [Waiting controls took the streams that a dead node had freed](bug-controls-take-a-dead-nodes-streams.md)
- [A corrected master forgot its renamed title](bug-corrected-master-forgets-its-title.md)
- [An access node that was cut from the store could not take over from its peer](bug-cut-access-node-leaves-its-hub.md)
- [A box that died at a cut node kept its seat for ten minutes](bug-cut-node-dead-box-displaces-bystander.md)
- [A node that was cut from the store enforced nothing new](bug-cut-off-node-ignores-blocks.md)
- [Masters that were cut short went on view as shorter films](bug-cut-short-masters-published.md)
- [A damaged branch page escaped the audit](bug-damaged-branch-page-escapes-the-audit.md)
- [Copies that had every byte between them did not mend](bug-damaged-copies-do-not-mend.md)
- [A damaged header cut a chunk log short](bug-damaged-header-cut-a-chunk-log.md)
- [A damaged member acknowledged saves that only it had made](bug-damaged-member-acknowledges-alone.md)
- [A machine that damaged packets kept its viewers](bug-damaged-packets-count-against-nobody.md)
- [DASH lost frames at the old end of an extended recording](bug-dash-at-a-moved-end.md)
- [dash.js sometimes ends a film before the video element does](bug-dash-js-ends-a-film-by-itself.md)
- [A box that dies with its node keeps its screen for ten minutes](bug-dead-box-keeps-its-seat.md)
- [When a drive died, its node went on believing that it held the film](bug-dead-drive-leaves-phantom-film.md)
- [Eight stopped tabs locked a household out](bug-dead-players-lock-a-household-out.md)
- [A member whose Raft was dead stopped a cold start](bug-dead-raft-at-a-cold-start.md)
- [A node that could not hear its boxes kept them for 6 s](bug-deaf-node-kept-its-boxes.md)
- [A film of 4.0.0 still lost its decisions](bug-decisions-of-the-fourth-release.md)
- [A title with the verb DELETE was published](bug-delete-verb-publishes.md)
- [A described sidecar reopened a licence](bug-described-sidecar-reopened-a-licence.md)
- [A displaced player was recorded as having quit](bug-displaced-at-gateway-recorded-as-quit.md)
- [A displaced session overwrote the new one's place](bug-displaced-session-overwrites-the-new-one.md)
- [A displacement took back an acknowledged place](bug-displacement-takes-back-an-acknowledged-place.md)
- [`doctor` passed a gateway that could not start](bug-doctor-passes-a-gateway-that-cannot-start.md)
- [`doctor` passed what the nodes could not use](bug-doctor-passes-what-the-nodes-user-cannot-use.md)
- [Doubled datagrams repeated a picture](bug-doubled-datagrams-repeated-a-picture.md)
- [A drain could stop a node before a session's end was stored](bug-drain-drops-a-last-report.md)
- [A drain went ahead beside peers that could not take its work](bug-drain-goes-ahead-beside-faulty-peers.md)
- [A server with a film's only copy was called safe to stop](bug-drain-of-a-films-only-copy.md)
- [`drain` sent viewers off a node's flash to servers that had no room](bug-drain-of-a-node-with-flash.md)
- [A drain onto a peer that boxes could not reach shut out every newcomer](bug-drain-onto-a-peer-that-boxes-cannot-reach.md)
- [A dropout after a delay was cut out](bug-dropout-after-a-delay-was-cut-out.md)
- [After a restore, an earlier close hid a later one](bug-earlier-close-hid-a-later-one.md)
- [A film took the next delivery's labels](bug-early-sidecar-gave-its-labels.md)
- [Editions forgot how they were made](bug-editions-forgot-how-they-were-made.md)
- [Each election gave a dead server its whole time again](bug-election-restarts-gone-after.md)
- [`labels = []` brought back a label that had been taken away](bug-empty-labels-bring-back-an-option.md)
- [An empty member with an old cluster file waited for good](bug-empty-member-waits-for-good.md)
- [An empty sidecar took the licence window away](bug-empty-sidecar-takes-the-window-away.md)
- [A freeze or a restore revived an ended grant](bug-ended-grant-went-on.md)
- [An ended viewing got a protected film in the clear](bug-ended-viewing-got-a-protected-film.md)
- [The version of etcd was checked only when the guard started](bug-etcd-upgraded-under-a-running-member.md)
- [Some evenings on tiny budgets still fail](bug-evenings-that-still-fail.md)
- [A token that expired during a film ended it at the next reconnection](bug-expiry-ends-a-film-at-a-reconnection.md)
- [After a restore, `export` gave a poster that had been taken away](bug-export-gives-a-removed-poster.md)
- [A picture that had waited was fed where it had been](bug-fed-where-the-picture-had-been.md)
- [A recorder's sockets heard the wrong network, or none](bug-feed-sockets-heard-the-wrong-network.md)
- [Feeds went unheard though they were there](bug-feeds-that-went-unheard.md)
- [Filler hid a loss](bug-filler-hid-a-loss.md)
- [A node refused newcomers while it filled its flash](bug-filling-flash-turns-newcomers-away.md)
- [A filtered multiplex was missed](bug-filtered-multiplex-was-missed.md)
- [A node that returned ordered everything from one server](bug-first-server-is-asked-for-everything.md)
- [A film took the title and id of the next film's sidecar](bug-first-sidecar-retitled-a-film.md)
- [A node with flash and no server took no viewers from a dead peer](bug-flash-alone-takes-no-dead-peers-viewers.md)
- [A node with no server played its flash to newcomers, and not to its own viewers](bug-flash-shuts-out-admitted-viewers.md)
- [A title on flash could not be opened while all its servers were down](bug-flash-title-needs-a-server-to-open.md)
- [Some flipped bits were never mended, and could stop a cold start](bug-flipped-bit-in-applied-index-is-never-mended.md)
- [One flipped bit in `placement` stopped the store](bug-flipped-bit-in-placement-stops-the-store.md)
- [A flipped key, a restart and a copy left no way to choose](bug-flipped-key-and-a-restart.md)
- [`status` passed while two store members could not reach each other](bug-followers-cut-from-each-other.md)
- [`forget` counted one wrong clock twice](bug-forget-counts-one-clock-twice.md)
- [`forget` missed a session that was out of touch](bug-forget-misses-a-session.md)
- [A member's fresh copy confirmed its damaged source](bug-fresh-copy-confirms-its-source.md)
- [A restore from the nodes retired a title again](bug-from-nodes-undoes-an-unretire.md)
- ["From start" skipped a new master's opening](bug-from-start-skipped-the-shift.md)
- [A gateway that had stood still undid a later place](bug-frozen-gateway-undoes-a-later-place.md)
- [With a full synch buffer and full servers, pictures that had just started stalled](bug-full-buffer-breaks-pictures.md)
- [One full disk put two copies in one rack](bug-full-disk-two-copies-in-a-rack.md)
- [A full node with no peer could not hide loss that began later](bug-full-node-cannot-hide-loss.md)
- [Gaps went on for seconds after the servers were back](bug-full-node-never-catches-up.md)
- [Small nodes and servers that are full still miss deadlines](bug-full-nodes-and-small-servers-are-late.md)
- [Shift with an arrow jumped to a tenth of the film](bug-function-keys-jump.md)
- [The gateway did not follow new access nodes](bug-gateway-dead-after-access-nodes-replaced.md)
- [A running gateway did not follow the store's members to new addresses](bug-gateway-does-not-follow-store-moves.md)
- [A gateway that restarted with the store down knew no blocks](bug-gateway-forgets-blocks.md)
- [Small faults of the gateway](bug-gateway-small-leads.md)
- [A gateway took 8 players of a household that may have 32](bug-gateway-takes-eight-screens.md)
- [One viewer of a generated film blocked a restore](bug-generated-film-blocks-a-restore.md)
- [A good token was thrown away beside a bad one](bug-good-token-lost-behind-a-bad-one.md)
- [A goodbye is lost after a look at another gateway](bug-goodbye-lost-after-a-look-elsewhere.md)
- [The guard of places had two holes and a dead end](bug-guard-of-places-had-holes.md)
- [Half a JPEG was accepted as a poster](bug-half-a-poster-is-accepted.md)
- [A crowd's pause kept the others' controls waiting on an idle node](bug-half-time-pause-blocks-controls.md)
- [A lone node's healed link stayed narrow for too long](bug-healed-link-stayed-narrow.md)
- [A box that had waited for its decoder said nothing of an outage](bug-held-box-is-silent-in-an-outage.md)
- [A box that is held up names its gap late](bug-held-up-box-names-its-gap-late.md)
- [A recorder that was held up lost the sound](bug-held-up-recorder-lost-the-sound.md)
- [HLS gave another film that had taken the name](bug-hls-across-a-catalog-change.md)
- [HLS with a start waited for a dead store](bug-hls-at-a-time-waits-for-a-dead-store.md)
- [An HLS player that went straight on to the next episode left the last unfinished](bug-hls-autoplay-leaves-the-film-unfinished.md)
- [Behind a proxy, an HLS player never finished its film](bug-hls-behind-a-proxy-never-finishes.md)
- [Another site's HLS player that had left still counted as a screen](bug-hls-closed-page-keeps-its-screen.md)
- [A browser that had left an HLS film still counted as a screen](bug-hls-closed-player-displaces-a-bystander.md)
- [With CMCD, a place was saved that nobody reached](bug-hls-cmcd-saves-unseen-place.md)
- [An HLS viewing that came back was taken for a seek](bug-hls-comeback-overwrites-kept-place.md)
- [ffplay skipped minutes of film, and was saved there](bug-hls-ffplay-skips-on-and-is-saved-there.md)
- [Cached film was in no record](bug-hls-film-from-the-cache-is-not-recorded.md)
- [A film seen to its end over HLS stayed unfinished](bug-hls-finished-film-stays-unfinished.md)
- [Closing a finished HLS player erased a later place](bug-hls-finished-player-erases-later-place.md)
- [HLS froze where the sound ended](bug-hls-freezes-where-sound-ends.md)
- [One viewer's gap was served to later ones](bug-hls-gap-is-passed-to-later-viewers.md)
- [After a gateway's crash, an HLS player was saved at the end of its buffer](bug-hls-gateway-crash-saves-unseen-place.md)
- [With B-frames, hls.js's clock is two frames ahead](bug-hls-js-clock-with-b-frames.md)
- [hls.js moved on by 0.1 s after a stall](bug-hls-js-skips-after-a-stall.md)
- [A long pause cut an HLS segment short](bug-hls-long-pause-loses-frames.md)
- [Encrypted HLS named no key, or the wrong cipher](bug-hls-names-no-key-or-the-wrong-cipher.md)
- [The count of packaged blocks was sometimes one too many](bug-hls-packaged-one-block-more.md)
- [One short pause left an HLS film unfinished](bug-hls-pause-leaves-film-unfinished.md)
- [Closing a paused plain player undid a later place](bug-hls-paused-page-closes-over-later-place.md)
- [An HLS player with no CMCD was saved at film that it had only buffered](bug-hls-paused-player-saved-too-late.md)
- [A paused HLS player took the place back from another screen](bug-hls-paused-player-undoes-another-screen.md)
- [An HLS player played on with no session](bug-hls-plays-on-with-no-session.md)
- [A rename or retirement ended HLS viewings](bug-hls-renamed-title-breaks-viewing.md)
- [After a replacement, HLS gave the wrong part of the film](bug-hls-replaced-title-changes-under-player.md)
- [A paused HLS player whose line came back undid another screen](bug-hls-report-waits-out-a-cut.md)
- [After an HLS viewing began again, nothing behind the saved place was saved](bug-hls-rewind-after-a-break-is-never-saved.md)
- [An HLS rewind at the very end hung](bug-hls-rewind-at-the-end-hangs.md)
- [An HLS rewind near the end was a new opening](bug-hls-rewind-near-end-is-a-newcomer.md)
- [On a full cluster an HLS jump got 503](bug-hls-seek-refused-when-full.md)
- [HLS served cached film to blocked viewers](bug-hls-serves-after-its-end-whatever-the-rights.md)
- [After one pause, an HLS player with a small buffer never finished](bug-hls-small-buffer-never-finishes.md)
- [An HLS player stayed blocked after unblock](bug-hls-stays-blocked-after-unblock.md)
- [An HLS jump that waited its turn was taken for a gap](bug-hls-waiting-jump-is-a-slate.md)
- [Eight holes in the cures for repeated ingests and merges](bug-holes-in-the-cures-for-repeats.md)
- [A member whose disk hung froze the nodes that followed through it](bug-hung-disk-freezes-the-nodes-view.md)
- [An old tab reconnected and undid a newer place](bug-idle-tab-rewinds-the-place.md)
- [An ingest into a lost store stranded half the positions](bug-ingest-into-a-lost-store-orphans-positions.md)
- [Ingest took a file for another title's, or missed its own](bug-ingest-mistakes-one-file-for-another.md)
- [Ingest purged a title that was playing from flash](bug-ingest-purges-a-watched-title.md)
- [`--keep` cut off its viewers](bug-keep-cut-off-its-viewers.md)
- [`--keep` erases a title under a viewer who has no session](bug-keep-erases-under-a-paused-player.md)
- [Room that was kept for a screen was given to others](bug-kept-room-was-given-away.md)
- [Two last places counted only for their own screens](bug-last-places-counted-for-one-screen.md)
- [A record said `lost` though other nodes had heard the box close](bug-last-word-is-dropped-by-a-peer.md)
- [Late disks turned a recording into slates, and lost ones stranded it](bug-late-and-lost-disks-of-a-recording.md)
- [Late boxes and late scans broke `silence` and `order`](bug-late-boxes-broke-silence-and-order.md)
- [A block came back after its unblock](bug-late-copy-undoes-block-or-unblock.md)
- [An ingest while the disks were late lost the film](bug-late-disks-lose-a-film.md)
- [A repeated removal undid a bookmark that had been set again](bug-late-edit-undoes-a-bookmark.md)
- [A key that waited at a frozen gateway moved the household back](bug-late-key-in-the-page.md)
- [A late node spent its time on messages, and sent no film](bug-late-node-sends-no-film.md)
- [A slate came late, or not at all, and a lost rendition hung an app](bug-late-or-missing-slates.md)
- [A removal that lay in a paused node took away a newer bookmark](bug-late-removal-after-many-edits.md)
- [A pause that waited out a cut line undid a newer session](bug-late-save-undoes-a-newer-session.md)
- [A late stop lost the last save](bug-late-stop-lost-the-last-save.md)
- [Pins of a later version were overwritten](bug-later-version-of-the-pins-is-overwritten.md)
- [A library's ingest undid what was done to single films](bug-library-ingest-forgets-a-path.md)
- [The manual's remedy for a lost film brought retired ones back](bug-library-ingest-republishes-retired-and-renamed.md)
- [`--replace` on a library revived a retired film](bug-library-replace-revives-a-retired-film.md)
- [The limit on screens took 7 s at a node that had just started](bug-limit-late-after-a-restart.md)
- [The limit on screens took 50 s to return after an outage](bug-limit-late-after-an-outage.md)
- [A line's queue was now and then one packet over](bug-line-one-packet-over.md)
- [Tokens that could open nothing were given lists](bug-lists-for-tokens-that-open-nothing.md)
- [A lone node refused viewers for repair that could never be needed](bug-lone-node-keeps-too-much-for-repair.md)
- [A box crashed if its only node was listed under two ids](bug-lone-node-listed-twice.md)
- [One stream of a long film counted as many](bug-long-film-counted-many-times.md)
- [One film's long history stopped every restore](bug-long-history-stops-a-restore.md)
- [Newcomers took the servers from viewers who paused for long](bug-long-pause-loses-its-server.md)
- [A path's record of losses never faded](bug-loss-record-never-faded.md)
- [Loss that a whole stream shares was repaired box by box](bug-loss-that-a-whole-stream-shares.md)
- [A server that lost its film stayed in use](bug-lossy-server-stayed-in-use.md)
- [A lost interlaced film of 1.0.0 could not come back](bug-lost-interlaced-film-of-1.0.0-cannot-come-back.md)
- [`status` passed while no box heard multicast](bug-lost-sharing-is-not-a-trouble.md)
- [A master that was replaced during its ingest was published in part](bug-master-changes-during-its-ingest.md)
- [Sound that was mixed down clipped](bug-mixed-channels-clip.md)
- [A test of the store failed about one run in twenty](bug-mock-etcd-cannot-bind.md)
- [Masters that were mostly zeros were published](bug-mostly-zeroed-master-published.md)
- [A control went to the back of the queue when its box moved](bug-moved-control-loses-its-place.md)
- [A master that was moved and renamed became a second title](bug-moved-master-is-a-second-title.md)
- [A movie that came before its sidecar went on view](bug-movie-ahead-of-its-sidecar.md)
- [A multiplex overflows the spool](bug-multiplex-overflows-the-spool.md)
- [A name in brackets was read as a list](bug-name-in-brackets-opens-another-title.md)
- [A narrow link passed its trials](bug-narrow-link-passed-its-trials.md)
- [Past 1,024 neighbors, a node's sends failed](bug-neighbor-table-overflows.md)
- [Repeated, reordered, late and lost packets spoilt a recording](bug-network-faults-spoilt-recordings.md)
- [A box with a new address never heard a relay again](bug-new-address-loses-the-relays.md)
- [A new master closed its film to players](bug-new-master-closed-a-film.md)
- [A sidecar that corrected the name left the old licence in force](bug-new-sidecar-with-another-title.md)
- [After the store was lost, the limit on screens lapsed for a minute or two](bug-new-store-knows-no-seats.md)
- [A recording's new voters fed no viewer](bug-new-voters-fed-no-viewer.md)
- [Newcomers were refused by servers that were less than half full](bug-newcomers-refused-while-a-start-waited.md)
- [No alert fired for a dead member of the store](bug-no-alert-for-a-dead-store-member.md)
- [No film left an interface without transmit checksum offload](bug-no-film-without-checksum-offload.md)
- [A viewer who never got a first picture was never told](bug-no-first-picture-and-no-word.md)
- [Nothing said that an access node could not keep its catalog](bug-no-word-of-a-catalog-that-is-not-kept.md)
- [A node that was cut from the store said "no such title"](bug-node-cut-from-store-denies-title.md)
- [A node keeps no account of what it takes in](bug-node-keeps-no-account-of-its-intake.md)
- [A node that was cut from one film's servers kept its paused viewers](bug-node-without-holders-kept-its-boxes.md)
- [Nodes destroyed files called `catalog` and `label`](bug-nodes-erase-other-peoples-files.md)
- [Nodes could not tell who filled their cores](bug-nodes-misjudged-shared-cores.md)
- [Access nodes that were short of processor time collapsed together](bug-nodes-short-of-time-collapse-together.md)
- [`--screen 010` meant screen 8](bug-numbers-are-misread.md)
- [Sessions that a change of the billing key ended were told nothing](bug-old-billing-tokens-end-with-no-word.md)
- [A paused box of an earlier release lost its grant's extension](bug-old-paused-box-loses-its-extension.md)
- [Old pictures followed a dropout](bug-old-pictures-followed-a-dropout.md)
- [A press that waited out a cut line undid another screen's place](bug-old-press-undoes-a-later-save.md)
- [A program that was missed in an upgrade harmed the new store](bug-old-programs-harm-a-new-store.md)
- [An old sidecar reopened an upgraded title](bug-old-sidecar-reopened-an-upgraded-title.md)
- [After an upgrade, ingest put retired films on view and published others twice](bug-old-titles-are-not-known-again.md)
- [A restore undid changes from before the upgrade](bug-old-titles-have-no-version.md)
- [After an outage of the store, the save that had waited longest could win](bug-older-save-wins-after-a-store-outage.md)
- [Films went on view without the window of their sidecar](bug-on-view-without-its-window.md)
- [One wrong bit made a film of 30 s last 191 s](bug-one-bit-lengthens-a-film.md)
- [One box could fill the store with viewing records](bug-one-box-floods-records.md)
- [One flipped bit spread to all three members](bug-one-flipped-bit-spreads-to-all-members.md)
- [One sector whose reads hung stopped a whole server](bug-one-hung-sector-stops-a-server.md)
- [Many boxes behind one narrow line made their node shed other viewers](bug-one-narrow-line-outvoted-the-others.md)
- [A cluster file that named one member rightly stopped working](bug-one-right-member-is-not-enough.md)
- [One node's slow clock erased fresh places and records](bug-one-slow-clock-erases-a-fresh-save.md)
- [One viewing could take the gateway down](bug-one-viewing-takes-the-gateway-down.md)
- [One wrong clock opened a film outside its licence window](bug-one-wrong-clock-opens-a-licence.md)
- [One wrong time stamp made a sound link seem narrow](bug-one-wrong-stamp-narrows-a-link.md)
- [Only titles showed that a store was lost](bug-only-titles-showed-a-lost-store.md)
- [A box that opened at the instant of a replace was told that the title was retired](bug-opening-at-a-replace-is-refused.md)
- [Restores, renames and commands at once undid orders](bug-orders-that-went-back.md)
- [A screen within its household's limit was displaced after an outage](bug-outage-displaces-a-bystander.md)
- [A session that began while the store was down was recorded as lost](bug-outage-makes-records-lost.md)
- [An outage was billed as film sent](bug-outage-was-billed.md)
- [An overload fed itself](bug-overload-feeds-itself.md)
- [The page acted on an old description of its film](bug-page-acted-on-an-old-description.md)
- [A reload of a protected film played another](bug-page-reloaded-into-another-film.md)
- [The page said "no such title" after a purge](bug-page-said-no-such-title-after-a-purge.md)
- [A paused HLS viewer could not finish a replaced film after a change of key](bug-pass-does-not-outlast-its-key.md)
- [A viewing's pass named no screen](bug-pass-names-no-screen.md)
- [A pass renewed itself for ever](bug-pass-renews-itself.md)
- [A pass began a film again after its licence](bug-pass-starts-film-after-licence.md)
- [Behind a decoder, a pause after an interruption skipped what the decoder held](bug-pause-after-interruption-skips-the-decoders-film.md)
- [Newcomers took the streams of paused viewers](bug-pause-loses-its-stream.md)
- [No pause could be ended after one server had died](bug-pause-sticks-after-server-dies.md)
- [No pause could be ended once a dead access node had left its hub](bug-pause-sticks-once-dead-node-lapses.md)
- [A paused box lost its grant's extension](bug-paused-box-lost-its-extension.md)
- [A crowd that paused kept newcomers from an idle node](bug-paused-crowd-bars-newcomers.md)
- [Paused viewers of a crowd could not play again, in a half-empty service group](bug-paused-crowd-cannot-play-again.md)
- [A paused leader dropped every node's entry as it woke](bug-paused-leader-drops-every-node.md)
- [A paused node moved a finished record's end](bug-paused-node-moves-a-records-end.md)
- [Servers kept no room for viewers on flash that no other node had](bug-peer-without-flash-cannot-take-over.md)
- [Servers kept no room for a title on flash if the peer had as many others](bug-peers-flash-counted-not-compared.md)
- [A token could read and change the place in a title that it does not open](bug-place-of-a-forbidden-title-can-be-read-and-changed.md)
- [Two plans of one scenario could differ in a last digit](bug-plan-differs-in-its-last-digit.md)
- [Play after an advert never counted for the household](bug-play-after-an-advert-never-counted.md)
- [Play did not end a line's rest](bug-play-did-not-end-a-rest.md)
- [A viewing that played in an outage was taken for unplayed](bug-played-viewing-lapsed-after-an-outage.md)
- [HLS and RTSP viewers were not told of a gap](bug-players-skip-a-gap-in-silence.md)
- [A link that only drops was never found narrow](bug-policer-was-never-found.md)
- [A time zone that could not be loaded was read as UTC](bug-posix-time-zone.md)
- [Disks that came late just after an ingest left no sign that they had held the film](bug-power-cut-just-after-an-ingest.md)
- [The previous key was dropped beside a silent node, or a gateway that still needed it](bug-previous-key-dropped-beside-a-silent-node.md)
- [A programme took the format of the one before it](bug-programme-took-the-format-of-the-one-before.md)
- [Protection followed what had been seen](bug-protection-was-inferred.md)
- [A purge erased more than was named](bug-purge-erases-more-than-was-named.md)
- [A purge left an edition from before a rename](bug-purge-leaves-an-edition.md)
- [A purge lost the closing place](bug-purge-lost-the-closing-place.md)
- [`purge` erased a title that a node cut from the store was playing](bug-purge-misses-a-node.md)
- [The viewer of a purged film was never stopped or told](bug-purged-film-never-ends.md)
- [A box that rebooted was recorded as displaced](bug-rebooted-box-recorded-as-displaced.md)
- [A rebooted box could not finish a title that had gone off view](bug-rebooted-box-refused-after-retire.md)
- [Rebooted boxes waited too long for servers](bug-reboots-wait-for-servers-starts.md)
- [The record check's page played on in a pause](bug-record-check-played-on-in-a-pause.md)
- [A recorder knew a track only by its place](bug-recorder-knew-tracks-by-their-place.md)
- [A recorder was slow to stop](bug-recorder-was-slow-to-stop.md)
- [A recorder without a date heard nothing](bug-recorder-without-a-date-heard-nothing.md)
- [Recorders acted on half a restore](bug-recorders-acted-on-half-a-restore.md)
- [A recording ended at a long stretch of damage](bug-recording-ends-at-long-damage.md)
- [A recording kept its key after a leak](bug-recording-kept-its-key.md)
- [A recording lost pictures whose timestamps were missing or rounded](bug-recording-loses-unstamped-pictures.md)
- [Refusals for want of processor time seemed needless](bug-refusals-for-want-of-time-seemed-needless.md)
- [A refused opening cost another screen its last save](bug-refused-opening-fences-the-last-save.md)
- [A refused opening stopped the screen's film](bug-refused-opening-stops-the-player.md)
- [With two screens on one film, one's closing save was refused](bug-refused-screen-spoils-the-last-save.md)
- [Beside a dead node, a box was never told that its token's key was withdrawn](bug-rejected-token-beside-a-dead-node.md)
- [A film of the last round of a key change got no new key](bug-rekey-skips-films-of-the-last-round.md)
- [A relay that was cut only from the boxes stayed in use](bug-relay-cut-from-boxes-stayed-in-use.md)
- [A removal waited for nothing while the catalog was lost](bug-removal-while-the-catalog-is-lost.md)
- [A rename stored a name that was too long](bug-rename-stores-too-long-a-name.md)
- [A viewer who renewed just in time was recorded as not allowed](bug-renewal-crosses-a-withdrawal.md)
- [A new token with the same claim was ignored](bug-renewal-under-new-key-ignored.md)
- [A playing box swapped its good token for an expired one](bug-renewal-with-a-dead-token-is-never-rejected.md)
- [After the upgrade, a repeated ingest undid the operator's labels](bug-repeat-after-upgrade-undoes-the-operator.md)
- [A repeated ingest in another time zone reopened a licence](bug-repeat-in-another-time-zone.md)
- [Bringing back a lost film replaced another](bug-repeat-replaces-another-film.md)
- [Ingesting a library again undid `describe`, `retire` and `rename`](bug-repeat-undoes-the-operator.md)
- [A changed summary brought back an old `--label`](bug-repeat-with-label-undoes-the-operator.md)
- [Repeats and trials undid decisions about protection](bug-repeats-undid-protection.md)
- [A replace after a rename or a retire published a film with no window](bug-replace-after-rename-or-retire.md)
- [`store replace` failed on a byte-order mark](bug-replace-fails-on-a-byte-order-mark.md)
- [No ingest changed a leaked key](bug-replace-keeps-a-leaked-key.md)
- [`store replace` trusted a log that had been rolled back](bug-replace-trusts-a-rolled-back-log.md)
- [`ingest --replace` undid a change that was made during its upload](bug-replace-undoes-a-change.md)
- [A replace undid a retirement that only an absent node remembered](bug-replace-undoes-an-unheard-retirement.md)
- [A film that was brought back by name lost its path](bug-replaced-edition-swallows-the-sidecar.md)
- [Labels could not be taken from a title that had been replaced](bug-replaced-title-keeps-its-old-labels.md)
- [A replaced title's old labels still opened its place](bug-replaced-titles-old-labels-open-its-place.md)
- [A household's limit waited behind a failed peer's viewers](bug-reports-go-in-order-of-number.md)
- [A node that restarted beside a dead peer kept half its budget from controls](bug-restart-beside-a-dead-peer.md)
- [A restart beside a hung member stopped the store](bug-restart-beside-a-hung-member-stops-the-store.md)
- [A node that had just restarted told newcomers that an empty service was full](bug-restart-refuses-newcomers.md)
- [A restarted access node had forgotten its limit](bug-restarted-node-forgets-its-limit.md)
- [A restarted recorder was deaf without the store](bug-restarted-recorder-was-deaf-without-the-store.md)
- [A recorder that had restarted wrote slates too soon](bug-restarted-recorder-wrote-slates-too-soon.md)
- [A server's restart spent the room for the next failure](bug-restarted-server-leaves-no-room.md)
- [A restore before the nodes started undid `retire` and `--replace`](bug-restore-before-nodes-start-undoes-retire-and-replace.md)
- [A sound backup could never be restored](bug-restore-fails-on-long-summaries.md)
- [A restore went on into a store that was emptied under it](bug-restore-goes-on-into-an-emptied-store.md)
- [Blocks did not hold through a restore](bug-restore-lets-blocked-subscribers-in.md)
- [After a restore, one pin erased all other pins and counts](bug-restore-loses-pins-and-counts.md)
- [A restore lost the subtitles and posters that no backup had](bug-restore-loses-subtitles.md)
- [A restore made ingest forget a file](bug-restore-makes-ingest-forget-a-file.md)
- [A restore took a stale node's catalog over the backup's](bug-restore-takes-a-stale-nodes-catalog.md)
- [A resume during a restore undid `forget` for good](bug-restore-undoes-forget.md)
- [A resume overtook the same box's closing save](bug-resume-overtook-its-own-close.md)
- [`retire` exited 0 and the film stayed on view](bug-retire-lost-in-a-replace.md)
- [A retired title was judged by the labels of the one that it had replaced](bug-retired-successor-judged-by-old-labels.md)
- [A box that came back drove out the session that had begun meanwhile](bug-returning-box-evicts-a-newer-session.md)
- [Boxes that came back after a power cut spent the room for a failure](bug-returning-boxes-spend-failure-room.md)
- [A line that came back undid the other screen](bug-returning-line-undoes-the-other-screen.md)
- [A rewind that ran out in an outage undid another screen](bug-rewind-runs-out-in-an-outage.md)
- [Controls waited beside a lossy server, though the other had room](bug-room-kept-twice-beside-a-lossy-server.md)
- [Servers kept more room for a node's failure than they had](bug-room-larger-than-the-server.md)
- [A change of film skipped admission, and a switch gave away the room of silent boxes](bug-room-was-not-held-for-one-viewing.md)
- [A second rotation discarded the key in use](bug-rotate-twice-discards-the-key.md)
- [RTSP hung, or was wrong, at a film's end and behind a wait](bug-rtsp-at-the-ends.md)
- [An ended grant chose an RTSP player's film](bug-rtsp-ended-grant-picked-the-film.md)
- [FFmpeg could not fall back to TCP](bug-rtsp-ffmpeg-cannot-fall-back-to-tcp.md)
- [In ffplay, a skip within 12 s of a resume counted from the film's start](bug-rtsp-ffplay-early-skip.md)
- [An RTSP jump saved the place that it left](bug-rtsp-jump-saves-the-old-place.md)
- [Over RTSP, FFmpeg did not show a film's last frames](bug-rtsp-last-frame-unseen.md)
- [A pause in mpv, by UDP, saved and skipped film that nobody saw](bug-rtsp-mpv-pauses-by-udp.md)
- [A skip over RTSP lost the saved place](bug-rtsp-mpv-skip-after-resume.md)
- [Two RTSP players displaced each other in turn](bug-rtsp-players-displace-each-other.md)
- [An RTSP player that connected again was refused its film](bug-rtsp-reconnection-is-a-newcomer.md)
- [Opening again dropped the saves that waited](bug-rtsp-replay-at-the-end.md)
- [An RTSP player that resumed at the last frame never finished](bug-rtsp-resume-at-the-last-frame.md)
- [An RTSP resume began before the saved place](bug-rtsp-resume-is-early.md)
- [A repeated first PLAY lost the place](bug-rtsp-retry-after-refusal-loses-the-place.md)
- [An RTSP rewind after the end started the film over](bug-rtsp-rewind-after-the-end.md)
- [A GStreamer seek showed a broken picture](bug-rtsp-seek-breaks-gstreamer.md)
- [On a full cluster an RTSP jump stopped the picture, and then the session](bug-rtsp-seek-refused-when-full.md)
- [An RTSP URL's audio track was checked against the wrong master](bug-rtsp-track-of-the-wrong-master.md)
- [RTSP saved film of which no packet arrived](bug-rtsp-udp-blocked-skips-film.md)
- [An RTSP URL gave yesterday's film again](bug-rtsp-url-gave-yesterdays-film.md)
- [An RTSP URL kept giving a replaced film](bug-rtsp-url-kept-an-old-master.md)
- [Boxes stalled or resumed late in a rush on a lone node](bug-rush-on-a-lone-node.md)
- [The same CPIX file was refused after the upgrade](bug-same-keys-were-refused.md)
- [After `forget`, a new session's saves were acknowledged and dropped](bug-saves-acknowledged-but-dropped-after-forget.md)
- [After an outage, a whole evening's saves were acknowledged and dropped](bug-saves-after-an-outage-are-dropped.md)
- [Films with long groups scanned at half the rate](bug-scan-at-half-rate.md)
- [Scans of films with long groups lost pictures](bug-scan-drops-pictures.md)
- [Fast-forward froze in a box of 4 s](bug-scan-freezes-in-small-box.md)
- [A scan was never saved](bug-scan-is-never-saved.md)
- [A scan that play had ended ran on unseen](bug-scan-runs-on-after-play.md)
- [A scan undid the skip before it](bug-scan-undoes-a-jump.md)
- [A second removal did not wait for its films](bug-second-removal-does-not-wait.md)
- [A server never forgot a group that a node had joined](bug-server-never-forgets-groups.md)
- [A server with many assets could not enrol](bug-server-with-many-assets-cannot-enrol.md)
- [Servers that were cut from the store were dropped, though they served](bug-servers-cut-from-store-stop-all-play.md)
- [Servers that shared a folder deleted every film](bug-servers-on-one-folder.md)
- [Servers were blamed for a queue before their node](bug-servers-were-blamed-for-a-nodes-queue.md)
- [A service group was overfilled when it lost multicast, and was slow to start many boxes](bug-service-groups-overfilled-and-slow-to-start.md)
- [A large title stalled soon after its opening in a busy street](bug-large-title-stalls-in-a-busy-street.md)
- [Shaka Player skips film on a starved device](bug-shaka-skips-on-a-starved-device.md)
- [A short cut billed film twice, and lifted the limit on screens](bug-short-cuts-billed-twice.md)
- [A box's queue of 64 KB overflowed when its node was held up](bug-short-queues-overflow.md)
- [A shorter master stranded places and bookmarks](bug-shorter-master-strands-places.md)
- [The shorter path writes slates for what its twin has yet to hear](bug-shorter-path-slates-what-its-twin-hears.md)
- [A node with a failed drive turned away its own starving boxes](bug-shunned-box-starves-at-a-peer.md)
- [A sidecar that arrived during the copies was missed](bug-sidecar-arrives-during-the-copy.md)
- [A sidecar could not take labels away](bug-sidecar-cannot-take-labels-away.md)
- [A later sidecar took away the operator's labels](bug-sidecar-drops-the-operators-labels.md)
- [Silent connections delay a node's health](bug-silent-connections-delay-health.md)
- [Film that was skipped paid for an outage](bug-skipped-film-paid-for-an-outage.md)
- [A box that had slept undid an evening on another screen](bug-sleeping-box-undoes-an-evening.md)
- [One household on a slow line made a quiet node give up its link](bug-slow-household-cripples-a-quiet-node.md)
- [A line with a round trip of over 2.5 s saved nothing](bug-slow-line-saves-nothing.md)
- [A member that was short of processors did not rejoin](bug-slow-member-never-rejoins.md)
- [The pause for a slow reader cancelled the viewer's control](bug-slow-reader-cancels-control.md)
- [Slow slates filled the backlog, and a full backlog scrambled pictures](bug-slow-slates-and-a-full-backlog.md)
- [A slow spell still kept servers and crowds down](bug-slow-spell-keeps-a-cluster-down.md)
- [A line that had been slow left the box's clock behind](bug-slow-start-backdates-the-session.md)
- [In a box of 4 s, a scan of a film with 2 s groups never began](bug-small-box-cannot-scan.md)
- [With boxes of 4 s, servers refuse viewers whom they could send to](bug-small-boxes-are-refused.md)
- [Five small faults of `doctor`, `check` and the package](bug-small-leads-of-the-tools.md)
- [With one small server, a large one's death barred every newcomer](bug-small-server-bars-newcomers.md)
- [A small, full server lowered its own capacity with no fault](bug-small-server-finds-its-link-narrow.md)
- [A small title on a slow line lost film long after skips](bug-small-title-on-a-slow-line.md)
- [Space did not pause a box that was waiting for its service](bug-space-cannot-pause-in-an-outage.md)
- [Splices put a title behind the air](bug-splices-put-a-title-behind-the-air.md)
- [Spools that nobody read](bug-spools-that-nobody-read.md)
- [A running ingest took a newer window away](bug-stale-ingest-reopens-a-window.md)
- [A node that had missed an unblock refused a resume](bug-stale-node-refuses-a-resume.md)
- [Nodes that were out of touch were believed in the wrong order](bug-stale-nodes-disagree.md)
- [A gateway that was starting denied its titles](bug-starting-gateway-says-no-such-title.md)
- [Tapping skip on a slow line lost film, and large titles stalled after a jump](bug-starts-were-timed-for-one-stream.md)
- [A store that was short of processors stopped serving](bug-starved-store-does-not-serve.md)
- [`status` counted refusals that nobody had](bug-status-counts-refusals-that-nobody-had.md)
- [`status` passed before a recorder was replaced](bug-status-passed-before-a-recorder-was-replaced.md)
- [`status` passed while a title was lost, and miscounted flash](bug-status-passed-with-a-title-lost.md)
- [`status` passed after a restore that was cut short](bug-status-passes-in-an-unfinished-restore.md)
- [`status` could pass while no save was stored](bug-status-passes-while-saves-fail.md)
- [`status` passed while a gateway refused every player](bug-status-passes-with-a-gateway-cut-from-the-nodes.md)
- [`status` passed while the store had lost its catalog](bug-status-passes-with-a-lost-catalog.md)
- [`status` passed for a second while every copy of a film was gone](bug-status-passes-with-a-lost-film.md)
- [`status` passed for a server or a gateway that was cut off](bug-status-passes-with-a-node-cut-off.md)
- [`capture stop` called off what replaced recorders had](bug-stop-called-off-what-replaced-recorders-had.md)
- [With the store down, a resume started at 0 and lost the place](bug-store-down-resume-starts-over.md)
- [A rewind storm froze access nodes that had room for it](bug-storm-collapses-roomy-cluster.md)
- [A stray copy of a protected film was published clear](bug-stray-copy-was-published-clear.md)
- [Subtitles were misplaced across a jump of the clock](bug-subtitles-over-a-jump-of-the-clock.md)
- [Surplus copies stayed beside a full disk](bug-surplus-stays-beside-a-full-disk.md)
- [Three faults of the gateway's new cures](bug-taking-a-viewing-up.md)
- [Tapping skip stalled titles of more than one stream](bug-tapping-skip-stalled-large-titles.md)
- [Tapping skip stopped the picture](bug-tapping-skip-stops-the-picture.md)
- [The first recorder back wrote slates over its twin's backlog](bug-the-first-recorder-back-slated-its-twins-backlog.md)
- [The page was wrong in a pause, and at a reload](bug-the-page-in-a-pause.md)
- [The recorder that heard less wrote the block](bug-the-recorder-that-heard-less-wrote.md)
- [The changelog's way back lost a recording that was under way](bug-the-way-back-lost-a-recording.md)
- [`titles copies` waited for ever beside a full disk](bug-titles-copies-waits-for-ever.md)
- [`kvod token --allow kids 1234` made a token for subscriber 0](bug-token-for-the-wrong-subscriber.md)
- [Tokens crossed the network in the clear by default](bug-tokens-cross-the-network-in-the-clear.md)
- [Tracks got wrong flags from their names](bug-track-flags-from-names.md)
- [A new server at a dead one's address was counted twice](bug-two-copies-when-a-server-takes-an-old-address.md)
- [Two drains that began together drained both access nodes](bug-two-drains-at-once.md)
- [Two lost store disks lifted a block that the nodes remembered](bug-two-lost-disks-lift-a-block.md)
- [Two modified boxes that claim one session count as one screen](bug-two-modified-boxes-share-a-session.md)
- [Two removals at once left two servers](bug-two-removals-at-once.md)
- [Nodes with different budgets kept too little room for a failure](bug-unequal-nodes-keep-no-room.md)
- [The units erased a folder under /var/tmp](bug-units-erase-a-folder-under-var-tmp.md)
- [An unpin just after a restore was undone](bug-unpin-after-a-restore-was-undone.md)
- [A viewing that never played outlived its token](bug-unplayed-viewings-outlive-their-token.md)
- [A test's unplugged player kept sending](bug-unplugged-player-kept-sending.md)
- [One unreadable folder stopped the whole ingest](bug-unreadable-folder-stops-ingest.md)
- [A value that could not be read was not named](bug-unreadable-value-is-not-named.md)
- [An earlier edition came back with its old labels and licence window](bug-unretire-brings-back-old-rights.md)
- [Untagged sound outran the listener](bug-untagged-sound-outran-the-listener.md)
- [A film that 1.0.0 made wrongly could not be made again](bug-upgrade-cannot-ingest-a-wrong-film-again.md)
- [The upgrade forgot `--clear` after a `describe`](bug-upgrade-forgot-clear-after-a-describe.md)
- [The upgrade published a redelivered film again](bug-upgrade-republished-a-redelivered-film.md)
- [A vanished player kept its screen](bug-vanished-player-displaces-a-bystander.md)
- [Recordings went to servers and recorders that were not there](bug-voters-that-were-assumed.md)
- [A box that moved while its control waited lost its picture](bug-waiting-control-takes-the-pictures-feed.md)
- [A box that had been refused got in at its next try, ahead of waiting controls](bug-want-crosses-its-refusal.md)
- [`watch` could not renew a token with many rights](bug-watch-cuts-long-token.md)
- [With no display, `watch` in mpv moved the saved place](bug-watch-mpv-with-no-display.md)
- [`kvod watch` never exited behind a reader that was paused](bug-watch-never-exits-behind-a-paused-reader.md)
- [`watch` saved film that its player never got](bug-watch-saves-film-never-shown.md)
- [`kvod watch` waited for ever for a player that had hung](bug-watch-waits-for-a-hung-player.md)
- [With no display, `watch` played unseen to the end](bug-watch-with-no-display.md)
- [The way back to a film that was left open was not judged](bug-way-back-was-not-judged.md)
- [The page dropped actions in silence](bug-web-actions-dropped.md)
- [A bookmark on a displaced tab took the film back](bug-web-bookmark-takes-the-film-back.md)
- ["Continue watching" lacked films](bug-web-continue-watching.md)
- [While the page reconnected, skips did not add up and a pause was dropped](bug-web-controls-lost-while-reconnecting.md)
- [A mangled token was blamed on the gateway](bug-web-false-messages.md)
- [In full screen a gap went untold](bug-web-full-screen-hides-a-gap.md)
- [A reconnection before the first picture erased the place](bug-web-reconnection-erases-the-place.md)
- [After an orderly restart the page was a newcomer](bug-web-reconnection-is-a-newcomer.md)
- [A reload ended a film that had been renamed](bug-web-reload-loses-its-pass.md)
- [A reconnection ended a renamed or retired film](bug-web-renamed-title.md)
- [Search missed plain spellings](bug-web-search-misses-plain-letters.md)
- [After a seek and Pause, the picture and the saves disagreed](bug-web-seek-and-pause.md)
- [A skip while the page reconnected did not count as the viewer's](bug-web-skip-while-reconnecting.md)
- [With B-frames, the page skipped two frames after its gateway had stood still](bug-web-skips-two-frames-after-a-freeze.md)
- [A tab whose line came back stopped the household's newer screen](bug-web-tab-comes-back-and-stops-the-tv.md)
- [A tab that could not learn of other screens went on all the same](bug-web-tab-goes-on-blind.md)
- [A tab that woke, or that had never started, stopped the household's newer screen](bug-web-tab-wakes-and-takes-the-place.md)
- [Whole films were refused as cut short](bug-whole-films-refused.md)
- [The line that said why a node exited was not JSON](bug-why-a-node-cannot-start-is-not-json.md)
- [Nine more layouts lost the window](bug-window-still-lost.md)
- [Quotes and dashes in a package became control characters](bug-windows-quotes-in-a-package.md)
- [A peer that woke from a pause gave up the seat of a playing screen](bug-woken-peer-unseats-a-screen.md)
- [One wrong clock at a cold start lost a viewing record](bug-wrong-clock-lost-a-record.md)
- [Of several retired titles with one name, any was taken](bug-wrong-retired-title.md)
- [A wrong `--places` could not be mended](bug-wrong-shift-could-not-be-mended.md)
- [A noisy progressive film was taken for interlaced](heeding-a-master.md#fields)

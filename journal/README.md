# The journal

How kvod came to be as it is. A page tells of the code as it was then, so where two disagree, [the manual](../README.md#documentation) is right.

| For | Read |
|---|---|
| A design decision: the problem, what was tried, what failed, and why we chose as we did | Its subject, below. Within a subject, start at the top |
| A bug: who found it, how it showed, its cause, its fix and its test | [The list of bugs](bugs.md), which has a `bug-*.md` page for each. Bugs that one rule cures share that rule's page, below |
| The bugs that are still open | [The page of known issues](../docs/known-issues.md) |
| How the promises were checked, and what that found | [The audits](#audits) |

Pages use four commits as yardsticks: `89f1479`, the first on which a small Friday night ran end to end; `0885cc2`, which is 1.0.0; `feb41e4`, which is 2.0.0; and `f88545f`, which is 3.0.0.

## Who shares a stream

- [A policy made of lines](policy-in-phases.md)
- [The merge rule](merge-rule.md)
- [Where the streams go](where-the-streams-go.md)
- [Working out the sharing afresh](regrouping-afresh.md)
- [Routes in few pieces](routes-in-few-pieces.md)
- [Sharing decay](sharing-decay.md)
- [Storms](storms.md)
- [Start-over: titles that grow, and recording them](start-over.md)
- [The recorder that hears most writes](whoever-hears-most-writes.md)
- [A gap is mended, and no wait gives a picture up](a-gap-is-mended.md)
- [A block is passed on proof](a-block-is-passed-on-proof.md)
- [A feed is dated by its arrival, and a straggler is no jump](a-feed-is-dated-by-its-arrival.md)
- [A recorder without threads](a-recorder-without-threads.md)
- [What a recorder cannot know](what-a-recorder-cannot-know.md)
- [An order never goes back](an-order-never-goes-back.md)
- [The cost of an order](the-cost-of-an-order.md)
- [Channels as orders](channels-as-orders.md)
- [A vote needs a seat](a-vote-needs-a-seat.md)
- [An end is believed only as a recorded fact](an-end-is-a-recorded-fact.md)
- [A slow feed is stretched](a-slow-feed-is-stretched.md)
- [What to compare the headline with](baselines.md)
- [The reach of a rare title](the-reach-of-a-rare-title.md)

## Capacity and admission

- [Reservations that send nothing](reservations.md)
- [A start costs more than its reservation](the-cost-of-a-start.md)
- [Late on a full cluster](late-on-a-full-cluster.md)
- [Leads that were never built](leads-that-were-never-built.md)
- [When two nodes are down](when-two-nodes-are-down.md)
- [A calendar of leases](a-calendar-of-leases.md)
- [Sending by lease](sending-by-lease.md)
- [A busy machine or a narrow link](a-busy-machine-or-a-narrow-link.md)
- [Leases on real links](real-links.md)
- [Half-failed links that still harm viewers](grey-faults-that-remain.md)
- [Links that rest](links-that-rest.md)
- [What the swarm found in the leases](what-the-swarm-found-in-the-leases.md)
- [Recovery that fed on itself](recovery-that-fed-on-itself.md)
- [Who else knows that a viewer was admitted](witnessing-an-admission.md)
- [One account of capacity for a hub](one-account-for-a-hub.md)
- [One account of room, for a hub, its service groups and the servers](one-account-of-room.md)
- [Room for the loss of a site](sites.md)
- [A hub whose link is cut or halved](a-hubs-link.md)
- [One reservation for each session](one-reservation-for-each-session.md)

## Overload and grey failures

- [Fetch-on-miss, and how it buried a slow node](a-safety-net-that-pulled-the-node-under.md)
- [A node that runs late](a-node-that-runs-late.md)
- [Booking processor time](booking-processor-time.md)
- [A late node does less](a-late-node-does-less.md)
- [One late node among punctual ones](one-late-node-among-punctual-ones.md)
- [Friday's slowest save](friday-the-last-miss.md)
- [A crowd at the door](a-crowd-at-the-door.md)
- [Nobody asks for film that is only late](nobody-asks-for-late-film.md)
- [Failing over as a crowd](failing-over-as-a-crowd.md)
- [Room in the buffer for a failure](room-in-the-buffer-for-a-failure.md)
- [When the cores are full](when-the-cores-are-full.md)
- [A simulator with processors](a-simulator-with-processors.md)
- [Types for rates and lengths](types-for-rates-and-lengths.md)
- [A rate for each title](a-rate-for-each-title.md)
- [Slow lines and short queues](slow-lines.md)
- [A budget for each service group](service-groups.md)
- [A crowd starts together](a-crowd-starts-together.md)
- [HEVC, 4K and HDR](hevc-and-hdr.md)
- [A street goes dark](a-street-goes-dark.md)
- [What a node that is short of time gives up](short-of-time.md)
- [One governor for servers and access nodes](one-governor.md)
- [Storms at full size](storms-at-full-size.md)

## Loss and the wire

- [Racing the ways to repair](racing-the-ways-to-repair.md)
- [Repair that came twice](repair-that-came-twice.md)
- [Leaving slack on full nodes and servers](leaving-slack.md)
- [Flights that only added load, and other bugs behind pinned seeds](flights-that-only-added-load.md)
- [Why evenings fail, and the cures that were not kept](why-evenings-fail.md)
- [How much parity a shared stream sends](how-much-parity.md)
- [Parity with every block, against repair on request](parity-with-every-block.md)
- [When every line loses a third](when-every-line-loses-a-third.md)
- [Shared blocks and private bursts on one box's line](keeping-within-a-boxs-line.md)
- [Shorter datagrams](shorter-datagrams.md)
- [Assets across versions of the wire](assets-across-wire-versions.md)
- [Multicast through relays](relays.md)

## Speed

- [The packet path: one socket a group, and lanes for unicast](packet-path.md)
- [A neighborhood on three cores](a-neighborhood-on-three-cores.md)
- [Paying for pacing](paying-for-pacing.md)
- [Lanes: who paces and sends](lanes.md)
- [A head for 20,000 viewers](a-head-for-twenty-thousand.md)
- [Cheaper controls and landings](cheaper-controls.md)
- [Where a server's time goes, and the socket path again](where-a-servers-time-goes.md)
- [Servers read films past the page cache](reading-films-from-disk.md)
- [Sealing: one cipher call a block, or one a packet](sealing-a-block.md)
- [One box at a time](one-box-at-a-time.md)
- [Cheaper simulated boxes](cheaper-boxes.md)
- [Where Friday's cores go](where-fridays-cores-go.md)
- [The cost of bytes: why a node is dearer than its model](the-cost-of-bytes.md)
- [Lent pages come back by the kernel's word](lent-pages.md)
- [Fewer trains to groups, and beside them](fewer-trains.md)
- [Film on its way in: a node's reading, a server's blocks, and flash](reading-and-sealing.md)
- [Fewer cores for the same night](fewer-cores-for-the-same-night.md)

## The box

- [The box presents in arrears](presenting-in-arrears.md)
- [Starting the picture by forecast](starting-by-forecast.md)
- [When a box moves to another access node](when-a-box-moves.md)
- [Leaving a node only for better film](leaving-only-for-better-film.md)
- [What a viewer suffered is counted](what-a-viewer-suffered-is-counted.md)

## Other players

- [Starting play inside a group of pictures](starting-inside-a-block.md)
- [Players that cannot splice](players-that-cannot-splice.md)
- [What a distant player has seen](what-a-distant-player-has-seen.md)
- [Behind a proxy](behind-a-proxy.md)
- [One gateway holds a viewing](one-gateway-holds-a-viewing.md)
- [What a gateway cannot know](what-a-gateway-cannot-know.md)
- [HLS from a box](hls-from-a-box.md)
- [One MP4 for apps, and its protection](one-mp4-for-apps.md)
- [Renditions](renditions.md)
- [What an app costs the gateway](what-an-app-costs.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [The page keeps its own player](the-page-keeps-its-own-player.md)
- [A pass for a viewing](a-pass-for-a-viewing.md)
- [A slate for a gap](a-slate-for-a-gap.md)
- [RTSP goes by TCP, on the film's own clock](rtsp-by-tcp.md)
- [One session class for every player](one-session-for-every-player.md)
- [The page does what its viewer meant](the-page-does-what-its-viewer-meant.md)
- [Only a viewer's own act is a key](only-a-viewers-act-is-a-key.md)
- [Play that nobody may be watching](play-that-nobody-may-be-watching.md)
- [An act keeps its date, however long it is held up](an-act-keeps-its-date.md)

## Ingest, copies and flash

- [Fitting a real film into one stream](fitting-a-film-into-one-stream.md)
- [Reading a film before believing it](reading-a-film-before-believing-it.md)
- [Keeping a master as it is](keeping-a-master.md)
- [Ingest heeds what a master says, and asks where it is ambiguous](heeding-a-master.md)
- [A film's identity is given](a-films-identity-is-given.md)
- [One way to mend a copy](mending-copies-by-block.md)
- [More copies for a blockbuster](copies-for-a-blockbuster.md)
- [Servers say what they have](servers-say-what-they-have.md)
- [What belongs on flash](what-belongs-on-flash.md)
- [New titles: learning them, and filling in passing](filling-in-passing.md)
- [A slow or dead drive](a-slow-or-dead-drive.md)
- [A label for each disk](a-label-for-each-disk.md)
- [What the operator decided is stored](decisions-are-stored.md)
- [Nothing of a delivery is guessed, or dropped in silence](nothing-of-a-delivery-is-guessed-or-dropped.md)
- [A purge asks the nodes for their grants](a-purge-asks-the-nodes-for-their-grants.md)

## The store

- [Old data is converted once](old-data-is-converted-once.md)
- [Saves: one record, compare-and-swap, newest first](store-saves.md)
- [A returning store member gets its log before etcd starts](store-rejoin.md)
- [One flipped bit: compare before serving](store-audit.md)
- [Compaction that keeps up](store-compaction.md)
- [Restarting a second member, and moving one](store-upkeep.md)
- [One level for the whole cluster](one-cluster-level.md)
- [The store at ten times Friday, on paper](store-sharding.md)
- [25,000 saves a second in one store](store-at-a-million-homes.md)
- [Racing the stores](racing-the-stores.md)
- [Moving slices while viewers save](moving-slices.md)
- [Routing subscribers to groups of the store](routing-to-groups.md)
- [Nodes follow the catalog by its changes](a-catalog-by-its-changes.md)
- [A catalog that outlives the store](a-catalog-that-outlives-the-store.md)
- [What grows with use, and what bounds it](what-grows-with-use.md)
- [A version for each title](a-version-for-each-title.md)
- [Saves are ordered by when the viewer acted](saves-by-date.md)
- [Every answer is the word of two members](store-second-word.md)
- [What two members cannot know](what-two-members-cannot-know.md)
- [A copy waits for the third member](a-copy-waits-for-the-third-member.md)
- [Guards remember the date](guards-remember-the-date.md)
- [What the store and a container run out of](what-the-store-and-a-container-run-out-of.md)
- [Six rows that no change of kvod can cure](limits-of-the-store-clocks-and-ingest.md)
- [A slow member of the store was taken for a stopped one](slow-members-of-the-store.md)
- [Which member of the store a client asks](choosing-a-member.md)
- [A place for each screen, with its evidence](a-place-for-each-screen.md)
- [A model of a household's sittings](a-model-of-sittings.md)
- [A watch is as far as its last change](a-watch-is-as-far-as-its-last-change.md)

## Subscribers and keys

- [A token that is a key](a-token-that-is-a-key.md)
- [Changing a key one node at a time](changing-a-key.md)
- [Households and records: let everybody in, then stop the surplus](households-and-records.md)
- [Orders that merge](orders-that-merge.md)
- [A right is to a label or a film](a-right-is-to-a-label-or-a-film.md)
- [One grant for each viewing](one-grant-for-a-viewing.md)
- [A screen is stopped only on fresh proof](a-roll-call-for-screens.md)
- [A record states only what is known](records-state-what-is-known.md)
- [What a block, an erasure and a listener can reach](blocks-erasures-and-listeners.md)

## The operator's tools

- [Restarting every role](restarting-every-role.md)
- [An API for the back office](an-api-for-the-back-office.md)
- [A cursor over records](a-cursor-over-records.md)
- [One listener, and a gateway's health](one-listener.md)
- [A moving box is one viewer](a-moving-box-is-one-viewer.md)
- [A check goes the way of the thing that it checks](checks-that-go-the-real-way.md)

## Scale

- [Friday, with the store's groups and the governor](friday-with-groups-and-the-governor.md)
- [Friday with the level, the API and channels in the program](friday-with-the-level.md)
- [The ramp, with kept connections and the cluster's level](the-ramp-with-the-level.md)
- [The first Friday](first-friday.md)
- [Planning in turns](planning-in-turns.md)
- [Ten Fridays](ten-fridays.md)
- [Seventy thousand boxes on one machine](seventy-thousand-on-one-machine.md)
- [What broke on the way to a thousand machines](going-up-in-steps.md)
- [Two questions for separate machines](a-million-homes-on-separate-machines.md)
- [A million homes, on pairs and with the store in groups](a-million-homes-on-pairs-and-groups.md), and [by machine](a-million-homes-by-machine.md)
- [Where the time goes](where-the-time-goes.md), and [by machine](where-the-time-goes-by-machine.md)
- [Friday on real processes again](friday-on-real-processes.md)

## Testing

- [A local cluster lives on loopback, not in a namespace](local-cluster.md)
- [Cutting real processes apart, without root](faults-on-real-processes.md)
- [A box's line drops what it cannot carry](a-line-that-drops.md)
- [Lines and links that are a rate and a queue](honest-lines.md)
- [Checking a history in two steps](checking-in-two-steps.md)
- [Three excuses fewer, and two new checks](a-stricter-checker.md)
- [Does the swarm catch bugs?](does-the-swarm-bite.md)
- [Lying with the right keys](lying-with-the-right-keys.md)
- [A test run that fits two cores](a-test-run-that-fits-two-cores.md)
- [A test run in fifteen minutes](a-test-run-in-fifteen-minutes.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Each timed test has cores of its own](cores-of-their-own.md)
- [Tests that failed on a host with stolen cores](tests-on-a-host-with-stolen-cores.md)
- [Two old checks that ingest now refuses](two-old-checks-of-ingest.md)
- [Old scripts that no longer run as they are](old-scripts.md)

## Audits

- [Audit: a first day](audit-first-day.md)
- [Promises that 4.0.0 made weaker](promises-that-were-weakened.md)
- [A review of the design](audit-design.md)
- [What the code assumed of its libraries](audit-assumptions.md)
- [Auditing the promises from outside](audit-promises.md)
- [A second audit from outside](audit-second-round.md)
- [A third audit from outside](audit-third-round.md)
- [A fourth audit, and audits of the cures](audit-fourth-round.md)
- [A fifth audit, and the cures that broke something](audit-fifth-round.md)
- [A sixth audit, and the leads](audit-sixth-round.md)
- [A seventh audit, and the last runs](audit-seventh-round.md)
- [An eighth audit, of the ten rules](audit-eighth-round.md)
- [A ninth audit, of the cures for the ten rules](audit-ninth-round.md)
- [Eased tests, looked at again](audit-eased-tests.md)
- [Which known issues are limits, and a trial of the ports, the purge and copies](audit-of-the-limits.md)
- [Leads on the store, the catalog and films](leads-of-the-store-and-films.md)
- [Leads of the gateway](leads-of-the-gateway.md)
- [Leads of the box, the households and the operator's tools](leads-of-the-box-and-the-tools.md)
- [What 2.0.0's manual contradicted or excused, and how each stands](audit-of-the-manual.md)

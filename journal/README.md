# The journal

Each page is one design decision: the problem, the options with their numbers, the choice, and what went wrong. Pages describe the code of their day. For today's product, read [the manual](../docs/README.md).

The core was written three times, and "the third core" is today's. **Start with [why it replaced the second](third-core.md).**

## Decisions that stand

### Logs

- [Writing a log: a tail, and one round of receipts](tail-and-receipts.md)
- [A long tail: pages flow whether or not they can be acknowledged](long-tail.md)
- [Retries: an `expired` mark in place of restating, and request keys from the old log's holders](retries.md)
- [Acknowledging on a majority of marks](majority-of-marks.md)
- [Acknowledging on the marks of W seats](acknowledging-on-w.md)
- [One page of rules for acknowledging, freshness and rosters: what its draft got wrong](one-page-of-rules.md)
- [Two ways to acknowledge a page](two-ways-to-acknowledge.md)
- [Receipts through the relay](receipts-through-the-relay.md)
- [Slow receipts: judging relays, and bounding repeats](slow-receipts.md)
- [Final heads, proved reads and repair](final-heads.md)
- [A mark binds a seat only once it is pledged](pledged-marks.md)
- [Letting the older branch of a split log win: built, and taken out](older-branch.md)
- [What proves three copies](three-copies.md)
- [Public holders, and an exact count of marks](public-holders.md)
- [One rule for which signatures are valid](signatures.md)
- [Logs on nodes that are short of CPU](slow-holders.md)
- [What it costs to store a page](cost-of-storing.md)
- [A holder writes a page once](written-once.md)
- [The disk](disk.md)
- [The disk: archiving by itself, and why there is no erasure code yet](disk-growth.md)
- [Retention: deleting old entries without anyone's word](retention.md)
- [An independent test of retention and run keys](breaking-retention-and-run-keys.md)
- [Erasure shares: not built, and what they would take](shares.md)
- [Finding a prefix's pages](page-index.md)

### Gossip and evidence

- [What it costs to hear everything](hearing-everything.md)
- [Getting every page to every node](sweeps.md)
- [The third core's evidence store](evidence-store.md)
- [How many pages a mesh signs](pages-a-second.md)
- [A page key that is quick to check](page-keys.md)
- [Sums in sweeps, and a refill that goes by the chain](cheaper-catching-up.md)
- [A late node reads before it asks](late-node.md)
- [A slow node among 3,000](slow-node-at-size.md)
- [The outages again, on one machine](outages-on-one-machine.md)
- [A node that starts under load](starting-under-load.md)
- [Links: dialling, silence and hostile peers](links.md)
- [Every byte is paid for](cost-of-a-byte.md)

### Decisions, rosters and time

- [Certification: where the code leaves the model](certified-history.md)
- [A block is `local` until it is certified](local-until-certified.md)
- [Only a certificate makes `block`](only-certificates-block.md)
- [Freshness rests on a ceiling](ceiling.md)
- [Votes too full for a watermark](crowded-votes.md)
- [Quicker and cheaper certificates](quicker-certificates.md)
- [Few claims in flight, and a shorter gap](claims-in-flight.md)
- [A backlog of blocks, in steps](steps-within-a-budget.md)
- [When clears end a local decision](local-decisions.md)
- [Stopping a watched source at first sight](first-sight.md)
- [A roster takes effect by a proof](roster-proofs.md)
- [A roster is sealed and handed over](seal-and-handover.md)
- [A time that never goes back](time-that-never-goes-back.md)
- [Disputed outages](disputed-outages.md)
- [Bugs of blocks that are left open](blocks-left-open.md)

### Credibility

- [Credibility: learning from few confirmers without giving liars a lever](credibility.md)
- [Shared mistakes: keeping the mesh's weight when the fleet is fooled](shared-mistakes.md)
- [Credibility without private state](certified-debts.md)
- [Outcomes that come late](late-outcomes.md)
- [An honest seat's weight must not hang on the order of its outcomes](order-of-outcomes.md)
- [One rule for weights](one-rule-for-weights.md)
- [Opinions stay, under a cap that liars cannot fill](opinions-stay.md)
- [Opinions follow from the set, and no table forgets a lie](opinions-from-the-set.md)
- [What credibility costs](cost-of-credibility.md)

### Sensors

- [The sensor: posting once, counting tries, and staying small](sensor.md)
- [The second look: what it reports, and how liars are kept off its budget](second-look.md)
- [What counts as proof of a handshake, and what may crowd the sensor's queues](forged-packets.md)
- [Whom an alert accuses](whom-an-alert-accuses.md)
- [Flows that are sampled, have no flags, or show one direction](sensor-sampled-flows.md)
- [Taking flows straight from routers](sensor-listen.md)
- [Judging flows by what holds under every reading](sensor-lower-bounds.md)
- [Real tools' records: versions, counts, relays and tunnels](sensor-real-records.md)
- [The sensor, the enforcers and the console, tried again](edges-tried-again.md)
- [The two ends, tried again](ends-tried-again.md)

### Enforcers

- [Leases, restarts and caps](enforcing.md)
- [Getting a block into nftables](nftables.md)
- [Blackholes in BIRD, with no orphans](bird.md)
- [What a device cannot express](what-a-device-cannot-express.md)
- [Telling bouncers apart](telling-bouncers-apart.md)
- [Sparing the mesh's own addresses](sparing-the-mesh.md)
- [Contradictions in the documents](contradictions.md)

### Operating

- [A signed policy for the fleet](signed-policy.md)
- [Pausing, lifting and promoting blocks](interventions.md)
- [Finding the seats that behave unlike the rest](outliers.md)
- [Replacing enrolment keys, and one word for all disks](replacing-keys.md)
- [Answering why](why.md), and [after a change of roster](why-after-a-change-of-roster.md)
- [Explaining on the third core](explaining.md)
- [A history of decisions](decision-history.md)
- [The fleet's health, from any node](fleet-status.md)
- [Feeds](feeds.md)
- [A console that the core does not feel](console.md)
- [One age for the console](console-age.md)
- [One thread for the API, and what its clients may cost](api-thread.md)
- [The package, tokens and TLS](package.md)
- [Opening the second core's data](opening-old-data.md)
- [Converting old folders once](converting-once.md)
- [Versions side by side](later-versions.md)
- [Rewriting the manual](the-manual.md)

### Speed and size

- [What the benchmark measures](benchmark.md)
- [Measuring one node at 3,000, and what that found](rig.md)
- [Measuring the rivals](rivals.md)
- [Making one node keep up with 3,000 seats](three-thousand-seats.md)
- [What a node costs among 3,000, and what it could](cost-at-3000-seats.md)
- [Many nodes on few cores](small-nodes.md)
- [Cold code on crowded cores](crowded-cores.md)
- [The fixed cost of a node: the API, the compilers and the beat](fixed-cost.md)
- [What a page costs: packets, tags, flat queues, and profiles in the class cache](cost-of-a-page.md)
- [Running the third core on many machines](full-size.md)
- [Large runs of the relayed design](large-runs.md)
- [Where the time goes](where-the-time-goes.md)
- [Timing the phases, and judging a large run](timing-the-phases.md)
- [What a node costs after the relay, the spool and sorted runs](cost-after-the-relay.md)
- [Collecting and judging a run on many hosts](collecting-a-large-run.md)
- [Why a start of all is slow, and a design to mend it](slow-refill.md)
- [Room for a flood](room-for-floods.md)
- [The memory sets the quota](memory-sets-the-quota.md)
- [Shares of the evidence](shares-of-the-evidence.md)
- [Evidence in sorted runs](sorted-runs.md)
- [What the evidence costs, and what a start waits for](evidence-cost.md)
- [A restart of 1,000 nodes](restart-of-a-thousand.md)
- [Refusing posts before dropping verdicts](refusing-before-dropping.md)
- [Trying the cures for blocks and floods](trying-blocks-and-floods.md)
- [Pauses, and the choice of collector](pauses.md)
- [Starting a hundred JVMs on one machine](node-start.md)

### Testing

- [The checker](checker.md)
- [Making the judges as strict as the promises](stricter-judges.md)
- [Three judges that were wrong, and two attacks that the simulator lacked](three-wrong-judges.md)
- [Reading the changed tests and limits](reading-the-changed-tests.md), [again after receipts were relayed](reading-the-changed-tests-again.md), and [a third time](reading-the-tests-a-third-time.md)
- [Attacking the rules of the checkpoint on paper](attacking-the-rules.md), and [the handover and the upgrade on real processes](attacking-the-handover.md)
- [Trying to break acknowledgements, the ceiling and retries](trying-the-three-cures.md)
- [A long record on default settings](long-record.md)
- [The third core in the simulator](third-core-simulator.md)
- [Making the simulator find what outsiders found](simulated-episodes.md)
- [Fuzzing](fuzzing.md)
- [The launcher: nothing left behind, and nothing else touched](launcher.md)
- [Running the test suite side by side](test-suite-side-by-side.md)
- [One lab, and why it still has three judges](one-lab.md)
- [How the list of promises changed](promise-changes.md)

### Fixes that changed a design

- [Where seats count, whatever they weigh](seats-and-weights.md)
- [Taking logs over from an earlier roster](taking-over-logs.md)
- [Replacing a policy key](policy-renewals.md): why a renewal is a copy that keeps its entry's place
- [Requests that take long](long-requests.md): steps on the core, a worker for the rest, and lines that drop who has left.
- [Late and partial certificates](late-certificates.md): a model of the drips, the cures that failed, and the rules that the code has.
- [What the newest fixes cost](cost-since-32a8cf83.md): the rig at 3,000 seats and 100 real nodes, against `32a8cf83`.

## Checks and their results

- [The first black-box check of the third core](third-core-check.md)
- [The second black-box check of the third core](third-core-second-check.md)
- [The third black-box check of the third core](third-core-third-check.md)
- [The final black-box check](final-check.md)
- [The whole check, begun](whole-check.md)
- [A first check after run keys, congestion control and retention](first-check.md)
- [Stolen keys and lost folders, on the third core](third-core-stolen-keys.md)
- [Trying to lose an entry after the relay, the spool and the long tail](logs-under-faults.md)
- [Trying for a wrong block after spare turns and sorted runs](blocks-under-faults.md)
- [Sweeping the third core](third-core-sweeps.md)
- [New seeds](new-seeds.md)
- [Frozen watermarks](frozen-watermarks.md)
- [A review of the last rules](review-of-the-last-rules.md)
- [Attacking the decisions, with the source and the liars' keys](review-of-decisions.md)
- [Attacking the logs and the upgrade in the same way](review-of-logs.md)
- [The old bugs on the third core](old-bugs-on-the-third-core.md)
- [The policy, tried by someone who did not write it](policy-as-a-user.md)
- [The fleet's features, tried as a user](fleet-as-a-user.md)
- [The installed package and its upgrades, tried as a user](package-as-a-user.md)
- [Changing a rule from the protocol's page alone](reading-the-protocol.md)

## Detail that the manual leaves out

[The sensor](details/sensor.md), [the enforcers](details/enforcers.md), [credibility](details/credibility.md), [the node](details/node.md), [formats](details/formats.md) and [the lab](details/lab.md).

## The first two cores

Their code is gone. [The second core's manual](second-core/README.md) is kept, with its runs.

| subject | pages |
|---|---|
| Replacing them | [two cores in one node](two-cores-in-one-node.md), [deleting the second](one-core.md) |
| Measuring | [the baseline](baseline.md) |
| Logs | [drafts, seals and recovery](custody.md), [whom a starting node waits for](recovery-quorum.md), [the model](custody-model.md), [refused confirmations](refused-confirmations.md), [repair](repair.md), [lying witnesses](lying-witnesses.md) |
| Spreading news | [following logs](gossip.md), [the evidence lane](evidence-lane.md), [fresh, stale and the time](freshness.md), [seats that cannot write](silent-seats.md) |
| Deciding | [the decision lane](decision-lane.md), [the edge of the threshold](edge-of-the-threshold.md), [one roster, one sum](roster-in-force.md), [blocks from the disk](restored-blocks.md), [attested weights](attested-weights.md) |
| Speed | [the second core beside the first](second-core.md), [a node with a twentieth of a core](starved-node.md), [what to tell, and when](telling.md), [the untold verdicts of the dead](untold-verdicts.md), [knowing that all has been told](rounds-of-telling.md), [which verdicts hurry](patience.md), [cold verdicts](cold-verdicts.md), [cold evidence](cold-evidence.md), [packed evidence](packed-evidence.md), [after eleven minutes](steady-state.md), [cheaper pages](cheaper-pages.md), [catching up](catching-up.md), [overload](overload.md), [a mesh that is late as a whole](late-mesh.md), [congestion control](congestion.md), [a site that fails](site-failure.md), [one machine](one-machine.md), [where the CPU goes](node-cpu.md), [starting a mesh](cold-start.md) |
| Faults | [the bugs that the checks found](bugs-found.md), [those that they missed](bugs-found-from-outside.md), [one profile](one-profile.md) |

## Bugs

[The bugs of the first two cores](bugs/README.md) have a page each, with the reviews of the fixes. Those that are open today are in [the known issues](../docs/known-issues.md).

Those of the third core:

- [503-after-clock-skip](bugs/503-after-clock-skip.md)
- [absent-node-unmarks-lift](bugs/absent-node-unmarks-lift.md)
- [absent-renewal-undoes-drafted-removals](bugs/absent-renewal-undoes-drafted-removals.md)
- [absent-renewal-undoes-removal](bugs/absent-renewal-undoes-removal.md)
- [accused-inside-a-deny](bugs/accused-inside-a-deny.md)
- [added-seats-stale-first-start](bugs/added-seats-stale-first-start.md)
- [added-signature-dropped](bugs/added-signature-dropped.md)
- [allow-after-deleted-file](bugs/allow-after-deleted-file.md)
- [allow-breaks-linked-file](bugs/allow-breaks-linked-file.md)
- [allow-empties-capped-device](bugs/allow-empties-capped-device.md)
- [allow-overwrites-edit](bugs/allow-overwrites-edit.md)
- [allow-remove-loses-owner](bugs/allow-remove-loses-owner.md)
- [allowed-hosts-hang-core](bugs/allowed-hosts-hang-core.md)
- [allowlist-change-stalls-core](bugs/allowlist-change-stalls-core.md)
- [allowlist-floods-new-bouncer](bugs/allowlist-floods-new-bouncer.md)
- [allowlist-half-line](bugs/allowlist-half-line.md)
- [allowlist-lost](bugs/allowlist-lost.md)
- [allowlist-vanishes-with-its-disk](bugs/allowlist-vanishes-with-its-disk.md)
- [answers-taken-for-tries](bugs/answers-taken-for-tries.md)
- [archive-forgotten](bugs/archive-forgotten.md)
- [archive-in-memory](bugs/archive-in-memory.md)
- [archive-makes-read-error-last](bugs/archive-makes-read-error-last.md)
- [archive-name-not-synced](bugs/archive-name-not-synced.md)
- [archive-read-empty-after-rotate](bugs/archive-read-empty-after-rotate.md)
- [archive-read-hides-loss](bugs/archive-read-hides-loss.md)
- [archive-sync-fails](bugs/archive-sync-fails.md)
- [archive-takes-held-blocks-proof](bugs/archive-takes-held-blocks-proof.md)
- [archived-key-never-answers](bugs/archived-key-never-answers.md)
- [archived-keys-stop-writes](bugs/archived-keys-stop-writes.md)
- [archived-start](bugs/archived-start.md)
- [attacks-lapse-first](bugs/attacks-lapse-first.md)
- [backdated-claim](bugs/backdated-claim.md)
- [backdated-lies](bugs/backdated-lies.md)
- [backlog-gives-up](bugs/backlog-gives-up.md)
- [bare-majority-keeps-lifted-block](bugs/bare-majority-keeps-lifted-block.md)
- [behind-scores-nothing](bugs/behind-scores-nothing.md)
- [bird-exceeds-cap](bugs/bird-exceeds-cap.md)
- [bird-forgets-longer-routes](bugs/bird-forgets-longer-routes.md)
- [bird-ledger-calls-block-a-route](bugs/bird-ledger-calls-block-a-route.md)
- [blind-roster-sign](bugs/blind-roster-sign.md)
- [bouncer-first-address](bugs/bouncer-first-address.md)
- [bouncer-ignores-renewals](bugs/bouncer-ignores-renewals.md)
- [bouncer-new-and-deleted](bugs/bouncer-new-and-deleted.md)
- [bouncer-repeats-delay-blocks](bugs/bouncer-repeats-delay-blocks.md)
- [bouncer-replicas-miss-bans](bugs/bouncer-replicas-miss-bans.md)
- [broad-rule-accuses](bugs/broad-rule-accuses.md)
- [burst-hides-all-scans](bugs/burst-hides-all-scans.md)
- [burst-repeats-verdicts](bugs/burst-repeats-verdicts.md)
- [busy-server-is-a-guesser](bugs/busy-server-is-a-guesser.md)
- [buy-back-weight](bugs/buy-back-weight.md)
- [cap-counts-pieces-twice](bugs/cap-counts-pieces-twice.md)
- [cap-drops-deny-at-restart](bugs/cap-drops-deny-at-restart.md)
- [cdn-accused-by-raw-rule](bugs/cdn-accused-by-raw-rule.md)
- [certificates-cost-twice](bugs/certificates-cost-twice.md)
- [change-during-roster-publish](bugs/change-during-roster-publish.md)
- [clocks-ahead](bugs/clocks-ahead.md)
- [clocks-minutes-ahead](bugs/clocks-minutes-ahead.md)
- [cold-search-stalls-core](bugs/cold-search-stalls-core.md)
- [confirmations-dropped](bugs/confirmations-dropped.md)
- [console-strikes-live-block](bugs/console-strikes-live-block.md)
- [copy-hides-honeypot](bugs/copy-hides-honeypot.md)
- [copytruncate](bugs/copytruncate.md)
- [count-differs-from-list](bugs/count-differs-from-list.md)
- [crashed-bouncer-keeps-bans](bugs/crashed-bouncer-keeps-bans.md)
- [customer-suspected-after-restart](bugs/customer-suspected-after-restart.md)
- [cut-export-exits-0](bugs/cut-export-exits-0.md)
- [cut-vote](bugs/cut-vote.md)
- [damaged-marks-silent](bugs/damaged-marks-silent.md)
- [dead-block-awaits-evidence](bugs/dead-block-awaits-evidence.md)
- [deny-cuts-seats](bugs/deny-cuts-seats.md)
- [deny-ends-allow](bugs/deny-ends-allow.md)
- [deny-private](bugs/deny-private.md)
- [detour-too-late](bugs/detour-too-late.md)
- [detours-run-out](bugs/detours-run-out.md)
- [disputed-outage-ends-policy](bugs/disputed-outage-ends-policy.md)
- [disputed-outage-hides-watches](bugs/disputed-outage-hides-watches.md)
- [download-from-high-port](bugs/download-from-high-port.md)
- [dropped-draft-sets-rules](bugs/dropped-draft-sets-rules.md)
- [emptied-while-running](bugs/emptied-while-running.md)
- [empty-log-has-no-bookmark](bugs/empty-log-has-no-bookmark.md)
- [ended-allow-hides-attack](bugs/ended-allow-hides-attack.md)
- [entry-format-misdocumented](bugs/entry-format-misdocumented.md)
- [errors-quote-the-parser](bugs/errors-quote-the-parser.md)
- [estimates-differ](bugs/estimates-differ.md)
- [eve-flush-is-a-flood](bugs/eve-flush-is-a-flood.md)
- [eve-proto-006](bugs/eve-proto-006.md)
- [events-differ-from-list](bugs/events-differ-from-list.md)
- [events-miss-end-of-allow](bugs/events-miss-end-of-allow.md)
- [expanded-lift-never-sent](bugs/expanded-lift-never-sent.md)
- [expired-ack](bugs/expired-ack.md)
- [expired-entry-bars-roster](bugs/expired-entry-bars-roster.md)
- [extra-debtor-frees-all](bugs/extra-debtor-frees-all.md)
- [fast-clock-drops-blocks](bugs/fast-clock-drops-blocks.md)
- [feed-hangs-in-an-answer](bugs/feed-hangs-in-an-answer.md)
- [feed-loses-lines-at-stop](bugs/feed-loses-lines-at-stop.md)
- [feed-power-cut-loses-lines](bugs/feed-power-cut-loses-lines.md)
- [feed-state-pipe-hangs](bugs/feed-state-pipe-hangs.md)
- [feeds-hide-stale](bugs/feeds-hide-stale.md)
- [feeds-lack-prefix-mark](bugs/feeds-lack-prefix-mark.md)
- [firewall-created-events](bugs/firewall-created-events.md)
- [first-confirmer-loses-say](bugs/first-confirmer-loses-say.md)
- [first-packet-flags](bugs/first-packet-flags.md)
- [first-page-fork](bugs/first-page-fork.md)
- [first-run-drops-neighbour](bugs/first-run-drops-neighbour.md)
- [first-witness-punished](bugs/first-witness-punished.md)
- [flagless-first-keepalives](bugs/flagless-first-keepalives.md)
- [flagless-keepalives](bugs/flagless-keepalives.md)
- [flood](bugs/flood.md)
- [floor-by-operators-clock](bugs/floor-by-operators-clock.md)
- [flow-sampling](bugs/flow-sampling.md)
- [followed-pipe-ends](bugs/followed-pipe-ends.md)
- [followed-pipe-keeps-no-outbox](bugs/followed-pipe-keeps-no-outbox.md)
- [forged-old-mark](bugs/forged-old-mark.md)
- [forgotten-seal](bugs/forgotten-seal.md)
- [forged-scan](bugs/forged-scan.md)
- [forgotten-syncs](bugs/forgotten-syncs.md)
- [fork-alert-waits-an-hour](bugs/fork-alert-waits-an-hour.md)
- [fork-lifts-waiting-renewal](bugs/fork-lifts-waiting-renewal.md)
- [heard-liar-holds-lift](bugs/heard-liar-holds-lift.md)
- [fork-loses-a-lift](bugs/fork-loses-a-lift.md)
- [fresh-before-refill](bugs/fresh-before-refill.md)
- [fresh-mesh-cannot-read](bugs/fresh-mesh-cannot-read.md)
- [fresh-with-old-until](bugs/fresh-with-old-until.md)
- [fresh-with-removed-entry](bugs/fresh-with-removed-entry.md)
- [fresh-without-own-blocks](bugs/fresh-without-own-blocks.md)
- [full-disk-vote-forgotten](bugs/full-disk-vote-forgotten.md)
- [full-key-folder-then-wipe](bugs/full-key-folder-then-wipe.md)
- [full-node-dies-at-start](bugs/full-node-dies-at-start.md)
- [full-of-copies-refuses-emergency](bugs/full-of-copies-refuses-emergency.md)
- [full-policy-bars-emergency](bugs/full-policy-bars-emergency.md)
- [full-table-stops-late-scoring](bugs/full-table-stops-late-scoring.md)
- [future-stamp-holds-sweep](bugs/future-stamp-holds-sweep.md)
- [going-back-does-not-start](bugs/going-back-does-not-start.md)
- [green-while-out-of-reach](bugs/green-while-out-of-reach.md)
- [growth-both-sides-fresh](bugs/growth-both-sides-fresh.md)
- [growth-hides-policy](bugs/growth-hides-policy.md)
- [growth-in-a-cut-ends-read](bugs/growth-in-a-cut-ends-read.md)
- [growth-makes-forgery-final](bugs/growth-makes-forgery-final.md)
- [growth-two-founders-down](bugs/growth-two-founders-down.md)
- [guessed-rate-doubles-a-stream](bugs/guessed-rate-doubles-a-stream.md)
- [guest-log-404-after-wipe](bugs/guest-log-404-after-wipe.md)
- [guest-place-stolen](bugs/guest-place-stolen.md)
- [gzip-rotation-skips-a-line](bugs/gzip-rotation-skips-a-line.md)
- [half-marked-page-bars-repaired](bugs/half-marked-page-bars-repaired.md)
- [keys-of-archived-pages](bugs/keys-of-archived-pages.md)
- [half-proven-lift-stalls-mesh](bugs/half-proven-lift-stalls-mesh.md)
- [heal-ends-read-early](bugs/heal-ends-read-early.md)
- [heal-stops-writes](bugs/heal-stops-writes.md)
- [heard-page-bars-merge](bugs/heard-page-bars-merge.md)
- [hidden-quorum](bugs/hidden-quorum.md)
- [history-begins-late](bugs/history-begins-late.md)
- [history-of-a-pause](bugs/history-of-a-pause.md)
- [honeypot-calls-from-low-port](bugs/honeypot-calls-from-low-port.md)
- [honeypot-order-guessed](bugs/honeypot-order-guessed.md)
- [honeypot-own-download](bugs/honeypot-own-download.md)
- [hung-archive-stops-scrub](bugs/hung-archive-stops-scrub.md)
- [idle-hung-disk](bugs/idle-hung-disk.md)
- [idle-seats-hide-split-quorum](bugs/idle-seats-hide-split-quorum.md)
- [immortal-quorums](bugs/immortal-quorums.md)
- [import-after-renewal-removes-nothing](bugs/import-after-renewal-removes-nothing.md)
- [import-draft-revives-deny](bugs/import-draft-revives-deny.md)
- [import-half-spreads](bugs/import-half-spreads.md)
- [inherited-block-stops-mesh](bugs/inherited-block-stops-mesh.md)
- [inherited-quorums-lost](bugs/inherited-quorums-lost.md)
- [invitation-on-one-disk](bugs/invitation-on-one-disk.md)
- [ipfix-restart-keeps-rate](bugs/ipfix-restart-keeps-rate.md)
- [ipfix-uptime-counts-twice](bugs/ipfix-uptime-counts-twice.md)
- [journal-rot-unseen](bugs/journal-rot-unseen.md)
- [keeper-not-replaced](bugs/keeper-not-replaced.md)
- [kept-start-hides-flood](bugs/kept-start-hides-flood.md)
- [lapsing-block-is-announced](bugs/lapsing-block-is-announced.md)
- [large-import-stops](bugs/large-import-stops.md)
- [large-limit-ends-early](bugs/large-limit-ends-early.md)
- [larger-side-fresh](bugs/larger-side-fresh.md)
- [last-renewal-lost](bugs/last-renewal-lost.md)
- [last-witness-punished](bugs/last-witness-punished.md)
- [late-farewell-bars-log](bugs/late-farewell-bars-log.md)
- [late-logged-verdict-not-local](bugs/late-logged-verdict-not-local.md)
- [late-rate-hides-flood](bugs/late-rate-hides-flood.md)
- [late-records-repeat-verdicts](bugs/late-records-repeat-verdicts.md)
- [late-renewal-undoes-removal](bugs/late-renewal-undoes-removal.md)
- [liar-says-it-slept](bugs/liar-says-it-slept.md)
- [liar-splits-a-lift](bugs/liar-splits-a-lift.md)
- [lift-missed-after-outage](bugs/lift-missed-after-outage.md)
- [lifted-pieces-stay](bugs/lifted-pieces-stay.md)
- [limit-becomes-ban](bugs/limit-becomes-ban.md)
- [limits-evicted](bugs/limits-evicted.md)
- [list-and-bird](bugs/list-and-bird.md)
- [live-backup-loses-allow](bugs/live-backup-loses-allow.md)
- [local-forgery](bugs/local-forgery.md)
- [local-frees-early](bugs/local-frees-early.md)
- [local-outlives-clears](bugs/local-outlives-clears.md)
- [log-all-ends-early](bugs/log-all-ends-early.md)
- [log-prefix-after-rotate](bugs/log-prefix-after-rotate.md)
- [log-tail-is-head](bugs/log-tail-is-head.md)
- [long-absent-seat-stops-start](bugs/long-absent-seat-stops-start.md)
- [long-outage-accuses](bugs/long-outage-accuses.md)
- [longer-life-revives-local](bugs/longer-life-revives-local.md)
- [lookup-misses-changes](bugs/lookup-misses-changes.md)
- [lookup-outlives-outage](bugs/lookup-outlives-outage.md)
- [lost-disk-hides-policy](bugs/lost-disk-hides-policy.md)
- [lost-marks-forgotten](bugs/lost-marks-forgotten.md)
- [many-lifts-late](bugs/many-lifts-late.md)
- [meter-leaks](bugs/meter-leaks.md)
- [missing-field-accuses](bugs/missing-field-accuses.md)
- [moved-flow-waits](bugs/moved-flow-waits.md)
- [mtr-is-a-scan](bugs/mtr-is-a-scan.md)
- [narrow-detour](bugs/narrow-detour.md)
- [network-called-allowed](bugs/network-called-allowed.md)
- [never-fresh](bugs/never-fresh.md)
- [never-repaired](bugs/never-repaired.md)
- [new-hold-hides-quorum](bugs/new-hold-hides-quorum.md)
- [new-hold-loses-proof](bugs/new-hold-loses-proof.md)
- [new-hold-shortens-renewals](bugs/new-hold-shortens-renewals.md)
- [new-key-drops-local](bugs/new-key-drops-local.md)
- [new-key-file-loses-allowlist](bugs/new-key-file-loses-allowlist.md)
- [new-key-forgets-last-lift](bugs/new-key-forgets-last-lift.md)
- [new-key-hides-policy](bugs/new-key-hides-policy.md)
- [new-key-on-old-backup-votes](bugs/new-key-on-old-backup-votes.md)
- [new-key-revives-retry](bugs/new-key-revives-retry.md)
- [new-key-then-backup-loses-allows](bugs/new-key-then-backup-loses-allows.md)
- [new-keys-cannot-write](bugs/new-keys-cannot-write.md)
- [new-keys-forget-debts](bugs/new-keys-forget-debts.md)
- [new-keys-set-time-back](bugs/new-keys-set-time-back.md)
- [new-keys-with-one-seat-down](bugs/new-keys-with-one-seat-down.md)
- [new-life-loses-renewals](bugs/new-life-loses-renewals.md)
- [new-life-loses-waiting-lifts](bugs/new-life-loses-waiting-lifts.md)
- [new-options-then-kill-posts-twice](bugs/new-options-then-kill-posts-twice.md)
- [nfdump-double-count](bugs/nfdump-double-count.md)
- [nfdump-json-taken-for-repeat](bugs/nfdump-json-taken-for-repeat.md)
- [nfdump-mixed-rates](bugs/nfdump-mixed-rates.md)
- [nfdump-odd-rate](bugs/nfdump-odd-rate.md)
- [nfdump-scaled-counts](bugs/nfdump-scaled-counts.md)
- [no-duration-is-an-instant](bugs/no-duration-is-an-instant.md)
- [no-start-between-logs](bugs/no-start-between-logs.md)
- [no-writes-in-partial-cut](bugs/no-writes-in-partial-cut.md)
- [note-is-altered](bugs/note-is-altered.md)
- [odd-name-stops-archiving](bugs/odd-name-stops-archiving.md)
- [offers-expire-unasked](bugs/offers-expire-unasked.md)
- [old-allowance](bugs/old-allowance.md)
- [old-attack-shields-smears](bugs/old-attack-shields-smears.md)
- [old-backup-ends-reads](bugs/old-backup-ends-reads.md)
- [old-backup-revives-policy](bugs/old-backup-revives-policy.md)
- [old-blocks-given-up](bugs/old-blocks-given-up.md)
- [old-flows-dated-now](bugs/old-flows-dated-now.md)
- [old-receipt-acknowledges](bugs/old-receipt-acknowledges.md)
- [old-release-backup-revives-allow](bugs/old-release-backup-revives-allow.md)
- [old-retirements-bar-new-seat](bugs/old-retirements-bar-new-seat.md)
- [old-roster-votes-replayed](bugs/old-roster-votes-replayed.md)
- [old-strays-crowd-out-burst](bugs/old-strays-crowd-out-burst.md)
- [old-template-after-restart](bugs/old-template-after-restart.md)
- [one-archive-excuses-repair](bugs/one-archive-excuses-repair.md)
- [one-connection-counts-twice](bugs/one-connection-counts-twice.md)
- [one-fast-clock-among-reset](bugs/one-fast-clock-among-reset.md)
- [one-new-key-ends-read](bugs/one-new-key-ends-read.md)
- [one-session-is-many-logins](bugs/one-session-is-many-logins.md)
- [one-slow-clock-sets-time](bugs/one-slow-clock-sets-time.md)
- [one-source-port-hides-attacks](bugs/one-source-port-hides-attacks.md)
- [one-way-cut-ends-block](bugs/one-way-cut-ends-block.md)
- [open-ports-hide-scan](bugs/open-ports-hide-scan.md)
- [order-still-matters](bugs/order-still-matters.md)
- [outage-at-high-port](bugs/outage-at-high-port.md)
- [outage-drops-neighbours-verdict](bugs/outage-drops-neighbours-verdict.md)
- [outbox-ignores-new-allow](bugs/outbox-ignores-new-allow.md)
- [outcome-counts-twice](bugs/outcome-counts-twice.md)
- [outcomes-block-renewal](bugs/outcomes-block-renewal.md)
- [outcomes-keep-out-import](bugs/outcomes-keep-out-import.md)
- [output-eats-dot-new](bugs/output-eats-dot-new.md)
- [output-replaces-key](bugs/output-replaces-key.md)
- [over-rate](bugs/over-rate.md)
- [padding-erases-saved-history](bugs/padding-erases-saved-history.md)
- [page-on-no-disk](bugs/page-on-no-disk.md)
- [past-watch-rounds-away](bugs/past-watch-rounds-away.md)
- [pause-posts-old-records](bugs/pause-posts-old-records.md)
- [paused-sensor-sees-flood](bugs/paused-sensor-sees-flood.md)
- [ping-flood-no-type](bugs/ping-flood-no-type.md)
- [ping-monitor-is-a-scan](bugs/ping-monitor-is-a-scan.md)
- [piped-verdict-has-no-sources](bugs/piped-verdict-has-no-sources.md)
- [policy-allow-flushes-at-start](bugs/policy-allow-flushes-at-start.md)
- [policy-allow-forgotten](bugs/policy-allow-forgotten.md)
- [policy-burst-stale](bugs/policy-burst-stale.md)
- [policy-change-returns](bugs/policy-change-returns.md)
- [polls-take-no-detour](bugs/polls-take-no-detour.md)
- [pooled-proxy-hides-replicas](bugs/pooled-proxy-hides-replicas.md)
- [poor-refusals](bugs/poor-refusals.md)
- [power-cut-logs-twice](bugs/power-cut-logs-twice.md)
- [power-cut-rewinds-list](bugs/power-cut-rewinds-list.md)
- [power-cut-strands-bans](bugs/power-cut-strands-bans.md)
- [power-cut-then-rotation-skips](bugs/power-cut-then-rotation-skips.md)
- [prefix-search](bugs/prefix-search.md)
- [progress-in-every-claim](bugs/progress-in-every-claim.md)
- [proxied-renewals-leak](bugs/proxied-renewals-leak.md)
- [put-back-author-hands-over](bugs/put-back-author-hands-over.md)
- [put-back-before-upgrade](bugs/put-back-before-upgrade.md)
- [quick-flood-is-one-sample](bugs/quick-flood-is-one-sample.md)
- [quorums-of-time-zero](bugs/quorums-of-time-zero.md)
- [quorums-push-out-debts](bugs/quorums-push-out-debts.md)
- [random-order-scan](bugs/random-order-scan.md)
- [rate-of-another-interface](bugs/rate-of-another-interface.md)
- [rate-of-another-monitor](bugs/rate-of-another-monitor.md)
- [rate-of-another-template](bugs/rate-of-another-template.md)
- [rate-outside-its-scope](bugs/rate-outside-its-scope.md)
- [read-error-deletes-journal](bugs/read-error-deletes-journal.md)
- [readded-key-allows-return](bugs/readded-key-allows-return.md)
- [readers-stall-core](bugs/readers-stall-core.md)
- [ready-but-not-writable](bugs/ready-but-not-writable.md)
- [ready-then-503](bugs/ready-then-503.md)
- [rebuilt-node-drops-allowed](bugs/rebuilt-node-drops-allowed.md)
- [rebuilt-node-erases-backups-allows](bugs/rebuilt-node-erases-backups-allows.md)
- [rebuilt-then-backup-loses-allows](bugs/rebuilt-then-backup-loses-allows.md)
- [recover-alone-not-refused](bugs/recover-alone-not-refused.md)
- [recover-does-nothing](bugs/recover-does-nothing.md)
- [recovered-mesh-reads-503](bugs/recovered-mesh-reads-503.md)
- [refill-brings-lifted-block](bugs/refill-brings-lifted-block.md)
- [refill-given-up](bugs/refill-given-up.md)
- [reflector-port-hides-datagrams](bugs/reflector-port-hides-datagrams.md)
- [refused-post-blocks](bugs/refused-post-blocks.md)
- [relayed-fresh](bugs/relayed-fresh.md)
- [renew-hides-signers](bugs/renew-hides-signers.md)
- [renewal-ends-disputed-entries](bugs/renewal-ends-disputed-entries.md)
- [renewal-launders-theft](bugs/renewal-launders-theft.md)
- [renewal-undoes-removal](bugs/renewal-undoes-removal.md)
- [renewals-lost](bugs/renewals-lost.md)
- [renewed-policy-has-a-gap](bugs/renewed-policy-has-a-gap.md)
- [repair-drops-idempotency-keys](bugs/repair-drops-idempotency-keys.md)
- [repeated-hour-is-skipped](bugs/repeated-hour-is-skipped.md)
- [repeated-on-call-allow](bugs/repeated-on-call-allow.md)
- [repeated-renewal-fills-policy](bugs/repeated-renewal-fills-policy.md)
- [replaced-holder-backs-forgery](bugs/replaced-holder-backs-forgery.md)
- [replaced-seats-take-the-logs](bugs/replaced-seats-take-the-logs.md)
- [report-accuses-private](bugs/report-accuses-private.md)
- [rerouted-flood-is-hidden](bugs/rerouted-flood-is-hidden.md)
- [resent-syn-counts-twice](bugs/resent-syn-counts-twice.md)
- [reset-skips-changes](bugs/reset-skips-changes.md)
- [restart-after-rotation-forgets](bugs/restart-after-rotation-forgets.md)
- [restart-behind-one-link](bugs/restart-behind-one-link.md)
- [restart-behind-two-links](bugs/restart-behind-two-links.md)
- [restart-counts-blocks-again](bugs/restart-counts-blocks-again.md)
- [restart-drops-neighbours-verdict](bugs/restart-drops-neighbours-verdict.md)
- [restart-forgets-farewells](bugs/restart-forgets-farewells.md)
- [restart-forgets-old-votes](bugs/restart-forgets-old-votes.md)
- [restart-forgets-traces](bugs/restart-forgets-traces.md)
- [restart-gives-old-until](bugs/restart-gives-old-until.md)
- [restart-in-burst-runs-out-of-memory](bugs/restart-in-burst-runs-out-of-memory.md)
- [restart-sweeps-too-soon](bugs/restart-sweeps-too-soon.md)
- [restart-takes-untold-for-told](bugs/restart-takes-untold-for-told.md)
- [restart-unmarks-waiting-lift](bugs/restart-unmarks-waiting-lift.md)
- [restated-local-lost](bugs/restated-local-lost.md)
- [restored-backup-ignored](bugs/restored-backup-ignored.md)
- [retire-while-fetching](bugs/retire-while-fetching.md)
- [retired-as-a-cut-begins](bugs/retired-as-a-cut-begins.md)
- [retired-site-loses-entries](bugs/retired-site-loses-entries.md)
- [retirement-erases-debts](bugs/retirement-erases-debts.md)
- [retirement-hides-policy](bugs/retirement-hides-policy.md)
- [retirement-ignores-keepers](bugs/retirement-ignores-keepers.md)
- [retirement-makes-forgery-final](bugs/retirement-makes-forgery-final.md)
- [retries-spend-the-budget](bugs/retries-spend-the-budget.md)
- [reweigh-unmarks-waiting-lift](bugs/reweigh-unmarks-waiting-lift.md)
- [rig-falls-behind](bugs/rig-falls-behind.md)
- [right-repeat-punished](bugs/right-repeat-punished.md)
- [rights-late](bugs/rights-late.md)
- [ring-certifies-nothing](bugs/ring-certifies-nothing.md)
- [rotate-all-empties-logs](bugs/rotate-all-empties-logs.md)
- [rotate-all-loses-newest-blocks](bugs/rotate-all-loses-newest-blocks.md)
- [rotate-most-stops-mesh](bugs/rotate-most-stops-mesh.md)
- [rotten-claim-drops-all-blocks](bugs/rotten-claim-drops-all-blocks.md)
- [rotten-kept-pages-ends-read](bugs/rotten-kept-pages-ends-read.md)
- [rotten-policy-passes-for-empty](bugs/rotten-policy-passes-for-empty.md)
- [rotten-value-forgotten](bugs/rotten-value-forgotten.md)
- [row-marks-dropped](bugs/row-marks-dropped.md)
- [rule-change](bugs/rule-change.md)
- [new-keys-without-the-spool](bugs/new-keys-without-the-spool.md)
- [rosters-in-a-row](bugs/rosters-in-a-row.md)
- [sample-ack](bugs/sample-ack.md)
- [sampled-spray-is-a-stream](bugs/sampled-spray-is-a-stream.md)
- [saved-debt-ends-block](bugs/saved-debt-ends-block.md)
- [schedule-seats-count-at-once](bugs/schedule-seats-count-at-once.md)
- [search-complete-in-a-cut](bugs/search-complete-in-a-cut.md)
- [search-gives-other-entries](bugs/search-gives-other-entries.md)
- [searches-back-to-back](bugs/searches-back-to-back.md)
- [second-outage-revives-blocks](bugs/second-outage-revives-blocks.md)
- [second-renewal-ends-allow](bugs/second-renewal-ends-allow.md)
- [sensor-hangs-in-an-answer](bugs/sensor-hangs-in-an-answer.md)
- [settling-drops-acknowledged-guest](bugs/settling-drops-acknowledged-guest.md)
- [sflow-every-packet](bugs/sflow-every-packet.md)
- [shared-archive](bugs/shared-archive.md)
- [shared-list-network](bugs/shared-list-network.md)
- [shared-mistake-kept-as-opinion](bugs/shared-mistake-kept-as-opinion.md)
- [shared-mistake-sinks-first](bugs/shared-mistake-sinks-first.md)
- [short-drip](bugs/short-drip.md)
- [short-of-cpu](bugs/short-of-cpu.md)
- [short-udp-flood](bugs/short-udp-flood.md)
- [silence-silences-alerts](bugs/silence-silences-alerts.md)
- [silent-seat-bars-takeover](bugs/silent-seat-bars-takeover.md)
- [six-tabs](bugs/six-tabs.md)
- [slices-miss-syn-flood](bugs/slices-miss-syn-flood.md)
- [slow-catch-up-at-size](bugs/slow-catch-up-at-size.md)
- [slow-clock-revives-local](bugs/slow-clock-revives-local.md)
- [slow-final-before-a-fork](bugs/slow-final-before-a-fork.md)
- [slow-pages-too-close](bugs/slow-pages-too-close.md)
- [slow-reads-freeze-node](bugs/slow-reads-freeze-node.md)
- [slow-receipts-stop-checks](bugs/slow-receipts-stop-checks.md)
- [slow-refill](bugs/slow-refill.md)
- [slow-relay](bugs/slow-relay.md)
- [slow-replica-misses-renewals](bugs/slow-replica-misses-renewals.md)
- [snapshot-fork](bugs/snapshot-fork.md)
- [snapshot-hides-policy](bugs/snapshot-hides-policy.md)
- [spared-scan-counts-as-told](bugs/spared-scan-counts-as-told.md)
- [sparse-rights-never-rest](bugs/sparse-rights-never-rest.md)
- [split-hidden-at-holders](bugs/split-hidden-at-holders.md)
- [split-page-forgotten](bugs/split-page-forgotten.md)
- [split-unreadable](bugs/split-unreadable.md)
- [marked-page-lost](bugs/marked-page-lost.md)
- [stale-answers-unmarked](bugs/stale-answers-unmarked.md)
- [stale-draft-strands-node](bugs/stale-draft-strands-node.md)
- [stale-draft-undoes-roster](bugs/stale-draft-undoes-roster.md)
- [stale-for-26-s](bugs/stale-for-26-s.md)
- [stale-in-a-cut-after-restart](bugs/stale-in-a-cut-after-restart.md)
- [stale-node-voids-policy](bugs/stale-node-voids-policy.md)
- [stale-policy-passes-for-empty](bugs/stale-policy-passes-for-empty.md)
- [stale-sampling-rate](bugs/stale-sampling-rate.md)
- [stall-in-repair-ends-writes](bugs/stall-in-repair-ends-writes.md)
- [start-accuses-allowed](bugs/start-accuses-allowed.md)
- [status-500-for-unknown-guest](bugs/status-500-for-unknown-guest.md)
- [stop-drops-last-verdicts](bugs/stop-drops-last-verdicts.md)
- [strangers-cut-bouncers](bugs/strangers-cut-bouncers.md)
- [suspension-guess](bugs/suspension-guess.md)
- [swept-too-soon](bugs/swept-too-soon.md)
- [syn-window-is-a-minute](bugs/syn-window-is-a-minute.md)
- [syslog-loses-lines](bugs/syslog-loses-lines.md)
- [syslog-repeats-for-ever](bugs/syslog-repeats-for-ever.md)
- [syslog-reset-repeats](bugs/syslog-reset-repeats.md)
- [taxii-filter-hangs-api](bugs/taxii-filter-hangs-api.md)
- [taxii-ids-change-at-restart](bugs/taxii-ids-change-at-restart.md)
- [taxii-revokes-live-blocks](bugs/taxii-revokes-live-blocks.md)
- [time-goes-back](bugs/time-goes-back.md)
- [token-blames-node](bugs/token-blames-node.md)
- [total-counts-are-added](bugs/total-counts-are-added.md)
- [true-proof-fails](bugs/true-proof-fails.md)
- [tunnelled-records-count-as-proof](bugs/tunnelled-records-count-as-proof.md)
- [two-exporters-one-address](bugs/two-exporters-one-address.md)
- [two-guests-one-place](bugs/two-guests-one-place.md)
- [two-interfaces-double-tries](bugs/two-interfaces-double-tries.md)
- [two-rosters-one-version](bugs/two-rosters-one-version.md)
- [two-routers-double-count](bugs/two-routers-double-count.md)
- [two-routers-hide-flood](bugs/two-routers-hide-flood.md)
- [two-streams-are-a-flood](bugs/two-streams-are-a-flood.md)
- [two-timeouts-double-a-stream](bugs/two-timeouts-double-a-stream.md)
- [udp-answers-are-a-scan](bugs/udp-answers-are-a-scan.md)
- [uneven-archives-excuse-repair](bugs/uneven-archives-excuse-repair.md)
- [unlearnt-seats](bugs/unlearnt-seats.md)
- [unmounted-archive-not-refused](bugs/unmounted-archive-not-refused.md)
- [unproved-before-a-gap](bugs/unproved-before-a-gap.md)
- [unreachable-counts-as-answer](bugs/unreachable-counts-as-answer.md)
- [unread-at-1000](bugs/unread-at-1000.md)
- [unreadable-disks-end-refill](bugs/unreadable-disks-end-refill.md)
- [unreadable-passes-for-searched](bugs/unreadable-passes-for-searched.md)
- [unrenewed-removals](bugs/unrenewed-removals.md)
- [unsaved-claims-void-history](bugs/unsaved-claims-void-history.md)
- [until-lags-at-size](bugs/until-lags-at-size.md)
- [upgrade-crash-loses-marks](bugs/upgrade-crash-loses-marks.md)
- [upgrade-hides-pages-before-split](bugs/upgrade-hides-pages-before-split.md)
- [upgrade-losses](bugs/upgrade-losses.md)
- [upgrade-needs-founders](bugs/upgrade-needs-founders.md)
- [upgrade-shortens-blocks](bugs/upgrade-shortens-blocks.md)
- [upgrade-stale-after-new-keys](bugs/upgrade-stale-after-new-keys.md)
- [verify-ignores-threshold](bugs/verify-ignores-threshold.md)
- [verify-skips-a-mark](bugs/verify-skips-a-mark.md)
- [voided-change-confirmed](bugs/voided-change-confirmed.md)
- [voided-entry-cannot-be-removed](bugs/voided-entry-cannot-be-removed.md)
- [voided-outcomes-return](bugs/voided-outcomes-return.md)
- [vote-drip](bugs/vote-drip.md)
- [waiting-clears-delay-lifts](bugs/waiting-clears-delay-lifts.md)
- [waiting-lift](bugs/waiting-lift.md)
- [waiting-lift-forgotten](bugs/waiting-lift-forgotten.md)
- [weightless-seats-certify](bugs/weightless-seats-certify.md)
- [weightless-seats-set-time](bugs/weightless-seats-set-time.md)
- [why-at-differs](bugs/why-at-differs.md)
- [why-incomplete](bugs/why-incomplete.md)
- [why-trusts-failed-disk](bugs/why-trusts-failed-disk.md)
- [wide-range-holds-up-expansion](bugs/wide-range-holds-up-expansion.md)
- [wipe-forgets-unanswered](bugs/wipe-forgets-unanswered.md)
- [wipe-restates-acknowledged](bugs/wipe-restates-acknowledged.md)
- [wiped-majority](bugs/wiped-majority.md)
- [witnesses-say-archived](bugs/witnesses-say-archived.md)
- [xff-escape](bugs/xff-escape.md)
- [xff-overwrite-frames](bugs/xff-overwrite-frames.md)
- [xff-overwrite-raw-rule](bugs/xff-overwrite-raw-rule.md)
- [young-lift-not-saved](bugs/young-lift-not-saved.md)
- [zeekctl-archive-skipped](bugs/zeekctl-archive-skipped.md)

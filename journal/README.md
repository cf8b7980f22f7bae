# The journal

Each page is one design decision: the problem, the options with their numbers, the choice, and what went wrong. Pages describe the code of their day. For today's product, read [the manual](../docs/README.md).

The core was written three times, and "the third core" is today's. **Start with [why it replaced the second](third-core.md).**

## Decisions that stand

### Logs

- [Writing a log: a tail, and one round of receipts](tail-and-receipts.md)
- [Acknowledging on a majority of marks](majority-of-marks.md)
- [Acknowledging on the marks of W seats](acknowledging-on-w.md)
- [Final heads, proved reads and repair](final-heads.md)
- [A mark binds a seat only once it is pledged](pledged-marks.md)
- [Letting the older branch of a split log win: built, and taken out](older-branch.md)
- [What proves three copies](three-copies.md)
- [Public holders, and an exact count of marks](public-holders.md)
- [One rule for which signatures are valid](signatures.md)
- [Logs on nodes that are short of CPU](slow-holders.md)
- [What it costs to store a page](cost-of-storing.md)
- [The disk](disk.md)
- [The disk: archiving by itself, and why there is no erasure code yet](disk-growth.md)
- [Finding a prefix's pages](page-index.md)

### Gossip and evidence

- [What it costs to hear everything](hearing-everything.md)
- [Getting every page to every node](sweeps.md)
- [The third core's evidence store](evidence-store.md)
- [How many pages a mesh signs](pages-a-second.md)
- [A page key that is quick to check](page-keys.md)
- [A late node reads before it asks](late-node.md)
- [A slow node among 3,000](slow-node-at-size.md)
- [The outages again, on one machine](outages-on-one-machine.md)
- [A node that starts under load](starting-under-load.md)
- [Links: dialling, silence and hostile peers](links.md)
- [Every byte is paid for](cost-of-a-byte.md)

### Decisions, rosters and time

- [Certification: where the code leaves the model](certified-history.md)
- [A block is `local` until it is certified](local-until-certified.md)
- [Votes too full for a watermark](crowded-votes.md)
- [When clears end a local decision](local-decisions.md)
- [Stopping a watched source at first sight](first-sight.md)
- [A roster takes effect by a proof](roster-proofs.md)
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

### Sensors

- [The sensor: posting once, counting tries, and staying small](sensor.md)
- [The second look: what it reports, and how liars are kept off its budget](second-look.md)
- [What counts as proof of a handshake, and what may crowd the sensor's queues](forged-packets.md)
- [Whom an alert accuses](whom-an-alert-accuses.md)
- [Flows that are sampled, have no flags, or show one direction](sensor-sampled-flows.md)
- [Taking flows straight from routers](sensor-listen.md)
- [Judging flows by what holds under every reading](sensor-lower-bounds.md)
- [The two ends, tried again](ends-tried-again.md)

### Enforcers

- [Leases, restarts and caps](enforcing.md)
- [Getting a block into nftables](nftables.md)
- [Blackholes in BIRD, with no orphans](bird.md)
- [What a device cannot express](what-a-device-cannot-express.md)
- [Telling bouncers apart](telling-bouncers-apart.md)
- [Contradictions in the documents](contradictions.md)

### Operating

- [A signed policy for the fleet](signed-policy.md)
- [Replacing enrolment keys, and one word for all disks](replacing-keys.md)
- [Answering why](why.md)
- [Explaining on the third core](explaining.md)
- [A history of decisions](decision-history.md)
- [The fleet's health, from any node](fleet-status.md)
- [Feeds](feeds.md)
- [A console that the core does not feel](console.md)
- [One thread for the API, and what its clients may cost](api-thread.md)
- [The package, tokens and TLS](package.md)
- [Opening the second core's data](opening-old-data.md)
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
- [Running the third core on many machines](full-size.md)
- [Why a start of all is slow, and a design to mend it](slow-refill.md)
- [Room for a flood](room-for-floods.md)
- [Pauses, and the choice of collector](pauses.md)
- [Starting a hundred JVMs on one machine](node-start.md)

### Testing

- [The checker](checker.md)
- [Making the judges as strict as the promises](stricter-judges.md)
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
- [Stolen keys and lost folders, on the third core](third-core-stolen-keys.md)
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
| Speed | [the second core beside the first](second-core.md), [a node with a twentieth of a core](starved-node.md), [what to tell, and when](telling.md), [the untold verdicts of the dead](untold-verdicts.md), [knowing that all has been told](rounds-of-telling.md), [which verdicts hurry](patience.md), [cold verdicts](cold-verdicts.md), [cold evidence](cold-evidence.md), [packed evidence](packed-evidence.md), [after eleven minutes](steady-state.md), [cheaper pages](cheaper-pages.md), [catching up](catching-up.md), [overload](overload.md), [a mesh that is late as a whole](late-mesh.md), [a site that fails](site-failure.md), [one machine](one-machine.md), [where the CPU goes](node-cpu.md), [starting a mesh](cold-start.md) |
| Faults | [the bugs that the checks found](bugs-found.md), [those that they missed](bugs-found-from-outside.md), [one profile](one-profile.md) |

## Bugs

[The bugs of the first two cores](bugs/README.md) have a page each, with the reviews of the fixes. Those that are open today are in [the README](../README.md#known-issues).

Those of the third core that are fixed:

- [accused-inside-a-deny](bugs/accused-inside-a-deny.md)
- [added-signature-dropped](bugs/added-signature-dropped.md)
- [allow-breaks-linked-file](bugs/allow-breaks-linked-file.md)
- [allow-overwrites-edit](bugs/allow-overwrites-edit.md)
- [allowed-hosts-hang-core](bugs/allowed-hosts-hang-core.md)
- [allowlist-lost](bugs/allowlist-lost.md)
- [allowlist-vanishes-with-its-disk](bugs/allowlist-vanishes-with-its-disk.md)
- [archive-makes-read-error-last](bugs/archive-makes-read-error-last.md)
- [archive-read-empty-after-rotate: `archive read` printed nothing for a seat with a new key](bugs/archive-read-empty-after-rotate.md)
- [archive-read-hides-loss: `archive read` exited 0 with half an archive](bugs/archive-read-hides-loss.md)
- [archive-sync-fails](bugs/archive-sync-fails.md)
- [attacks-lapse-first](bugs/attacks-lapse-first.md)
- [backdated-lies](bugs/backdated-lies.md)
- [backlog-gives-up](bugs/backlog-gives-up.md)
- [behind-scores-nothing](bugs/behind-scores-nothing.md)
- [buy-back-weight](bugs/buy-back-weight.md)
- [cap-drops-deny-at-restart](bugs/cap-drops-deny-at-restart.md)
- [cdn-accused-by-raw-rule](bugs/cdn-accused-by-raw-rule.md)
- [confirmations-dropped](bugs/confirmations-dropped.md)
- [broad-rule-accuses](bugs/broad-rule-accuses.md)
- [copytruncate](bugs/copytruncate.md)
- [customer-suspected-after-restart](bugs/customer-suspected-after-restart.md)
- [cut-export-exits-0](bugs/cut-export-exits-0.md)
- [cut-vote](bugs/cut-vote.md)
- [deny-cuts-seats](bugs/deny-cuts-seats.md)
- [deny-ends-allow](bugs/deny-ends-allow.md)
- [deny-private](bugs/deny-private.md)
- [detour-too-late](bugs/detour-too-late.md)
- [download-from-high-port](bugs/download-from-high-port.md)
- [emptied-while-running: receipts for pages in a deleted file](bugs/emptied-while-running.md)
- [empty-log-has-no-bookmark](bugs/empty-log-has-no-bookmark.md)
- [entry-format-misdocumented: the manual gave the wrong bytes for an entry](bugs/entry-format-misdocumented.md)
- [eve-flush-is-a-flood](bugs/eve-flush-is-a-flood.md)
- [estimates-differ](bugs/estimates-differ.md)
- [eve-proto-006](bugs/eve-proto-006.md)
- [extra-debtor-frees-all](bugs/extra-debtor-frees-all.md)
- [feed-hangs-in-an-answer](bugs/feed-hangs-in-an-answer.md)
- [feed-loses-lines-at-stop](bugs/feed-loses-lines-at-stop.md)
- [feed-power-cut-loses-lines](bugs/feed-power-cut-loses-lines.md)
- [feeds-hide-stale](bugs/feeds-hide-stale.md)
- [firewall-created-events](bugs/firewall-created-events.md)
- [first-confirmer-loses-say](bugs/first-confirmer-loses-say.md)
- [first-packet-flags](bugs/first-packet-flags.md)
- [first-witness-punished](bugs/first-witness-punished.md)
- [flagless-first-keepalives](bugs/flagless-first-keepalives.md)
- [flagless-keepalives](bugs/flagless-keepalives.md)
- [floor-by-operators-clock](bugs/floor-by-operators-clock.md)
- [flow-sampling](bugs/flow-sampling.md)
- [followed-pipe-ends](bugs/followed-pipe-ends.md)
- [followed-pipe-keeps-no-outbox](bugs/followed-pipe-keeps-no-outbox.md)
- [forged-scan](bugs/forged-scan.md)
- [forgotten-syncs](bugs/forgotten-syncs.md)
- [slow-refill](bugs/slow-refill.md)
- [stale-in-a-cut-after-restart](bugs/stale-in-a-cut-after-restart.md)
- [slow-relay](bugs/slow-relay.md)
- [flood](bugs/flood.md)
- [future-stamp-holds-sweep](bugs/future-stamp-holds-sweep.md)
- [offers-expire-unasked](bugs/offers-expire-unasked.md)
- [never-repaired](bugs/never-repaired.md)
- [swept-too-soon](bugs/swept-too-soon.md)
- [page-on-no-disk](bugs/page-on-no-disk.md)
- [retries-spend-the-budget](bugs/retries-spend-the-budget.md)
- [narrow-detour](bugs/narrow-detour.md)
- [detours-run-out](bugs/detours-run-out.md)
- [short-of-cpu](bugs/short-of-cpu.md)
- [full-node-dies-at-start](bugs/full-node-dies-at-start.md)
- [over-rate](bugs/over-rate.md)
- [heal-stops-writes](bugs/heal-stops-writes.md)
- [ready-then-503](bugs/ready-then-503.md)
- [fresh-before-refill](bugs/fresh-before-refill.md)
- [full-table-stops-late-scoring](bugs/full-table-stops-late-scoring.md)
- [Going back did not start](bugs/going-back-does-not-start.md)
- [A growth in a cut made two meshes](bugs/growth-in-a-cut-ends-read.md)
- [guessed-rate-doubles-a-stream](bugs/guessed-rate-doubles-a-stream.md)
- [guest-log-404-after-wipe: a wiped node denied that a guest's log exists](bugs/guest-log-404-after-wipe.md)
- [history-of-a-pause](bugs/history-of-a-pause.md)
- [honeypot-calls-from-low-port](bugs/honeypot-calls-from-low-port.md)
- [honeypot-own-download](bugs/honeypot-own-download.md)
- [immortal-quorums](bugs/immortal-quorums.md)
- [import-after-renewal-removes-nothing](bugs/import-after-renewal-removes-nothing.md)
- [import-half-spreads](bugs/import-half-spreads.md)
- [inherited-quorums-lost](bugs/inherited-quorums-lost.md)
- [ipfix-restart-keeps-rate](bugs/ipfix-restart-keeps-rate.md)
- [ipfix-uptime-counts-twice](bugs/ipfix-uptime-counts-twice.md)
- [journal-rot-unseen: nobody looked for rot in the journal](bugs/journal-rot-unseen.md)
- [keeper-not-replaced](bugs/keeper-not-replaced.md)
- [kept-start-hides-flood](bugs/kept-start-hides-flood.md)
- [large-import-stops](bugs/large-import-stops.md)
- [large-limit-ends-early: a read was cut at 100,000 entries in silence](bugs/large-limit-ends-early.md)
- [last-witness-punished](bugs/last-witness-punished.md)
- [log-all-ends-early: `log --all` exited 0 with a third of a log](bugs/log-all-ends-early.md)
- [log-tail-is-head: `log` showed the first entries in place of the last](bugs/log-tail-is-head.md)
- [long-outage-accuses](bugs/long-outage-accuses.md)
- [lost-disk-hides-policy](bugs/lost-disk-hides-policy.md)
- [many-lifts-late](bugs/many-lifts-late.md)
- [mtr-is-a-scan](bugs/mtr-is-a-scan.md)
- [nfdump-double-count](bugs/nfdump-double-count.md)
- [nfdump-json-taken-for-repeat](bugs/nfdump-json-taken-for-repeat.md)
- [nfdump-mixed-rates](bugs/nfdump-mixed-rates.md)
- [nfdump-odd-rate](bugs/nfdump-odd-rate.md)
- [nfdump-scaled-counts](bugs/nfdump-scaled-counts.md)
- [no-duration-is-an-instant](bugs/no-duration-is-an-instant.md)
- [no-start-between-logs](bugs/no-start-between-logs.md)
- [note-is-altered](bugs/note-is-altered.md)
- [old-attack-shields-smears](bugs/old-attack-shields-smears.md)
- [old-flows-dated-now](bugs/old-flows-dated-now.md)
- [old-template-after-restart](bugs/old-template-after-restart.md)
- [one-archive-excuses-repair: one archive passed for three copies](bugs/one-archive-excuses-repair.md)
- [one-session-is-many-logins](bugs/one-session-is-many-logins.md)
- [open-ports-hide-scan](bugs/open-ports-hide-scan.md)
- [outcome-counts-twice](bugs/outcome-counts-twice.md)
- [outcomes-block-renewal](bugs/outcomes-block-renewal.md)
- [outcomes-keep-out-import](bugs/outcomes-keep-out-import.md)
- [padding-erases-saved-history](bugs/padding-erases-saved-history.md)
- [ping-flood-no-type](bugs/ping-flood-no-type.md)
- [ping-monitor-is-a-scan](bugs/ping-monitor-is-a-scan.md)
- [piped-verdict-has-no-sources](bugs/piped-verdict-has-no-sources.md)
- [policy-allow-forgotten](bugs/policy-allow-forgotten.md)
- [policy-change-returns](bugs/policy-change-returns.md)
- [polls-take-no-detour](bugs/polls-take-no-detour.md)
- [power-cut-logs-twice](bugs/power-cut-logs-twice.md)
- [power-cut-strands-bans](bugs/power-cut-strands-bans.md)
- [power-cut-then-rotation-skips](bugs/power-cut-then-rotation-skips.md)
- [quick-flood-is-one-sample](bugs/quick-flood-is-one-sample.md)
- [random-order-scan](bugs/random-order-scan.md)
- [rate-of-another-interface](bugs/rate-of-another-interface.md)
- [rate-of-another-monitor](bugs/rate-of-another-monitor.md)
- [rate-of-another-template](bugs/rate-of-another-template.md)
- [read-error-deletes-journal: a passing read error deleted an intact journal](bugs/read-error-deletes-journal.md)
- [readers-stall-core](bugs/readers-stall-core.md)
- [`recover` was taken with nobody in reach](bugs/recover-alone-not-refused.md)
- [`recover` did nothing](bugs/recover-does-nothing.md)
- [A recovered mesh could not end a read](bugs/recovered-mesh-reads-503.md)
- [renew-hides-signers](bugs/renew-hides-signers.md)
- [renewal-undoes-removal](bugs/renewal-undoes-removal.md)
- [renewals-lost](bugs/renewals-lost.md)
- [renewed-policy-has-a-gap](bugs/renewed-policy-has-a-gap.md)
- [repeated-hour-is-skipped](bugs/repeated-hour-is-skipped.md)
- [repeated-on-call-allow](bugs/repeated-on-call-allow.md)
- [Replaced seats took the logs with them](bugs/replaced-seats-take-the-logs.md)
- [resent-syn-counts-twice](bugs/resent-syn-counts-twice.md)
- [restart-after-rotation-forgets](bugs/restart-after-rotation-forgets.md)
- [restart-in-burst-runs-out-of-memory](bugs/restart-in-burst-runs-out-of-memory.md)
- [A retired site lost its last entries](bugs/retired-site-loses-entries.md)
- [retirement-erases-debts](bugs/retirement-erases-debts.md)
- [right-repeat-punished](bugs/right-repeat-punished.md)
- [rights-late](bugs/rights-late.md)
- [New keys for all seats emptied the logs](bugs/rotate-all-empties-logs.md)
- [rotate-all-loses-newest-blocks](bugs/rotate-all-loses-newest-blocks.md)
- [New keys for most seats stopped the mesh](bugs/rotate-most-stops-mesh.md)
- [A damaged list of receipts ended a read](bugs/rotten-kept-pages-ends-read.md)
- [Seats that were put off counted at once](bugs/schedule-seats-count-at-once.md)
- [rotten-value-forgotten](bugs/rotten-value-forgotten.md)
- [second-renewal-ends-allow](bugs/second-renewal-ends-allow.md)
- [sensor-hangs-in-an-answer](bugs/sensor-hangs-in-an-answer.md)
- [sflow-every-packet](bugs/sflow-every-packet.md)
- [shared-mistake-kept-as-opinion](bugs/shared-mistake-kept-as-opinion.md)
- [shared-mistake-sinks-first](bugs/shared-mistake-sinks-first.md)
- [short-udp-flood](bugs/short-udp-flood.md)
- [slow-final-before-a-fork: the pages before a fork took minutes to turn final](bugs/slow-final-before-a-fork.md)
- [split-hidden-at-holders](bugs/split-hidden-at-holders.md)
- [forged-old-mark](bugs/forged-old-mark.md)
- [growth-makes-forgery-final](bugs/growth-makes-forgery-final.md)
- [growth-both-sides-fresh](bugs/growth-both-sides-fresh.md)
- [retirement-makes-forgery-final](bugs/retirement-makes-forgery-final.md)
- [silent-seat-bars-takeover](bugs/silent-seat-bars-takeover.md)
- [lost-marks-forgotten](bugs/lost-marks-forgotten.md)
- [witnesses-say-archived](bugs/witnesses-say-archived.md)
- [retirement-ignores-keepers](bugs/retirement-ignores-keepers.md)
- [why-incomplete](bugs/why-incomplete.md)
- [cold-search-stalls-core](bugs/cold-search-stalls-core.md)
- [blind-roster-sign](bugs/blind-roster-sign.md)
- [unproved-before-a-gap](bugs/unproved-before-a-gap.md)
- [replaced-holder-backs-forgery](bugs/replaced-holder-backs-forgery.md)
- [half-marked-page-bars-repaired](bugs/half-marked-page-bars-repaired.md)
- [archived-keys-stop-writes](bugs/archived-keys-stop-writes.md)
- [retire-while-fetching](bugs/retire-while-fetching.md)
- [past-watch-rounds-away](bugs/past-watch-rounds-away.md)
- [stale-answers-unmarked](bugs/stale-answers-unmarked.md)
- [A stale draft stranded a node](bugs/stale-draft-strands-node.md)
- [A stale draft undid a roster](bugs/stale-draft-undoes-roster.md)
- [stale-node-voids-policy](bugs/stale-node-voids-policy.md)
- [stale-policy-passes-for-empty](bugs/stale-policy-passes-for-empty.md)
- [stale-sampling-rate](bugs/stale-sampling-rate.md)
- [stall-in-repair-ends-writes: a stall of 8 s during repair ended all writes until a restart](bugs/stall-in-repair-ends-writes.md)
- [stop-drops-last-verdicts](bugs/stop-drops-last-verdicts.md)
- [strangers-cut-bouncers](bugs/strangers-cut-bouncers.md)
- [syslog-loses-lines](bugs/syslog-loses-lines.md)
- [taxii-filter-hangs-api](bugs/taxii-filter-hangs-api.md)
- [taxii-revokes-live-blocks](bugs/taxii-revokes-live-blocks.md)
- [total-counts-are-added](bugs/total-counts-are-added.md)
- [tunnelled-records-count-as-proof](bugs/tunnelled-records-count-as-proof.md)
- [two-exporters-one-address](bugs/two-exporters-one-address.md)
- [two-interfaces-double-tries](bugs/two-interfaces-double-tries.md)
- [Two rosters had one version](bugs/two-rosters-one-version.md)
- [two-routers-double-count](bugs/two-routers-double-count.md)
- [two-routers-hide-flood](bugs/two-routers-hide-flood.md)
- [two-timeouts-double-a-stream](bugs/two-timeouts-double-a-stream.md)
- [udp-answers-are-a-scan](bugs/udp-answers-are-a-scan.md)
- [unmounted-archive-not-refused](bugs/unmounted-archive-not-refused.md)
- [unreachable-counts-as-answer](bugs/unreachable-counts-as-answer.md)
- [An upgrade waited for the founders](bugs/upgrade-needs-founders.md)
- [An upgrade shortened blocks](bugs/upgrade-shortens-blocks.md)
- [unreadable-passes-for-searched](bugs/unreadable-passes-for-searched.md)
- [verify-ignores-threshold](bugs/verify-ignores-threshold.md)
- [verify-skips-a-mark](bugs/verify-skips-a-mark.md)
- [voided-outcomes-return](bugs/voided-outcomes-return.md)
- [vote-drip](bugs/vote-drip.md)
- [short-drip](bugs/short-drip.md)
- [new-keys-forget-debts](bugs/new-keys-forget-debts.md)
- [full-disk-vote-forgotten](bugs/full-disk-vote-forgotten.md)
- [unsaved-claims-void-history](bugs/unsaved-claims-void-history.md)
- [rotten-claim-drops-all-blocks](bugs/rotten-claim-drops-all-blocks.md)
- [wiped-majority](bugs/wiped-majority.md)
- [never-fresh](bugs/never-fresh.md)
- [weightless-seats-certify](bugs/weightless-seats-certify.md)
- [weightless-seats-set-time](bugs/weightless-seats-set-time.md)
- [why-trusts-failed-disk: a holder that could not read called its scan complete](bugs/why-trusts-failed-disk.md)
- [xff-escape](bugs/xff-escape.md)
- [xff-overwrite-frames](bugs/xff-overwrite-frames.md)
- [xff-overwrite-raw-rule](bugs/xff-overwrite-raw-rule.md)
- [zeekctl-archive-skipped](bugs/zeekctl-archive-skipped.md)

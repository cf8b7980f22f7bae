# The journal

Each page is one design decision, or the record of one check: the problem, the options with their numbers, the choice, and what went wrong. Pages describe the code of their day. For today's product, read [the manual](../docs/README.md).

The core was written three times, and "the third core" is today's. **Start with [why it replaced the second](third-core.md).**

Line 3 of each page has its status and subject, as in `*Status: stands. Subject: logs.*` After adding or changing one, run `scripts/journal-index`.

| status | meaning |
|---|---|
| [stands](#decisions-that-stand) | The choice is in today's code, though its numbers and names may have moved. If it is *partly replaced by* later pages, read those too |
| [a measurement](#measurements), [a check](#checks-and-reviews) | A record of what was run or read, at the commit that it names |
| [replaced, rejected](#designs-that-were-replaced-or-rejected) | A later page's design took its place, or it was never adopted |
| [deleted design](#the-first-two-cores-which-are-deleted) | It is about the first two cores, whose code is gone |

Folders:

- [`bugs/`](bugs/README.md) has a page for each bug. Those that are open today are in [the known issues](../README.md#known-issues).
- `details/` has what the manual leaves out: [the protocol](details/protocol/README.md), [the sensor](details/sensor.md), [the enforcers](details/enforcers.md), [credibility](details/credibility.md), [the node](details/node.md), [formats](details/formats.md) and [the lab](details/lab.md).
- [`second-core/`](second-core/README.md) has the second core's manual, with its runs.

<!-- scripts/journal-index writes all that follows. -->

## Decisions that stand

**The whole design**

- [Deleting the second core](one-core.md)
- [One page of rules for acknowledging, freshness and changes of roster](one-page-of-rules.md)
- [The third core](third-core.md)

**Logs**

- [A long tail: pages flow whether or not they can be acknowledged](long-tail.md)
- [A mark binds a seat only once it is pledged](pledged-marks.md)
- [Final heads, proved reads and repair](final-heads.md): *partly replaced by [two-ways-to-acknowledge](two-ways-to-acknowledge.md) and [seal-and-handover](seal-and-handover.md)*
- [Public holders, and an exact count of marks](public-holders.md): *partly replaced by [receipts-through-the-relay](receipts-through-the-relay.md)*
- [Receipts through the relay](receipts-through-the-relay.md)
- [Retries: nothing is restated, and a new key asks the old log's holders](retries.md)
- [Slow receipts](slow-receipts.md)
- [Two ways to acknowledge a page](two-ways-to-acknowledge.md)
- [What it costs to store a page](cost-of-storing.md): *partly replaced by [receipts-through-the-relay](receipts-through-the-relay.md)*
- [Writing a log: a tail, and one round of receipts](tail-and-receipts.md): *partly replaced by [two-ways-to-acknowledge](two-ways-to-acknowledge.md) and [long-tail](long-tail.md)*

**Disks**

- [A holder writes a page once](written-once.md)
- [Finding a prefix's pages](page-index.md)
- [Retention by the time that a node has counted](counted-time.md)
- [Retention: deleting old entries without anyone's word](retention.md): *partly replaced by [counted-time](counted-time.md)*
- [The disk: archiving by itself, and why there is no erasure code yet](disk-growth.md): *partly replaced by [retention](retention.md)*
- [The disk](disk.md): *partly replaced by [written-once](written-once.md)*

**Gossip**

- [A page key that is quick to check](page-keys.md)
- [Every byte is paid for](cost-of-a-byte.md)
- [Getting every page to every node](sweeps.md): *partly replaced by [cheaper-catching-up](cheaper-catching-up.md) and [slow-refill](slow-refill.md)*
- [Links: dialling, silence and hostile peers](links.md)
- [One rule for which signatures are valid](signatures.md)
- [Sums in sweeps, and a refill that goes by the chain](cheaper-catching-up.md)
- [The slow refill, and a design against it](slow-refill.md)

**Evidence**

- [Evidence in sorted runs](sorted-runs.md)
- [Recounting what the evidence had no room for](recount.md)
- [Refusing posts before dropping verdicts](refusing-before-dropping.md)
- [Room for a flood](room-for-floods.md): *partly replaced by [sorted-runs](sorted-runs.md) and [memory-sets-the-quota](memory-sets-the-quota.md)*
- [Shares of the evidence](shares-of-the-evidence.md)
- [The memory sets the quota](memory-sets-the-quota.md)
- [The third core's evidence store](evidence-store.md): *partly replaced by [sorted-runs](sorted-runs.md)*
- [What the evidence costs, and what a start waits for](evidence-cost.md)

**Blocks**

- [A backlog of blocks, in steps](steps-within-a-budget.md)
- [A block is `local` until it is certified](local-until-certified.md): *partly replaced by [only-certificates-block](only-certificates-block.md)*
- [A seat syncs before it vouches](durable-votes.md)
- [Bugs of blocks that are left open](blocks-left-open.md): *partly replaced by [only-certificates-block](only-certificates-block.md) and [ceiling](ceiling.md)*
- [Certification: where the code leaves the model](certified-history.md): *partly replaced by [late-certificates](late-certificates.md) and [ceiling](ceiling.md)*
- [Few claims in flight, and a shorter gap](claims-in-flight.md)
- [Freshness rests on a ceiling](ceiling.md)
- [Frozen watermarks](frozen-watermarks.md): *partly replaced by [slow-refill](slow-refill.md)*
- [Late and partial certificates](late-certificates.md)
- [One budget for the heap](heap-budget.md)
- [Only a certificate makes `block`](only-certificates-block.md)
- [Quicker and cheaper certificates](quicker-certificates.md)
- [Votes too full for a watermark](crowded-votes.md)
- [When clears end a local decision](local-decisions.md)

**Rosters**

- [A roster is sealed and handed over](seal-and-handover.md)
- [A roster takes effect by a proof](roster-proofs.md): *partly replaced by [seal-and-handover](seal-and-handover.md)*
- [Replacing enrolment keys, and one word for all disks](replacing-keys.md)

**Time**

- [A time that never goes back](time-that-never-goes-back.md)
- [Disputed outages](disputed-outages.md)

**Credibility**

- [An honest seat's weight must not hang on the order of its outcomes](order-of-outcomes.md): *partly replaced by [opinions-from-the-set](opinions-from-the-set.md)*
- [Credibility without private state](certified-debts.md)
- [Credibility: learning from few confirmers without giving liars a lever](credibility.md): *partly replaced by [certified-debts](certified-debts.md) and [opinions-from-the-set](opinions-from-the-set.md)*
- [Liars who repeat the truth](echoed-confirmations.md)
- [One rule for weights](one-rule-for-weights.md)
- [Opinions follow from the set, and no table forgets a lie](opinions-from-the-set.md)
- [Opinions stay, under a cap that liars cannot fill](opinions-stay.md): *partly replaced by [opinions-from-the-set](opinions-from-the-set.md)*
- [Outcomes that come late](late-outcomes.md)
- [Shared mistakes: keeping the mesh's weight when the fleet is fooled](shared-mistakes.md): *partly replaced by [one-rule-for-weights](one-rule-for-weights.md)*
- [What credibility costs](cost-of-credibility.md)

**Overload**

- [A late mesh signs less often](congestion.md)
- [A late node goes by certificates](certificates-ahead.md)
- [A late node reads before it asks](late-node.md)
- [A node that starts under load](starting-under-load.md)
- [A restart of 1,000 nodes](restart-of-a-thousand.md): *partly replaced by [slow-start](slow-start.md)*
- [A slow node among 3,000](slow-node-at-size.md)
- [Logs on nodes that are short of CPU](slow-holders.md)
- [The simulator starves seats of CPU and of bandwidth](simulated-overload.md)
- [Votes first](votes-first.md): *partly replaced by [certificates-ahead](certificates-ahead.md)*
- [What a node does first after an outage](after-an-outage.md)
- [What outages cost a large mesh](outages-of-a-large-mesh.md)
- [Where a restart of all spends its time](restart-of-all.md)
- [Why a mesh waited while CPU was idle](waiting-on-idle-cores.md)

**Speed**

- [Cold code on crowded cores](crowded-cores.md)
- [From a start to the first watermark](slow-start.md)
- [How many pages a mesh signs](pages-a-second.md): *partly replaced by [claims-in-flight](claims-in-flight.md) and [congestion](congestion.md)*
- [Making one node keep up with 3,000 seats](three-thousand-seats.md)
- [Many nodes on few cores](small-nodes.md)
- [No chore at all nodes at once](chores.md)
- [Pauses, and the choice of collector](pauses.md)
- [Starting a hundred JVMs on one machine](node-start.md): *partly replaced by [cost-of-a-page](cost-of-a-page.md)*
- [The fixed cost of a node](fixed-cost.md)
- [Trained profiles for every node](trained-start.md)
- [What a node costs among 3,000, and what it could](cost-at-3000-seats.md)
- [What a node costs among 3,000, at a long gap and a low rate](cost-among-3000.md)
- [What a node costs once its evidence is full](aged-node.md)
- [What a page costs, besides its signature, verdicts and votes](cost-of-a-page.md): *partly replaced by [trained-start](trained-start.md)*
- [Where an item's microseconds go](cost-of-an-item.md)

**Sensors**

- [Flows that are sampled, have no flags, or show one direction](sensor-sampled-flows.md)
- [Judging flows by what holds under every reading](sensor-lower-bounds.md)
- [Lifts at the sensor](lifts-at-the-sensor.md)
- [Real tools' records: versions, counts, relays and tunnels](sensor-real-records.md)
- [Sparing the services that a site uses](services-in-use.md)
- [Stopping a watched source at first sight](first-sight.md)
- [Taking flows straight from routers](sensor-listen.md)
- [The second look: what it reports, and how liars are kept off its budget](second-look.md)
- [The sensor: posting once, counting tries, and staying small](sensor.md)
- [What counts as proof of a handshake, and what may crowd the sensor's queues](forged-packets.md)
- [Whom an alert accuses](whom-an-alert-accuses.md)

**Enforcers**

- [Blackholes in BIRD, with no orphans](bird.md)
- [Getting a block into nftables](nftables.md)
- [Leases, restarts and caps](enforcing.md)
- [Sparing the mesh's own addresses](sparing-the-mesh.md)
- [Telling bouncers apart](telling-bouncers-apart.md)
- [What a device cannot express](what-a-device-cannot-express.md)

**Policy**

- [A finding states its block's origin](block-origins.md)
- [A signed policy for the fleet](signed-policy.md): *partly replaced by [policy-renewals](policy-renewals.md)*
- [Pausing, lifting and promoting blocks](interventions.md)
- [Replacing a policy key](policy-renewals.md)

**Operating**

- [A console that the core does not feel](console.md): *partly replaced by [console-age](console-age.md)*
- [A history of decisions](decision-history.md)
- [Answering why](why.md): *partly replaced by [explaining](explaining.md)*
- [Explaining on the third core](explaining.md)
- [Feeds](feeds.md)
- [Finding the seats that behave unlike the rest](outliers.md)
- [One age for the console](console-age.md)
- [One thread for the API, and what its clients may cost](api-thread.md)
- [Requests that take long](long-requests.md)
- [The fleet's health, from any node](fleet-status.md)
- [The package, tokens and TLS](package.md)
- [When a syslog line counts as delivered](syslog-delivery.md)
- [Why, after a change of roster](why-after-a-change-of-roster.md)

**Upgrades**

- [Converting old folders once](converting-once.md)
- [Opening the second core's data](opening-old-data.md): *partly replaced by [converting-once](converting-once.md)*
- [Versions side by side](later-versions.md)

**Testing**

- [`stale` is no excuse](stale-is-no-excuse.md)
- [Collecting and judging a run on many hosts](collecting-a-large-run.md)
- [Fuzzing](fuzzing.md)
- [Making the judges as strict as the promises](stricter-judges.md)
- [Making the simulator find what outsiders found](simulated-episodes.md)
- [Measuring one node at 3,000, and what that found](rig.md)
- [One lab, and why it still has three judges](one-lab.md)
- [Running the test suite side by side](test-suite-side-by-side.md)
- [The checker](checker.md)
- [The launcher: nothing left behind, and nothing else touched](launcher.md)
- [The third core in the simulator](third-core-simulator.md)
- [Three judges that were wrong, and two attacks that the simulator lacked](three-wrong-judges.md)
- [Timing the phases, and judging a large run](timing-the-phases.md)
- [What the benchmark measures](benchmark.md)

**Documents**

- [How the list of promises changed](promise-changes.md)
- [Rewriting the manual](the-manual.md)

## Measurements

**Overload**

- [The outages again, on one machine](outages-on-one-machine.md)

**Speed**

- [Large runs of the relayed design](large-runs.md)
- [Measuring the rivals](rivals.md)
- [Running the third core on many machines](full-size.md)
- [What a node costs after the relay, the spool and sorted runs](cost-after-the-relay.md)
- [What it costs to hear everything](hearing-everything.md)
- [What the fixes cost](cost-since-32a8cf83.md)
- [Where the time goes](where-the-time-goes.md)

## Checks and reviews

**The whole design**

- [A first check after run keys, congestion control and retention](first-check.md)
- [A long record on default settings](long-record.md)
- [A review of the last rules](review-of-the-last-rules.md)
- [Attacking the rules of the checkpoint on paper](attacking-the-rules.md)
- [New seeds](new-seeds.md)
- [Sweeping the third core](third-core-sweeps.md)
- [The final black-box check](final-check.md)
- [The first black-box check of the third core](third-core-check.md)
- [The last check](last-check.md)
- [The old bugs on the third core](old-bugs-on-the-third-core.md)
- [The second black-box check of the third core](third-core-second-check.md)
- [The third black-box check of the third core](third-core-third-check.md)
- [The whole check, in part](whole-check.md)
- [Trying to break acknowledgements, the ceiling and retries](trying-the-three-cures.md)

**Logs**

- [A review of the logs](review-of-logs.md)
- [An independent test of retention and run keys](breaking-retention-and-run-keys.md)
- [Stolen keys and lost folders, on the third core](third-core-stolen-keys.md)
- [Trying to lose an entry after the relay, the spool and the long tail](logs-under-faults.md)

**Blocks**

- [A review of the decisions](review-of-decisions.md)
- [Trying for a wrong block after spare turns and sorted runs](blocks-under-faults.md)
- [Trying the cures for blocks and floods](trying-blocks-and-floods.md)
- [Where seats count, whatever they weigh](seats-and-weights.md)

**Rosters**

- [Attacking the handover and the upgrade on real processes](attacking-the-handover.md)
- [Do the seeds find the bugs of closings?](seeds-that-find-closings.md)

**Credibility**

- [The most that f seats can cost within their quota](what-liars-cost.md)

**Overload**

- [Trying to break the speed work](trying-the-speed-work.md)

**Sensors**

- [The sensor, the enforcers and the console, tried again](edges-tried-again.md)
- [The two ends, tried again](ends-tried-again.md)

**Policy**

- [The policy, tried by someone who did not write it](policy-as-a-user.md)

**Operating**

- [The fleet's features, tried as a user](fleet-as-a-user.md)
- [The installed package and its upgrades, tried as a user](package-as-a-user.md)

**Testing**

- [A second reading of changed tests](changed-tests-second-reading.md)
- [Breaking the fixes of losses, liars and pauses](breaking-the-fixes-of-losses.md)
- [Reading the changed tests again](reading-the-changed-tests-again.md)
- [Reading the changed tests and limits](reading-the-changed-tests.md)
- [Reading the tests a third time](reading-the-tests-a-third-time.md)
- [Reading the tests of the speed work](reading-the-tests-of-the-speed-work.md)
- [Trying to break the last changes, and reading the tests a fourth time](reading-the-tests-a-fourth-time.md)

**Documents**

- [A newcomer reads the manual](a-newcomer-reads-the-manual.md)
- [Changing a rule from the protocol's page alone](reading-the-protocol.md)
- [Contradictions in the documents](contradictions.md)

## Designs that were replaced or rejected

**Logs**

- [Acknowledging on a majority of marks](majority-of-marks.md): *replaced by [acknowledging-on-w](acknowledging-on-w.md)*
- [Acknowledging on the marks of W seats](acknowledging-on-w.md): *replaced by [two-ways-to-acknowledge](two-ways-to-acknowledge.md)*
- [Letting the older branch of a split log win: built, and taken out](older-branch.md): *rejected*
- [What proves three copies](three-copies.md): *replaced by [public-holders](public-holders.md)*

**Disks**

- [Erasure shares: not built, and what they would take](shares.md): *rejected*

**Rosters**

- [Taking logs over from an earlier roster](taking-over-logs.md): *replaced by [seal-and-handover](seal-and-handover.md)*

**Enforcers**

- [FlowSpec, several neighbours, and categories](flowspec.md): *rejected*

## The first two cores, which are deleted

**The whole design**

- [The second core beside the first](second-core.md)
- [Two cores in one node](two-cores-in-one-node.md)

**Logs**

- [A model of custody](custody-model.md)
- [Drafts, seals and finding the end of one's own log](custody.md)
- [Refused confirmations](refused-confirmations.md)
- [Repair, and knowing when it is done](repair.md)
- [When a log's witnesses lie](lying-witnesses.md)
- [Whom a starting node waits for](recovery-quorum.md)

**Gossip**

- [Catching up in a large mesh](catching-up.md)
- [Following logs](gossip.md)
- [Knowing that all has been told](rounds-of-telling.md)
- [Quiet once blocked, and cold verdicts stay in their cell](cold-verdicts.md)
- [Seats that cannot write](silent-seats.md)
- [The evidence lane: no copy of all news, and giving way](evidence-lane.md)
- [The untold verdicts of a reporter that dies](untold-verdicts.md)
- [What a reporter tells, and when](telling.md)
- [Which verdicts hurry, and for how long they wait](patience.md)

**Evidence**

- [Evidence packed in memory](packed-evidence.md)
- [Where cold evidence lives](cold-evidence.md)

**Blocks**

- [Blocks from the disk](restored-blocks.md)
- [Fresh, stale and the time](freshness.md)
- [The decision lane](decision-lane.md)
- [The edge of the threshold](edge-of-the-threshold.md)

**Rosters**

- [One roster, one sum](roster-in-force.md)

**Credibility**

- [Attested weights](attested-weights.md)

**Overload**

- [A busy mesh must not make itself busier](overload.md)
- [A node with a twentieth of a core](starved-node.md)
- [A site that fails, and comes back](site-failure.md)
- [Starting a whole mesh on too little CPU](cold-start.md)
- [When the whole mesh is late](late-mesh.md)

**Speed**

- [A hundred nodes on one machine](one-machine.md)
- [The baseline](baseline.md)
- [What a node holds and hears after eleven minutes](steady-state.md)
- [What a page costs those who follow it](cheaper-pages.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [Where a node's CPU goes](node-cpu.md)

**Testing**

- [A review of the fixes to held-back verdicts](review-held-back.md)
- [A review of the last changed tests](review-last-tests.md)
- [Attempts to break the latest fixes of the logs, the time and the edges](review-third-log-fixes.md)
- [Bugs found from outside](bugs-found-from-outside.md)
- [Bugs found](bugs-found.md)
- [One profile, and small meshes that work as large ones do](one-profile.md)
- [Review of the fixes that the second reviews led to](review-third-fixes.md)
- [Review of the fixes to promise 1](review-logs.md)
- [Review of the second fixes](review-second-fixes.md)
- [Review: notices, the lane and catching up](review-steering.md)
- [Review: recounts, and times that go back](review-recount.md)
- [Review: sensors, enforcers, the commands, and some fixes of the core](review-older-fixes.md)
- [Review: the time, the API and links, sensors, enforcers and the package](review-time-and-edges.md)

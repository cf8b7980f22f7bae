# The journal

Each page is one design decision: the problem, the options with their numbers, the choice, and what went wrong. Pages describe the code of their day. For today's product, read [the manual](../docs/README.md).

The core was written three times, and "the third core" is today's. **Start with [why it replaced the second](third-core.md).**

## Decisions that stand

### Logs

- [Writing a log: a tail, and one round of receipts](tail-and-receipts.md)
- [Acknowledging on a majority of marks](majority-of-marks.md)
- [Final heads, proved reads and repair](final-heads.md)
- [A mark binds a seat only once it is pledged](pledged-marks.md)
- [What proves three copies](three-copies.md)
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

### Credibility

- [Credibility: learning from few confirmers without giving liars a lever](credibility.md)
- [Shared mistakes: keeping the mesh's weight when the fleet is fooled](shared-mistakes.md)
- [Credibility without private state](certified-debts.md)
- [Outcomes that come late](late-outcomes.md)
- [An honest seat's weight must not hang on the order of its outcomes](order-of-outcomes.md)

### Sensors

- [The sensor: posting once, counting tries, and staying small](sensor.md)
- [The second look: what it reports, and how liars are kept off its budget](second-look.md)
- [What counts as proof of a handshake, and what may crowd the sensor's queues](forged-packets.md)
- [Whom an alert accuses](whom-an-alert-accuses.md)
- [Flows that are sampled, have no flags, or show one direction](sensor-sampled-flows.md)
- [Taking flows straight from routers](sensor-listen.md)
- [The two ends, tried again](ends-tried-again.md)

### Enforcers

- [Leases, restarts and caps](enforcing.md)
- [Getting a block into nftables](nftables.md)
- [Blackholes in BIRD, with no orphans](bird.md)
- [What a device cannot express](what-a-device-cannot-express.md)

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
- [Pauses, and the choice of collector](pauses.md)
- [Starting a hundred JVMs on one machine](node-start.md)

### Testing

- [The checker](checker.md)
- [The third core in the simulator](third-core-simulator.md)
- [Making the simulator find what outsiders found](simulated-episodes.md)
- [Fuzzing](fuzzing.md)
- [The launcher: nothing left behind, and nothing else touched](launcher.md)
- [Running the test suite side by side](test-suite-side-by-side.md)
- [One lab, and why it still has three judges](one-lab.md)
- [How the list of promises changed](promise-changes.md)

## Checks and their results

- [The first black-box check of the third core](third-core-check.md)
- [The second black-box check of the third core](third-core-second-check.md)
- [The third black-box check of the third core](third-core-third-check.md)
- [The final black-box check](final-check.md)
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

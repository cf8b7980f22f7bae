# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and what
went wrong. Figures say whether they are from real processes, the rig, a simulation or arithmetic.

| subject | entries |
|---|---|
| Measuring | [what the benchmark measures](benchmark.md), [the baseline](baseline.md), [the rig](rig.md), [the launcher](launcher.md), [the rivals](rivals.md) |
| Logs | [drafts, seals and recovery](custody.md), [whom a starting node waits for](recovery-quorum.md), [what proves three copies](three-copies.md), [the model](custody-model.md), [refused confirmations](refused-confirmations.md), [the disk](disk.md), [repair](repair.md), [lying witnesses](lying-witnesses.md), [signatures](signatures.md) |
| Spreading news | [following logs](gossip.md), [the evidence lane](evidence-lane.md), [links](links.md), [fresh, stale and the time](freshness.md), [seats that cannot write](silent-seats.md) |
| Deciding | [the decision lane](decision-lane.md), [the edge of the threshold](edge-of-the-threshold.md), [local decisions](local-decisions.md), [one roster, one sum](roster-in-force.md), [blocks from the disk](restored-blocks.md), [credibility](credibility.md), [shared mistakes](shared-mistakes.md), [attested weights](attested-weights.md) |
| Speed | [the second core beside the first](second-core.md), [a node with a twentieth of a core](starved-node.md), [what to tell, and when](telling.md), [the untold verdicts of the dead](untold-verdicts.md), [knowing that all has been told](rounds-of-telling.md), [which verdicts hurry](patience.md), [cold verdicts](cold-verdicts.md), [cold evidence](cold-evidence.md), [packed evidence](packed-evidence.md), [after eleven minutes](steady-state.md), [cheaper pages](cheaper-pages.md), [catching up](catching-up.md), [overload](overload.md), [a mesh that is late as a whole](late-mesh.md), [a site that fails](site-failure.md), [one machine](one-machine.md), [pauses](pauses.md), [where the CPU goes](node-cpu.md), [starting a node](node-start.md), [starting a mesh](cold-start.md), [the API's thread](api-thread.md) |
| Sensing | [the sensor](sensor.md), [the second look](second-look.md), [forged packets](forged-packets.md) |
| Enforcing | [leases, restarts and caps](enforcing.md), [nftables](nftables.md), [BIRD](bird.md) |
| Installing | [the package, tokens and TLS](package.md) |
| Operating | [answering why](why.md), [the console](console.md) |
| Faults | [the bugs that the checks found](bugs-found.md), [those that they missed](bugs-found-from-outside.md), [episodes in the simulator](simulated-episodes.md), [one profile](one-profile.md), [the checker](checker.md), [fuzzing](fuzzing.md), [the cost of a byte](cost-of-a-byte.md) |

# Lifts at the sensor

*Status: stands. Subject: sensors.*

A verdict is dated when it is logged, so a sensor that reports old traffic undoes a lift. [The first fix](bugs/lift-wakes-old-evidence.md) followed the node's events, and patched the start with two exceptions: the policy's lifts counted only if they were older than the start, and a `--since` only for records that were read again. A tester found four ways round that, and a fifth was listed.

## The rule

**A prefix has one moment, its last lift. Only traffic that ended later is evidence, and what was told of earlier traffic counts as untold.** `EndedBlocks` holds the moment. Both exceptions are deleted.

- *Which lifts:* all of the policy's, whenever they are read, and every end of a block in the events. A `--since` names no prefix, and so counts for all.
- *Which time:* the end of the traffic, and not when it was logged, read or batched. A lift's date is in the mesh's time, so it is moved by as much as the policy's `mesh_time` shows the clocks to differ. With right clocks that is nothing.
- *Where:* at counting, at the release of a trace, at the test for news, and at each try of a waiting batch.

It gives [returning nodes](bugs/returning-nodes-undo-a-lift.md), [waiting verdicts](bugs/waiting-verdicts-undo-a-lift.md), [late sessions](bugs/late-sessions-undo-a-lift.md), [stopped sensors](bugs/stopped-sensors-undo-lift-since.md) and [the muted attack](bugs/lift-since-mutes-an-unblocked-attack.md).
Clears were at first in no list, so [those that the sensor missed](bugs/old-clears-delay-a-report.md) took a question to the node. [Now the node dates them](bugs/unread-records-undo-clears.md), and they go the way of the policy's lifts.

## Options

These were reasoned, and not built.

| option | why not |
|---|---|
| Void only the records within a `--since`'s span | The operator gives the time of the wrong verdicts, and their records are up to 10 minutes older |
| Let a verdict state its traffic's time | It changes what is signed, and lets liars choose dates |
| Repeat every unblocked attack after a restart, with no question | A restart would post verdicts twice |
| Drop waiting verdicts at every end of a block | A node that returns with an empty disk seems to have ended all its blocks |

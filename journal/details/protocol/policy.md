# Policy and late outcomes, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/policy.md), [as they stood](README.md) at `eb5c5eb4`.

## Policy

The [policy](../../../docs/policy.md) is a set of signed **changes**, merged by union under the newest roster, which names the keys. Unknown kinds are kept.
A change by several keys replaces those of its prefix up to a date that it names, and then stays until a roster sets a later floor. A command names all before its own date, and an import only what it saw.
A **renewal** is a copy of an entry with a later date, which counts only against the floor: it replaces what the entry does, and is replaced by the entry's date. A node keeps the newest two. What a roster voids stays in force until W later heartbeats name a digest that the node has had.
Outcomes have a floor of their own too, which moves when they are turned off, and which no renewal passes. A node takes no deny of a seat's address from a client.
One key alone only allows, for a day, or pauses, or takes either back. A node takes 32 such changes of a key for each day from clients, and 65 from anyone void that day.

Three kinds are **interventions** [`Interventions`]. They change only states, so a block that they hide is still renewed, certified and scored [`UnenforcedBlocks`]. A node applies them in steps, and does not turn fresh before the last.

- A **lift** ends each block whose newest quorum, certified or found, is no later than its date, and no earlier than its `since`. It ends the sensor's accusations of that time, and the early tier leaves those verdicts out. No node takes one from a client that is dated ahead.
- A **pause** holds back what begins from its date on, or from that of a pause which it continues. A certified block begins with the turn of its first claim, and one that was lifted with its newest quorum. Of one key's pauses in a day, the earliest count, up to 30 minutes, and no node takes one from a client that is over 30 s old. During a pause a node saves which blocks are older, since what began them expires [`OlderBlocks`].
- A **promotion** sets the early tier's rule, with a life as its hold. Watches with new verdicts are tallied in rounds, at most 4 s apart [`EarlyBlocks`].

It spreads as rosters do: a digest is flooded, and a peer pulls what the shards that differ have gained, or else those shards whole. A heartbeat names the digest, and whether it is synced. A change is acknowledged once W seats have synced it beside their keys, or is unknown after 5 s. A fresh node holds clients' changes by several keys back while W seats' digests have not met its own for 4 s.
A node is fresh only while W heartbeats under 9.5 s old name a digest that it has had. A heartbeat also lists the changes gained in the last 10 s, up to 128, and 16 by several keys. To stay fresh it is enough to have met an intact seat before those, which then counts up to the first that the node lacks [`RecentGains`]. To turn fresh, the W must be from after its start, and as new as the watermarks.
A seat that has lost the policy beside its key says so until it has met that rule. So does a new key, and any seat after others have left, until it has had the policy of [the closing](rosters.md#switch). Of those W, N − W + f + 1 must not say so, unless they are all N.

Threshold, life and hold are those of the roster at the start. A node whose newest roster states others is not ready.
Only an attack's span follows the newest roster at once: a seat claims and endorses no other, but for a block that it has inherited. And a renewal keeps its block's longer span if its quorum is of up to 2 s after the roster took effect. That is claimed before any newer quorum that ends sooner, and endorsed for quorums of 10 s more. A block lasts until the last end among its quorums that are not lifted, and the floor keeps its claim so long.
A longer life revives no local decision. A longer span revives no renewal that was complete, and would have run out under its block's span, before the roster took effect.

## Late outcomes

An [**outcome**](../../../docs/credibility.md#late-outcomes) says what a prefix was during a stretch of time. It is a change of the policy by several keys, if the roster opts in, or a finding: a quorum confirmed a prefix that at most f seats then accused.
That finding is claimed after 5 s or, if any did, at the next multiple of 10 minutes. Its stretch begins a day before it, or after the last quorum on that prefix or the 8,192nd newest on any. After an opposite quorum it begins 11 minutes later.
It costs nobody if over f seats were wrong in it, or had accused in the 10 minutes before. Its last 10 minutes were scored promptly, and count only toward that.
It is stated again, on its certificate, for a day and while it judges a verdict: the newest 4,096 that do, and every older one that a seat's debt rests on [`NeededOutcomes`]. After that nobody endorses it, and it is dropped once 32,768 such are held. Outcomes last 30 days. Where they overlap the newest signed one stands, or else the oldest quorum.
A verdict that was over 5 minutes old when it tipped a prefix is scored as if it were 5 minutes younger. Until then a node keeps it, and saves it beside the key within 10 s.

Every fresh seat searches all pages on its own disk for each outcome, 256 KiB a tick. After a pass it rests for 8 s a MiB, 20 s at most, and the next serves all outcomes that came meanwhile. Its heartbeat says up to when it has, once its disk is repaired, and where its list of **finds** ends.
A node reads the list of every seat that has news, the accused first. A round has 16 questions and 4 new links. It is a tick, or 1 ms for every 3 seats if that is longer. For each seat, side and outcome it pulls the earliest signed page, 256 a round. So one honest copy suffices.
A right verdict, and any of a retired key, must also be proved to be in its log, as for a read, 64 a tick. Under a new outcome it is credited meanwhile, until a proof in that log fails. A wrong verdict counts at once, and its page is then compared with the log, to prove a fork. While it is behind, all this gets one tick a second.

An outcome counts once the lists of W seats are read that were fresh 10 s after it came. A **late debt** is a function of the outcomes, those pages and the counts of prompt right verdicts alone, so nothing is scored twice, nothing is saved, and voiding an outcome undoes it.
It is certified and relieved like any debt, and the largest debt stands. Until its outcomes count, a node that has turned fresh bears out the certified late debts.

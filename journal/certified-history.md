# Certification: where the code leaves the model

*Status: partly replaced by [late-certificates](late-certificates.md) and [ceiling](ceiling.md). Subject: blocks.*

[The protocol](../docs/protocol.md) comes from an executable model of one seat, in which a reference to a claim is as good as the claim, and a sweep fetches everything.
These are the choices that real bytes, disks and bounds forced. Unless a figure is given, a choice rests on the argument here and on the tests in `mesh/.../certification`, and no rival was built.

## A vote is state, not an event

In the model a seat gives each endorsement once, so every heartbeat must reach every node. Then heartbeats would need a log and anti-entropy of their own, and one that waits behind a slow fsync with its page would hold a vote up.
Here a heartbeat repeats what has no certificate yet, so only each seat's newest one matters. That costs about 45 bytes for each open claim, for about a second.

## No vouching for ancestry that is not certified

The model counts a vote for a claim as a vote for all its ancestors, which means fetching whatever ancestry a liar names. Here a node fetches a claim only if over f seats vouch for it, and ancestors only of a claim that is certified.
Liars alone can make it fetch nothing. A node that is behind sees the next claim certified live, and then has all before it by hash.

The model needed those votes to carry the history across a change of roster. Here the newest claims go on gathering votes after they are certified, and a roster waits until W of its seats hold the history, so the new seats' heartbeats certify them again.

A certified claim enters the history with all its ancestors or not at all. I first meant to apply its findings at once and fetch the rest later. But after a loss of all disks a liar could replay an old certificate whose ancestors nobody has, and every node would wait for them for good.

## Progress is a finding

The model has blank findings, a horizon in each heartbeat, a saved horizon, and a rule for taking the horizon of f + 1 others. All four are one finding here: the watermark of W seats, certified once a minute.
It merges by maximum, is saved and fetched with everything else, and gives every node the same horizon.

Expiring evidence behind the newest *certificate* would be simpler still, and is wrong: after an outage of all, a liar's trivial claim would expire verdicts before anyone had claimed their quorum.

Each claim also states the floor below which claims are dropped, since a wiped node must know where to stop fetching. Endorsers check it against their own count of certified minutes.

## A log is in reach only past the moment of the clears

The model takes a log to be in reach if its heartbeat is under 5 s old. So in the first 5 s of a cut, liars can top up old clears while the other side renews the block: the second core's D9-quick and J4-island.
Here the heartbeat must be newer than the moment at which the node first saw the quorum of clears. That removes a constant, and costs a lift up to one heartbeat.
For the same reason a seat endorses only a lift that it has found itself, at 21%: at 20% it would have no such moment.

A lift holds its node's watermark back for its first 4 s. Otherwise a node that is cut off just before the certificate could be fresh without a lift that is 10 s old. After 4 s the lift is waiting for something, and makes nobody stale.

## Renewals wait for a budget, not for a timer

The model renews a block when its quorum has moved on by a minute, so a block's last minute can be lost, and needs further rules for the last quorum, for falls and for rosters.
Here every newer quorum joins a queue, and each claim takes 64, or all that have waited 30 s. A small mesh therefore renews within a second or two.
My first rule took a sixtieth of the queue in each claim, which I thought would empty it in 30 s. That share shrinks with the queue, so over 10,000 renewals took more than a minute.

Before the weights change, only the first 64 to 1,024 renewals in the queue are tallied again, by the size of the mesh, because each costs two tallies.
The rest were lost at first, if they needed an accuser that sank or was retired just then (N6-many). Tallying 400,000 at once would stall the thread for many seconds,
and holding a debt back until they are claimed would not serve a retirement. So a node keeps the former weights for a minute, and a renewal is tallied under those too when its turn comes,
without the verdicts stamped since. Only a claim's maker pays for that, and an endorser that would otherwise refuse.

What is left costs a block at most its last renewal, never a block that is live. A node keeps only the 1 to 16 largest falls of the minute. And a renewal in the last second before an outage of all is lost if the mesh returns to a roster that retires its accuser.

## A false finding is read slowly

Checking a finding can cost a tally, 38 µs at 3,000 seats in the prototype, and a claim holds up to 8,192. A liar's claim would cost 0.3 s at each retry.
So a claim gets 16 refusals in a tick, and true findings are free. Only the findings that are certified take effect, but the history keeps the whole claim for an hour:
liars who padded each of their turns to the limit of 512 KiB could make that about 900 MB at 20% of the seats.
So a seat endorses a claim only if it has at most 32 KiB, and 128 bytes for each finding that the seat endorses. That leaves them about 110 MB, by arithmetic, with twice as many turns.

Votes can be padded too. With 48 KiB in each of 599 heartbeats, a certificate that needed them could not be sent, and the seats that held it would have stayed ahead of the rest, which then lack W.
A heartbeat now counts only if W − f of its size fit in a frame: 6 KiB at 3,000 seats. That is from reading, and was not played.
Sending certificates in parts would have needed a buffer for each peer. A Merkle tree over a vote's references is the cleaner cure, and will be needed if 1.8 KiB at 10,000 seats proves too little.

## A late node asks for little

A node that was behind asked four neighbours in each tick for the certificates of their tips: 218 Mbit/s in [one run at 1,000 seats](hearing-everything.md). Each answer was new to it, so it checked hundreds of signatures for each.
Asking only one neighbour at a time would let liars who name rubbish hide the one honest disk that has the history.
The two cases differ in what a neighbour names. One that has something which the mesh lacks names it again in its next heartbeat, and is asked at once. While tips move on, the node asks one neighbour in 2 s.

## A certificate on disk follows the roster

A node saved its tips' certificates when the tips changed. After a change of roster in an idle mesh, the disk then had only the retired signers', for up to a minute, and an outage of all lost every block whose accusers were gone.
A test played exactly this and passed, because one node of the five had happened to save late. It failed when the turns were shortened.

## Renewals follow the size of the mesh

A renewal costs every node three tallies, of about 100 µs each at 3,000 seats. Some 25,000 busy blocks, renewed twice a minute, would take a quarter of a core.
And a quorum that spans nearly a life cannot wait in the queue, so it was renewed again after each certificate. That ended a run of the rig in its eleventh minute.
The wait now grows to 4 minutes, and such a quorum is claimed only if it gains a minute. The price, at 3,000 seats: its block can end up to a minute early, of 70. At 100 seats that is 66 ms.

## Votes under an old roster

Ten seats grow to 16, and three liars keep four honest founders on the old roster, where three are a quorum. Those seven heartbeats were also a certificate of the 16, so every node blocked when the cut healed.
Counting only heartbeats that state the new roster would lose the certificates on disk, if all lost power in the second after a change. So older ones count if they were signed within 2 s of it, and that moment is saved with the roster's proof.
I first allowed the whole overlap of 10 s, and the test voted within it.

By reading, and not played: liars can keep such heartbeats, and show them after the next change of roster, when they are again from before the change.

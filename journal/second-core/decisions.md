# Decisions

Every node weighs the signed verdicts of every reporter for itself. This page says what comes out, and how nodes stay together.

## Support

A prefix's **support** is the sum of credibility × confidence over the reporters who accused it
within the verdict life (10 minutes), divided by the number of seats that count. A reporter counts once, at its
highest live confidence. Guests, waiting seats, retired seats and replaced keys weigh nothing. Clear verdicts and benign
confirmations make a second tally, **clear**, in the same way. Each prefix is pooled by itself: a /24
and a /32 within it have nothing to do with each other.

| state | when |
|---|---|
| `allowed` | the prefix lies within a network on this node's allowlist |
| `block` | always at 21% support, never under 20%; held for an hour after support was last there |
| `local` | this node's own sensor said 0.95 within the life, or 0.8 of a watched prefix, and no quorum has cleared it since |
| `watch` | 1% support from 3 sites, of what has been told. Over 300 seats, a slow attack that under an eighth of the sensors of each site see [stays untold](../cold-verdicts.md) |

The first row that applies wins. A raised `threshold` moves both the 21% and the 20%.

## Two times

All that a node has decided of a prefix is two times: of its newest attack quorum, and of its newest clear quorum.
A quorum's **time** is the latest moment such that the verdicts stamped within one life from then make a quorum, so the order
in which logs arrive makes no difference. The newer quorum wins, and a tie blocks. A block ends a life and a hold after its time.

A quorum that is counted after its oldest verdict has expired gains nothing from a weight that has risen since, a seat that has joined or a roster that has shrunk ([how](../bugs/n1-expired-verdicts-gained-weight.md)).

The times rise in three ways, which `DecisionEngine` lists:

1. **The node's own tally** reaches 21%. In a healthy node this wins the race.
2. **[The decision lane](#the-decision-lane):** more of its private sample hold the quorum than can be liars.
3. **[The edge of the threshold](#the-edge-of-the-threshold):** enough seats back it with notices.

A renewed block's `until` moves on without an event, and may trail the verdicts by [up to a life](telling.md#quiet-once-blocked).
Renewals that have been told are [counted before](../bugs/n6-a-renewal-lost-to-a-fall.md) the seats change or weights fall.
One that no node could count in time [is lost](../bugs/n6-a-renewal-lost-to-a-fall.md#left-n6-quiet): if it was held back, or [all nodes crashed first](../bugs/n6-a-renewal-lost-to-a-fall.md#left-da3).

## Lifting

Only expiry or a quorum of clears lifts a block. Clears short of a quorum do nothing, nor does an
accuser who changes its mind or loses credibility.

A newer attack quorum blocks at once. A newer clear quorum waits 3 s for the accusers' answer, or longer if news is late. Above 300 seats it also waits until they have [said that they have read the clears](telling.md#answering-clears). If the prefix
was cleared once before, it waits 7 s, so a prefix whose quorums take turns every few seconds stays blocked. A node does not wait
as it turns fresh, nor once its lane shows that an honest peer has lifted.

Clears that took over 5 s to gather also wait while **logs that are out of reach** could have outdone them meanwhile, unless they are a quorum without the liars (41%). The node says `stale`,
and still takes the lift from its lane. A log is out of reach if neither its pages nor its author's direct answers go up to when the clears were complete here. Such logs count:

| if since the clears' time the node has | once the seats out of reach are |
|---|---|
| started, or lost the wide majority for seconds | a majority with the liars (over 30%); above 32 seats, two |
| had no such break | a majority with the liars, in a mesh of up to 300 seats |

A seat that has come back since the clears is out of reach until the pages that it names are here. One that has lost its disk since stays so, while any other is away.

A quorum of clears also ends the `local` decisions from before its time, whether or not the mesh ever blocked the prefix. A newer
verdict of the node's own sensor makes a new one. A retry under an `Idempotency-Key` is as old as its first try. After a restart
the node knows its verdicts only by their stamps in its log, so one that a cut kept out of the log until after the clears makes a local decision again.

## The allowlist

[The allowlist](../../docs/enforcing.md#the-allowlist) holds on its own node only; the node still counts and relays verdicts on what it
allows. A block with an allowed network inside it keeps the state `block`, and is listed as the pieces
that are left: `198.51.100.0/24` less `198.51.100.64/26` is `198.51.100.0/26` and `198.51.100.128/25`.

## The decision lane

A node asks the first members of its private sample what has changed in their decisions since its cursor: each about once a second, and
five times as often while its own tally is late. From cursor 0 that is a catch-up. Let *b* be the most liars that those members can
hold, at odds of one in ten billion. Each member counts at its credibility: "more than *b*" is *b* + 1 in full credit, or as much in all as would make 20% of the seats
in a sample of every seat. A node that was away reads no member until it has its peers' weights.

- **A peer attests a state:** the quorum that leads at it, with its time. The node takes a state once more than *b* attest it.
  Were the two times taken apart, liars could second an old clear and keep quiet about the newer attack.
- **Liars can always say that nothing is new.** So the lane shows that the node is current only when more than *b* members are
  current themselves, and have nothing that it lacks.
- **While too few do, it asks more,** up to every seat. It never replaces the silent ones, which would enrich the liars.
  It waits 1.5 s of its own running time before each doubling, and during a catch-up a second more for each answer that its table fills.
  Silence doubles it no further once more than 2*b* members have answered of late.
- **It spares a mesh that is short of CPU.** While most members say that they are late, each is asked no more often than twice the queueing delay, which is at most every 4 s.
  A node whose own ticks are late, in a mesh that queues, also [backs off](../bugs/b1-short-of-cpu.md): it asks each member every 3 s, or about every second if it hurries.
- **A member that is far ahead waits** until others bear it out. If several wait in vain, they are read again from the lowest prefix.

## Fresh, stale and partial

One measure decides: how long ago the node last held all that there was to decide, by its own tally or by the lane (`lag_ms`).
That is never later than the oldest thing that it still waits for: a lift, or the held-back verdicts of so many silent seats as could block a prefix that has just turned warm, or the last seconds of over 1% of the seats that have fallen silent.
Such a wait counts from when the node was last current without knowing of it, and 1.5 s more if that was by its own tally. Its peers hear the same lag. A wait that is dated back beyond a time at which the node was current changes only what it says, and not how it runs.

| it turns | when |
|---|---|
| `fresh` | that is under 5 s, it has the newest roster, and it is assured |
| `stale` | that is 8 s; or no wide majority has answered it directly for 9.5 s; or it has been `syncing` for 30 s without progress, or for 10 s with links to only a minority, or for 10 s since it first held its peers' decisions; or its [clock has jumped ahead](threats.md#clocks), until its sample has borne its time out |

A **wide majority** is more than (*N* + *f*) / 2 of *N* seats, where *f* can be liars: 60% at most. Two of them have an honest seat in common, so liars cannot give one to each side of a cut.
A node is **assured** while a wide majority has answered it within 9.5 s, and it has been current within 30 s. After a start or a break it must also hold all that is held by more than *b* assured
members, or else by a wide majority, whose pages it must then have counted too. If it had kept up without a wide majority, assured members [count only from 5 s after that ended](../bugs/pa2-fresh-on-the-larger-sides-word.md). It gives up on as few logs as can be liars', but only while the member that claims them answers it. With only a bare majority in reach a node decides, blocks and repairs as ever, but says `stale` and takes no confirmations.

Apart from that, its evidence is **partial** from its start, and from when it has not held most logs whole for 8 s, until it and its weights
have caught up. Meanwhile it finds no quorum by itself, and [says so beside `support`](../../docs/runbook.md#partial-evidence). So does every node that is not fresh. After a restart of the whole mesh
nobody is current, so nodes must take in the evidence, and [tell what was held back](telling.md#after-a-restart), before any is fresh.
If most of its sample are as late as it is, a node is `stale` from 8 s but goes on blocking for up to 30 s of lag. Meanwhile its own tally lifts only once all but a harmless few seats have answered for themselves, and their logs are here ([why](../late-mesh.md)).
One that has given up, or has just started, begins to tally among such peers at up to 22 s of lag, once it has been in touch for 10 s and has all their pages.
A stale node shows its peers' blocks as soon as it has read them, even if it has never been fresh ([B1](../bugs/b1-short-of-cpu.md)).

## Recounts

Evidence lasts 11 minutes, and a hold over an hour. So a quorum can be acknowledged and then grow too old for the evidence while nobody is deciding.
Each node keeps the time up to which it has **counted**: it holds every quorum that was complete by then. Being current moves that on, and so does holding all that more than *b* members hold who have got further.
If it is over 25 s old (longer with a shorter life), the node has a **gap**, and does not say `fresh`. A node that returns to a running mesh closes it by the lane at once.

Otherwise, once it is tallying again, it **recounts** (`core.recount`). It reads every seat's sealed pages from a life before the gap, as one chain, held-back verdicts included. Up to 300 seats it takes the last 10 minutes from its evidence where it can. It weighs them at 21%
on the weights of the present, or those that they have since risen from, and the roster in force, or a larger one if they expired under that. What it finds it only backs with a [notice](#the-edge-of-the-threshold), so all connected nodes take it or none does, unless more than 2*b* members hold it and some have [inherited](#when-the-roster-changes) it.
A holder has 3 s for each log. If many logs are given up it begins again, and if many seats were absent it [counts again](../bugs/r4-pages-that-liars-hid.md) as they return.
It withholds a lift, and says `stale`, while absent seats may be the only honest holders of accusations that outdo it, also if the block comes here only later. So does [the tally](#lifting).
But a recount makes a lift that [was owed](../bugs/v18-a-true-lift-waits-for-absent-seats.md): clears that need no liar had led for 10 s, in the pages that it has read.
Otherwise it blocks and lifts as ever meanwhile. [The journal](../bugs/y1-expired-untallied.md) has the cost and the limits.

## The edge of the threshold

Nodes learn credibility each for itself, so one may see 21.0% where another sees 20.9%. If too few block for the lane to spread it, they settle it with
**notices**, which travel in their pages. A notice names a prefix, a stance and a quorum's time. It is never evidence.

1. A node whose block no more than *b* members hold after a second shows it to them.
2. A seat that lacks a quorum which a peer holds, and sees 20% or more, backs it with a notice after a second.
3. Every seat that hears a notice and sees 20% backs it too, unless it sees 22% and so knows that the others will get there by themselves.
4. Every seat backs it once its backers' credibility comes to 20% of the seats. It holds it at 41%, or once twice as many as can be liars, and one more, have backed it in full credit.

A node that is neither fresh nor tallying takes no part, since it may have missed a roster. Either all connected honest nodes follow or none does, and none follows unless an honest node has seen 20%. The same steps settle
lifts, and when a block ends. In steps 2 and 3 a node uses each seat's highest weight since the prefix's last verdict of that stance came, going back 20 s at most. It counts a seat
that was proved in that time to have forked as if it had given a certain verdict, since it may have given one to someone else.

A seat that cannot write takes part too. While at most 60% of the seats write, it sends its notices straight to every seat.

## When the roster changes

The weights of a tally and its count of seats come from one roster, the one now in force at that node. That holds for verdicts, notices
and the lane. So live verdicts can make a quorum, or cease to be one, when seats join or leave. A block that the mesh has made stays.

A notice names the seats under which it is given, and counts under no others. A node answers only those in the lane who have its seats.
One that learns of a change late marks what it has taken since as **inherited**, on its disk too. It still enforces such a row, but does not vouch for it, by notice or in the lane,
until more than *b* members vouch for it or a wide majority hold it. The roster says when a seat joined, and a step of the node's time is allowed for. A retired key is taken to have counted until most
members last answered under the old seats; if it was retired while the node was down, all rows are inherited.

A node that was away when such a row began takes it from more than 2*b* holders (in a sample, at most half), and inherits it too. A new seat does so only if no older seat in reach lacks the row, unless that began before it joined or its recount finds the quorum.
A node also notes how many more seats the verdicts of each block or lift would have borne at 21%. If no more have joined, and all the keys still counted then, it vouches for that row again once it is denied or has waited 4 s, with the time that it noted.
An inherited row is withdrawn whole, with the quorum that it has overtaken, and the members' rows take its place. If it began after the change, more than *b* current members that lack it suffice, leaving out those that are still recounting. Otherwise more than *b* that hold the other stance do.
If a member still holds it, and it is dated well before the change, the node must then be assured anew.
A node that was over 1 s late says `stale` while it holds such a row that neither its evidence nor its members bear out, and those who lack it or have yet to answer are enough to have it withdrawn. It does not for a row that it made while [nearly all seats were as late](../bugs/n7-stale-at-a-late-roster.md), nor for the first 2 s if a wide majority were.
If members bear out its stance but most of them not its time, it takes theirs, though none so early that only liars may hold it.

Nodes change within a moment of each other, so a few may find a quorum of the old roster that nobody else can back. A node **withdraws** a block or
a lift if, with itself, no more than 2*b* have been seen to vouch for it, its evidence no longer reaches 20% (22% at a guest, whose claims nobody hears), and for 4 s most members have denied it. Only a member that was there to learn of
it can deny it. This is the only case in which a node takes a decision back. It also covers a node that has gone by an old `roster_file`, and a
liar's deciding vote that a power loss has taken from everyone. For a block of the last 5 s before it stopped, a node that is starting needs only more
than *b* to deny it, so that an outage does not put that off until it is fresh.

More than *b* holders make a node take a row, but show only that one honest node has held it. So that row is checked too, and only members that are current deny it.
It is marked as inherited if those who vouched for it cease to, or turn out to weigh too little.

A row that was borne out is doubted again while more than *b* members hold the other stance, as after a renewal that one node alone has found. Only members that are current and hold that stance deny it.
So it is while most members do. The lane takes in more members while a row is opposed, cannot be carried, and too few deny it.

Members that have been away, and have not been `fresh` since, lack a row whether it is true or not. So one that was borne out, or came from the disk, [stays](../bugs/ca4-denied-by-those-who-were-away.md) while no more than *b* others lack it
and those out of reach could make its holders enough to pass it on. Its holder says `stale` meanwhile.

What is left: a quorum stays with its holders alone until it expires, if half the seats are down or have lost their disks since its
verdicts, and so cannot deny it. Liars who attest it to another node each time that a holder is about to withdraw can pass it on, and each node then holds it for seconds.
A node that is cut off takes rows from the sample of the roster that it has for 8 s more, or longer in a slow mesh. So seats should not count within that time of being published.

## Limits

- Agreement assumes that two nodes' tallies of the same verdicts differ by at most a point, and that honest nodes with 40% of the seats
  are connected and have caught up. Nodes [keep their weights in line](credibility.md#how-far-nodes-differ). One whose weights are too low
  follows by the lane. One that has missed a fall [can block alone](credibility.md#limits).
- A liar's pages that it gave to no witness can be lost to a node. That node gives the log up after 8 s without a page or 24 s in all, which is one budget for all logs of a catch-up, and leaves it out of its own tally and its `support`
  until it has got as far as its sample had. Both the claims of pages and the logs that may be given up are weighed by credibility.
  While it waits it makes [the blocks that the log could not undo](../bugs/f1-a-log-seconded-after-a-cut.md), and no lift.
- At the edge, a seat that has just fallen or forked keeps its weight for 20 s on prefixes that have had no verdict since, for the sake of nodes that counted it a moment before. A later verdict gains nothing from that weight, and [takes nothing away](../bugs/s37-a-later-verdict-undid-a-block.md) for 10 s. A node that alone counted it with a later verdict withdraws.
- A node takes no weight beyond what more peers attest than can be liars, sunk ones included. If only a bare majority answers and they disagree, a node that was away [decides nothing](../bugs/d3-heads-not-credibility.md) until more do.
- A node also leaves out a log that it has followed further than most of its sample that answer, and cannot pass on. A vote in it can decide at that node alone until its next poll of heads, and is then withdrawn in seconds.
  More than *b* denials suffice for that. So do nodes that liars have had take it by the lane meanwhile ([W3](../bugs/w3-copied-lone-block.md)), once most deny it.
- The lane only spreads what others have found. A mesh in which too few nodes have whole evidence finds no new block.
- Opposite quorums within seconds of each other can part the nodes for as long as a lift waits.
- A node holds at least 2,048 notices of each seat, and a seat has no more open. Further agreements wait until earlier ones are carried, or are 10 s old.
- Unless a [recount](#recounts) begins it, an agreement must begin within 11 minutes of its quorum. It may end for as long as the hold lasts. So liars who hold back their notices can have a prefix that
  reached 20% blocked or lifted that late. If most nodes have restarted since, the few that hold it withdraw ([L11-restarts](../bugs/l11-restarts.md)). A lone decision that a node found by itself is no longer checked after 11 minutes.
- Liars can make every seat back a prefix that is between 20% and 22%, or whose support is ending. That costs one notice for each seat, of 6 to 11
  bytes for a /24, and blocks nothing under 20%.

## Where the evidence is kept

In memory, for 11 minutes, and nowhere else. A verdict on a busy prefix takes about 5 bytes. A prefix with a single
verdict takes 13, or 17 for an IPv6 /64. A node that starts fetches it all again from the logs' witnesses.

Each seat has a **quota**: its equal share of a million told verdicts a second, of which it can save up 150 s. A verdict on an
IPv6 prefix counts double. Up to 100 seats the allowance is the tighter limit for IPv4. A node answers 429 when three
quarters of its quota are used, and keeps the rest for what it has held back. No node takes a page that is over it.

So a seat of 3,000 can make each node hold 3.6 MB. All the liars that the promises allow for can make it hold about 2 GB, and their
guests 1 GB more. The heap grows only as it must, up to 4 GiB.

A `watch` may end up to a twelfth of a life late, or later while a flood has swollen the evidence. Asking for the prefix corrects it.

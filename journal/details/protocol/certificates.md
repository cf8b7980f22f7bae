# Certificates, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/certificates.md), [as they stood](README.md) at `eb5c5eb4`.

1. Every 250 ms a public hash shuffles the seats. The first sends a **claim**: all that it has found, and the names of its newest certified claims.
   The longer a block or lift waits for its certificate, the more seats may claim, up to 64, and about two of them do [`Turns`].
   Between two turns come two **spare turns**, each for one seat and its newest 128 blocks. That seat uses it only if the mesh is prompt and nothing is overdue.
2. Each seat **endorses**, in its heartbeats, the findings that its own evidence supports [`Endorsements`]. It also **names** its newest certified claims there.
3. A seat that sees W − f seats vouch for a finding within 14 s of its claim says that it has **counted** it [`CountedClaims`].
4. A finding's **certificate** is the heartbeats of W seats that have counted it, or of W that endorse the whole claim, or of W − f that name it [`Backing`]. Of these, W − 2f must not have forked, so they hold 20% of the weight [`SignerCount`]. Anyone can check it, and it covers its claim's **parents**, the earlier claims that it names.
5. Liars can complete a certificate at one node alone. So a claim's parents also include what W − f seats have counted, and a seat accepts a parent that 20% of the weight has counted. Liars move a count by f at most, so the next honest claim covers all that they could ever complete.

**Catching up** is one path, after a start, a wipe, a cut or a pause: read heartbeats, fetch the claims that they name, and fetch those claims' ancestors by range [`ClaimFetcher`]. A node that lacks a closing's claims first asks the same seat for its certificates, so that it takes the whole history at once. While they keep coming, a stale node reviews none of its pooled prefixes.

A node is **in touch** while it holds the claims and pages that W heartbeats of the last 10 s name. One that could not name all does not count, nor one whose seat has lost the claims beside its key [`SavedHistory`].
It is **whole** once it has swept since then. Only then does it claim, endorse, and state a **watermark**: every block that was due by this time is certified. [Freshness](freshness.md) says how a seat knows that, and when a node is `fresh`. Only a fresh node takes confirmations.

## Corner cases

A block or lift is overdue at a seat once it has waited a round there. Further clears of a block that is lifted begin that wait anew.
A **round** is twice the age of W heartbeats, or twice the time that a claim takes from its turn to its certificate, if that is more. That time is the lesser of the last two, of claims that were the newest when they were certified, within 10 s.
*Threat:* in a late mesh claims pile up, each heartbeat refers to all of them, and that makes it later. *Rule:* a seat claims only in turns that are a third of that time apart, up to 1 s, or two thirds of the heartbeats' age. If such a turn falls to a silent seat, the next one counts. A claim lists its blocks first, since seats differ on the rest, and a mask is long only after its first hole. It uses a spare turn only while that age is under 750 ms, and either that time is too or no claim is in flight [`ClaimPace`].
Renewals of blocks wait in a queue, of which each claim takes 64, or all that have waited 30 s: at 3,000 seats 16, and 4 minutes. They are tallied at their turn, and after a change of weights, up to 1,024 a tick.
One that would expire in the queue, or whose block would, is claimed at once, unless it gains under N²/150 ms, or a minute at most. That goes by the mesh's time, and is checked again every 10 s. From then on it holds the watermark back, as a block does.
A claim also states the floor below which claims are dropped, which endorsers check against their own history.

For 10 s from a claim's turn, a whole seat that accepts its parents, and has all its ancestors at hand, endorses the findings that it bears out or holds a certificate for; only the former count against padding. It stops once other claims have certified them all. It repeats each endorsement or count for at least 2 s, unless it names the finding or a child.
A maker lists what W − f seats have counted for 20 s from that claim's turn, or from the last certificate that it was sent for it. If W seats do not name that within a round and a heartbeat, and no child covers it, the maker adds a progress of 0, which seats endorse for that reason. A ballot is open for 30 s, or until a certified child covers its claim. An uncertified claim is kept while open ones build on it, up to 2,048 claims or 64 MiB.
A vote has 4 KiB, or 2.7 at 3,000 seats, two thirds of it for what it names. Old claims that nothing names, if over 4 or a quarter of a vote, are joined by a claim of progress, new or not. A claim of other findings joins them too, so their number adds a progress to it only a round and a heartbeat later.
A vote that cannot name them all names the newest history of the last 10 s that it can, with one claim standing for all that it covers. It states that time and the watermark of then, and counts as of then. With none, it says that it is **cut**, and begins with another every 2 s. A cut vote brings nobody in touch. So a seat whose vote is cut claims and endorses a progress of 0 even if it is not whole, and such a claim counts as no certified minute. Counts with long masks go first, the oldest first, and each for 2 s. If its counts and endorsements do not all fit, up to half the room goes to the older ones, a long mask being cut to the run that has most of it.
Nobody endorses a claim that is mostly padding, and a heartbeat counts only if W of its size fit in a frame. A certificate that has outgrown a frame is served in parts.

A node that is not behind asks a linked seat for a claim that it endorses, if the relay has not brought that in 1.5 s. It asks for one claim a heartbeat, and one seat in 1.5 s, each once. The answer has its maker's signature, and is checked as if relayed.
To catch up, a node fetches a claim that over f seats vouch for, and asks a neighbour for the certificate of what that one names: after 0.5 s or the congested gap, up to 2 s, and further neighbours half a millisecond a seat apart.
A node that is merely late, in that its neighbours' claims move on, asks only once in 2 s. A node saves the certificates of its newest claims within 5 s of their turns, and sooner under 100 seats; of one over 32 MiB, one part. A young one waits for the next save if the newest covers its parents. An answer leaves those out too, if they are under 1.5 s old. A start counts its own disk like any peer's word. But a node with no proof of a roster, whose older certificates count, holds the newer ones too, and counts them once it has a proof.
The claims, their certificates and the proofs of seats' forks are saved in the data folder and beside the key, and a start takes the union. Claims are synced just before the certificates that need them. A seat whose copy beside the key is lost or damaged has **forgotten**. Its vote says so, across restarts too, and brings nobody in touch. That ends once it is fresh, or holds what all seats of the newest roster name, or an operator vouches for it. A new key that finds a data folder takes over the copy beside its seat's last key, with that word, and its saved time.
A seat vouches for nothing while neither folder takes writes. While one does not, the older certificates there stay.

A heartbeat names the listed seats that its signer knows to have forked. A node that lacks one of those proofs does not hold what that heartbeat names.
A new lift holds a seat's watermark back for 4 s, and then for as long as any seat could prove it: it needs no liar, or the newer accusers and the logs that have been out of reach for 4 s are under 21%. Seats can differ on that, so it ends once the lift's wait is certified. A claim ends with up to 512 waits, of lifts that its maker cannot prove, and that were reviewed 4 s or more after they were found and the seat came in touch. Half of a tick's reviews go to the lifts whose quorums have moved on in the last 4 s. If a vote cannot name all, the watermark is left out.

A quorum never counts if the mesh's watermark had passed its life by 10 s before it came in reach. Over 70 s without a certificate are an **outage**, which counts neither toward that nor toward the expiry of evidence, but does for scoring.
The lift of a block keeps beside the key a copy of its clears, its newer accusations and which logs have been in reach, for as long as its block lasts, or for a minute once it may lift. Evidence expires behind the certified progress, and claims and debts over minutes that have a certificate. Nothing expires by the clock alone but a block.
A quorum whose life had ended when a roster took effect counts only if the roster before bears it out too, and a node that has started since leaves it to the others to find. Until it is first fresh, and for up to 4 s in touch, a seat claims and endorses no quorum before its refill is scored and those debts are certified.
When weights change, quorums are tallied again at once. Watches follow at a twentieth of a core, which among 3,000 takes up to a minute [`Passes`].
A prefix whose repeats keep calling for tallies waits up to 1 s for the next. Confirmations share 512 MiB. Once half is taken, a node refuses them with 429 beyond half of its seat's share, which is 524,288 / N and at least 1,024. Once all is, nodes drop those beyond a share.
The roster states the memory for evidence, and an author keeps to the quota that follows from it [`EvidenceBudget`]. Readers admit more, so that a page stays valid under any later figure. But the evidence holds each reporter to what its quota gives in 12 minutes: the newest whole minutes that fit, whatever order its pages came in. A quorum that needs an older one ends as if its key had forked, and no node is partial for that.
An author keeps to the quota of the roster that it has in force, and may learn of the next an hour late. So a share falls only once that hour is behind the horizon, and a node saves it beside its key [`EvidenceShares`]. A node that has missed a roster, or saw one take effect over 10 s late, doubts its shares for that hour: it treats a minute beyond a share as one that it had no room for. So it does for what is stamped before a conversion. `LowerQuotaTest`
A liar could flood its lies out of the evidence before they are scored. So a seat that has more than its share stamped within 12 minutes owes the most that a seat can, at each node that has no such doubt [`Retention`, `Estimator`]. No honest seat writes so much. `FloodTest`
The evidence may take three quarters of the heap, and a node with less than [the roster's figure](../../../docs/sizing.md#floods) does not start. Past that, reporters without weight lose their minutes, and then the oldest go: those that are past their life, and others only if those free under a twelfth. A node that has dropped any other is partial until its life has ended by the clock, and that log is out of reach for a lift. Its watermark waits for [a recount](freshness.md#watermarks).

## Old data

A first start [converts](../../../docs/upgrading.md#what-a-first-start-does) the folders of an earlier release before it opens a link [`Migration`]. No message, count or timer serves an upgrade. What stays of disk versions 6 to 8 is data:

1. An **old page** keeps its bytes, number, hash and seal, and links only to the page before. The first new page follows the last old one. Old and new pages fork as any two do. An old page is no evidence: gossip takes it, and all before it, for expired.
2. A proof goes down old pages header by header. Over f witnesses that vouch for one, two at least, cut that short and cross gaps. A witness vouches only for old pages that it held at the conversion, or has proved [`Waypoints`].
3. A last seal becomes the tail. If the data folder lacks its page, the author fetches that before it writes.
4. Blocks, lifts and debts had no certificates, so they are saved beside the key as the seat's own evidence [`CarriedFindings`]. It claims and endorses them, and its debts stand in for certified ones. It enforces those blocks, and states no watermark, until they are certified or under W − f seats lack one. It forgets all this after 3 minutes of progress.
5. A seat that comes with neither its old data folder nor the merged heads has lost its marks, and has forgotten. What all seats name ends that only once some progress is certified.

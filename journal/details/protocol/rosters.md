# Changes of roster, in detail

The corner cases and numbers of [these rules](../../../docs/protocol/rosters.md), [as they stood](README.md) at `eb5c5eb4`.

A **term** is a roster with the seats that count at some date. The old term is sealed, hands over all that it has confirmed in one **closing**, and only then does the next begin.
The words N, f and W are [the protocol's](../../../docs/protocol.md). [`model/rosters.pml`](../../../model/rosters.pml) checks the rules on logs and rivals.

| step | who signs | what it shows | class |
|---|---|---|---|
| seal | W seats of the next term | They are ready, so nobody acts under an earlier term again | `Seal` |
| closing | W seats of the old term | It has all that they confirmed | `SignedClosing` |
| proof | W seats of the next term | They hold that closing, so the term is in force | `TermProof` |

Each is a set of signed words that anyone can check and pass on, so liars cannot show a step to some nodes only. Seals and proofs merge by maximum. A node that has missed several changes needs only the last proof.
Posts and certificates pause from the seal to the proof, for about a second in a healthy mesh. Nodes stay `fresh`, and enforce new quorums as `local`.

## Which roster follows

**Threat.** An operator publishes a stale draft, which undoes a retirement.

**Rule.** A roster names the last 16 signed rosters that it was made from, and carries every handover of the enrolment keys. It follows another only if it has all of that one's. Of two that wait, the higher version wins, unless it lacks a retirement or a handover of the other. A seal or a proof replaces a rival that only waits.

**Class and test.** `Lineage`, `Membership`; `RivalRostersTest`.

## Ready

**Threat.** The mesh seals for a roster that cannot take over, and stops.

**Rule.** A seat says that it is ready while it holds what W old seats name, and hears enough old seats that could sign a closing. If over f seats leave, it must also hold the logs that it will keep. A key that is to be replaced speaks for its seat, since a machine runs one key at a time.

A quorum that formed during a cut may be none under the next roster. So a seat is ready only while it is fresh, or has heard W old seats for 10 s.

A sealed seat states no watermark. So while a seat is current, it is ready for a further roster only once it is unsealed, and the mesh's watermark has passed the last change.

A retired key weighs nothing and writes nothing from the moment that its roster is known. It keeps its links and its vote until the proof, since the closing may need it.

**Exception.** A mesh's first roster closes nothing: W ready seats are its proof. A mesh that first starts on a later version needs W of the founders' first keys to say that they know no proof, and its own seats sign the closing.

**Class and test.** `RosterChange`, `Directory.admits`; `RosterChangeTest`, `RostersInARowTest`, `NewSeatsPolicyTest`.

## Seal

**Threat.** The old term goes on behind a cut, with liars on both sides.

**Rule.** A node that holds a seal syncs it beside its key. From then on it signs no page, gives no receipt, endorsement or watermark, counts no further vote as its own, acknowledges no change of the policy, and does not say where a log ends. Every receipt, answer and heartbeat states its term, and counts in no other.
Any W old seats include an honest one of the W that sign the closing, so the old term confirms nothing more.

**Exception.** A node with no proof acts as sealed, unless its roster is the first. It asks a random seat for one in each tick, and from 2 s after its first link once in 2 s.

**Class and test.** `Seals`, `Membership.isSealed`; `ThiefAcrossRostersTest`, `SealTest`.

## A lost seal

**Threat.** A seat signs a closing, loses the folder beside its key, and gives receipts in the closed term.

**Rule.** It acts as sealed, signs no closing and is not fresh until N - W + f + 1 other seats of its term have no seal that it lacks. Those include an honest one of any W that signed with it. Seats that are asking themselves do not count.
Their heartbeats must be from 5 s after its start, since a closing takes consents for 4 s, and a word on a rival counts for as long. A new key has its empty tail, so a first start asks nobody.

**Exception.** It also goes on once every other seat has answered with no such seal, or on an operator's word.

**Class and test.** `LostSeals`; `ForgottenSealTest`.

## Closing

**Threat.** The next term's quorums need share no honest seat with the old one's, so a thief could replace an acknowledged page, and a block or an allow could go missing.

**Rule.** Every 250 ms a public hash names a maker. It proposes a row for each log, its newest certified claims, and the digest of its policy. A sealed seat consents if all of these hold:

- It holds those claims, and they cover all that it holds. It first waits up to 1 s for the votes that were under way, and up to 2 s while a neighbour names a claim that it lacks.
- It has had that digest since it sealed.
- It has lost none of its files beside the key.

It excepts each row whose head is off its line or below what it has pledged. Each row needs W consents.
A seat that has rebooted may have been put back. It excepts its own log if it has seen a sign of that, or if W - 1 others are not most of the others, as among three or five seats.

**Exceptions,** from 3 s after the seal:

| case | the row | afterwards |
|---|---|---|
| Over f seats say that they have pledged a page which the others cannot get. If fewer do, the rest are W | lists it as **beyond** the head | Nobody pledges more of the log, or ends it, until its line has passed through that page |
| The key has forked, or a guest's place is in dispute | **closes** the log, at or above the signer's final head | It has no known end, and nobody pledges more. W marks of the old seats still prove a later page |

From then on the claims need cover only what the seat held when it could first sign, since liars can go on completing certificates.

**Class and test.** `Handover`, `ClosingRows`; `TakeoverTest`, `ClosingTest`.

## Switch

**Threat.** A new seat, or one that was away, denies what the old term confirmed.

**Rule.** A seat of the next term signs the closing once it has seen the W consents, and has synced its claims. A node that takes the proof does this:

| of the closing | the node |
|---|---|
| heads | counts them as its own pledges. They are not final, since two closings of a term may differ in pages that nobody acknowledged. It takes them from its first proof of the term only |
| claims | takes them as certified, and drops what neither they nor the present seats vouch for. It does not vote until then |
| policy | counts as having lost its policy until it has had that digest, if its key is new or seats have left |

Authors ask anew for the receipts of what is in their tails. The data folder has a copy of the proof, the seal and the closing, so a seat's next key can go on from them after all old keys have stopped.

**Class and test.** `HandedOverLogs`, `HistoryReplica`, `Policy`; `TakeoverTest`, `NewKeysForAllTest`, `KeyReplacementTest`.

## Rivals

**Threat.** Seats have signed closings for two rosters. Liars complete both, or leave both short.

**Rule.** A seat always moves on to the seal of a later term. If it had sealed for an earlier one that has not begun, it consents only once W seats of that term say that they have sealed for the same later one, and never began theirs. If one of them did begin it, that proof spreads, and that term is closed in its turn.

**Exception.** Seats that have sealed for a roster which does not follow the one in force stay sealed until a third roster does.

**Class and test.** `RosterChange.mayClose`; `SealTest`.

## Force

**Threat.** Over 40% of the seats are lost for good, so no closing can be signed.

**Rule.** The enrolment keys sign one version as **forced**. All but f of its own seats then sign the closing, and for 10 s any objection holds it up. The keys that it gives up lose their links at once, and their logs are closed. What only they had confirmed is lost.

**Class and test.** `Forced`, `Closers`; `RosterChangeTest`, `TakeoverTest`, `NewKeysForAllTest`.

## What these rules do not cover

- A node that has missed a change, and meets only liars who own W keys of its old term, is misled by them. So are new seats that meet nobody else.
- A seat that was put back to before its seal counts as one of the f. If every honest signer of a closing loses both folders, and all seats of the closed term then meet only each other, that term runs again.
- Liars who have held their votes back can complete a certificate at one node after the closing is signed. That node drops it at the switch, and is stale for a moment. A quorum that it certified is counted again, under the new roster.
- If the next term's seats die after the seal, or a thief's rival pages are all lost while the liars are silent, only a forced roster goes on.
- An acknowledged page of a log that is closed stays disputed if the same roster retires seats that had marked it.

## Guests and retirements

A sponsor confirms an invitation once two other seats, or W − 1, offer its digest.
A node goes by the first invitation that it sees for a place, and asks all seats in turn for theirs, by [the route](route.md). It **settles** on one that W hold, or over f have settled on. It keeps both beside its key. Until then it asks again after 2 s, doubling up to N s [`GuestPlaces`].

A new key begins its marks at what its disk proves.
A seat fetches the logs that it will hold under the newest roster, and its heartbeat says while it lacks any. A node refuses an operator's roster that retires running holders of a log unless one that stays runs and does not fetch, or 3 if over f still fetch. While all running holders of a log fetch, it refuses to retire any running seat. For up to f leavers, or one, one copy is enough.
A seat that has lost its list of receipts, or finds its tail to be an old copy, bears out no end of a log until a poll has shown one without it, or no seat has more.

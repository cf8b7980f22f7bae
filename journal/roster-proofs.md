# A roster takes effect by a proof

*Status: partly replaced by [seal-and-handover](seal-and-handover.md). Subject: rosters.*

## The problem, and how we knew

In the second core a roster counted as soon as it was known. Seats that counted before they ran stopped the mesh, or were [fresh on each other's word](bugs/v8-new-seats-fresh-on-their-own-word.md).
The third waits until W of the new seats are ready. But liars can be ready in one heartbeat and not in the next, and only the newest spreads. So "I have seen W" is not the same at all nodes.

## Options

Only the last was built. The others fell to these arguments.

| option | what happens |
|---|---|
| Each node counts heartbeats | W − f honest seats and the liars switch one node. The others never see W |
| Also follow f + 1 seats that have switched | Up to f honest nodes stay apart for good |
| Keep the W heartbeats as a proof | Sound, but a liar's heartbeat can be 48 kB: 29 MB at 3,000 seats |
| **Sign readiness apart, inside the heartbeat** | About 70 bytes a heartbeat while a roster waits, and a proof of 130 kB (arithmetic). Anyone can show it |

A *term* is a roster at a date. Proofs merge by maximum, so nodes converge on whatever any of them holds.

- **Terms are ordered by seats made, and then by version.** With the version first, the captured founders of a mesh that has grown could prove the newest roster as of the founding day.
  The price: a seat that counts never waits again, whatever date it is given. It can only be retired.
- **The first roster has a proof too.** Otherwise a new seat, whose only file is a roster that waits, could not tell that from a founding. A node without a proof is not fresh.
  It helps to found a later version than 1 only after 2 s of asking, and if most of the oldest seats say that they have no proof either.
- **The proof is kept beside the key.** In the data folder, a wipe would let old seats show their old proof, which looks like a growth that never started.
- **A new seat waits in the directory too.** Otherwise seats that never start would be most of the witnesses.
- **The mesh's change** is dated by an honest stamp in the proof, or by when W seats last said that they had not changed, if that is later. So liars cannot end the overlap by showing an old proof. See `RosterChangeTest#anOldProofBegins*`.

Digests are flooded, and content is pulled. A roster of 3,000 seats on each of some hundred links would be tens of megabytes from every node (arithmetic).

## Room for policy keys and settings

A roster may hold up to 256 signed lines, `settings` in its file. They are written after a 0 in the version's place, so a roster without them keeps its bytes and signatures.
Every edit carries them on, and no rule reads them yet. They would take effect with their roster's term. A release from before this refuses such a file.

## What is left

- Two different rosters of one version are not reconciled. A later one ends the split only if it can follow both.
- A guest's place that a liar gave to two keys stays with the first that each node saw, as before.
- A machine that has lost the folder beside its key too, and reaches only a wide majority of an old roster whose keys are not retired, goes by that roster. That is L16.
- Nothing here has run above 80 seats.

## The second core's bugs

| bug | now |
|---|---|
| V8, L12 | `RosterChangeTest#newSeatsThatStartLate*`, `newSeatsThatReachOnlyEachOther*` |
| L16 | A limit: `RosterChangeTest#nodesThatAreCutOffWithMost*`. After a wipe: `capturedFoundersCannotBringBack*` |
| Retired seats went on by themselves | `RosterChangeTest#retiredKeysLoseTheirLinks*` |
| Papers outgrew a frame | `MemberRecordsTest#moreRecordsThanFit*` |
| One place for two keys | `MemberRecordsTest#aPlaceThatIsGivenToTwoKeys*` |
| TW2, N7, I4, PA1 | Not ported here. They are about tallies at a change |

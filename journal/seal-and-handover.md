# A roster is sealed and handed over

## The problem

A roster took effect once W of its own seats were ready. The old one could go on behind a cut, and nothing handed over what it had confirmed. Pages, certificates and the policy each had a patch of their own: takeovers, farewells, an outgoing roster for 10 s, an emptied history, and doubts.

Each patch had a hole, and testers on real processes found them one after another.

| bug | what happened |
|---|---|
| [retirement-makes-forgery-final](bugs/retirement-makes-forgery-final.md) | A thief replaced an acknowledged page, on its holders' disks too |
| [growth-both-sides-fresh](bugs/growth-both-sides-fresh.md) | Two rosters were `fresh` with different blocks |
| [growth-makes-forgery-final](bugs/growth-makes-forgery-final.md), [replaced-holder-backs-forgery](bugs/replaced-holder-backs-forgery.md), [retirement-hides-policy](bugs/retirement-hides-policy.md) | Each fix named a case that it did not cover |
| [silent-seat-bars-takeover](bugs/silent-seat-bars-takeover.md), [added-seats-stale-first-start](bugs/added-seats-stale-first-start.md) | The patches stopped meshes that had lost nothing |

## The options

| option | why not |
|---|---|
| Wait for more unheard seats | Tried twice. It stopped writes with no liar and no cut, and left two variants of the loss |
| One seat at a time, as in Raft | Each step still needs a handover, and a site of 75 seats takes 75 |
| Both rosters sign, with no closing | Retire the five honest holders of a page, of ten seats. Both sign, and the five that stay make a forgery final |
| Each old seat signs its own marks | No agreement is needed, but it is 120 kB from each of 1,800 seats, and a liar's marks cannot be checked |
| **Seal, one closing, switch** | Chosen. [The rules](../docs/protocol/rosters.md) |

## What the model and a second reader changed

`model/rosters.pml` came before the Java. A model that wrote none of the rules attacked them twice.

| first draft | what was wrong | now |
|---|---|---|
| A closing's heads are final | Two closings of one term can both get W consents, and differ in pages that nobody acknowledged. Liars could show the longer one after the mesh had made a rival final | They are pledges |
| A seat consents to all of a closing or none | Each liar spoils one round with one page | Exceptions by row |
| W new seats are ready, and then W old ones sign | A machine runs one key, so at most N − W keys could change at once | The old key speaks for its seat, and the closing reaches the new one through the data folder |
| A sealed seat gives no receipts | It must not say where a log ends either. The model finds that in 204 states | It says nothing |
| A seat seals for one roster only | Rivals split the seats for good: 1,172 states | It moves on, once W seats of the passed-over term have. Without that wait both run: 641,761 states |
| Marks keep their signed headers, so that a lost page can be shown | It adds about 105 bytes a log to the file that every receipt syncs, and still cannot prove that one head follows another across lost pages | Over f words list the page unseen. With at most f the rest are W, since N − 2f ≥ W |
| A log that cannot be agreed on is closed after a timeout | A slow seat would then cost an honest author its key | Only a forked log is closed |

The model also shows a limit. A thief's two pages, each pledged by one seat, are both lost before they meet, and the liar is silent. No row gets W consents, and no count tells that from liars who want an honest log closed.

## Wrong guesses

- **A seal should take W + f ready seats if added ones are missing,** so that liars who fall silent cannot stop a growth that leaned on them. It was built, and refused three growths that the manual allows and tests demand: 6 of 9, 7 of 11 and 5 of 7. It went. The way out of that state is a forced roster, which loses nothing while the old seats run.
- **W of a forced roster's seats are enough.** Five new machines of seven then dropped a debt and a block that the other two still held. It now takes all but f, and waits 10 s for anyone who objects.
- **A seat that has rebooted can vouch for its own log.** In a mesh of five, an author that was put back completed a closing without its acknowledged page, and gave its number out again. `StartTest` caught it. Such a seat now excepts its own row.
- That made a mesh with exactly W seats seal and never close. So heartbeats say what each seat could sign, and nobody is ready before enough could.

## The price

- No roster takes effect while over 40% of the old seats are away. To retire the dead then takes `repmesh roster force`.
- Posts pause at every change, also of an address.
- A retired key keeps its links until the proof.
- To give over 40% of the seats new keys stops the mesh until those run, as before. If the new keys are then lost, only force helps.

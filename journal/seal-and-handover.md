# A roster is sealed and handed over

*Status: stands. Subject: rosters.*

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
- **A seat that has rebooted can vouch for its own log.** In a mesh of five, an author that was put back completed a closing without its acknowledged page, and gave its number out again. `StartTest` caught it. Such a seat then excepted its own row. The simulator showed that W seats never closed if one rebooted while sealed, so that now holds only among three or five seats, or if its tail seems lost.
- That made a mesh with exactly W seats seal and never close. So heartbeats say what each seat could sign, and nobody is ready before enough could.

## What the simulator found

The judges lost their excuses for two rosters in force at once: verdicts on an island, a withdrawn block, a retired log with no end. No run has needed one since.
`thief-in-a-change` passed 60 of 60 seeds, at 6, 10 and 16 seats. Two of them had left an acknowledged page disputed until the author's signature counted as its mark. The other runs found four faults.

| run | cause | now |
|---|---|---|
| `rekey-in-an-outage`, and seed 34, at 6 seats | Seats rebooted after the seal. Each excepted its own row, and a sealed mesh tells nobody where a log ends. Four honest seats were W, and never closed | The W - 1 others that a row takes are as many as make a head final, except among 3 or 5 seats. So only there, or on a sign of a loss, does a rebooted seat except its row |
| `two-rosters-later` | Seats signed the closing, and then counted a claim that it lacked. Half the mesh emptied its history at the switch, and turned stale | A sealed seat counts no further vote |
| `InheritedBlocksTest` | After a heal the seal outran the certificate of a quorum that had waited for 11 minutes. It was none among the new seats, so all were fresh without its block | A seat is ready when it is fresh, or has heard W old seats for 10 s |
| seed 171 at 6 seats, of 121 | A liar completed a certificate at one seat as the mesh sealed. Fetching it takes up to 1.5 s, and the others signed after 1 s | A seat waits up to 2 s while a neighbour is ahead |

`dripped-handovers` was written for the last. It has ten changes a seed, each with votes under way.

| at 6 seats | seeds of 80 that left a node stale |
|---|---|
| Count nothing once sealed | 2 |
| Count until signing, and sign after 0.5 to 1.5 s. It slows every handover. See the commits "Try counting votes until a seat signs its closing" and "Go back to counting no vote once sealed" | 1 |
| **Count nothing once sealed, and wait for what a neighbour names** | 0 |

So few failures do not rank the three. The last costs a healthy mesh nothing, and meets the cause that the traces show.
It only narrows the race: a liar who waits for the closing still wins it. To end it, a closing would have to list all that W - f seats vouch for, as a claim lists its parents. That is not built.

## How it was checked

- The two tests of the known bugs and five new ones (`ThiefAcrossRostersTest`, `KeyReplacementTest.norOneThatComesJustAfterTheChange`, `RosterChangesTest.aRestartJustAfterAGrowthHoldsUpNoBlock`) fail on `44783acd`, and pass now.
- On real processes `retirement-with-a-stolen-key` and `growth-with-a-stolen-key` hold, and so does `most-seats-lost`, which follows the runbook's forced roster. Two cases that lose most of their seats now force their roster.
- Seed 28 at 6 nodes failed on `c3fb1f9a`: a seat that was wiped while sealed kept refusing the roster of its seal, and never lifted a block. It now takes that roster from the seal. Later commits moved the seed, so the test is `SealTest.aSeatThatIsWipedWhileSealedRejoinsAfterTheHandover`, which fails without the fix.
- The pause of posts has not been measured on real processes, nor in a large mesh.

## The price

- No roster takes effect while over 40% of the old seats are away. To retire the dead then takes `repmesh roster force`.
- Posts pause at every change, also of an address.
- A retired key keeps its links until the proof.
- To give over 40% of the seats new keys stops the mesh until those run, as before. If the new keys are then lost, only force helps.

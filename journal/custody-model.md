# A model of custody

*Status: deleted design. Subject: logs.*

docs/model.md says what it shows. All figures are from `scripts/model full`, with Spin 6.5.2.

## Keeping it small

The first model had a flag for every answer, receipt and lost receipt, and ran a recovery as one step
per answer. Three seats took 4.2 million states, and six did not finish in a minute on a busy machine.

Holders never talk to each other, so anything that reaches one between its answer and the author's
decision can be put off until after it. That makes a round of answers one step, with no flags. Three
seats now take 66,000 states. The price is that this argument is made by hand.

| holds | states |
|---|---|
| 3 seats; 2 pages, 3 drafts, 3 lives | 65,728 |
| 3 seats; 3 pages, 4 drafts | 861,601 |
| 4 seats | 569,877 |
| 6 seats with a liar | 2,230,493 |
| 7 seats with a liar; 1 page | 489,558 |
| 6 seats, no liar, a holder's disk lost too; 1 page | 1,799,774 |

Five seats gave exactly the states of six with a liar: a liar that gives every receipt and answer only
lowers each threshold by one. The everyday checks take 27 s on one core, and all of them about 5 minutes.

## What it found

Both came from reading the code in order to model it. The model then confirmed them.

1. **A seal without the author's own receipt.** The author sealed once cells with half the seats had a
   holder, whether or not its own sync was done. Above 16 seats those holders are a few known nodes. If
   they lie, or are among those who need not answer, a plain crash with an intact disk forks the log.
   Fixed in 64cc37e. `OWN_RECEIPT=false` shows the fork in 1,853 states.
2. **The count of answers proves nothing in a large mesh.** It rests on more than half the *seats*
   holding a page, but there only their cells' witnesses do. An author that has lost its disk needs one
   honest holder to answer. This is not fixed, but stated; the same commit waits longer for answers when
   the disk turns out to be behind.

Claims, the precedence of drafts, withdrawal and repeated recovery showed no fault.

## Islands

The model first had only meshes in which every seat is a witness, so it could not see the rules for islands, nor the
[fork at a second restart](recovery-quorum.md). It now has witnesses, stand-ins, copies, lives that wait, and the news that such
a life leaves on the disk.

| with 2 witnesses | result | states |
|---|---|---|
| 4 seats, 2 pages; any disk, and restarts while waiting | holds | 1,384,885 |
| the same with three lives | holds | 9,320,604 |
| 5 seats, 1 page; stand-ins | holds | 89,527 |
| the old rule, if every loss shows and a waiting node hears no news | holds | 537,329 |
| the same with that news, and so a second restart | forks | 280,361 |

The everyday checks now take 47 s of one core.

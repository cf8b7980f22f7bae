# Attacking the rules of the checkpoint on paper

*Status: a check. Subject: the whole design.*

The rules for acknowledging, for the ceiling and for a change of roster were written as one page. A model that had not written them attacked that page twice: as a draft, and after its correction, then with the Java in view.
**All traces here but B31 are reasoning, and were not run.** The overlaps are counted by `model/overlaps.py`, from 3 to 3,000 seats. The mends are the reader's proposals: the protocol says what was built.

N, f and W are as in the protocol. A is over N / 2 + f, and D is N − W + f + 1. At 16 seats f is 3, W and D are 10, and A is 12.

## The overlaps

| claim | fails at |
|---|---|
| Two W share an honest seat, and D ≤ W ≤ A ≤ N − f | no size |
| Beside A marks no rival has most | no size |
| W + f seats are honest | no size |
| Beside W marks no rival has most | 2,988 sizes, from 11 on |
| Two W share an honest seat that is not the author | 1,799 sizes, at which D is W: 3, 5, 6, 8, 10, 11, 13, 15, 16 … 3,000 |
| Any W answers tell a page with A marks from its rival | every size but 4 |
| W are left with the liars silent and one seat dead | no size. With two dead: 3, 4, 6 and 7 |

So at most sizes there is no slack: one honest seat that forgets what it has signed is as bad as one more liar.

## Acknowledging

The draft acknowledged on A marks, and added a second vote, the commit. It was replaced by W + f marks, or a final head, before these were reported. The first two are kept since they would bite any such design.

| | break | mend |
|---|---|---|
| | A seat commits once for each page *number*. So it commits to Y at 5 by most marks, and to X at 6 by a firm head, and both turn final | Commits must lie on one line |
| | A mark moves to a firm head. Of 13 honest seats 7 mark X and 6 mark Y. The 7 see most marks on Y and commit to it, while the 6 see X firm and move. Y has W commits, and X has A marks | Marks move only to a final head |
| B23 | The 2f + 1 seats that hold a page as final need not meet the W that close a term | W − 1 seats besides the author |
| B24 | At 3 and 5 seats the author's signature and W − 1 others make a head final. An author that was put back then makes two, with no liar | A final head also takes most of the others |
| B25 | A thief backdates a branch until its fork has expired, and gets receipts across the gap | A mark crosses a gap only by proof |

## The ceiling

| | break | mend |
|---|---|---|
| B16 | "A watermark never passes the covered time" is too weak. Pages that were withheld for 20 s arrive, the covered time jumps, and the block is found only then. Nodes are fresh before its certificate | Take the covered time as it stood before the oldest waiting finding |
| B17 | An author counts toward its own W. A seat that lost its marks knows no receipts | Own pages are receipts, and such a seat states no time |
| B18 | A lost page is awaited until it expires, and expiry waits for the ceiling | It also expires after a life and a hold |
| B19 | A lying maker lists huge numbers. That is every seat's best ceiling, and nobody can tally it | Name the best that is held |
| B20 | A liar skips a page, and honest makers list the one after | List only runs without a gap |
| B21 | A liar gets a receipt for a page that others refuse: dated ahead, over the allowance, or a twin guest's | Receipts only for what gossip took. No guests |
| B22 | With 40% away and the liars, 12 useless turns in a row come 0.2% of the time | More turns while it is overdue |

## A change of roster

T0, T1 and T2 are successive terms.

| | break | mend |
|---|---|---|
| B1 | T1 begins behind a cut and acknowledges pages. T0 closes for T2, T1 only seals, and T2 starts without those pages | T1's seats say that they never began it, or it is closed too |
| B2 | A seat signs for T2, then takes T1's hidden proof, forgets T2, and closes T1 for T3. T2 and T3 both run | It remembers every term above its proof |
| B3 | Liars who are under a fifth now own W of the founders. They close T0 for a growth whose new seats know no later term | The roster names the term that it follows. **Not taken** |
| B4 | Two closings of one term end a retired log at different pages | A closing's head is no end |
| B5 | A forked log is closed after a wait, below an acknowledged page. No W answers can tell that page from its rival | The old term's marks still prove it, and the log has no known end |
| B6 | A page is left out since D gave no receipt, though it was read on answers to a poll. A sealed author signs on | Any pledge counts. No pages while sealed |
| B7 | Sealed seats tell a straggler that a log ends, while the next term writes on | They do not answer |
| B8 | A seat signs the closing, loses the seal, and gives receipts again | It asks D other seats first |
| B9 | A certificate forms from votes in flight after all have signed, and is then dropped | Wait for them |
| B10 | 11 seats add 5 that never start. Two liars make W ready, and fall silent after the seal. No later roster can pass that term | One more ready seat for each absent new one, up to f. **Tried and dropped:** it refused growths that the manual allows |
| B11 | Liars show their ready words to four seats only. Neither the sealed nor the unsealed are W | A seal carries its words |
| B12 | Each liar spoils one closing by a new fork: 20 minutes at 3,000 seats | Count the signers of each row |
| B13 | A machine runs one key, so most keys can never be both ready as new and signing as old | The old key speaks for its seat |
| B14 | A node that merges one later change of the policy never has the closing's digest | Only signers need it |
| B15 | Seats seal for a higher rival that does not follow the roster which got its proof | A third roster |

The second reading found these:

| | break | mend |
|---|---|---|
| B26 | An acknowledged page is listed as beyond its row's head, since its holders are wiped or cut off. No new seat marks it, so the new term is fresh without it | Those heads count toward the ceiling |
| B27 | B8 again: a seat loses both folders, and learns its marks among the unsealed seats behind a cut. With the liars they are W | As for B8, or count it among the f |
| B28 | A seat signs only a closing with exactly its own claims. Liars complete one old certificate after another at a few seats | Compare with what it held a second after the seal |
| B29 | The operator puts off the date of seats that the mesh has sealed for. That term sorts below the seal, and never begins | Refuse that roster |
| B30 | Limits: a large rotation stops writes until the new keys run. A split log stays disputed if its honest markers are retired out of reach | State them |

The scenario `thief-in-a-change` then found one more, B31, on the first build of the handover, which still acknowledged on W marks. In 2 of 48 seeds the acknowledged page stayed disputed once the retired seats were off, though all its honest markers had been in reach at the seal.
The likely cause, not traced: W − 1 marks and the author's signature prove a page, but a row of a closing takes W signers.

## Attacks that failed

| attack | why it fails |
|---|---|
| Liars deny their marks of a page with W + f receipts | W of those are honest |
| Liars state late ceiling times, so that an acknowledged page is under none that a node holds | Its W receipts and the W times share an honest seat |
| Liars' watermarks make a node fresh | It takes over f, and one honest watermark rests on W ceiling times |
| A straggler stays fresh in the old term while the new one writes | Any W times include a sealed seat's, which ends at its seal |
| A maker gives each seat another ceiling or closing | It wastes its own turn |
| Liars save up their turns, and propose just before each honest maker, who then keeps quiet for 500 ms | They have 0.8 turns a second, so cover under half the time |
| Two operators sign rosters of one version, and both get a closing | A seat leaves its seal only for a closing that is complete, and then consents no more |
| A seat never sees T1's seal, and closes for T2 without asking T1 | The W that closed for T1 and for T2 share an honest seat, which has both seals |
| A lying maker closes a forked log below a page that the second path acknowledged | An honest signer has that page as final, and refuses |
| A seat of five loses its marks, and states a ceiling time with two others | It cannot learn its marks from so few |

Not attacked: pages that flow unacknowledged, which the page only leaves room for; wrong clocks during a seal; the conversion of old disks.

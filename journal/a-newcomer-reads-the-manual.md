# A newcomer reads the manual

*Status: a check. Subject: documents.*

Does [the rewritten manual](../docs/README.md) explain a block, and lead to the code? The reader was a model that had written none of the project. At `80003146` it read the README, 14 pages of the manual and CONTRIBUTING.md, and wrote its account before it opened any code. [An earlier reader](reading-the-protocol.md) tried the old page.

## Its account, as first written

> A sensor posts an accusation to its node, which signs it into a page of its log. The page goes to one witness in each cell, which relays it to its cellmates, and sweeps of secret partners mend what is missed. Receipts earn the sensor its 200, but the page counts without them.
>
> Every node tallies for itself. Each seat counts once, at its weight times its highest confidence of the last 10 minutes. At 21% of the seats the node has a quorum, and enforces it at once as `local`.
>
> A public hash picks a seat to broadcast a claim of that quorum. Each seat with whole evidence whose own tally reaches 20% endorses it in its heartbeat. Heartbeats of W seats, about 60%, are a certificate. A node that has them says `block`, even without the verdicts. The block lasts 70 minutes from the oldest verdict that the quorum needs. If liars give their votes to only some nodes, the other honest seats still see W − f, say that they have counted it, and W of those are a certificate too.
>
> Liars hold at most f seats, which is under 20%. No weight or confidence is over 1, a seat counts once, and the divisor is the number of seats, so repeating themselves or discrediting others gains nothing. Their sum stays under 20%, so no honest seat endorses, and their own f signatures are short of any certificate. Exactly a fifth is too many: I think they could then claim a block at 20%, and honest seats would endorse it.

## What was wrong

The outline holds, but three statements were too simple.

- W endorsements certify only if each covers the *whole* claim. And there is a third kind of certificate: W − f seats that name it (`Backing`). The manual says both, but its walk-through has neither.
- A seat also has to accept the claim's parents before it endorses (`Endorsements`).
- `local` is not always at once. A new node, or one that may have forgotten its history, waits while it lacks claims that others name (`Certification.lacksWeights`).

The guess about exactly a fifth was right. In a scratch test, 3 liars of 15 seats accused a prefix, and for 2 s no honest node blocked it. Then they claimed it, and it became a `block`. That is outside the promise, which says *under* 20%.

| page | fault |
|---|---|
| README | It blocks "when its accusers reach 21%" of the seats. But confidence counts too: 21% of the seats at 0.8 block nothing |
| decisions | Between 20% and 21% a prefix "may be" blocked, and no page says who would claim it. It takes a liar, or a seat whose own tally is 21% |
| decisions | "Under 20% never" is about a block's start. A block outlasts its support by an hour |
| credibility | Promise 3 is about credibility, but the argument assumes at most f *seats*. It also leaves out why liars cannot forge a certificate |
| certificates | That W − 2f signers hold 20% of the weight rests on the cap of f discredited seats, which it does not mention |
| findings | The diagram lacks the step from `block` to `local` that `PooledBlocks` has. Its exception to enforcing at once omits the node that has forgotten |
| glossary | *Count* is a vote, but also what a tally and a seat do. *Vouch* is a vote, and an operator's word. *Tally*, *bar*, *allowance*, *padding* and *sinks* have no entry |

## The rule that it changed

"The newer of a prefix's two quorums wins, and a tie blocks." [Findings](../docs/protocol/findings.md#quorums) names `QuorumTimes` and `LiftsTest.theNewerQuorumWins`, and the rule is a line of `blocksWith`. From opening the code to a failing test took two minutes. Each run took 28 to 51 s on two busy cores, with its build.

| change | result |
|---|---|
| none | `LiftsTest`: all 11 pass |
| a tie lifts, in all three comparisons of `QuorumTimes` | **`LiftsTest` and `BlocksTest` still pass** |
| a certified clear wins over any attack, however new | `theNewerQuorumWins` fails |
| another rule: seats endorse at 15%, not 20% (`Weights.bearOutBar`) | `LiarsTest.ofALiarsClaimOnlyWhatIsTrueIsCertified` fails |

So the named test checks only half of its rule. `TraceReferenceTest` has a tie, but for the lab's reference and not for the core. Other tests and the simulator were not run. All changes were undone.

Little was in the way. The 20% has no rule of its own, so its line took a search. Some tests have only a bug's label for a comment, such as "D9-late, H10, J3".

The faults of the pages under `docs/` have since been mended, and the rule now says that its test has no tie.

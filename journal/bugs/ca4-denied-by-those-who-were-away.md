# CA4, CA5: seats that had been away had a true block withdrawn. Fixed in part

Found by an independent tester of the core, on real processes.

**How it showed.** Five of eight seats block a prefix while three are down. All stop. The three start, and the holders come later.

- CA4, with no liar. The prefix had once been lifted, and an accuser is retired meanwhile. The first two holders withdrew the block, and then so did the last two.
- CA5. An accuser has sunk, and one liar shows no row. The holders start 22 s apart, and each withdrew before it first answered.

All seats then said `fresh` without it. The same happened to a holder that had never stopped, if the three and the liar showed an older lift.

**Cause.** A member denied any row from after its seat joined, however long it had been down. But one that was away lacks a row whether it is true or not, and cannot take it from too few holders.

**Fix.** A member says whether it is *back*: it has started or lost touch, and has not been `fresh` since. A row that was borne out, or came from the disk, is not withdrawn while no more than *b* others lack it
and the members out of reach could make its holders enough to pass it on. Its holder says `stale` meanwhile. Members turn `fresh` once a wide majority is level with them, and then deny as before.

Nothing waits for a row that has been lone since it was made, nor for one that the running node has found to be no quorum of the seats that joined ([D2](d2-one-misled-node.md)). No row spreads on fewer words than before.

**Tests.** `AbsentHoldersTest`. Its last case shows that a holder which is really alone still withdraws, after an outage of over 11 minutes.

**Cost.** One flag in `Changes` (`repmesh/17`). In such an outage the holders and those that are back are `stale` until more seats return, where they used to be `fresh` and wrong.
So they are if the row is really a lone or misled one, and its holder enforces it for that long.

## Left (CA4-rest)

Found by the developer of the fix, from reading, and then shown in the simulator. Each case starts as CA4 does, and ends with the block at none of the nodes that are asked.
Each test, in `AbsentHoldersTest`, has a case that is expected to fail and a control that passes. No fix was tried.

| case | fails | passes | test |
|---|---|---|---|
| A block from the last 5 s before its holder stopped waits for nobody, since a power loss may have taken its votes | 2 s old | 15 s old | `aBlockFromJustBefore*` |
| A wide majority that lacks a block has it withdrawn | two holders wiped | one | `aBlockOutlastsTheLostDisks*` |
| So do the members, with nobody absent, if so many holders were retired that no more than 2*b* honest ones are left | three holders of six seats, one a liar | no liar | `aBlockOutlastsTheRetirementOfTwoHolders` |

# forgotten-seal

**Seen.** Three of five seats hand a roster over behind a cut. One loses both folders, and starts among the other two. The closed term gave a 200.

**Cause.** A seal was known only from the seat's own two folders.

**Mend.** Such a seat acts as sealed until N - W + f + 1 others have no seal that it lacks ([the rule](../../docs/protocol/rosters.md#a-lost-seal)). A key is made with an empty tail, so a first start does not look like a loss.

`model/rosters.pml` breaks each part of the rule, and the closed term then denies an acknowledged page:

- one witness fewer
- witnesses that have lost their own seals
- no wait. The seat consents, loses all, and hears the others unsealed. They seal only then, and complete the closing with its old consent. So it takes heartbeats from 5 s after its start, when no such closing takes consents any more.

The model has no case of a lost seal among rival rosters. By reasoning, a witness that has passed a seal over does not count, and a word on a rival now lapses as a consent does.

**Tried and dropped.** The first version asked whenever the history beside the key was lost or damaged. Damaged certificates then stopped a seat's receipts though its seals were whole. The record of seals now has a flag of its own, and is written at the first start.

## What cannot be told apart

1. **Too few witnesses.** In run A, seats 0, 1 and 2 sign a closing behind a cut, and 2 loses its folders. In run B, 0 and 1 are only down, and 2 loses its folders. Seats 2, 3 and 4 have the same files and frames in both. A receipt is wrong in A, so B must wait too, for a fourth seat or an operator.
2. **No honest signer remembers.** In run C, 0, 1 and 2 sign, all three lose both folders, and the new term's other seats are out of reach. In run D there never was a new roster. All five have the same files and frames. To refuse would stop D for good with every seat up, so both go on. C takes W - f seats that lose everything at once, which can lose acknowledged pages anyway.

# L11: nodes that stay apart

**Found by** the outside checks of `237feff`, among the documented limits.

Mended apart: [a vote at one node](d7-vote-at-one-node.md), seeds [886](d11-lone-renewal.md), [1509](1509-late-lift-after-two-cuts.md) and [7438](d12-lone-guest.md).
The tests of the rest are in `TwoFacedLiarsTest`.

## Notices that were held back. Fixed

**How it showed.** Support was 20.5%. Just before it was too late to back that, three liars of 16 gave their notices to a few nodes. Two blocked, alone, for 13.6 s.

**Cause.** One deadline ended every step of an agreement. Four nodes backed the quorum just before it, and the others heard them just after.

**Fix.** The deadline only ends the steps that need evidence. Notices are kept, and backed once they weigh more than liars can, until the hold ends. No split matters after that.

**Test.** `noticesThatAreHeldBackUntilTheLastMomentSplitNobody`.

**Cost.** Notices are held for 70 minutes in place of 11, under the same bound for each seat. Liars can have a quorum that an honest seat backed take effect up to an hour later.

**Left.** A node that restarts replays only 11 minutes of notices, and a busy seat's newer ones push out its older.

## Liars bear out a block at its few holders (L11-attested). Fixed

Two nodes make a block in the instant before seats join. The liars attest it to those two, who then count four holders and stop checking it, and deny it to the rest.
They stayed apart until it expires. `aBlockThatTwoNodesMadeAsSeatsJoinedSpreadsOrIsWithdrawn`.

**Fix.** That of [W3](w3-copied-lone-block.md): the doubt goes on until more than 2*b* hold the row.

## Half the seats cannot deny it. No fix is possible

If half the seats are down or have lost their disks, the holders of such a block see just what the last holders of a real one see. To withdraw it would lift the real one
(`RestartKeepsBlocksTest#althoughThePeersThatAnswerHaveLostTheirDisks`), and for the others to take it would let liars block. It has no marked test of its own.

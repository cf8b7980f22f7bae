# W7: old votes that had been confirmed were scored as wrong

**How it showed.** Three honest seats of 20 accuse 100 prefixes, and a quorum confirms the attacks. Nine minutes later the prefixes are blocked or lifted, which liars can time.
Four minutes after that, one honest seat and three liars confirm that they are now benign. The three accusers lost over 99% of their weight.

**Cause.** [Old votes](bug-l17-lies-that-cost-nothing.md) are kept five minutes longer than the confirmations that bore them out.

**Fix.** A prefix is heard as its old votes are kept, and each hearing drops those that a quorum bears out.

**Test.** `UnpaidLiesTest#anOldVoteThatAQuorumBoreOut*`.

**Cost.** One more hearing for each block or lift of a prefix that has both old votes and confirmations.

**Left.** An old vote that nobody confirmed can still be found wrong for 16 minutes, where it was 11. From reading: one that was found wrong is scored again, if a second quorum comes after the first is forgotten.

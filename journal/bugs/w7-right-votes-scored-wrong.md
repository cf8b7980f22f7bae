# W7: old votes that had been confirmed were scored as wrong

Who found it was not recorded.

**How it showed.** Three honest seats of 20 accuse 100 prefixes, and a quorum confirms the attacks. Nine minutes later the prefixes are blocked or lifted, which liars can time.
Four minutes after that, one honest seat and three liars confirm that they are now benign. The three accusers lost over 99% of their weight.

**Cause.** [Old votes](l17-lies-that-cost-nothing.md) are kept five minutes longer than the confirmations that bore them out.

**Fix.** A prefix is heard as its old votes are kept, and each hearing drops those that a quorum bears out.

**Test.** `UnpaidLiesTest#anOldVoteThatAQuorumBoreOut*`.

**Cost.** One more hearing for each block or lift of a prefix that has both old votes and confirmations.

An old vote that nobody confirmed can be found wrong for 16 minutes, where it was 11. That is what scores a vote that is dated back.

## A wrong vote was scored twice. Fixed

A vote that one quorum had found wrong was scored again, five minutes later, if a second quorum came after the first was forgotten. Liars and one honest seat could so double an honest seat's errors.
What a prefix has scored is now kept for six minutes after its confirmations, if any verdict was wrong (`UnpaidLiesTest#anOldVoteThatWasFoundWrong*`). That is 4 bytes for each of its claims, in memory only.

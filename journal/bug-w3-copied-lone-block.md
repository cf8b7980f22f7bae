# W3: liars make a lone block last, by having a second node take it. Open

**How it shows.** One node blocks on a liar's vote that no other can get ([D7](bug-d7-vote-at-one-node.md)). In the seconds before it withdraws, three liars of 16 tell one more node that they hold the block too.
That node blocks for the whole hold, `fresh`, and the rest do not. The block had signed verdicts of 21%, so it breaks promise 2, and not promise 3.

**Cause.** More than *b* holders both make a node take a row and end its doubt of it. They show that one honest node held it, and not that it will spread.

**Test.** `OneMisledNodeTest#alsoAtANodeThatTookIt*`, marked as expected to fail.

**Not fixed, and not tried.** A row could stay in doubt until more than 2*b* hold it. But a node would then withdraw real blocks while most members are still fetching them after an outage, and it does not read rows twice.
It would have to keep the members' rows for as long as its own is in doubt.

# rule-change

**Found by** a model that wrote none of the code, following the manual on real processes.

**How it showed.** A new life and hold ended a block with an hour left, and brought back one that had run out. Until the last node had restarted, fresh nodes differed.

**Cause.** Each node worked out a block's end by the rules that it had started with.

**Fix.** An attack's finding states its span. Seats take that from the newest roster, restarted or not. By their own rules, a mesh that is half restarted could have certified no block.
Saying `stale` until the restart was not needed: a fresh answer is a certified one.

**Test.** `RuleChangesTest`

**Cost.** Four bytes for each finding. A shorter hold no longer ends old blocks: clear them. Blocks that were certified before this version still go by the node's rules.

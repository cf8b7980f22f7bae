# O5: loading a saved ruleset went unnoticed

**How it showed.** After `nft -f` of a saved ruleset a newer block was missing and an allowed network was dropped, with
no problem in the status. Found by an independent tester who followed the guides, on real processes.

**Cause.** The node compared only the number of rules and one old element of each set, and the saved table had those.

**Fix.** It compares the kernel's handles of the table and of its rules, which any reload changes, each second and
before it lays out rules itself. It then refills and sweeps as after any failure. If it is not yet sure, it reads the
sets to free what is allowed.

**Test.** `NftablesIT.aSavedRulesetThatIsLoadedAgainIsPutRight`.

A table that is made dormant, and a rule that is replaced, keep their handles. So the table's flags and each rule's content are compared too
(`NftablesIT.soIsATableThatIsMadeDormantOrARuleThatIsReplaced`).

**Elements that are changed by hand** went unnoticed too, as reading showed. Large sets take too long to read back, so the node listens to the kernel's events, less its own.
Any other addition or deletion in its table counts as a failure, and is put right. Other tables do not count, however busy
(`NftablesIT.soAreElementsThatAreChangedByHand...`).

**Cost.** One more netlink question a second, and two sockets. The kernel makes an event for each element once anyone listens. On a very busy machine, loading 400,000 prefixes
took 3.4 to 4.0 s in place of 1.5 to 1.8, and rebuilding the sets 3.2 to 3.9 s in place of 1.8 to 2.1.

The kernel can drop such an event: see [Z5](z5-an-edit-behind-a-large-one.md).

# O5: loading a saved ruleset went unnoticed

**How it showed.** After `nft -f` of a saved ruleset a newer block was missing and an allowed network was dropped, with
no problem in the status.

**Cause.** The node compared only the number of rules and one old element of each set, and the saved table had those.

**Fix.** It compares the kernel's handles of the table and of its rules, which any reload changes, each second and
before it lays out rules itself. It then refills and sweeps as after any failure. If it is not yet sure, it reads the
sets to free what is allowed.

**Test.** `NftablesIT.aSavedRulesetThatIsLoadedAgainIsPutRight`.

A table that is made dormant, and a rule that is replaced, keep their handles. So the table's flags and each rule's content are compared too
(`NftablesIT.soIsATableThatIsMadeDormantOrARuleThatIsReplaced`).

**Cost.** One more netlink question a second.

**What is left.** Single elements that someone adds or deletes by hand are not noticed.

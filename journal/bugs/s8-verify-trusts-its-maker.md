# S8: `verify` passed what a proof's maker had made up

**Found by** the outside checks of `237feff`.

**How it showed.** With the state `BLOCK` in capitals and no verdict, it printed "Blocked: ..." and exited 0. With `asked` changed, it said that a
prefix holds an address which it does not.

**Cause.** Fields that the check did not need were printed as the maker wrote them.

**Fix.** The state, and each verdict's stance and category, must be known words, and the prefix must hold what was asked. The maker's summary, and what it
says of other prefixes, are not printed. So no free text of the maker's is left in the output.

**Tests.** `WhyTest.aLyingMakerCannotMakeUpAStateOrWhatWasAsked`, `VerifyCommandTest`.

**Cost.** None. Honest proofs of earlier versions still pass.

**Left.** Times, credibility and the present support are on the maker's word, as the output says.

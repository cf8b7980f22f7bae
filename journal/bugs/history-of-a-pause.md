# history-of-a-pause

**Found by** a model that wrote none of the code, testing the explanations.

**How it showed.** `why --at` said, as fresh, that nothing was blocked during a pause.

**Cause.** A change of condition from before the pause was written after the pause's mark.

**Fix.** The batch that spans a pause records no condition until its end.

**Test.** The tester's script. `AnswersAfterFaultsTest` checks the answer, but it does not force the order of the two records, and passed without the fix too.

**Cost.** Up to a second on either side of a pause is `unknown`.

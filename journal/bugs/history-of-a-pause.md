# history-of-a-pause

**Found by** a model that wrote none of the code, testing the explanations.

**How it showed.** `why --at` said, as fresh, that nothing was blocked during a pause.

**Cause.** A change of condition from before the pause was written after the pause's mark.

**Fix.** The batch that spans a pause records no condition until its end.

**Test.** `AnswersAfterFaultsTest`

**Cost.** Up to a second on either side of a pause is `unknown`.

# stale-answers-unmarked

**Found by** a model that wrote none of the code, testing the record of answers.

**How it showed.** `/v1/reasons` and `/v1/reporters` gave a cut-off node's view with no mark. It was also found as reporters-not-marked-stale.

**Cause.** Neither had the field.

**Fix.** Both have `stale`, and `repmesh reporters` prints it.

**Test.** `AnswersAfterFaultsTest`

**Cost.** None.

# two-json-objects: `log --json` printed two

**Found by** a model that wrote none of the code, running the old cases.

**How it showed.** If a read failed half way, `repmesh log --json` printed the entries so far, and then the error as a second object.

**Cause.** The entries are streamed, so the object was closed before the failure reached the one place that prints errors.

**Fix.** The error is a field of the same object, beside `incomplete`. The last line still has `error`.

**Cost.** None.

**Test.** `LogCommandTest.theEntriesBeforeOneThatNobodyHoldsAreShownAndTheCommandFails`, which used to ask for two objects. The case `log-tail-is-head` parses all of the output again.

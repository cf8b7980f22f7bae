# console-labels

**Found by** a model that wrote none of the code, using the console in a browser.

**How it showed.** An `early` block that ran out was called lifted, and counted as "blocked only here". A denied prefix showed its block's end as its own. Only one signer of a change was named. Times came as local ones with no zone, and in UTC.

**Cause.** The labels were older than the states and the policy that they came to cover. The node's sentences were shown as they came.

**Fix.** An `early` block or a limit has "ended", and a deny is "removed". Early blocks are counted apart. Under an allow, a deny or a pause, the times are labelled as the quorum's. A sentence names all signers. Its times are shown like the others, and Health names the zone.

**Test.** `ConsoleUseTest.anEarlyBlockAndALimitAreListedAndExplainedAsSuch`, `aLiftIsShownWithThoseWhoSignedIt`, and a line of `ConsoleAgeTest`.

**Cost.** A time in UTC within a note is shown in the browser's zone too.

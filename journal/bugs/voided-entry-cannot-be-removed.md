# A voided entry that was still in force could not be removed

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** At a stale node, `policy list` showed a thief's deny, and `policy remove` said there was none.

**Cause.** The command looked only at the changes, which leave out what is held over.

**Fix.** It also looks at what is in force.

**Test.** `PolicyCommandsTest`, and its case.

**Cost.** None.

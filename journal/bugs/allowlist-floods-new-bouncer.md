# A long allowlist held up a new bouncer

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** With 1,200 allowed hosts, the first start of the enforcer gave the firewall bouncer 36,400 deletions. Blocked packets passed for over 80 s.

**Cause.** With no ledger, the node guesses a lift for each prefix around each allowed network, and sent all at once.

**Fix.** A thousand go at once and then 20 a second, the lengths that sensors report first. The firewall bouncer's first answer has no owed lifts, since it starts empty.

**Test.** `EnforcerTest.guessesForALongAllowlistComeAFewAtATimeAndTheLikeliestFirst`, and its case.

**Cost.** After the loss of both ledgers, a ban of an unusual length around an allowed host may stay for minutes, or for its lease if the node restarts meanwhile.

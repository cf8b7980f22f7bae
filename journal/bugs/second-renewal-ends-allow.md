# second-renewal-ends-allow

**Found by** a model that wrote none of the code, testing the policy.

**How it showed.** A second `policy renew` ended an on-call allow that lay over a deny.

**Cause.** It replaced all up to the first renewal's date.

**Fix.** A renewal replaces only what its entry does. See [replacing a policy key](../policy-renewals.md).

**Test.** `KeyReplacementTest.renewalsEndNoOnCallAllowKeepDateAndSignersAndDoNotPileUp`.

**Cost.** None.

# block-with-no-certificate

**Found by** two models that wrote none of the code, one testing the policy and one checking a record.

**How it showed.** An island of two accused a lifted prefix, and said `block` and `certified: true`.

**Cause.** The new quorum was a renewal of the lifted block, and uncovered its certificate.

**Fix.** It is a new block, and `local` until it has a certificate. See [block origins](../block-origins.md).

**Test.** `InterventionsTest.theFirstQuorumAfterALiftIsLocalUntilItHasItsOwnCertificate`

**Cost.** A lift that is published after a newer quorum can turn a `block` into `local` for a second, if that quorum was still waiting as a renewal. `aLiftThatIsPublishedAfterANewerQuorumEndsNothing` demanded no event at all, and now demands that the prefix stays enforced and gets its certificate.

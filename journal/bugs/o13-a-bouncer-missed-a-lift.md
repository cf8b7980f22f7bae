# O13: a bouncer missed a lift

**Found by** the outside checks of `237feff`.

**How it showed.** A bouncer that did not ask between two restarts of the node kept an allowed ban. From reading: one
whose polls were refused with 503 for 25 s skipped bans and lifts.

**Cause.** Rewriting the ledger dropped earlier lifts. And a poll moved the bouncer's position before its answer was
made.

**Fix.** For bouncers the ledger keeps each lift, with its time, for a lease. An answer that is refused or cut short
puts the position back.

**Test.** `EnforcerTest.aBouncerThatSleeps...`, `BouncerRoutesTest`.

**Cost.** Up to a million lifts in memory and in the ledger. Its lines for lifts now have a time. Older ledgers are
read.

**What is left.** The protocol acknowledges nothing, so whole answers that are sent and lost for over 25 s are still
missed: [Q1-lost](q1-requests-that-were-given-up.md).

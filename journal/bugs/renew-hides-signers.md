# renew-hides-signers

**Found by** a model that followed the manual as a user.

**How it showed.** A renewal replaced an entry's date and signers.

**Cause.** It was a new change.

**Fix.** It keeps the date, and names the `first_signers`.

**Test.** `KeyReplacementTest.renewalsEndNoOnCallAllowKeepDateAndSignersAndDoNotPileUp`.

**Cost.** None. It is open for outcomes, whose format has no place for names.

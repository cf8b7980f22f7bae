# A renewal hid what a stolen key had signed

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** `--except-signed-by` kept a thief's deny that honest keys had renewed before the theft was known.

**Cause.** It looked only at each copy's own signatures.

**Fix.** It also goes by the oldest copy, and by the first signers. A renewal that honest keys signed after the roster was made stands by itself, so `roster publish --drop-policy` names those.

**Test.** `PolicyCommandsTest`, and its case.

**Cost.** None.

# one-session-is-many-logins

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** One SSH session in 16 records with no flags was password guessing.

**Cause.** Each record was a login.

**Fix.** [Each moment of a connection counts once](../sensor-lower-bounds.md). Only a new SYN shows a new session between the same ports.

**Test.** `ExporterQuirksTest.thePiecesOfASessionWithNoFlagsAreOneLogin`

**Cost.** With no flags, a guesser that keeps one source port is missed.

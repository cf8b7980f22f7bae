# burst-hides-all-scans

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Of 200,000 prefixes that scanned in strict turns, 18 were accused, with no warning.

**Cause.** The table had 50,000 places for newcomers, so each was forgotten before its second try. That of guessers had 15,000.

**Fix.** The tables of scanners and guessers hold 500,000 prefixes, grow as they fill, and forget nothing until then. The sets of four had to go: even with two million places, about 7% of a burst would fall into overfull sets. Evidence that has run out goes first. The sensor says so if it forgets any other.

**Test.** `BurstTest`

**Cost.** The heap may grow to 768 MiB, where it had 128. Beyond 500,000 prefixes in strict turns, scans are still missed, aloud.

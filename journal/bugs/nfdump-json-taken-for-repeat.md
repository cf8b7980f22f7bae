# nfdump-json-taken-for-repeat

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A new file of `nfdump -o json` under the old name passed for the old one, and its scan got no verdict.

**Cause.** A file was known by the line that ends its first record, which there is a brace.

**Fix.** It is known by all lines of that record. For one line the saved hash is as before.

**Test.** `RotationTest.anotherFileIsNoRepeatThoughItsFirstRecordEndsInTheSameLine`

**Cost.** None.

# deny-cuts-seats

**Found by** a model that followed the manual as a user.

**How it showed.** A deny of a seat's address was taken from a draft or the API, or if the seat was listed by name.

**Cause.** Only `deny` and `import` looked, and only at literal addresses.

**Fix.** The node refuses it too, and the commands resolve names.

**Test.** `PolicyTest.aNodeTakesNoDenyOfASeatsAddressFromAClient`. `PolicyCommandsTest.aDenyCannotCutOffASeatThatIsListedByName`.

**Cost.** A lookup for each named seat. It is open for a roster that puts a seat into a denied network.

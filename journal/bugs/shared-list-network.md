# One list freed a network that another still named

**Found by** a model that wrote none of the code, reading the policy.

**How it showed.** A network in two imported lists was freed when the first dropped it.

**Cause.** Only the first list got an entry for it.

**Fix.** Each list has its own entry. A list that drops a network makes the older entries of other lists again, since a removal would end them.

**Test.** `PolicyCommandsTest`, in every order of three lists.

**Cost.** An entry that is made again has the date and the signers of that import.

# policy-change-returns

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**How it showed.** A deny that had failed at a cut-off node outlived a later, confirmed removal.

**Cause.** A change replaced only up to the newest that its node held.

**Fix.** `allow`, `deny` and `remove` replace all that is dated before them. An import still names only what it saw, since it must leave entries of others.

**Test.** `PolicyCommandsTest.aChangeReplacesEarlierOnesThatItsNodeHasNotSeen`.

**Cost.** An expired entry of several keys keeps its slot until the next floor, as a removal does.

# Five of seven seats cannot write after all have crashed. No fix is possible

`DocumentedLimitsTest#aMajorityThatComesBackFromACrashOfAllWritesAgain`. Posts get 503 until a sixth seat is back, or an operator vouches for the disks.

A node then sees [just what it would](recovery-quorum.md#five-of-seven) if it had been put back from a snapshot, one of the five lied, and its last page were with the two that are away.
The [record beside the key](bug-k1-second-entry-one.md) tells an old data folder from a current one, but not an old machine. To write would trade an acknowledged entry for availability.

# Five of seven seats cannot write after all have crashed. Any fix loses entries, or more availability

Who found it was not recorded.

`DocumentedLimitsTest#aMajorityThatComesBackFromACrashOfAllWritesAgain`. Posts get 503 until a sixth seat is back, or an operator vouches for the disks.

Take any rule by which a running author A acknowledges with 4 of 7 seats in reach, as is promised of any majority. The other seats are L, three called X, and two called Y.

1. All crash at t. A, L and X start at T.
2. X crashes at t. A, L and Y go on for as long as the rule likes, and A acknowledges an entry. Then Y is cut off, A is put back from a snapshot of t, and L, the one liar, behaves as if it had been too. A, L and X start at T.

A hears and holds the same in both. If it writes in the first, it gives that entry's number out again in the second. No notice that A is going on with fewer seats helps, since only L and Y could hear it.
The [record beside the key](k1-second-entry-one.md) is put back with the rest. `scripts/model` finds that fork, with the record and without.

In general, going on with b seats of n and starting with a is safe against one snapshot and f liars only if a + b >= n + f + 2. At 7 seats that leaves three choices:

| go on with | start with | price |
|---|---|---|
| **4** | **6** | this one |
| 5 | 5 | no verdict is acknowledged while 3 are down, which is far more common than a crash of all |
| 4 | 5 or 4 | one snapshot, with one liar or none, loses an acknowledged entry |

The last is right for a fleet that never restores a machine, and `repmesh recover` is how an operator says so.

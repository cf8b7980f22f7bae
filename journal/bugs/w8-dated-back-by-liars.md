# W8: liars ended an inherited block by vouching for an expired date

Who found it was not recorded.

**How it showed.** In a test of one engine. A node was down while a seat was retired, so all its rows are inherited. For 4 s only one honest member and three liars answer it. The liars say that they hold its block too, from 1970.
It took that date, and the block ended.

**Cause.** The time that more than *b* bear out is one that liars cannot raise. [D2's last fix](d2-one-misled-node.md) used it to lower a row's time, and liars can lower it at will where they make up the number.

**Fix.** A row is dated back no further than the earliest time that cannot be the liars' alone. That may be a misled node's, so the row stays inherited until it is borne out.

**Test.** `OtherSeatsTest#liarsCannotEndAnInheritedBlock*`.

**Cost.** A made-up renewal lasts until more than *b* members hold an earlier time.

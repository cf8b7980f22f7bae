# S1: a guest's key stopped every acknowledgement

**Found by** the outside checks of `237feff`.

**How it showed.** Three guests sent TLS key updates to three seats. Every verdict got a 503, and nothing was blocked.

**Cause.** TLS works through records on the core's thread, and every ration counted frames. A key update yields no
frame, and the JDK works through 3,200 of them in one record, though RFC 8446 allows one.

**Fix.** `MeteredTls`, on both ports, closes a connection after 8 records without plaintext (one more is allowed every
5 s). Plaintext earns nothing, so frames between the updates do not help. That alone would leave one full record for each
handshake, so it also stops TLS *within* a record, at its 25th key derivation. A record's type is encrypted and the JDK has no
callback, so the derivations are counted by a security provider that offers nothing and is asked first.

**Tests.** `HostilePeerTest.aFloodOfKeyUpdatesClosesTheLinkEvenWithFramesBetween`, and
`HostileTlsClientTest.oneRecordFullOfKeyUpdatesIsNotWorkedThrough`, which also fails if a later JDK neither asks its providers nor refuses such a record.

**Cost.** A scoped value for each record. No limit is on the speed or the size of honest records, so a slow link meets none. No format changed.

**Left.** A peer that is cut off can dial again at once, and so use up the thread that does handshakes, as anyone can.

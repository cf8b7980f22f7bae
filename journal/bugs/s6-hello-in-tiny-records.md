# S6: someone with no key made a node stale

**Found by** the outside checks of `237feff`.

**How it showed.** 217 connections sent a ClientHello a byte to a record. The node was stale for 4 to 6 s.

**Cause.** For each record the JDK copies all that it has of the message, on the core's thread.

**Fix.** `MeteredTls` closes a connection whose handshake has over 48 records, or that piles up 128 KiB while a step of the
handshake waits for its worker.

**Tests.** `HostilePeerTest.aHelloInTinyRecordsIsCutShort`. `HostileTlsClientTest.aClientMaySplitItsHelloUpdateItsKeysAndTypeItsRequests` shows what is still allowed.

**Cost.** None for a peer, whose handshake has under ten records however slowly their bytes come.

**Left.** A flood of connections still uses up handshakes, as [the threats](../../docs/threats.md#others) say.

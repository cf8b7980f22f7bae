# S2: a client with no token froze the API

**Found by** the outside checks of `237feff`.

**How it showed.** Sixteen connections asked for a console file, did not read it, and sent key updates that want an answer.
No verdict was answered, and the node grew to 5 GiB.

**Cause.** After a connection's last request its input was drained even while its output was full, so TLS's answers piled up.
Netty's decoders also read on when they are told not to, if a read gave them no message.

**Fix.** The limits of [S1](s1-key-updates.md). Nothing is read from a connection that is not taking its answers, and
`SocketReads` holds the decoders to that. A client that may not report gets one read of 4 KiB in each turn.

**Tests.** `HostileTlsClientTest`, `ReadTokenTest.aClientThatTakesNoneOfItsLastAnswerIsLeftUnread`.

**Cost.** A client must not update its keys more than 8 times at once, or once in 5 s.

**Left.** Strangers can still keep the API's thread busy. They take turns with everyone else.

# allowed-hosts-hang-core

**Found by** a model that wrote none of the code, testing repmesh under stress.

**How it showed.** With 200 allowed IPv6 hosts in a blocked /48, one listing stopped the core's thread for 146 s.

**Cause.** Each piece's certificate was found by cutting the whole block again.

**Fix.** The core gives whole blocks with their certificates. A worker cuts them. See [long requests](../long-requests.md).

**Test.** `LongListsTest`

**Cost.** None known.

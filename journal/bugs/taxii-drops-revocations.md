# taxii-drops-revocations: revocations were trimmed before anyone could fetch them

**Found by** a model that wrote none of the code, testing clients and connectors.

**How it showed.** 520,000 blocks ended between two polls. 20,000 were never revoked, and stayed valid at the client.

**Cause.** `IndicatorTable` kept the last 500,000 revocations, whatever their `valid_until`.

**Fix.** A revocation whose `valid_until` has not passed has further room, for as many as were ever blocked at once. The node warns if even that is too little, as when all blocks end and return several times within their life.

**Cost.** The table may hold that many more indicators, until they run out.

**Test.** `IndicatorTableTest.allBlocksMayEndAtOnceAndTheirRevocationsStayBounded`.

# sensor-hangs-in-an-answer

**Found by** reading, after feed-hangs-in-an-answer.

**How it showed.** It was not seen on real processes. A post, or the poll of the policy, would wait for ever on an answer that stopped after its headers.

**Cause.** The client's timeout ends with the headers.

**Fix.** `NodeApi.sendAsync` puts the timeout on the whole answer, and closes the connection.

**Test.** `NodeApiTest.anAnswerThatStopsAfterItsHeadersFailsAndItsConnectionIsClosed`

**Cost.** None.

# strangers-cut-bouncers

**Found by** a model that wrote none of the code, testing repmesh under stress.

**How it showed.** 1,100 idle connections cut a bouncer's download.

**Cause.** A bouncer shows no token, so it stayed among the strangers, of whom the oldest is dropped.

**Fix.** A long answer, which only a valid key gets, moves it to room of its own.

**Test.** `KeyedClientTest`

**Cost.** None. Until its answer begins it can still be dropped, and then asks again.

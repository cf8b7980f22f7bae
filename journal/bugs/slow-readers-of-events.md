# Slow holders of a read token shut the sensor out of events

Who found it was not recorded.

**How it showed.** From reading, while mending [S5](s5-read-token-silences-sensor.md). 256 idle streams with a read token got the sensor's own stream a 503, so it
took no second look at watched prefixes. Long lists that are taken slowly did the same through the memory for answers, and to bouncers too.

**Cause.** All tokens shared one limit on streams, and all clients one budget for long answers.

**Fix.** Tokens that may report have streams and memory of their own, and bouncers memory of their own. A stream is the last answer on its connection, and what
the client sends meanwhile is dropped, so the node sees at once when it leaves.

**Tests.** `EventStreamsTest`: `readersWhoTakeEveryStreamAndAllTheirMemoryLeaveTheSensorItsOwn`, `aStreamIsForgottenWhenItsClientLeavesEvenIfItAskedForMore`.
The bouncers' budget has no test of its own.

**Cost.** At worst three budgets of 96 MiB are full where there was one. A client whose stream ends must connect again.

**Left.** Readers can still shut out each other.

# outage-at-high-port

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A client that retried 12 of our gRPC servers on port 50051 in an outage was a scanner.

**Cause.** No port from 32,768 was noted as a service in use. Also, a router's record of a session was dropped if the client had the lower port, so such a client was never a user, and its retries were a SYN flood too.

**Fix.** A completed connection shows a service at any port. Where it is not known who began, a high port is in use for that prefix alone, in a table of its own. A session from the lower port counts for its sender, unless that port is a known service's.

**Test.** `HonestTrafficTest.aServiceAtAHighPortCanHaveAnOutageToo`, `RouterTrafficTest.retriesInAnOutageAccuseNobodyWhicheverPortIsHigher`

**Cost.** 4 MiB.

# busy-server-is-a-guesser

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A server on port 8443 that answered a carrier's NAT 400 times a second got `bruteforce` at 0.75, from routers' flows.

**Cause.** The higher port is taken for the client's, and one NAT port in 10,000 is RDP's or a database's. The server's other answers counted for nothing.

**Fix.** Eight sessions of an address with unusual ports excuse one unproven login at a port from 1024. A server has hundreds for each. A flat rule, as in [udp-answers-are-a-scan](udp-answers-are-a-scan.md), would let 20 packets hide a guesser for good. Pairing the two directions needs both to be exported.

**Test.** `RouterTrafficTest.aServerWhoseClientsHappenToHaveALoginPortIsNoGuesser`, `aFewSessionsAtOtherPortsHideNoGuesser`

**Cost.** In routers' flows, a guesser at such a port can hide behind eight other sessions for each guess.

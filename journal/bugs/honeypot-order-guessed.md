# honeypot-order-guessed

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A mirror that the honeypot had called got 0.95 and a confirmation, if the router's clock was off, the sensor was paused, or the call came from port 20.

**Cause.** Who began was told from times that count from each datagram's arrival, and a usual port overrode them.

**Fix.** Only one exporter's own times give the order. If they show that the honeypot began, nobody is accused at any port. Port 20 is no service.

**Test.** `StatedScopesAndTimesTest.whoBeganIsToldByTheRoutersOwnTimes`, which failed before.

**Cost.** A visit at an unusual port is missed if its halves pass two exporters, or come from nfdump, which names none.

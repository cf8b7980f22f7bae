# honeypot-calls-from-low-port

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A honeypot's own call from port 20000 confirmed the server as an attacker.

**Cause.** Who began was checked only for ports from 32768.

**Fix.** It is checked for every port that is not a usual service's. If a start is unknown, nobody is accused.

**Test.** `ExporterQuirksTest.norIsOneFromALowPortOrOneOfUnknownLength`

**Cost.** At other ports, a visit that the honeypot answers within the same millisecond is missed in routers' flows.

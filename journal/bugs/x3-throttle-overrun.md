# X3: the rig's throttle let its node overrun

Who found it was not recorded.

**How it showed.** `RigIT#theRigThrottlesAndRestartsItsNodeAndCountsItsMessages` failed once on a busy machine: a node held to 0.1 core for 4 s had used 0.122.

**Cause.** The limit stops a node only after it has overrun, and takes that off later periods. An overrun near the end was never paid for. In six traced runs the
overruns were up to 45 ms. One of 80 ms fails the test; none that large was caught in a trace.

**Fix.** The throttle goes on until the overrun is paid for, but for at most as long again, so a limit that does not work still shows.
A first try only left out the time in which the limit is set up. It stays, but the next run used 0.135.

**Test.** The same, unchanged. It failed only by chance, so its passing proves little.

**Cost.** A throttle can last longer than it was asked to. Only the lab changed.

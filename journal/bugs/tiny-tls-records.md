# Tiny TLS records were charged to no ration

Who found it was not recorded.

**How it showed.** On real nodes, three guests that sent records of one byte, or of padding, took 0.9 of the victim's core. 24 took all of it.

**Cause.** Rations counted frames. And a peer without a ration was still read and decrypted, only to have its frames dropped.

**Fix.** A peer owes for all that is read from it and never reaches the core: the bytes beneath TLS, 1,000 for a small record that ends no frame, and the price of each frame that is empty or dropped.
At 64 KiB the debt is charged to its ration. While it cannot pay, its socket is not read. A new link forgives nothing, and no link is closed for it.

**Tests.** `HostilePeerTest.tinyRecordsAreChargedToTheRation` and `aPeerThatCannotPayForItsRecordsIsNotReadUntilItCan`.

On 3 real nodes the same three guests now take 0.11 of a core with records of one byte, and 0.15 with padding (one run each).

**Cost.** An honest peer pays about 40 bytes more for each record. One that has used up its ration is put off for a quarter of a second at a time. No format changed.

**Left.** All peers together can still cause as much work as the rations allow.

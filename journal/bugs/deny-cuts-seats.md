# A roster could put a seat in a denied network

**Found by** a model that wrote none of the code, reading the policy.

**How it showed.** Firewalls then dropped that seat's links.

**Cause.** A deny was checked against the roster, and a roster never against the denies.

**Fix.** `roster publish` checks each new address against the denies, and looks up names.

**Test.** `PolicyCommandsTest`.

**Cost.** One more request for a roster with new addresses.

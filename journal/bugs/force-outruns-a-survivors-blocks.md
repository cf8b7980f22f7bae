# force-outruns-a-survivors-blocks

**Found by** a model that wrote none of the code, testing forced rosters on real processes.

**How it showed.** Six of seven seats got new keys by a forced roster. The survivor held 60,000 certified blocks, and sent at 4 Mbit/s. All seven turned `fresh` with no block, and the survivor dropped its own.

**Cause.** After 10 s a forced closing could do without f consents, and the new keys signed while they were still fetching the survivor's claims. From then on each also judged closings by what it had held when it first signed.

**Fix.** Under a forced roster a seat signs nothing while another seat of that roster names claims that it lacks. That lasts for as long as it holds a certificate whose ancestors are missing, and 30 s more. It judges closings by all that it holds. The status names the seat.

**Not taken.** To wait for good on a seat's bare word. A liar can name claims that do not exist, and would then stop every rescue.

**Cost.** Such a liar delays a forced roster by 30 s. One that shows a real certificate, and keeps back ancestors that nobody else has, delays it until the operator forces again with a new key for that seat.

## What is left

The survivor must get one certificate through within 30 s, to over f seats. Only its neighbours ask it for one, so a lone survivor among hundreds of seats has 30 s for its neighbours to take its whole history. Neither was tried on real processes.

**Test.** `SlowSurvivorTest`, whose three slow survivors failed before, and the case of this name.

# hung-archive-stops-scrub: a hung archive disk stopped the upkeep of the data folder

**Found by** a model that wrote none of the code, testing disks.

**How it showed.** While the archive's disk hung, a node said `repaired` with two rotten pages. After one passing read error it refused all posts until the archive answered.

**Cause.** The copy to the archive held the lock that scrubbing and emptying the journal take, and all other chores follow those on one thread.

**Fix.** The copy only reads the vault, so it takes no lock. The deletion does, and leaves a volume that has grown meanwhile.

**Test.** `ArchiveTest.choresGoOnWhileTheArchiveHangsAndAVolumeThatTheyChangeStays`.

**Cost.** None. Nothing warns of the hang itself, and the vault grows meanwhile.

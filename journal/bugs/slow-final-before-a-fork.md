# slow-final-before-a-fork: the pages before a fork took minutes to turn final

**Found by** `UpgradedLogsTest`, once other changes of the core had moved its random draws.

**How it showed.** The seats were split three to three on page 20 of a log. Page 19 was not final after two minutes, so it could not be read.

**Cause.** Makers looked for the last common page at random. By arithmetic, about one checkpoint in 35 tries the page just before the mark, and an idle mesh makes one in 8 s. The test had passed by luck.

**Fix.** The proof of the fork names its page. Half the makers list the page before it, until that is final. The random search stays, for splits with no proof or an earlier root.

**Test.** `UpgradedLogsTest.aForkSpreadsFromOneDiskAndTheLogIsReadUpToIt`, unchanged.

**Cost.** Meanwhile a quarter of the makers list such a log's mark, where half did. It is still a draw: about one such split in 4,000 takes over two minutes.
